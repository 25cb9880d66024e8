package coverage

import (
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// unobserved is the shares of one home's cells that came in frames which were marked so.
type unobserved struct {
	cells []grid.Cell
	slots []reading.Slots
	whole int // how many of the shares are of all slots
}

// MarkUnobserved notes that a share which was taken is of a second that its group did not observe.
func (a *Coverage) MarkUnobserved(cell grid.Cell, slots reading.Slots) {
	if a.unobserved == nil {
		a.unobserved = make([]unobserved, len(a.debts))
	}
	place, _ := a.atlas.place(cell)
	u := &a.unobserved[place]
	u.cells, u.slots = append(u.cells, cell), append(u.slots, slots)
	if slots == reading.AllSlots {
		u.whole++
	}
}

// Unobserved returns how much of an area's reach, in cells, has been so marked.
func (a *Coverage) Unobserved(r Footprint) (weight float64) {
	if a.unobserved == nil {
		return 0
	}
	for _, l := range r.lots {
		u := &a.unobserved[l.place]
		if u.whole == len(a.atlas.cells[l.place]) {
			weight += l.weight
			continue
		}
		for i, cell := range u.cells {
			if r.cover.Touches(cell) {
				weight += r.cover.Weight(cell) * u.slots[i].Fraction()
			}
		}
	}
	return weight
}
