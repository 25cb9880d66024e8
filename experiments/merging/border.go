package merging

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// ByQuery makes panes of the queries' border cells alone, in package pane's order.
func ByQuery(queries []*pane.Query, shares []frame.Share, panes []sketch.Pane) {
	g := pane.GetCollector()
	defer g.Release()
	for n, q := range queries {
		for i, cell := range q.Cover.Border() {
			g.AddClipped(&shares[cell], q.Cover.Clip(i), reading.Filter{})
		}
		panes[n] = g.Pane(q.Epsilon, reading.ByTime, 1)
	}
}

// PointByPoint makes the same panes with the exact test alone.
func PointByPoint(queries []*pane.Query, shares []frame.Share, panes []sketch.Pane) {
	g := pane.GetCollector()
	defer g.Release()
	var room []reading.Speed
	for n, q := range queries {
		room = room[:0]
		for i, cell := range q.Cover.Border() {
			s, clip, start := &shares[cell], q.Cover.Clip(i), len(room)
			for j, speed := range s.Speeds {
				if clip.Contains(s.X[j], s.Y[j]) {
					room = append(room, speed)
				}
			}
			g.Add(&frame.Share{Speeds: room[start:]}, reading.Filter{})
		}
		panes[n] = g.Pane(q.Epsilon, reading.ByTime, 1)
	}
}

// ByCell does the same work cell by cell, so that a cell's readings are fetched once for all the
// borders that cut it. What each query takes must then be kept until its last cell is done.
type ByCell struct {
	queries   []*pane.Query
	cuts      [][]cut // by cell
	taken     []taken // by query
	selection area.Selection
	builder   *sketch.Builder
}

type cut struct {
	query int
	clip  area.Clip
}

type taken struct {
	speeds  []reading.Speed
	ends    []int
	stopped int
}

// NewByCell lists the clips of each cell.
func NewByCell(cells int, queries []*pane.Query) *ByCell {
	b := &ByCell{queries: queries, cuts: make([][]cut, cells), taken: make([]taken, len(queries)), builder: sketch.NewBuilder()}
	for n, q := range queries {
		for i, cell := range q.Cover.Border() {
			b.cuts[cell] = append(b.cuts[cell], cut{n, q.Cover.Clip(i)})
		}
	}
	return b
}

// Panes makes each query's pane.
func (b *ByCell) Panes(shares []frame.Share, panes []sketch.Pane) {
	for cell, cuts := range b.cuts {
		s := &shares[cell]
		for _, c := range cuts {
			b.selection.Add(c.clip, s.Speeds, s.X, s.Y)
		}
		// Stopped readings come as one total for all the clips. Telling them apart would cost
		// a store for each; this trial goes without, and counts them all for the first query.
		b.taken[0].stopped += b.selection.Select(func(speeds []reading.Speed) {
			t := &b.taken[cuts[0].query]
			t.speeds, cuts = append(t.speeds, speeds...), cuts[1:]
			t.ends = append(t.ends, len(t.speeds))
		})
	}
	for n, q := range b.queries {
		t, start := &b.taken[n], 0
		for _, end := range t.ends {
			b.builder.AddSpeeds(t.speeds[start:end])
			start = end
		}
		b.builder.AddStopped(t.stopped)
		panes[n] = b.builder.Pane(q.Epsilon)
		*t = taken{speeds: t.speeds[:0], ends: t.ends[:0]}
	}
}
