package importer

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/view"
)

func TestABatchThatMeetsMoreStoredBinsThanFitTheGatewayIsSentInPieces(t *testing.T) {
	c, first, other := newCluster(t), drive(1, 0, 3600, 5), drive(2, 0, 3600, 9)
	c.take(nil, first)
	c.MaxBytes = 5000
	if c.take(additional, other); c.tooLarge == 0 {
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
