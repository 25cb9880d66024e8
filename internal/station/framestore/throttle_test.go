package framestore

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// pushdownOf returns a fetch of the first minute, for an area in cell 0 that is a row of so many slivers.
func pushdownOf(c *city.City, slivers int32) *wire.FetchRequest {
	q := &view.Query{Key: 1, Spec: view.Spec{Epsilon: 0.01}}
	for i := range slivers {
		q.Area = append(q.Area, [][]grid.Point{{{X: i, Y: 1}, {X: i + 1, Y: 1}, {X: 8000 - i, Y: 8000}}})
	}
	order := form.Order{Home: c.Shard(0), Demand: form.Demand{Keys: []uint64{q.Key}, Strictest: form.NoBound}}
	order.Define(&c.Grid, q)
	return &wire.FetchRequest{From: first, To: first + 59, Cells: []grid.CellRange{{}}, Form: view.Panes, ErrorBudget: 0.5, Orders: form.EncodeOrders(order)}
}

func TestAQueryThatIsCostlyToClipGetsPlainFramesAndNotPanes(t *testing.T) {
	c, s := singleStation(t, 1)
	c.seal(10, 2000)
	var used time.Duration
	s.CPUTime = func() time.Duration { used += 3 * time.Millisecond; return used }
	packed := func(slivers int32) (n, of int) {
		frames := s.fetch(pushdownOf(s.view.City, slivers)).Frames
		return len(slices.DeleteFunc(slices.Clone(frames), func(b []byte) bool { return !form.IsPacked(b) || form.Compressed(b) != nil })), len(frames)
	}
	if n, of := packed(1); n == 0 || n < of {
		t.Errorf("for a triangle, %d of %d frames were packed", n, of)
	}
	if n, of := packed(1000); n > 1 || n == of {
		t.Errorf("for a thousand triangles, %d of %d frames were packed", n, of)
	}
}

func TestRepliesAboutThePastUseOnlyTheirPartOfTheCPU(t *testing.T) {
	c, s := singleStation(t, 1)
	c.seal(70, 2000)
	const cores = 0.002
	s.Limit(0, cores)
	began := c.now.Mono
	for m := pushdownOf(s.view.City, 1); m.From <= m.To; {
		m.Cells[0].Last = 9 // all 120 kB of each frame
		m.From = s.fetch(m).Through + 1
	}
	if least := 59 * 120 * workPerKB; float64(c.now.Mono-began) < float64(least)/cores {
		t.Errorf("over %v of work took only %v", least, c.now.Mono-began)
	}
}
