// Package thinning trades rank error for latency: a station sends panes in place of a hot cell's readings.
//
// When the plan gives a cell an error budget, a merger sends the groups that own the cell an order, which lists the
// panes to make of each share. One pane is of the whole share, as precise as the strictest query that uses all of it.
// There is one more, a pane.Cut, for each query that uses only a part, because its border runs through the cell or it
// has a filter. The error budget is the fraction of a query's bound that these panes may spend, and the merger spends
// the rest. A pane's size depends on its bound, not on its readings, so the hotter the cell, the more is saved.
//
// Correctness does not depend on the orders. A pane states its own rank error, which the merger checks against each
// query's bound, and the exact frame stays on the station's disk for any query that the order did not foresee. So a
// stale order can cost a fetch, but never cause a wrong answer.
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

// minPaneSize is about the fewest bytes that a pane with any readings takes.
const minPaneSize = 16

// appendThinned adds a share's panes to b, unless they would take as many bytes as its readings.
func (o *order) appendThinned(b []byte, g *pane.Collector, share *frame.Share) (_ []byte, done bool) {
	exactSize := share.Size()
	if exactSize <= minPaneSize*(1+len(o.cuts)) {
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
		if size += p.Size(); size >= exactSize {
			return b, false
		}
	}
	longer := appendThinned(b, &t)
	if len(longer)-len(b) >= exactSize {
		return b, false
	}
	return longer, true
}
