// Package thinning trades rank error for latency: a station sends panes in place of a hot cell's readings.
//
// When the plan gives a cell an allowance, a merger sends the cell's owners an order. It asks for
// one pane of the whole share, as fine as the strictest query that takes all of it, and for one
// more, a cut, for each query that takes only a part: its border runs through the cell, or it has
// a least speed. Each pane may spend the allowance's part of its query's bound, and the merger
// spends the rest. A pane's size follows its bound, not its readings, so the hotter the cell, the more is saved.
//
// Orders are advice. A pane carries its own slack, which the merger holds against each query's
// bound, and the exact frame stays on the station's disk for any query that the order did not
// foresee. So a stale order can cost a fetch, and never a wrong answer.
//
// Old frames are thinned too, for a new query that needs many of them (extract.go).
package thinning

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// Apply returns the two fields of a wire.Delivery for an encoded frame. When o is nil, or thinning
// would save nothing, these are the frame itself and nil.
func (o *Orders) Apply(encodedFrame []byte) (rest, thinned []byte) {
	if o == nil || len(o.byCell) == 0 {
		return encodedFrame, nil
	}
	f, err := frame.Decode(encodedFrame)
	if err != nil {
		return encodedFrame, nil // for the merger to refuse
	}
	g := pane.GetCollector()
	defer g.Release()
	exact := f.Shares[:0]
	for _, share := range f.Shares {
		done := false
		if order := o.byCell[share.Cell]; order != nil {
			thinned, done = order.appendThinned(thinned, g, &share)
		}
		if !done {
			exact = append(exact, share)
		}
	}
	if len(thinned) == 0 {
		return encodedFrame, nil
	}
	f.Shares = exact
	return f.Encode(), thinned
}

const leastCutSize = 16 // when it has any readings

// appendThinned adds a share's panes to b, unless they would take as much room as its readings.
func (o *order) appendThinned(b []byte, g *pane.Collector, share *frame.Share) (_ []byte, done bool) {
	room := share.Size()
	if room <= leastCutSize*(1+len(o.cuts)) {
		return b, false
	}
	g.Add(share, reading.Filter{})
	t := pane.Thinned{Cell: share.Cell, Slots: share.Slots, Whole: g.Pane(o.epsilon)}
	size := t.Whole.Size()
	for _, c := range o.cuts {
		if c.clipped {
			g.AddClipped(share, c.clip, c.filter)
		} else {
			g.Add(share, c.filter)
		}
		p := g.Pane(c.epsilon)
		t.Cuts = append(t.Cuts, pane.Cut{Key: c.key, Pane: p})
		if size += p.Size(); size >= room {
			return b, false
		}
	}
	longer := appendThinned(b, &t)
	if len(longer)-len(b) >= room {
		return b, false
	}
	return longer, true
}
