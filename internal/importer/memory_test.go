package importer

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestABatchThatMeetsMoreStoredBinsThanFitTheGatewayIsSentInPieces(t *testing.T) {
	c, first, other := newCluster(t), drive(1, 0, 3600, 5), drive(2, 0, 3600, 9)
	c.take(nil, first)
	c.MaxBytes = 5000
	c.take(additional, other)
	if c.tooLarge == 0 {
		t.Error("the gateway held all the stored bins at once")
	}
	c.MaxBytes = 0
	c.has("all", first, other)
	c.has("buses", first, other)
}

func TestABatchHasFewerBinsIfItsQueriesKeepManySpeeds(t *testing.T) {
	for epsilon, want := range map[float64]int{0.1: 1, 0: 3} {
		busy := &held{readings: list{length: 6000}}
		im := Importer{queries: slices.Repeat([]*view.Query{{Spec: view.Spec{Epsilon: epsilon}}}, 2000), bins: map[int64]*held{1: busy, 2: busy, 3: busy}}
		if got := im.batches([]int64{1, 2, 3}); len(got) != want {
			t.Errorf("with epsilon %v the batches are %v", epsilon, got)
		}
	}
}

func TestStreetsThatHaveFewOfTheRowsShareABatch(t *testing.T) {
	for at, want := range map[float64]int{0.01: 3, 0.05: 1} {
		im := must(New(newCluster(t).city, []api.Registered{registered("all")}))
		im.queries[0].Epsilon, im.queries = 0, slices.Repeat(im.queries, 2000)
		starts, units := []int64{1, 2, 3}, int32(at*grid.UnitsPerDegree)
		for _, start := range starts {
			im.bins[start] = &held{readings: list{length: 6000, last: slices.Repeat([]reading.Reading{{Position: grid.Point{X: units, Y: units}}}, 6000)}}
		}
		must(0, im.measureCounts())
		if len(im.batches(starts)) != want {
			t.Errorf("with the rows at %v the batches are %v", at, im.batches(starts))
		}
	}
}
