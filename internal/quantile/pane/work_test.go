package pane

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

func trafficOf(g *grid.Grid, shares []frame.Share) Traffic {
	readings := make([]int, g.Cells())
	for _, s := range shares {
		readings[s.Cell] += len(s.Speeds)
	}
	return NewTraffic(g.Cells(), func(cell grid.Cell) int { return readings[cell] })
}

// comb is an area inside a box, with an upright tooth for every four vertices.
func comb(box grid.Box, vertices int) [][][]grid.Point {
	var ring []grid.Point
	for i := range vertices / 2 {
		x := box.Min.X + int32(int64(box.Max.X-box.Min.X)*int64(i)/int64(vertices/2))
		from, to := box.Min.Y+1, box.Max.Y
		if i%2 == 1 {
			from, to = to, from
		}
		ring = append(ring, grid.Point{X: x, Y: from}, grid.Point{X: x, Y: to})
	}
	return [][][]grid.Point{{append(ring, grid.Point{X: box.Max.X, Y: box.Min.Y}, box.Min)}}
}

// BenchmarkWork reports the counted work beside the real time. They should be within a factor of about three.
func BenchmarkWork(b *testing.B) {
	l := newLoad(b)
	shares := l.seconds[0]
	busiest := shares[0]
	for _, s := range shares {
		if len(s.Speeds) > len(busiest.Speeds) {
			busiest = s
		}
	}
	traffic := trafficOf(l.grid, shares)
	compare := func(name string, queries int, change func(*view.Query)) {
		b.Run(name, func(b *testing.B) {
			set := NewSet(l.grid, 1)
			var counted time.Duration
			for _, q := range l.queries[:min(queries, len(l.queries))] {
				changed := *q
				change(&changed)
				compiled := Compile(l.grid, &changed, nil)
				set.Add(compiled)
				counted += compiled.Cost(traffic).Work
			}
			loop(b, func(int) { set.Panes(shares) })
			b.ReportMetric(counted.Seconds()*1000, "counted-ms/op")
		})
	}
	compare("city", 5000, func(*view.Query) {})
	compare("exact", 1000, func(q *view.Query) { q.Epsilon = 0 })
	compare("loose", 5000, func(q *view.Query) { q.Epsilon = 0.2 })
	compare("combs-of-10000", 12, func(q *view.Query) { q.Area = comb(l.grid.Bounds(busiest.Cell), 10_000) })
	compare("combs-of-1000", 200, func(q *view.Query) { q.Area = comb(l.grid.Bounds(busiest.Cell), 1000) })
	compare("wide-combs", 12, func(q *view.Query) { q.Area = comb(l.grid.Box, 2000) })
}
