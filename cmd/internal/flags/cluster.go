// Package flags has the command-line flags and value types that gridline and gridline-lab share.
package flags

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
)

// Cluster is the flags that say how a command finds a running cluster.
type Cluster struct {
	API       []string `env:"GRIDLINE_API" placeholder:"URL" group:"Finding the cluster" help:"Gateways' URLs. By default those in the cluster.json of --dir."`
	Token     string   `env:"GRIDLINE_TOKEN" group:"Finding the cluster" help:"Your token. By default the root token in the cluster.json of --dir. Others on this machine can read a flag, so prefer the variable or a file."`
	TokenFile []byte   `env:"GRIDLINE_TOKEN_FILE" type:"filecontent" placeholder:"FILE" group:"Finding the cluster" help:"A file that holds your token."`
	CA        string   `env:"GRIDLINE_CA" type:"path" placeholder:"FILE" group:"Finding the cluster" help:"Certificate of the cluster's authority, for https."`
	Dir       string   `env:"GRIDLINE_DIR" default:"gridline-data" type:"path" group:"Finding the cluster" help:"Folder of a cluster that runs on this machine."`
}

// Options returns what a client needs to reach the cluster.
func (f *Cluster) Options() (client.Options, error) {
	m := &cluster.Manifest{API: f.API}
	if len(f.API) == 0 {
		var err error
		if m, err = cluster.ReadManifest(f.Dir); errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("no cluster runs in %s: start one with \"gridline demo\" or \"gridline up\", or name one with --api or --dir", f.Dir)
		}
		if err != nil {
			return client.Options{}, err
		}
	}
	return f.override(m)
}

// Credentials is Options for a command that has its addresses already, and so works without --api or a cluster in --dir.
func (f *Cluster) Credentials() (client.Options, error) {
	if _, err := cluster.ReadManifest(f.Dir); err != nil {
		return f.override(&cluster.Manifest{})
	}
	return f.Options()
}

// override puts the flags' token and authority in place of a manifest's.
func (f *Cluster) override(m *cluster.Manifest) (client.Options, error) {
	m.Token = cmp.Or(f.Token, strings.TrimSpace(string(f.TokenFile)), m.Token)
	m.CA = cmp.Or(f.CA, m.CA)
	return m.Options()
}

// ProvideClient returns a client of the cluster. Kong finds it by its prefix, and calls it for
// any command whose Run method takes a *client.Client.
func (f *Cluster) ProvideClient() (*client.Client, error) {
	o, err := f.Options()
	if err != nil {
		return nil, err
	}
	return client.New(o)
}
