package merger

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// The same promises as in TestRandomFaultsWithLaterGraces, for small areas that are refreshed seldom.
func TestRandomFaultsWithLongRefreshes(t *testing.T) {
	for seed := range uint64(cmp.Or(*seeds, long.Choose(4, 40))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaultsWithLaterGraces(t, seed, []int{10, 20, 30}[seed%3], func(w *harness) { w.varyQuery = w.makeRoad })
		})
	}
}

// makeRoad gives most queries a small area and a long refresh.
func (w *harness) makeRoad(q *view.Query) {
	if q.Once || w.rand.IntN(8) == 0 {
		return
	}
	x, y := oneOf(w, 1, 10.0)*w.rand.Float64(), oneOf(w, 1, 1, 10.0)*w.rand.Float64()
	q.Area = rectangle(x, y, x+3*w.rand.Float64(), y+3*w.rand.Float64())
	q.Window, q.Refresh = oneOf(w, 5, 10, 20, 30, 60), oneOf(w, 5, 10, 20, 30)
	q.Weight = oneOf(w, 0, reading.ByDistance)
}
