package archive

import (
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

// pushdownOf returns a fetch of the first minute, for an area in cell 0 that is a row of so many slivers.
func pushdownOf(t *testing.T, slivers int32) *wire.FetchRequest {
	g, err := grid.New(grid.Box{Max: grid.Point{X: 100_000, Y: 100_000}}, 100)
	if err != nil {
		t.Fatal(err)
	}
	q := &view.Query{Key: 1, Epsilon: 0.01}
	for i := range slivers {
		q.Area = append(q.Area, [][]grid.Point{{{X: i, Y: 1}, {X: i + 1, Y: 1}, {X: 8000 - i, Y: 8000}}})
	}
	cells := []grid.Span{{}}
	return &wire.FetchRequest{From: first, To: first + 59, Cells: cells, Pushdown: thinning.AppendPushdown(nil, pane.Compile(&g, q, nil), cells)}
}

func TestAQueryThatIsCostlyToClipGetsFramesAndNotExtracts(t *testing.T) {
	c, s := singleStation(t, 1)
	c.seal(10, 2000)
	if reply := s.fetch(pushdownOf(t, 1)); len(reply.Extracts) == 0 || len(reply.Frames) > 0 {
		t.Errorf("a triangle got %d extracts and %d frames", len(reply.Extracts), len(reply.Frames))
	}
	if reply := s.fetch(pushdownOf(t, 1000)); len(reply.Extracts) > 1 || len(reply.Frames) == 0 {
		t.Errorf("a thousand triangles got %d extracts and %d frames", len(reply.Extracts), len(reply.Frames))
	}
}

func TestRepliesAboutThePastUseOnlyTheSpareCPU(t *testing.T) {
	c, s := singleStation(t, 1)
	c.seal(70, 2000)
	const cores = 0.002
	s.SpareCores(cores)
	began := c.now.Mono
	for m := pushdownOf(t, 1); m.From <= m.To; {
		m.From = s.fetch(m).Through + 1
	}
	if least := 59 * 120 * workPerKB; float64(c.now.Mono-began) < float64(least)/cores {
		t.Errorf("over %v of work took only %v", least, c.now.Mono-began)
	}
}
