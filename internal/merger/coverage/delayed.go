package coverage

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
)

// Only a cell's home saves its delayed readings, for all slots. A borrower is believed only after the home's frame, so
// a cell is not complete before that has been offered. Its delayed readings are taken then, once.

// shedDelayed is what one frame says was shed of the delayed readings in some cells of one shard.
type shedDelayed struct {
	cells   []grid.Cell       // in order
	ages    []frame.AgedShare // of which a share of the whole group was shed
	refused []agedRefusal     // of those cells, in order of cell
}

type agedRefusal struct {
	frame.Refusal
	age uint16
}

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

func (c *Coverage) noteShed(f *frame.Frame, cells []grid.Cell) {
	slices.Sort(cells)
	byShard := map[int]*shedDelayed{}
	ages := slices.DeleteFunc(slices.Clone(f.ShedDelayed), func(a frame.AgedShare) bool { return a.Share == 0 })
	for _, cell := range cells {
		home, _ := c.territory.homeOf(cell)
		if byShard[home] == nil {
			byShard[home] = &shedDelayed{ages: ages}
		}
		byShard[home].cells = append(byShard[home].cells, cell)
	}
	for _, aged := range f.ShedDelayed {
		for _, r := range aged.Refused {
			if _, taken := slices.BinarySearch(cells, r.Cell); taken {
				home, _ := c.territory.homeOf(r.Cell)
				byShard[home].refused = append(byShard[home].refused, agedRefusal{r, aged.Age})
			}
		}
	}
	for home, shed := range byShard {
		slices.SortStableFunc(shed.refused, func(a, b agedRefusal) int { return cmp.Compare(a.Cell, b.Cell) })
		u := c.unobservedAt(home)
		u.shed = append(u.shed, *shed)
	}
}

// AppendShed appends what was shed of the delayed readings in an area's footprint, for some classes.
func (c *Coverage) AppendShed(list []observation.Shed, f Footprint, classes reading.Classes) []observation.Shed {
	if c.unobserved == nil {
		return list
	}
	byAge := map[uint16]int{} // the index in the list
	add := func(age uint16, more observation.Shed) {
		switch i, listed := byAge[age]; {
		case more == observation.Shed{}:
		case listed:
			list[i].Unobserved += more.Unobserved
			list[i].Refusals.Add(more.Refusals)
		default:
			more.Second = c.second - reading.Second(age)
			byAge[age], list = len(list), append(list, more)
		}
	}
	for _, part := range f.parts {
		for _, shed := range c.unobserved[part.home].shed {
			weight := part.weight
			if len(shed.ages) > 0 && len(shed.cells) < len(c.territory.cells[part.home]) {
				weight = 0
				for _, cell := range shed.cells {
					if f.cover.Touches(cell) {
						weight += f.cover.Weight(cell)
					}
				}
			}
			for _, aged := range shed.ages {
				add(aged.Age, observation.Shed{Unobserved: weight * aged.Share.Fraction()})
			}
			first, _ := slices.BinarySearchFunc(shed.refused, part.cells[0], func(r agedRefusal, cell grid.Cell) int { return cmp.Compare(r.Cell, cell) })
			for _, r := range shed.refused[first:] {
				if r.Cell > part.cells[len(part.cells)-1] {
					break
				}
				if f.cover.Touches(r.Cell) {
					var more observation.Shed
					more.Refusals.Count(r.Refusal, classes, 1)
					add(r.age, more)
				}
			}
		}
	}
	return list
}
