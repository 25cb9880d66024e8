package importer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// DAY is ten days ago, and LATER two days after that.
const readings = `vehicle,time,lon,lat,speed_mps,heading_deg,class
bus-1,DAYT10:01:00Z,0.01,0.01,5,0,bus
bus-1,DAY 11:01:00+01:00,0.01,0.01,5,0,bus
bus-2,DAYT10:04:59Z,0.01,0.01,5,10,bus
bus-3,DAYT10:02:00Z,0.01,0.01,0,0,bus
bus-4,DAYT10:02:00Z,0.01,0.01,7,180,bus
car-1,DAYT10:02:00Z,0.01,0.01,9,0,car
car-1,DAYT10:12:00Z,0.09,0.09,9,0,car
bus-1,LATERT10:00:00Z,0.01,0.01,3,0,bus
bus-1,DAYT10:01:00Z,5,5,5,0,bus
bus-1,1000,0.01,0.01,5,0,bus
bus-1,9000000000000,0.01,0.01,5,0,bus
bus-1,DAYT10:03:00Z,0.01,0.01,fast,0,bus
bus-1,DAYT10:03:00Z
`

func TestAFileBecomesBinsAndEveryRowIsAccountedFor(t *testing.T) {
	day := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -10)
	later := day.AddDate(0, 0, 2)
	path := filepath.Join(t.TempDir(), "readings.csv")
	must(0, os.WriteFile(path, []byte(strings.NewReplacer("DAY", day.Format(time.DateOnly), "LATER", later.Format(time.DateOnly)).Replace(readings)), 0o600))
	var sent api.Import
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { must(0, json.NewDecoder(r.Body).Decode(&sent)) }))
	defer gateway.Close()

	c := must(city.New(city.File{BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}}))
	im := must(New(c, []api.Registered{{ID: "northbound buses", FirstGeneration: 7, Query: api.Query{
		Area: api.LineString([][2]float64{{0.01, 0}, {0.01, 0.02}}), WidthM: 10, WindowS: 1, RefreshS: 1, Epsilon: 0.3,
		Measures: api.Measures{Direction: api.Along, Classes: []string{"bus"}, Weight: api.ByDistance},
	}}}))
	bad := 0
	must(0, load.Scan(t.Context(), path, func(s load.Scanned) {
		im.Add(s.Readings...)
		for _, n := range s.Bad {
			bad += n
		}
	}))
	result := must(im.Send(t.Context(), must(client.New(client.Options{API: []string{gateway.URL}})), nil))

	ten := day.Add(10 * time.Hour).UnixMilli()
	if want := []api.ImportedBin{
		{StartMS: ten, SpeedsCMPS: []uint16{0, 500}, Counts: []uint32{1, 2}}, {StartMS: ten + 300_000}, {StartMS: ten + 600_000},
		{StartMS: later.Add(10 * time.Hour).UnixMilli(), SpeedsCMPS: []uint16{300}, Counts: []uint32{1}},
	}; !reflect.DeepEqual(sent.Queries[0].Bins, want) {
		t.Errorf("sent %+v", sent)
	}
	if sent.Queries[0].FirstGeneration != 7 || !sent.KeepReadings {
		t.Errorf("the import may reach another query, or empty an earlier one: %+v", sent)
	}
	if want := (map[string]int{Repeated: 1, OutsideCity: 1, TooOld: 1, TooNew: 1}); !reflect.DeepEqual(result.Skipped, want) || bad != 2 {
		t.Errorf("%d bad rows, and %+v", bad, result)
	}
}
