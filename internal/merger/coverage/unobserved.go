package coverage

import (
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// unobserved is the shares of one home's cells that came in frames which do not show all of the traffic.
type unobserved struct {
	cells  []grid.Cell
	missed []float64 // of each share, as a part of its whole cell
	alike  int       // how many of the shares have all slots, and missed as much as the first
}

// MarkUnobserved notes what part of the traffic a share that was taken may have missed.
func (c *Coverage) MarkUnobserved(cell grid.Cell, slots reading.Slots, missed float64) {
	if missed == 0 {
		return
	}
	if c.unobserved == nil {
		c.unobserved = make([]unobserved, len(c.pending))
	}
	home, _ := c.territory.homeOf(cell)
	u := &c.unobserved[home]
	u.cells = append(u.cells, cell)
	u.missed = append(u.missed, missed*slots.Fraction())
	if slots == reading.AllSlots && missed == u.missed[0] {
		u.alike++
	}
}

// Unobserved returns how much of an area's footprint, in cells, was marked with MarkUnobserved.
func (c *Coverage) Unobserved(f Footprint) (weight float64) {
	if c.unobserved == nil {
		return 0
	}
	for _, part := range f.parts {
		u := &c.unobserved[part.home]
		if u.alike > 0 && u.alike == len(c.territory.cells[part.home]) {
			weight += part.weight * u.missed[0]
			continue
		}
		for i, cell := range u.cells {
			if f.cover.Touches(cell) {
				weight += f.cover.Weight(cell) * u.missed[i]
			}
		}
	}
	return weight
}
