package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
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
bus-3,DAYT10:02:00Z,0.01,0.01,0,5,bus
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

// A cluster takes imports into a history in memory, as a gateway would.
type cluster struct {
	t *testing.T
	history.History
	city    *city.City
	queries map[string]*view.Query
	chosen  []string // the queries that files are imported for

	clock time.Duration // by which the gateway's is ahead
	once  bool          // a batch that meets another is not made again

	version  version.Cluster // if that is not the newest
	firstMap *api.NetworkMap // of the network, if that is not networkMap

	retention time.Duration
	tooLarge  int32 // batches that were refused for that
}

func registered(id string) api.Registered {
	if id == "roads" {
		return api.Registered{ID: id, FirstGeneration: 1, Query: api.Query{Network: "city", WindowS: 1, RefreshS: 1, Epsilon: 0.3}}
	}
	asked := measures[id]
	if id == "acme" {
		asked.Tags = []string{id}
	}
	return api.Registered{ID: id, FirstGeneration: uint64(len(id))<<8 + uint64(id[0]), Query: api.Query{
		Area: api.LineString([][2]float64{{0.01, 0}, {0.01, 0.02}}), WidthM: 10, WindowS: 1, RefreshS: 1, Epsilon: 0.3, Measures: asked,
	}}
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{
		t: t, History: history.History{Store: &memfiles.Store{}, Cluster: "c", Log: slog.Default()}, queries: map[string]*view.Query{}, chosen: slices.Collect(maps.Keys(measures)),
		city: must(city.New(city.File{BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}})),
	}
	for id := range measures {
		c.queries[id] = new(must(httpapi.Compile(id, registered(id).Query, c.city)))
		c.queries[id].Key = registered(id).FirstGeneration
	}
	return c
}

func (c *cluster) find(named []api.BatchQuery) (queries []*view.Query) {
	for _, q := range named {
		queries = append(queries, c.queries[q.ID])
		if q.FirstGeneration != c.queries[q.ID].Key {
			c.t.Errorf("the import may reach another query: %+v", q)
		}
	}
	return queries
}

func (c *cluster) Manifests(ctx context.Context, r api.ManifestRequest) ([]api.Manifest, error) {
	return c.History.Manifests(ctx, c.find(r.Queries), r.FromMS, r.ToMS)
}

func (c *cluster) Import(ctx context.Context, b *api.Batch) (api.ImportResult, error) {
	now := time.Now().Add(c.clock).UnixMilli()
	recorded, _, err := c.ImportBatch(ctx, b, &history.Destination{Queries: c.find(b.Queries), Bin: 300, Retained: reading.SecondOf(now - c.retention.Milliseconds()), ImportedMS: now, Version: cmp.Or(c.version, version.Program.Newest)})
	if errors.Is(err, history.ErrChanged) && !c.once {
		err = &api.Problem{Status: http.StatusPreconditionFailed}
	} else if errors.Is(err, history.ErrTooLarge) {
		atomic.AddInt32(&c.tooLarge, 1)
		err = &api.Problem{Status: http.StatusRequestEntityTooLarge}
	}
	return history.ImportResult(recorded), err
}

// An outcome is what an import read and says.
type outcome struct {
	*cluster
	readfile.Report
	Result
	err error
}

// run imports some files, after prepare, if that is not nil.
func (c *cluster) run(prepare func(*Importer), files ...string) outcome {
	folder := c.t.TempDir()
	for i, file := range files {
		text := strings.NewReplacer("DAY", day.Format(time.DateOnly), "LATER", later.Format(time.DateOnly)).Replace(file)
		must(0, os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), []byte(text), 0o600))
	}
	var queries []api.Registered
	for _, id := range c.chosen {
		queries = append(queries, registered(id))
	}
	im := must(New(c.city, queries))
	im.spool.most = 5
	if prepare != nil {
		prepare(im)
	}
	o := outcome{cluster: c, Report: must(readfile.Read(c.t.Context(), []string{folder}, readfile.Format{}, im.Sink()))}
	o.Result, o.err = im.Send(c.t.Context(), c, func(float64) {})
	return o
}

// run imports some files into a new cluster.
func run(t *testing.T, files ...string) outcome {
	o := newCluster(t).run(nil, files...)
	if o.err != nil && len(o.bins("all")) > 0 {
		t.Fatal(o.err)
	}
	return o
}

// bins returns the answers for a query's bins that are there.
func (c *cluster) bins(id string) (found []history.Answer) {
	period := must(history.NewPeriod(&api.HistoryRequest{FromMS: day.UnixMilli(), ToMS: day.AddDate(0, 0, 3).UnixMilli(), StepS: 300}, 300))
	found = make([]history.Answer, period.Steps())
	must(0, c.Answer(c.t.Context(), []*view.Query{c.queries[id]}, period, func(a *history.Answer) { found[a.Step] = *a }))
	return slices.DeleteFunc(found, func(a history.Answer) bool { return a.Status == answer.Incomplete })
}

// want compares each query's bins, written as their counts and any observed share.
func (c *cluster) want(t *testing.T, all map[string]string) {
	t.Helper()
	for id, want := range all {
		var got []string
		for _, b := range c.bins(id) {
			got = append(got, fmt.Sprint(b.Count))
			if b.Observed < 1 {
				got[len(got)-1] += fmt.Sprintf("@%.2f", b.Observed)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s got %q, want %q", id, got, want)
		}
	}
}

func TestAFileBecomesBinsAndEveryRowIsAccountedFor(t *testing.T) {
	o := run(t, readings)
	var got []string
	for _, b := range o.bins("northbound buses") {
		got = append(got, fmt.Sprint(b.Step, b.Count, b.Standing, int(b.Mean)))
	}
	if !slices.Equal(got, []string{"120 3 1 5000", "121 0 0 0", "122 0 0 0", "696 1 0 3000"}) {
		t.Errorf("the bins are %q", got)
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
	o := run(t, head+`a,DAYT10:00:00Z,0.01,0.01,5,0,bus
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
	o := run(t, head+"a,DAYT10:00:00Z,0.01,0.01,5,0,bus\na,five past,0.01,0.01,5,0,bus\na,DAYT10:10:00Z,0.01,0.01,5,0,bus\n")
	o.want(t, map[string]string{"all": "1@0.67 0@0.00 1@0.67"})
}

func TestAQueryGetsNothingFromFilesThatLackTheFieldByWhichItFilters(t *testing.T) {
	for _, file := range []string{"vehicle,time,lon,lat,speed_mps\na,DAYT10:00:00Z,0.01,0.01,5\n", head + "a,DAYT10:00:00Z,0.01,0.01,5,NA,\n", head + "a,DAYT10:00:00Z,0.01,0.01,5,north,7\n"} {
		o := run(t, file)
		o.want(t, map[string]string{"all": "1", "north": "", "buses": "", "northbound buses": ""})
		if len(o.LackHeadings) != 2 || !slices.Equal(o.LackClasses, []string{"buses"}) || len(o.Counted) != 1 {
			t.Errorf("%+v", o.Result)
		}
	}
}

func TestRowsThatLackAFieldAreNotTakenForAnEmptyRoad(t *testing.T) {
	o := run(t, head+"a,DAYT10:00:00Z,0.01,0.01,5,0,bus\nb,DAYT10:00:00Z,0.01,0.01,5,0,coach\n",
		"vehicle,time,lon,lat,speed_mps\na,DAYT10:00:00Z,0.01,0.01,5\nc,DAYT10:05:00Z,0.01,0.01,5\n")
	o.want(t, map[string]string{"all": "2 1", "north": "2 0@0.00", "buses": "1@0.50 0@0.00"})
}

func TestVehiclesInAQueueCountInTheirDirectionThoughTheyGiveNoHeading(t *testing.T) {
	o := run(t, head+`a,DAYT10:05:30Z,0.01,0.01,0,-1,bus
a,DAYT10:04:50Z,0.01,0.0099,5,0,bus
a,DAYT10:04:55Z,0.01,0.01,0,NA,bus
b,DAYT10:04:50Z,0.01,0.0101,5,180,bus
b,DAYT10:04:55Z,0.01,0.01,0,,bus
`)
	o.want(t, map[string]string{"all": "4 1", "north": "2 1"})
	if o.KeptHeadings != 3 {
		t.Errorf("%+v", o.Result)
	}
}

func TestReadingsInBinsThatTheClusterHasRecordedAreNotCalledImported(t *testing.T) {
	c := newCluster(t)
	recorded := func(id string, ms int64) history.Bin {
		return history.Bin{Query: id, Generation: c.queries[id].Key, StartMS: ms, Seconds: 300}
	}
	must(0, c.Write(t.Context(), []history.Bin{recorded("all", ten), recorded("buses", ten), recorded("buses", ten+300_000)}))
	o := c.run(nil, head+"a,DAYT10:00:00Z,0.01,0.01,5,0,bus\nb,DAYT10:00:00Z,0.01,0.01,5,0,bus\na,DAYT10:05:00Z,0.01,0.01,5,0,bus\n")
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
		return run(t, file)
	}
	if o := driving(11, -1e-4); o.Counted["north"] != 0 || o.Counted["all"] != 30 || o.KeptHeadings != 28 {
		t.Errorf("going south: %+v", o.Result)
	}
	if o := driving(0, 1e-4); o.err == nil || !strings.Contains(o.err.Error(), "every speed is 0") || len(o.bins("all")) > 0 {
		t.Errorf("without speeds: %v, and %+v was stored", o.err, o.bins("all"))
	}
	if o := driving(11, 1e-4); o.Counted["north"] != 30 {
		t.Errorf("going north: %+v, %v", o.Result, o.err)
	}
	if o := driving(0, 0); o.Counted["north"] != 0 || o.Counted["all"] != 30 {
		t.Errorf("standing from the start: %+v, %v", o.Result, o.err)
	}
}

func TestAFileWithoutHeadingsGetsThoseOfItsVehiclesWays(t *testing.T) {
	file := "vehicle,time,lon,lat,speed_mps\n"
	for i := range 30 {
		file += fmt.Sprintf("bus,DAYT10:00:%02dZ,0.01,%f,11\n,DAYT10:00:%02[1]dZ,0.01001,%[2]f,11\n", i, 0.01+float64(i)*1e-4)
	}
	if o := run(t, file); o.Counted["north"] != 28 || o.Counted["all"] != 60 {
		t.Errorf("rows without a vehicle have no way, and the result is %+v, %v", o.Result, o.err)
	}
}

func TestHeadingsInRadiansAreNotTakenForNorth(t *testing.T) {
	file := "vehicle,time,lon,lat,speed_mps,heading,class\n"
	for i := range 30 {
		file += fmt.Sprintf("bus,DAYT10:00:%02dZ,0.01,%f,11,3.14,bus\n", i, 0.01-float64(i)*1e-4)
	}
	if o := run(t, file); len(o.LackHeadings) != 2 || o.Counted["all"] != 30 {
		t.Errorf("going south: %+v", o.Result)
	}
}

func TestAQueueDoesNotVanishAsRepeatsWhenTimesHaveLostTheirSeconds(t *testing.T) {
	file := func(standing, moving string, stepS int) (text string) {
		for i := range 60 {
			at := fmt.Sprintf("DAYT10:00:%02dZ", i/stepS*stepS)
			text += fmt.Sprintf("%s,%s,0.01,0.005,0\n%s,%[2]s,0.01,%[4]f,11\n", standing, at, moving, 0.01+float64(i)*1e-4)
		}
		return "vehicle,time,lon,lat,speed_mps\n" + text
	}
	for _, stepS := range []int{60, 10} {
		if o := run(t, file("a", "b", stepS)); o.err == nil || !strings.Contains(o.err.Error(), "lost their seconds") {
			t.Errorf("in steps of %d s: %+v, %v", stepS, o.Result, o.err)
		}
	}
	for name, o := range map[string]outcome{
		"twice":             run(t, file("a", "b", 1), file("a", "b", 1)),
		"twice with no ids": run(t, file("", "", 1), file("", "", 1)),
	} {
		if o.Counted["all"] != 120 {
			t.Errorf("%s: %+v, %v", name, o.Result, o.err)
		}
	}
}

func TestAQueryForATagCountsItsOwnRowsAndGetsNothingFromFilesWithoutTags(t *testing.T) {
	tagged := func(file string) outcome {
		c := newCluster(t)
		c.chosen = []string{"acme"}
		c.queries["acme"] = new(must(httpapi.Compile("acme", registered("acme").Query, c.city)))
		c.queries["acme"].Key = registered("acme").FirstGeneration
		return c.run(nil, file)
	}
	const row = ",DAYT10:00:00Z,0.01,0.01,5,"
	tagged("vehicle,time,lon,lat,speed_mps,tag\na"+row+"\na"+row+"acme\nb"+row+"ACME\nc"+row+"550\nd"+row+"\n").want(t, map[string]string{"acme": "2"})
	if o := tagged("vehicle,time,lon,lat,speed_mps,tag\na" + row + "\n"); !slices.Equal(o.LackTags, []string{"acme"}) || len(o.Counted) > 0 {
		t.Errorf("%+v", o.Result)
	}
}
