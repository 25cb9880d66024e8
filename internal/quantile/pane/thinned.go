package pane

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// Thinned is a share that its station has already made into panes.
type Thinned struct {
	Cell  grid.Cell
	Slots reading.Slots
	Whole sketch.Pane // of all its readings
	Cuts  []Cut       // in order of key
}

// A Cut is the pane of a share for one query whose clip or filter leaves some of the readings out.
type Cut struct {
	Key  uint64
	Pane sketch.Pane
}

// Use returns the pane that stands for a thinned share in this query: an empty one if the query does not
// touch its cell. It reports false when the share has no pane that fits the query's area, filter and bound.
func (q *Query) Use(t *Thinned) (sketch.Pane, bool) {
	if !q.Cover.Touches(t.Cell) || t.Whole.Count() == 0 {
		return sketch.Pane{}, true
	}
	p := t.Whole
	if _, clipped := q.Cover.ClipOf(t.Cell); clipped || !q.Filter.KeepsAll() {
		i, found := slices.BinarySearchFunc(t.Cuts, q.Key, func(c Cut, key uint64) int { return cmp.Compare(c.Key, key) })
		if !found {
			return sketch.Pane{}, false
		}
		p = t.Cuts[i].Pane
	}
	if !p.Within(q.Epsilon) {
		return sketch.Pane{}, false
	}
	return p, true
}
