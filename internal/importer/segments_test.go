package importer

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// The network has the street of the other queries. Its first segment is northbound.
var networkMap = api.NetworkMap{AccuracyM: 8, Streets: api.Streets{Features: []api.Street{
	{ID: "high", Geometry: api.StreetLine{Coordinates: streets.Line{{0.01, 0}, {0.01, 0.02}}}, Properties: api.StreetProperties{Kind: "minor"}},
}}}

func (c *cluster) FirstMap(context.Context, string, string) (api.NetworkMap, error) {
	return networkMap, nil
}

func (c *cluster) WriteSegments(ctx context.Context, q api.BatchQuery, hourMS int64) error {
	n, hour := must(roads.New(networkMap.Streets.Features, roads.Options{AccuracyM: 8})), reading.SecondOf(hourMS)/3600*3600
	_, err := c.WriteImportedSegments(ctx, c.city, c.queries[q.ID], view.NetworkVersion{Version: n.Version(), Segments: n.Segments()}, hour, hour+3600)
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
