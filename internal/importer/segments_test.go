package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/tally"
	"github.com/gridline/gridline/internal/streets"
)

// The network has the street of the other queries. Its first segment is northbound.
var networkMap = api.NetworkMap{AccuracyM: 8, Streets: api.Streets{Features: []api.Street{
	{ID: "high", Geometry: api.StreetLine{Coordinates: streets.Line{{0.01, 0}, {0.01, 0.02}}}, Properties: api.StreetProperties{Kind: "minor"}},
}}}

func (c *cluster) FirstMap(context.Context, string, string) (api.NetworkMap, error) {
	return *cmp.Or(c.firstMap, &networkMap), nil
}

func (c *cluster) Map(context.Context, string, string) (api.NetworkMap, error) {
	return networkMap, nil
}

func (c *cluster) WriteSegments(ctx context.Context, q api.BatchQuery, hourMS int64) error {
	n := must(roads.New(cmp.Or(c.firstMap, &networkMap).Streets.Features, roads.Options{AccuracyM: 8}))
	first, hour := view.NetworkVersion{Version: n.Version(), Segments: n.Segments()}, reading.SecondOf(hourMS)/3600*3600
	_, err := c.WriteImportedSegments(ctx, c.city, c.queries[q.ID], first, func(string) (int, error) { return 2, nil }, hour, hour+3600)
	return err
}

// newNetworkCluster has the query "roads" beside the others.
func newNetworkCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.queries["roads"] = new(must(httpapi.Compile("roads", registered("roads").Query, c.city)))
	c.queries["roads"].Key, c.chosen = registered("roads").FirstGeneration, append(c.chosen, "roads")
	return c
}

// segmentCounts returns a segment's by the step of three days that begin with day. It leaves out those that are missing.
func (c *cluster) segmentCounts(segment int32) map[int]uint64 {
	period := must(history.NewPeriod(&api.HistoryRequest{FromMS: day.UnixMilli(), ToMS: day.AddDate(0, 0, 3).UnixMilli(), StepS: 300}, 300))
	found := make([]history.Answer, period.Steps())
	numbers := func(string) ([]int32, error) { return []int32{segment}, nil }
	must(c.AnswerSegments(c.t.Context(), c.queries["roads"], make([]history.SegmentAsk, 1), numbers, period, func(a *history.Answer) { found[a.Step] = *a }))
	counts := map[int]uint64{}
	for _, a := range found {
		if a.Complete() {
			counts[a.Step] = a.Count
		}
	}
	return counts
}

// wantAsTheCorridor demands that the northbound segment has just the bins of the query for that direction.
func (c *cluster) wantAsTheCorridor() {
	c.t.Helper()
	want := map[int]uint64{}
	for _, a := range c.bins("north") {
		want[a.Step] = a.Count
	}
	if got := c.segmentCounts(0); len(want) == 0 || !maps.Equal(got, want) {
		c.t.Errorf("the segment's counts are %v, want %v", got, want)
	}
}

func TestAnImportMatchesEachReadingToItsSegment(t *testing.T) {
	c := newNetworkCluster(t)
	o := c.run(nil, readings)
	c.wantAsTheCorridor()
	if southbound := slices.Max(slices.Collect(maps.Values(c.segmentCounts(1)))); o.err != nil || southbound != 1 || o.Counted["roads"] != o.Counted["all"] {
		t.Errorf("the other direction has %d readings, and the queries have %v (%v)", southbound, o.Counted, o.err)
	}
	if alone := run(t, readings); o.Bins != alone.Bins {
		t.Errorf("it says %d bins, not %d", o.Bins, alone.Bins)
	}
}

func TestImportsIntoANetworkCountEachReadingOnceAndCanBeCorrected(t *testing.T) {
	c := newNetworkCluster(t)
	for _, step := range []func(){
		func() { c.take(nil, drive(1, 0, 4000, 5)) },
		func() { c.take(nil, drive(1, 3900, 8000, 5)) },
		func() { c.take(additional, drive(2, 0, 600, 7)) },
		func() { must(0, c.Compact(t.Context(), time.Now().Add(time.Hour), time.Time{})) },
		func() { c.take(covering(0, 10*time.Minute), drive(3, 0, 100, 9)) },
		func() { must(0, c.Compact(t.Context(), time.Now().Add(time.Hour), time.Time{})) },
	} {
		step()
		c.wantAsTheCorridor()
	}
}

func TestAnImportAddsToBinsThatWereMatchedWithAnotherMap(t *testing.T) {
	c := newNetworkCluster(t)
	c.take(nil, drive(1, 0, 600, 5))
	corrected := networkMap
	corrected.Streets.Features = slices.Clone(corrected.Streets.Features)
	corrected.Streets.Features[0].Properties.LimitMPS = 8
	c.firstMap = &corrected // as after a restore
	c.take(additional, drive(2, 300, 900, 7))
	c.wantAsTheCorridor()
}

func TestANetworkThatMissedAnImportDoesNotTakeALaterOneForTheWhole(t *testing.T) {
	c, kept := newNetworkCluster(t), newCluster(t)
	imports := new(*archive.ImportsQuery)
	imports.Key, kept.queries[imports.ID] = 0, imports
	archived := func(im *Importer) { additional(im); im.IntoArchive(archiveOfImports{kept}, 100) }
	c.chosen = []string{"north"}
	c.take(archived, drive(1, 0, 600, 5))
	c.chosen = []string{"north", "roads"}
	if o := c.take(archived, drive(2, 0, 600, 7)); len(c.segmentCounts(0)) > 0 || o.Fragments["roads"] != 2 {
		t.Errorf("the segment has %v of two fleets, and the import says %v", c.segmentCounts(0), o.Fragments)
	}
	c.take(archived, drive(1, 0, 600, 5))
	c.wantAsTheCorridor()
}

func TestAnImportSaysHowManyReadingsAreOnNoRoad(t *testing.T) {
	elsewhere := strings.ReplaceAll(fileOf(drive(2, 0, 100, 5)), ",0.01,0.01,", ",0.05,0.05,")
	if o := newNetworkCluster(t).run(nil, fileOf(drive(1, 0, 600, 5)), elsewhere); o.err != nil || o.Unmatched["roads"] != 10 {
		t.Errorf("it says %v, %v", o.Unmatched, o.err)
	}
}

// recordWithoutAdditions stores the first bin after midnight as the cluster records it, with some readings on the first segment.
func (c *cluster) recordWithoutAdditions(readings int) {
	late := must(city.New(city.File{BBox: c.city.BBox, Stations: c.city.Stations, LateS: 120}))
	start, version := reading.SecondOf(midnight.UnixMilli()), must(roads.New(networkMap.Streets.Features, roads.Options{AccuracyM: 8})).Version()
	var stager keyed.Stager
	for range readings {
		stager.Add(0, 500, 1, keyed.MarkOf(false))
	}
	binner := history.NewSegmentBinner(late, c.queries["roads"], start, 0, []history.CountedSpan{{
		VersionSpan: history.VersionSpan{Version: version, Oldest: start, Newest: start}, Region: tally.Unmapped(version, 2),
		Lots: []*tally.Lot{{Source: keyed.Source{Step: start, Run: stager.Run()}}}, Missing: func() *tally.Conditions { return new(tally.Conditions) },
	}})
	binner.MakeAll()
	must(0, c.History.WriteSegments(c.t.Context(), must(binner.File(history.Everywhere, history.AllSegments))))
}

func TestAWholeImportRepairsASegmentsBinThatHasLostItsLateReadings(t *testing.T) {
	c := newNetworkCluster(t)
	c.recordWithoutAdditions(20)
	if o := c.take(covering(0, 5*time.Minute), drive(1, 0, 100, 5)); o.Recorded["roads"].Bins != 1 {
		t.Errorf("ten readings replace twenty: %+v", o.Result)
	}
	c.take(covering(0, 5*time.Minute), drive(1, 0, 300, 5))
	c.wantAsTheCorridor()
	must(0, c.Compact(t.Context(), time.Now().Add(time.Hour), time.Time{}))
	c.wantAsTheCorridor()
}

func TestNoImportReplacesARecordedSegmentWhileACompactorWouldUndoThat(t *testing.T) {
	c := newNetworkCluster(t)
	c.version = version.First
	c.recordWithoutAdditions(20)
	if o := c.take(covering(0, 5*time.Minute), drive(1, 0, 300, 5)); o.Recorded["roads"].Bins != 1 {
		t.Errorf("the bin is replaced: %+v", o.Result)
	}
}
