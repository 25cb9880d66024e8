package coverage

import (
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
	cells []grid.Cell
	ages  []frame.AgedShare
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
	byShard, ages := map[int][]grid.Cell{}, slices.Clone(f.ShedDelayed)
	for _, cell := range cells {
		home, _ := c.territory.homeOf(cell)
		byShard[home] = append(byShard[home], cell)
	}
	for home, own := range byShard {
		slices.Sort(own)
		u := c.unobservedAt(home)
		u.shed = append(u.shed, shedDelayed{own, ages})
	}
}

// AppendShed appends what was shed of the delayed readings in an area's footprint, for some classes.
func (c *Coverage) AppendShed(list []observation.Shed, f Footprint, classes reading.Classes) []observation.Shed {
	if c.unobserved == nil {
		return list
	}
	var byAge map[uint16]int // the index in the list
	for _, part := range f.parts {
		for _, shed := range c.unobserved[part.home].shed {
			weight := part.weight
			if len(shed.cells) < len(c.territory.cells[part.home]) {
				weight = 0
				for _, cell := range shed.cells {
					if f.cover.Touches(cell) {
						weight += f.cover.Weight(cell)
					}
				}
			}
			for _, aged := range shed.ages {
				more := observation.Shed{Second: c.second - reading.Second(aged.Age), Unobserved: weight * aged.Share.Fraction()}
				for _, r := range aged.Refused {
					if _, taken := slices.BinarySearch(shed.cells, r.Cell); taken && f.cover.Touches(r.Cell) {
						more.Refusals.Count(r, classes, 1)
					}
				}
				if more.Unobserved == 0 && more.Refusals == (observation.Refusals{}) {
					continue
				}
				if i, listed := byAge[aged.Age]; listed {
					list[i].Unobserved += more.Unobserved
					list[i].Refusals.Add(more.Refusals)
					continue
				}
				if byAge == nil {
					byAge = map[uint16]int{}
				}
				byAge[aged.Age], list = len(list), append(list, more)
			}
		}
	}
	return list
}
