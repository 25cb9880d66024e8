// Package streets is a city's road network, as stretches with names and posted limits.
//
// No count or answer depends on it. Gateways serve it to the page from a GeoJSON file, and commands make queries and made-up traffic from it.
package streets

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/jsonfile"
	"github.com/gridline/gridline/internal/model/search"
)

// Kinds lists the kinds of street, from main roads down.
var Kinds = []string{"motorway", "trunk", "primary", "secondary", "tertiary", "minor"}

// MaxNameBytes bounds a street's name in a network.
const MaxNameBytes = 300

// oneLine turns a name's tabs and line breaks into spaces.
func oneLine(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && unicode.IsSpace(r) {
			return ' '
		}
		return r
	}, name)
}

// FileOf is where the streets of a city file are kept.
func FileOf(cityFile string) string {
	return strings.TrimSuffix(cityFile, filepath.Ext(cityFile)) + ".streets.geojson"
}

// Save writes a streets file, with a line for each stretch.
func Save(path string, s api.Streets) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	const feature = `{"type":"Feature",`
	return os.WriteFile(path, append(bytes.ReplaceAll(text, []byte(feature), []byte("\n"+feature)), '\n'), 0o644)
}

// A Map finds streets by place and by name. The zero Map has none. It is safe for concurrent use.
type Map struct {
	credit  string
	streets []api.Street // main roads first
	bounds  []grid.Box
	names   []string // folded

	indexed sync.Once
	network *Network
}

// ReadFile reads and checks a streets file.
func ReadFile(path string) (file api.Streets, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return file, fmt.Errorf("streets file: %w", err)
	}
	if file, err = parse(text); err == nil {
		err = Check(file.Features)
	}
	if err != nil {
		return file, fmt.Errorf(`streets file %s: %w; "gridline init" makes a new one`, path, err)
	}
	file.Type, file.Total = "FeatureCollection", len(file.Features)
	return file, nil
}

// Load is ReadFile, for searching.
func Load(path string) (*Map, error) {
	file, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	m := &Map{credit: file.Credit, streets: file.Features}
	slices.SortStableFunc(m.streets, func(a, b api.Street) int {
		return cmp.Compare(rank(a.Properties.Kind), rank(b.Properties.Kind))
	})
	for _, s := range m.streets {
		m.bounds = append(m.bounds, Line(s.Geometry.Coordinates).Bounds())
		m.names = append(m.names, search.Fold(s.Properties.Name))
	}
	return m, nil
}

func parse(text []byte) (file api.Streets, err error) {
	if text, err = jsonfile.Text(text); err != nil {
		return file, err
	}
	in := jsontext.NewDecoder(bytes.NewBuffer(text))
	file.Credit, err = Decode(in, func(s api.Street) error {
		file.Features = append(file.Features, s)
		return nil
	})
	if err != nil {
		return file, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:in.InputOffset()], []byte("\n")), err)
	}
	return file, nil
}

// Check refuses a list of streets unless each has a line on the globe, a known kind and an id of its own.
func Check(streets []api.Street) error {
	if len(streets) == 0 {
		return errors.New("it has no features")
	}
	offTheGlobe := func(p Point) bool { _, ok := grid.PointAt(p[0], p[1]); return !ok }
	ids := make(map[string]bool, len(streets))
	for i, s := range streets {
		switch line := Line(s.Geometry.Coordinates); {
		case len(line) < 2 || line[0] == line.End() || slices.ContainsFunc(line, offTheGlobe):
			return fmt.Errorf("features[%d] is not a line from one longitude and latitude to another", i)
		case !slices.Contains(Kinds, s.Properties.Kind):
			return fmt.Errorf("features[%d] has the kind %q, which is none of %s", i, s.Properties.Kind, strings.Join(Kinds, ", "))
		case s.ID == "" || ids[s.ID]:
			return fmt.Errorf("features[%d] has no id of its own", i)
		}
		if _, err := ParseClosures(s.Properties.Closed); err != nil {
			return fmt.Errorf("features[%d] %w", i, err)
		}
		ids[s.ID] = true
	}
	return nil
}

// Network indexes the streets when it is first needed.
func (m *Map) Network() *Network {
	m.indexed.Do(func() { m.network = NewNetwork(m.streets) })
	return m.network
}

// Find returns the first streets that reach into a box and whose names match.
func (m *Map) Find(box grid.Box, terms search.Terms, limit int) api.Streets {
	found := api.Streets{Type: "FeatureCollection", Credit: m.credit, Features: []api.Street{}}
	for i := range m.streets {
		if m.bounds[i].Overlaps(box) && terms.Match(m.names[i]) {
			found.Total++
			if found.Total <= limit {
				found.Features = append(found.Features, m.streets[i])
			}
		}
	}
	return found
}
