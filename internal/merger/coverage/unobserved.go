package coverage

import (
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// unobserved is the shares of one home's cells that came in frames marked Unobserved.
type unobserved struct {
	cells []grid.Cell
	slots []reading.Slots
	whole int // how many of the shares have all slots
}

// MarkUnobserved notes that a share which was taken is of a second that its group did not observe.
func (c *Coverage) MarkUnobserved(cell grid.Cell, slots reading.Slots) {
	if c.unobserved == nil {
		c.unobserved = make([]unobserved, len(c.pending))
	}
	home, _ := c.territory.homeOf(cell)
	u := &c.unobserved[home]
	u.cells = append(u.cells, cell)
	u.slots = append(u.slots, slots)
	if slots == reading.AllSlots {
		u.whole++
	}
}

// Unobserved returns how much of an area's footprint, in cells, was marked with MarkUnobserved.
func (c *Coverage) Unobserved(f Footprint) (weight float64) {
	if c.unobserved == nil {
		return 0
	}
	for _, part := range f.parts {
		u := &c.unobserved[part.home]
		if u.whole == len(c.territory.cells[part.home]) {
			weight += part.weight
			continue
		}
		for i, cell := range u.cells {
			if f.cover.Touches(cell) {
				weight += f.cover.Weight(cell) * u.slots[i].Fraction()
			}
		}
	}
	return weight
}
