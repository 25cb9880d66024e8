package coverage

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// IsHomeOf reports whether a cell is in the territory, and has a group as its home.
func (t *Territory) IsHomeOf(group city.StationID, cell grid.Cell) bool {
	home, ok := t.homeOf(cell)
	return ok && t.homes[home] == group
}

// Owns reports whether a group is a cell's home, or the home's frame says that the group has the slots.
// A stolen station could otherwise replace another group's readings with its own group's frames.
func (c *Coverage) Owns(group city.StationID, cell grid.Cell, slots reading.Slots) bool {
	return c.territory.IsHomeOf(group, cell) || slots&^c.Transferred(cell, group) == 0
}

// Frameless returns empty shares for what is missing from a group whose second was closed without a frame.
func (c *Coverage) Frameless(group city.StationID) []frame.Share {
	return c.emptyShares(group, func(cell grid.Cell) reading.Slots {
		if c.territory.IsHomeOf(group, cell) {
			return reading.AllSlots
		}
		return c.Transferred(cell, group)
	})
}

// Untaken returns empty shares for the lent slots that a borrower's frame lacks. The frame must have all its shares of the given cells.
func (c *Coverage) Untaken(f *frame.Frame, cells []grid.Span) []frame.Share {
	return c.emptyShares(f.Group, func(cell grid.Cell) reading.Slots {
		if c.territory.IsHomeOf(f.Group, cell) || !slices.ContainsFunc(cells, func(s grid.Span) bool { return s.First <= cell && cell <= s.Last }) {
			return 0
		}
		lacking := c.Transferred(cell, f.Group)
		for i := range f.Shares {
			if f.Shares[i].Cell == cell {
				lacking &^= f.Shares[i].Slots
			}
		}
		return lacking
	})
}

func (c *Coverage) emptyShares(group city.StationID, slotsOf func(grid.Cell) reading.Slots) (shares []frame.Share) {
	for _, cell := range c.MissingFrom(group) {
		if slots := slotsOf(cell); slots != 0 {
			shares = append(shares, frame.Share{Cell: cell, Slots: slots})
		}
	}
	slices.SortFunc(shares, func(a, b frame.Share) int { return cmp.Compare(a.Cell, b.Cell) })
	return shares
}

// Gaps yields the slots that are missing, each as a transfer to the group that should have sent it.
func (c *Coverage) Gaps(yield func(frame.Transfer) bool) {
	for home, p := range c.pending {
		for i := 0; p != nil && i < len(p.cells); i++ {
			missing := p.missing(i)
			atHome := frame.Transfer{Cell: p.cells[i], Slots: reading.AllSlots, To: c.territory.homes[home]}
			for _, t := range append(slices.Clip(c.transfersOf(p.cells[i])), atHome) {
				if t.Slots &= missing; t.Slots != 0 && !yield(t) {
					return
				}
				missing &^= t.Slots
			}
		}
	}
}
