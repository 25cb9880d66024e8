package coverage

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
)

// Only a cell's home saves its delayed readings, whoever has borrowed its slots. A borrower's share is accepted only after the home's
// frame has named the loan, so no cell is complete before its home's frame has been offered. The cell's delayed readings are taken
// from that frame, and a bit for each cell keeps them from being taken twice.

// TakeDelayed returns those of a frame's delayed shares that are to be counted, and notes what it says was shed.
// It must be called before anything else is taken from the frame.
func (c *Coverage) TakeDelayed(f *frame.Frame) (taken []frame.Share) {
	if len(f.Delayed)+len(f.ShedDelayed) == 0 {
		return nil
	}
	if c.hasDelayed == nil {
		c.hasDelayed = make([]uint64, (len(c.territory.homeIndex)+63)/64)
	}
	var shedIn []grid.Cell
	take := func(cell grid.Cell) bool {
		if !c.Needs(cell) || c.hasDelayed[cell/64]>>(cell%64)&1 != 0 || !c.IsHome(f, cell) {
			return false
		}
		c.hasDelayed[cell/64] |= 1 << (cell % 64)
		if len(f.ShedDelayed) > 0 {
			shedIn = append(shedIn, cell)
		}
		return true
	}
	all := true
	for i := range f.Delayed {
		switch took := take(f.Delayed[i].Cell); {
		case took && all:
			taken = f.Delayed[: i+1 : i+1]
		case took:
			taken = append(taken, f.Delayed[i])
		default:
			all = false
		}
	}
	if len(f.ShedDelayed) > 0 {
		for i := range f.Shares {
			take(f.Shares[i].Cell)
		}
		if f.Whole != nil {
			for _, cell := range c.MissingFrom(f.Group) {
				if f.Whole.Has(cell) {
					take(cell)
				}
			}
		}
		for _, t := range f.Transfers {
			take(t.Cell)
		}
		c.noteShed(f, shedIn)
	}
	return taken
}
