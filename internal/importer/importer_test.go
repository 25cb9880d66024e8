package importer

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/readfile"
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
`

var (
	day   = time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -10)
	later = day.AddDate(0, 0, 2)
	ten   = day.Add(10 * time.Hour).UnixMilli()

	// The queries of one street, which runs north through 0.01, 0.01.
	measures = map[string]api.Measures{
		"all": {}, "north": {Direction: api.Along}, "buses": {Classes: []string{"bus"}},
		"northbound buses": {Direction: api.Along, Classes: []string{"bus"}, Weight: api.ByDistance},
	}
)

// An outcome is what an import read, sent and says.
type outcome struct {
	readfile.Report
	Result
	sent api.Import
	err  error
}

// run imports some files for those queries, through a gateway that gives a reply.
func run(t *testing.T, reply string, files ...string) (o outcome) {
	folder := t.TempDir()
	for i, file := range files {
		text := strings.NewReplacer("DAY", day.Format(time.DateOnly), "LATER", later.Format(time.DateOnly)).Replace(file)
		must(0, os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), []byte(text), 0o600))
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		must(0, json.NewDecoder(r.Body).Decode(&o.sent))
		io.WriteString(w, reply)
	}))
	defer gateway.Close()
	var queries []api.Registered
	for id, m := range measures {
		queries = append(queries, api.Registered{ID: id, FirstGeneration: 7, Query: api.Query{
			Area: api.LineString([][2]float64{{0.01, 0}, {0.01, 0.02}}), WidthM: 10, WindowS: 1, RefreshS: 1, Epsilon: 0.3, Measures: m,
		}})
	}
	im := must(New(must(city.New(city.File{BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}})), queries))
	o.Report = must(readfile.Read(t.Context(), []string{folder}, readfile.Format{}, readfile.Sink{Exclude: im.Exclude, Take: im.Add}))
	if o.Result, o.err = im.Send(t.Context(), must(client.New(client.Options{API: []string{gateway.URL}})), nil); o.err != nil && len(o.sent.Queries) > 0 {
		t.Fatal(o.err)
	} else if o.err != nil {
		t.Log(o.err)
	}
	return o
}

func (o *outcome) bins(id string) []api.ImportedBin {
	if i := slices.IndexFunc(o.sent.Queries, func(q api.ImportedQuery) bool { return q.Query == id }); i >= 0 {
		return o.sent.Queries[i].Bins
	}
	return nil
}

// want compares each query's bins, written as their counts and any observed share.
func (o *outcome) want(t *testing.T, all map[string]string) {
	t.Helper()
	for id, want := range all {
		var got []string
		for _, b := range o.bins(id) {
			count := uint32(0)
			for _, n := range b.Counts {
				count += n
			}
			if got = append(got, fmt.Sprint(count)); b.Observed != nil {
				got[len(got)-1] += fmt.Sprintf("@%.2f", *b.Observed)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s got %q, want %q", id, got, want)
		}
	}
}

func TestAFileBecomesBinsAndEveryRowIsAccountedFor(t *testing.T) {
	o := run(t, "", readings)
	if want := []api.ImportedBin{
		{StartMS: ten, SpeedsCMPS: []uint16{0, 500}, Counts: []uint32{1, 2}}, {StartMS: ten + 300_000}, {StartMS: ten + 600_000},
		{StartMS: later.Add(10 * time.Hour).UnixMilli(), SpeedsCMPS: []uint16{300}, Counts: []uint32{1}},
	}; !reflect.DeepEqual(o.bins("northbound buses"), want) {
		t.Errorf("sent %+v", o.sent)
	}
	if o.sent.Queries[0].FirstGeneration != 7 || !o.sent.KeepReadings {
		t.Errorf("the import may reach another query, or empty an earlier one: %+v", o.sent)
	}
	lines := map[string]int64{}
	for _, reason := range o.LeftOut {
		lines[reason.Problem] = reason.First.Line
	}
	if !maps.Equal(lines, map[string]int64{OutsideCity: 10, TooOld: 11, TooNew: 12}) || o.RowsLeftOut() != 3 || o.Repeats != 1 {
		t.Errorf("%+v, and %d repeats", o.LeftOut, o.Repeats)
	}
}

const head = "vehicle,time,lon,lat,speed_mps,heading_deg,class\n"

func TestAnUnreadableRowLowersWhatIsObservedWhereItMightHaveCounted(t *testing.T) {
	o := run(t, "", head+`a,DAYT10:00:00Z,0.01,0.01,5,0,bus
b,DAYT10:00:00Z,0.01,0.01,,0,car
c,DAYT10:00:00Z,0.05,0.05,,0,bus
a,DAYT10:05:00Z,0.01,0.01,5,0,bus
b,DAYT10:05:00Z,,,5,0,bus
a,DAYT10:10:00Z,0.01,0.01,5,0,bus
a,DAYT10:15:00Z,0.01,0.01,fast,0,bus
`)
	o.want(t, map[string]string{"all": "1@0.50 1@0.50 1 0@0.00", "buses": "1 1@0.50 1 0@0.00"})
	if o.Observed["all"] != 0.5 {
		t.Errorf("the result says %v", o.Observed)
	}
}

func TestAPauseIsNotTakenForAnEmptyRoadIfRowsWithoutATimeCouldFillIt(t *testing.T) {
	o := run(t, "", head+"a,DAYT10:00:00Z,0.01,0.01,5,0,bus\na,five past,0.01,0.01,5,0,bus\na,DAYT10:10:00Z,0.01,0.01,5,0,bus\n")
	o.want(t, map[string]string{"all": "1@0.67 0@0.00 1@0.67"})
}

func TestAQueryGetsNothingFromFilesThatLackTheFieldByWhichItFilters(t *testing.T) {
	for _, file := range []string{"vehicle,time,lon,lat,speed_mps\na,DAYT10:00:00Z,0.01,0.01,5\n", head + "a,DAYT10:00:00Z,0.01,0.01,5,NA,\n", head + "a,DAYT10:00:00Z,0.01,0.01,5,north,7\n"} {
		o := run(t, "", file)
		o.want(t, map[string]string{"all": "1", "north": "", "buses": "", "northbound buses": ""})
		if len(o.LackHeadings) != 2 || !slices.Equal(o.LackClasses, []string{"buses"}) || len(o.Counted) != 1 {
			t.Errorf("%+v", o.Result)
		}
	}
}

func TestRowsThatLackAFieldAreNotTakenForAnEmptyRoad(t *testing.T) {
	o := run(t, "", head+"a,DAYT10:00:00Z,0.01,0.01,5,0,bus\nb,DAYT10:00:00Z,0.01,0.01,5,0,coach\n",
		"vehicle,time,lon,lat,speed_mps\na,DAYT10:00:00Z,0.01,0.01,5\nc,DAYT10:05:00Z,0.01,0.01,5\n")
	o.want(t, map[string]string{"all": "2 1", "north": "2 0@0.00", "buses": "1@0.50 0@0.00"})
}

func TestVehiclesInAQueueCountInTheirDirectionThoughTheyGiveNoHeading(t *testing.T) {
	o := run(t, "", head+`a,DAYT10:05:30Z,0.01,0.01,0,-1,bus
a,DAYT10:04:50Z,0.01,0.0099,5,0,bus
a,DAYT10:04:55Z,0.01,0.01,0,NA,bus
b,DAYT10:04:50Z,0.01,0.0101,5,180,bus
b,DAYT10:04:55Z,0.01,0.01,0,,bus
`)
	if o.want(t, map[string]string{"all": "4 1", "north": "2 1"}); o.KeptHeadings != 3 {
		t.Errorf("%+v", o.Result)
	}
}

func TestReadingsInBinsThatTheClusterHasRecordedAreNotCalledImported(t *testing.T) {
	o := run(t, fmt.Sprintf(`{"recorded": {"all": [%d], "buses": [%[1]d, %d]}}`, ten, ten+300_000),
		head+"a,DAYT10:00:00Z,0.01,0.01,5,0,bus\nb,DAYT10:00:00Z,0.01,0.01,5,0,bus\na,DAYT10:05:00Z,0.01,0.01,5,0,bus\n")
	if !maps.Equal(o.Counted, map[string]int{"all": 1, "north": 3, "northbound buses": 3}) || !maps.Equal(o.Recorded, map[string]Unused{"all": {1, 2}, "buses": {2, 3}}) {
		t.Errorf("%+v", o.Result)
	}
}

func TestAColumnOfZerosIsNotBelievedOfVehiclesThatDrive(t *testing.T) {
	driving := func(mps, stepDegrees float64) outcome {
		file := "vehicle,time,lon,lat,speed_mps,heading_deg,class\n"
		for i := range 30 {
			file += fmt.Sprintf("bus,DAYT10:00:%02dZ,0.01,%f,%v,0,bus\n", i, 0.01+float64(i)*stepDegrees, mps)
		}
		return run(t, "", file)
	}
	if o := driving(11, -1e-4); len(o.LackHeadings) != 2 || !maps.Equal(o.Counted, map[string]int{"all": 30, "buses": 30}) {
		t.Errorf("going south: %+v", o.Result)
	}
	if o := driving(0, 1e-4); o.err == nil || !strings.Contains(o.err.Error(), "every speed is 0") || len(o.sent.Queries) > 0 {
		t.Errorf("without speeds: %v, and %+v was sent", o.err, o.sent)
	}
	for _, o := range []outcome{driving(11, 1e-4), driving(0, 0)} {
		if o.Counted["north"] != 30 {
			t.Errorf("going or facing north: %+v, %v", o.Result, o.err)
		}
	}
}
