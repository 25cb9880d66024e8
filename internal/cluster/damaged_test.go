package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
)

func damagedFile(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPortsAreChosenAgainIfTheirFileIsDamaged(t *testing.T) {
	for _, text := range []string{"", `{"a": 1000`, `{"a": 10001, "b": 10001}`, `{"a": 90001}`} {
		for _, part := range []bool{true, false} {
			if p, err := openPorts(damagedFile(t, portsFile, text), part); err != nil || len(p.byUse)+len(p.taken) > 0 {
				t.Errorf("with %q it keeps some ports, or fails (one machine's part: %v): %v", text, part, err)
			}
		}
	}
}

func cityAsWideAs(t *testing.T, degrees float64) *city.City {
	c, err := city.New(city.File{BBox: []float64{0, 0, degrees, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.05}, {ID: 2, Lat: 0.05}}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestADamagedCopyOfTheCityIsWrittenAgain(t *testing.T) {
	for old, flipped := range map[string]string{"{": "z", "0.125": "0.135"} {
		c, wanted := &Cluster{dir: t.TempDir()}, cityAsWideAs(t, 0.125)
		if err := c.saveCity(wanted); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(c.dir, cityFile)
		whole, _ := os.ReadFile(path)
		if err := os.WriteFile(path, bytes.Replace(whole, []byte(old), []byte(flipped), 1), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := c.saveCity(wanted); err != nil {
			t.Fatalf("with %s for %s: %v", flipped, old, err)
		}
		if again, _ := os.ReadFile(path); !bytes.Equal(again, whole) {
			t.Errorf("with %s for %s, the copy is now %s", flipped, old, again)
		}
		if c.saveCity(cityAsWideAs(t, 0.135)) == nil {
			t.Error("another city is taken")
		}
	}
}
