package coverage

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
)

// unobserved is what frames have said about readings that they may lack, in one home's cells: because of an outage, a refusal,
// shedding or a silent feeder.
type unobserved struct {
	cells  []grid.Cell // of the shares that missed some
	missed []float64   // of each share, as a part of its whole cell
	alike  int         // how many of the shares have all slots, and missed as much as the first

	refused []frame.Refusal
	silent  []city.StationID
	shed    []shedDelayed
}

func (c *Coverage) unobservedAt(home int) *unobserved {
	if c.unobserved == nil {
		c.unobserved = make([]unobserved, len(c.pending))
	}
	return &c.unobserved[home]
}

// ObserveHome notes whom a frame calls silent. That holds for all of the cells of its shards, whoever has their slots.
func (c *Coverage) ObserveHome(f *frame.Frame) {
	if len(f.Feeders.Silent) == 0 && !f.HomeSilent {
		return
	}
	for _, shard := range f.Homes() {
		if home, ok := c.territory.index[shard]; ok && c.candidates(home).Has(f.Group) {
			u := c.unobservedAt(home)
			u.silent = city.Union(u.silent, f.SilentIn(shard))
		}
	}
}

// ObserveShare notes what a share that was taken from a frame may have missed. A share is taken only once, and so are its cell's refusals.
func (c *Coverage) ObserveShare(f *frame.Frame, cell grid.Cell, slots reading.Slots) {
	missed := f.Missed()
	if missed == 0 && len(f.Refused) == 0 {
		return
	}
	home, _ := c.territory.homeOf(cell)
	u := c.unobservedAt(home)
	u.refused = append(u.refused, f.RefusedIn(cell)...)
	if missed == 0 {
		return
	}
	u.cells = append(u.cells, cell)
	u.missed = append(u.missed, missed*slots.Fraction())
	if slots == reading.AllSlots && missed == u.missed[0] {
		u.alike++
	}
}

// AllObserved reports whether Observation has no facts for any area.
func (c *Coverage) AllObserved() bool { return c.unobserved == nil }

// Observation returns the facts about an area's footprint, for some classes. Their unit is the cell.
func (c *Coverage) Observation(f Footprint, classes reading.Classes) (facts observation.Facts) {
	if c.unobserved == nil {
		return facts
	}
	for _, part := range f.parts {
		u := &c.unobserved[part.home]
		facts.Silent = city.Union(facts.Silent, u.silent)
		if len(u.refused)+len(u.cells) == 0 {
			continue
		}
		first, last := part.cells[0], part.cells[len(part.cells)-1]
		for _, r := range u.refused {
			if first <= r.Cell && r.Cell <= last && (part.whole || f.cover.Touches(r.Cell)) {
				facts.Count(r, classes, 1)
			}
		}
		if u.alike > 0 && u.alike == len(c.territory.cells[part.home]) {
			facts.Unobserved += part.weight * u.missed[0]
			continue
		}
		for i, cell := range u.cells {
			if f.cover.Touches(cell) {
				facts.Unobserved += f.cover.Weight(cell) * u.missed[i]
			}
		}
	}
	return facts
}
