package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/trust"
)

// ManifestFile is written into a cluster's folder once the cluster serves.
const ManifestFile = "cluster.json"

// A Manifest tells clients and operators where everything is.
type Manifest struct {
	API   []string `json:"api"`
	Token string   `json:"token,omitempty"` // the root token
	CA    string   `json:"ca,omitempty"`    // with TLS: the file of the authority's certificate
	Nodes []Node   `json:"nodes"`
}

// Options returns what a client needs in order to use the cluster as its root.
func (m *Manifest) Options() (client.Options, error) {
	security, err := trust.ClientConfig(m.CA)
	return client.Options{API: m.API, Token: m.Token, TLS: security}, err
}

// A Node is one process. Running its Argv starts it again.
type Node struct {
	Name    string          `json:"name"`
	Role    view.Role       `json:"role"`
	Station *city.StationID `json:"station,omitempty"`
	HTTP    string          `json:"http"`
	MQTT    string          `json:"mqtt,omitempty"` // host:port
	PID     int             `json:"pid"`
	Argv    []string        `json:"argv"`
	DataDir string          `json:"data_dir"`
	Log     string          `json:"log"`
}

// ReadManifest reads the manifest in a cluster's folder.
func ReadManifest(dir string) (*Manifest, error) {
	var m Manifest
	return &m, readJSON(filepath.Join(dir, ManifestFile), &m)
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// replacesDamaged reports whether an error is about what a file holds, and then warns that the file is made anew.
func replacesDamaged(err error) bool {
	if _, unread := errors.AsType[*fs.PathError](err); err == nil || unread {
		return false
	}
	slog.Warn("a file is damaged, and is made anew", "error", err)
	return true
}

// writeJSON replaces a file in one step, so that nobody reads half of it.
func writeJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return disk.ReplacePrivate(path, append(text, '\n'))
}
