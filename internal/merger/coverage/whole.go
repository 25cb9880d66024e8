package coverage

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
)

// TakeWhole is the fast path for a plain frame. It takes in one step each shard of which nothing has come yet, if the frame covers all
// its missing cells. That costs time for the frame's readings, and none for its empty cells.
//
// taken has the shares of those shards, and an empty share for each of their unlisted cells that has refusals. rest has the shares
// that the caller must still offer one by one, and an empty share for each missing cell that the frame covers without listing it. took
// reports whether any shard was taken.
func (c *Coverage) TakeWhole(f *frame.Frame) (taken, rest []frame.Share, took bool) {
	if f.Whole == nil {
		return nil, f.Shares, false
	}
	var whole []*pendingHome
	var others []grid.Cell
	for _, shard := range f.Homes() {
		home, ok := c.territory.index[shard]
		if !ok || c.pending[home] == nil || c.pending[home].taking || !c.candidates(home).Has(f.Group) {
			continue
		}
		if p := c.pending[home]; p.slots == nil && f.Missed() == 0 && f.Whole.HasAll(p.cells) { // What was missed is noted by share.
			p.taking = true
			whole = append(whole, p)
		} else {
			others = append(others, p.openCells()...)
		}
	}
	taken, rest = c.split(f.Shares)
	var refused []grid.Cell
	for _, r := range f.Refused {
		if c.isTaking(r.Cell) {
			refused = append(refused, r.Cell)
		}
	}
	taken = f.WithEmpty(taken, slices.Compact(refused))
	for _, p := range whole {
		home, _ := c.territory.homeOf(p.cells[0])
		c.pending[home] = nil
	}
	c.open -= len(whole)
	return taken, f.WithEmpty(rest, others), len(whole) > 0
}

// split returns the shares of the cells that are being taken, and of the other cells that are needed. Usually the first are all, and are not copied.
func (c *Coverage) split(shares []frame.Share) (taken, rest []frame.Share) {
	n := 0
	for n < len(shares) && c.isTaking(shares[n].Cell) {
		n++
	}
	taken = shares[:n:n]
	for i := n; i < len(shares); i++ {
		if s := &shares[i]; c.isTaking(s.Cell) {
			taken = append(taken, *s)
		} else if c.Needs(s.Cell) {
			rest = append(rest, *s)
		}
	}
	return taken, rest
}

func (c *Coverage) isTaking(cell grid.Cell) bool {
	home, ok := c.territory.homeOf(cell)
	if !ok || c.pending[home] == nil || !c.pending[home].taking {
		return false
	}
	return len(c.pending[home].cells) == len(c.territory.cells[home]) || c.Needs(cell)
}
