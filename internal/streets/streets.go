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

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/jsonfile"
	"github.com/gridline/gridline/internal/model/search"
)

// Kinds lists the kinds of street, from main roads down.
var Kinds = []string{"motorway", "trunk", "primary", "secondary", "tertiary", "minor"}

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

// Load reads and checks a streets file.
func Load(path string) (*Map, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("streets file: %w", err)
	}
	file, err := parse(text)
	if err == nil {
		err = Check(file.Features)
	}
	if err != nil {
		return nil, fmt.Errorf(`streets file %s: %w; "gridline init" makes a new one`, path, err)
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

// parse also takes a file as a GIS saves it: with each id among the properties, and a number for true.
func parse(text []byte) (api.Streets, error) {
	var file struct {
		api.Streets
		Features []struct {
			api.Street
			ID         any `json:"id"`
			Properties struct {
				api.StreetProperties
				ID     any `json:"id"`
				OneWay any `json:"one_way"`
			} `json:"properties"`
		} `json:"features"`
	}
	text, err := jsonfile.Text(text)
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		line, field := 1+bytes.Count(text[:wrong.Offset], []byte("\n")), wrong.Field[strings.LastIndex(wrong.Field, ".")+1:]
		err = fmt.Errorf("line %d: %q cannot be this %s: each street is one LineString, with limits that are numbers and names that are text", line, field, wrong.Value)
	}
	if err != nil {
		return api.Streets{}, err
	}
	for i, f := range file.Features {
		s := f.Street
		s.Properties = f.Properties.StreetProperties
		if s.ID, _ = f.Properties.ID.(string); s.ID == "" {
			s.ID, _ = f.ID.(string)
		}
		switch f.Properties.OneWay {
		case true, 1.0:
			s.Properties.OneWay = true
		case false, 0.0, nil:
		default:
			return api.Streets{}, fmt.Errorf("features[%d] has a one_way that is neither true nor false", i)
		}
		file.Streets.Features = append(file.Streets.Features, s)
	}
	return file.Streets, nil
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
			if found.Total++; found.Total <= limit {
				found.Features = append(found.Features, m.streets[i])
			}
		}
	}
	return found
}
