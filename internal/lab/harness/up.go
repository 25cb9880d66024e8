package harness

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
)

// SmallCity returns a city of four stations, which any machine can run.
func SmallCity() city.File { return City(4) }

// City returns a made-up city whose grace is long enough for a busy machine to save readings.
func City(stations int) city.File {
	file := traffic.NewCity(stations, 1)
	file.GraceMS = 1500
	return file
}

// WriteCity writes a city file, and returns its path.
func WriteCity(t *testing.T, file city.File) string {
	t.Helper()
	text, err := json.Marshal(file)
	Check(t, err)
	path := filepath.Join(t.TempDir(), "city.json")
	Check(t, os.WriteFile(path, text, 0o600))
	return path
}

// A Launcher is a run of "gridline up" or "gridline demo", with the manifest of the cluster that it started.
type Launcher struct {
	*Program
	*cluster.Manifest
	Dir      string
	CityFile string
	Flags    string // further flags for "gridline up"
}

// Up starts the small city with "gridline up" and any further flags, and waits until it serves.
func Up(t *testing.T, flags string) *Launcher {
	t.Helper()
	l := &Launcher{Dir: t.TempDir(), CityFile: WriteCity(t, SmallCity()), Flags: flags}
	l.Up(t)
	return l
}

// Up runs "gridline up" in the launcher's folder, and waits until the cluster serves.
func (l *Launcher) Up(t *testing.T) {
	t.Helper()
	os.Remove(filepath.Join(l.Dir, cluster.ManifestFile))
	l.Program = launch(t, Gridline, "up --city "+l.CityFile+" --dir "+l.Dir+" "+l.Flags)
	for {
		if manifest, err := cluster.ReadManifest(l.Dir); err == nil {
			l.Manifest = manifest
			return
		}
		select {
		case <-l.Ended:
			t.Fatal("up has ended")
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// ClientOptions returns what a client needs to reach the cluster.
func (l *Launcher) ClientOptions() client.Options {
	options, _ := l.Options() // if the certificate authority cannot be read, every call will fail
	return options
}

// Connect returns a client of the cluster.
func (l *Launcher) Connect(t *testing.T) *client.Client {
	t.Helper()
	return connect(t, l.ClientOptions())
}

func connect(t *testing.T, options client.Options) *client.Client {
	t.Helper()
	c, err := client.New(options)
	Check(t, err)
	t.Cleanup(c.Close)
	return c
}
