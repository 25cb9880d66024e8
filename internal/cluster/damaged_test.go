package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
)

func damagedFile(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAMachineChoosesItsPortsAgainIfTheirFileIsDamaged(t *testing.T) {
	for _, text := range []string{"", `{"a": 1000`, `{"a": 10001, "b": 10001}`, `{"a": 90001}`} {
		if p, err := openPorts(damagedFile(t, portsFile, text), true); err != nil || len(p.byUse)+len(p.taken) > 0 {
			t.Errorf("with %q it keeps some ports, or fails: %v", text, err)
		}
	}
}

func TestADamagedCopyOfTheCityIsWrittenAgain(t *testing.T) {
	wanted, err := city.New(city.File{BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.05}, {ID: 2, Lat: 0.05}}})
	if err != nil {
		t.Fatal(err)
	}
	path := damagedFile(t, cityFile, `{"Bbox`)
	if err := (&Cluster{dir: filepath.Dir(path)}).saveCity(wanted); err != nil {
		t.Fatal(err)
	}
	if _, err := city.Load(path); err != nil {
		t.Error(err)
	}
}

func TestAWholeClusterStartsThoughItsFileOfPortsIsDamaged(t *testing.T) {
	known.Bug(t, "a-damaged-file-stops-the-launcher")
	if _, err := openPorts(damagedFile(t, portsFile, `{"a": 1000`), false); err != nil {
		t.Error(err)
	}
}
