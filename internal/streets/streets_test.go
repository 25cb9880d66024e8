package streets

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
)

func street(id, kind string, line ...Point) api.Street {
	return api.Street{Type: "Feature", ID: id, Geometry: api.StreetLine{Type: "LineString", Coordinates: line}, Properties: api.StreetProperties{Kind: kind}}
}

func TestProposedStationsGoWhereTheRoadsAre(t *testing.T) {
	roads := []api.Street{street("west", "minor", Point{0, 0}, Point{0, 0.01})}
	for i := range 3 {
		roads = append(roads, street("east", "minor", Point{0.1 + float64(i)/1000, 0}, Point{0.1 + float64(i)/1000, 0.01}))
	}
	file := City(roads)
	file.Stations = ProposeStations(roads, 8)
	west := 0
	for _, s := range file.Stations {
		if s.Lon == 0 {
			west++
		}
	}
	if _, err := city.New(file); err != nil || len(file.Stations) != 8 || west != 2 {
		t.Errorf("got %+v, %v", file, err)
	}
}

func TestStationsAreReadFromCSVOrTheLineAtFaultIsNamed(t *testing.T) {
	for _, text := range []string{
		"\ufeffID,Name,Latitude,Longitude\n7,Market,60.1,24.9\n", "sep=;\r\nid;lon;lat\r\n7.0;24,9;60,1\r\n;;\r\n", "X\tY\tid\r24.9\t60.1\t7\r  \r", "Stations\n\nlon, lat, id\n24.9, \"60,1\", 7,\n",
	} {
		if stations, err := ReadStations(strings.NewReader(text)); err != nil || len(stations) != 1 || stations[0] != (city.Station{ID: 7, Lon: 24.9, Lat: 60.1}) {
			t.Errorf("%q: got %v, %v", text, stations, err)
		}
	}
	for text, want := range map[string]string{
		"": "is empty", "east,north\n1,2": "the columns lon and lat", "lon,lat\n24,9,60,1": "4 fields, for 2 columns", "lon,lat\n1,2\n385000,6672000": "line 3", "id,lon,lat\nA,1,2": "line 2", "lon,lat\n1": "line 2",
	} {
		if _, err := ReadStations(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestAFaultyStreetsFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "streets.geojson")
	good := street("a", "minor", Point{0, 0}, Point{1, 1})
	for want, features := range map[string][]api.Street{
		"no features": nil,
		"not a line":  {street("a", "minor", Point{0, 0})},
		"the kind":    {street("a", "alley", Point{0, 0}, Point{1, 1})},
		"no id":       {good, good},
	} {
		if err := Save(path, api.Streets{Features: features}); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	os.Truncate(path, 50)
	if _, err := Load(path); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("a file that is cut short gave %v", err)
	}
}

func TestAStreetsFileThatAGISHasSavedIsRead(t *testing.T) {
	const line = `"geometry": {"type": "LineString", "coordinates": [[0, 0], [1, 1]]}`
	path := filepath.Join(t.TempDir(), "streets.geojson")
	text := `{"type": "FeatureCollection", "features": [
		{"type": "Feature", "properties": {"id": "a", "kind": "minor", "name": null, "one_way": 1.0, "limit_mps": 8.3}, ` + line + `},
		{"type": "Feature", "id": 2, "properties": {"id": "b", "kind": "minor", "one_way": null}, "geometry": {"type": "MultiLineString", "coordinates": [[[0, 0], [1, 1]]]}}]}`
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	m, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if a, b := m.streets[0], m.streets[1]; a.ID != "a" || !a.Properties.OneWay || a.Properties.LimitMPS != 8.3 || b.ID != "b" || b.Properties.OneWay || !reflect.DeepEqual(a.Geometry, b.Geometry) {
		t.Errorf("read %+v", m.streets)
	}
	for want, change := range map[string][2]string{
		`line 2: features[0]: "limit_mps"`:          {"8.3", `"8.3"`},
		`line 2: features[0]: "coordinates"`:        {"[[0, 0], [1, 1]]", "[[[[0, 0], [1, 1]]]]"},
		`line 2: features[0]: its geometry's type`:  {"[[0, 0], [1, 1]]", "[[[0, 0], [1, 1]]]"},
		`line 3: features[1]: it has several parts`: {"[1, 1]]]", "[1, 1]], [[2, 2], [3, 3]]]"},
	} {
		if _, err := parse([]byte(strings.Replace(text, change[0], change[1], 1))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAFeatureThatIsNoStreetIsRefused(t *testing.T) {
	for fault, feature := range map[string]string{
		"LineString": `{"id": "a", "properties": {"kind": "minor"}, "geometry": {"type": "MultiPoint", "coordinates": [[0, 0], [1, 1]]}}`,
		"its id":     `{"id": true, "properties": {"id": "a", "kind": "minor"}, "geometry": {"type": "LineString", "coordinates": [[0, 0], [1, 1]]}}`,
	} {
		path := filepath.Join(t.TempDir(), "streets.geojson")
		if err := os.WriteFile(path, []byte(`{"features": [`+feature+`]}`), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), fault) {
			t.Errorf("%s: got %v", feature, err)
		}
	}
}
