package coverage

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// This file decides whose frames to believe about a cell, and makes empty frames for slots that are known to be in no real one.

// Follow replaces the Coverage's record of which group has each shard. Sources may then return other groups.
func (c *Coverage) Follow(homes ownership.Homes) { c.homes, c.byGroup = homes, nil }

func (c *Coverage) candidates(home int) ownership.Candidates {
	return c.homes.At(c.territory.homes[home], c.second)
}

// shardsAt returns the indexes of the shards of which a group may be the home. It may leave out shards of which nothing is missing.
func (c *Coverage) shardsAt(group city.GroupID) []int {
	if len(c.homes) == 0 {
		if home, ok := c.territory.index[group]; ok {
			return []int{home}
		}
		return nil
	}
	if c.byGroup == nil {
		c.byGroup = map[city.GroupID][]int{}
		for home, p := range c.pending {
			if p == nil {
				continue
			}
			for _, id := range c.candidates(home).AppendTo(nil) {
				c.byGroup[id] = append(c.byGroup[id], home)
			}
		}
	}
	return c.byGroup[group]
}

// MayBeHome reports whether a cell is in the territory, and the view allows that a group is its home.
func (c *Coverage) MayBeHome(group city.GroupID, cell grid.Cell) bool {
	home, ok := c.territory.homeOf(cell)
	return ok && c.candidates(home).Has(group)
}

// IsHome reports whether a frame is that of a cell's home, and is to be believed about the cell's transfers and delayed readings.
func (c *Coverage) IsHome(f *frame.Frame, cell grid.Cell) bool {
	home, ok := c.territory.homeOf(cell)
	return ok && f.IsHomeOf(c.territory.homes[home]) && c.candidates(home).Has(f.Group)
}

// Owns reports whether a frame may supply some slots of a cell: it is from the cell's home, or the home's frame has lent those slots
// to its group. A stolen station could otherwise replace another group's readings with its own group's frames.
func (c *Coverage) Owns(f *frame.Frame, cell grid.Cell, slots reading.Slots) bool {
	return c.IsHome(f, cell) || slots&^c.Transferred(cell, f.Group) == 0
}

// A disowning is a group's word that it is not the home of a shard, which is given by its index.
type disowning struct {
	group city.GroupID
	home  int
}

// disown records that a group does not have a moving shard in this second, and reports whether neither candidate has it. The shard
// then saved nothing in the second. noEpoch says that the evidence is the group's lack of an epoch, and not its frame.
//
// The new home's frame alone may prove nothing: it may lack the shard because of a later move to a third group, which a stale view
// does not show. But no later move reaches a second for which the view says that the new home has no epoch.
func (c *Coverage) disown(group city.GroupID, home int, noEpoch bool) (homeless bool) {
	candidates := c.candidates(home)
	if !candidates.Moving {
		return false
	}
	if c.disowned == nil {
		c.disowned = map[disowning]bool{}
	}
	c.disowned[disowning{group, home}] = noEpoch
	_, byLikely := c.disowned[disowning{candidates.Likely, home}]
	newHasNoEpoch, byNew := c.disowned[disowning{candidates.Other, home}]
	return byLikely && byNew && (candidates.Bounded || newHasNoEpoch)
}

// Frameless returns a frame of empty shares, for what is missing from a group whose second was closed without a frame.
func (c *Coverage) Frameless(group city.GroupID) frame.Frame {
	var empty []city.ShardID
	for _, home := range c.shardsAt(group) {
		if c.candidates(home).IsOnly(group) || c.disown(group, home, true) {
			empty = append(empty, c.territory.homes[home])
		}
	}
	return c.emptyFrame(group, empty, func(cell grid.Cell) reading.Slots { return c.Transferred(cell, group) })
}

// Homeless notes which moving shards a frame does not have. It returns a frame of empty shares for the shards that no other group can have either.
func (c *Coverage) Homeless(f *frame.Frame) frame.Frame {
	var empty []city.ShardID
	for _, home := range c.shardsAt(f.Group) {
		if shard := c.territory.homes[home]; !f.StandsIn && !f.IsHomeOf(shard) && c.disown(f.Group, home, false) {
			empty = append(empty, shard)
		}
	}
	if len(empty) == 0 {
		return frame.Frame{}
	}
	return c.emptyFrame(f.Group, empty, func(grid.Cell) reading.Slots { return 0 })
}

// Untaken returns a frame of empty shares for the lent slots that a borrower's frame lacks. The borrower's frame must have all its
// shares of the given cells.
func (c *Coverage) Untaken(f *frame.Frame, cells []grid.CellRange) frame.Frame {
	return c.emptyFrame(f.Group, nil, func(cell grid.Cell) reading.Slots {
		lacking := c.Transferred(cell, f.Group)
		if lacking == 0 || !slices.ContainsFunc(cells, func(s grid.CellRange) bool { return s.First <= cell && cell <= s.Last }) {
			return 0
		}
		for i := range f.Shares {
			if f.Shares[i].Cell == cell {
				lacking &^= f.Shares[i].Slots
			}
		}
		return lacking
	})
}

// emptyFrame returns a frame without readings, marked as unobserved, that completes cells which are missing from a group. It has every
// slot of the cells of the given shards, which are in order, and the slots that slotsOf returns of other cells.
func (c *Coverage) emptyFrame(group city.GroupID, shards []city.ShardID, slotsOf func(grid.Cell) reading.Slots) frame.Frame {
	f := frame.Frame{Group: group, Second: c.second, Shards: city.ListShards(shards, group), StandsIn: true, Observation: frame.Observation{Unobserved: true}}
	for _, cell := range c.MissingFrom(group) {
		slots := reading.AllSlots
		if !c.IsHome(&f, cell) {
			slots = slotsOf(cell)
		}
		if slots != 0 {
			f.Shares = append(f.Shares, frame.Share{Cell: cell, Slots: slots})
		}
	}
	slices.SortFunc(f.Shares, func(a, b frame.Share) int { return cmp.Compare(a.Cell, b.Cell) })
	f.Shares = slices.CompactFunc(f.Shares, func(a, b frame.Share) bool { return a.Cell == b.Cell })
	return f
}

// Gaps yields the slots that are missing, each as a transfer to the group that should have sent it.
func (c *Coverage) Gaps(yield func(frame.Transfer) bool) {
	for home, p := range c.pending {
		for i := 0; p != nil && i < len(p.cells); i++ {
			missing := p.missing(i)
			atHome := frame.Transfer{Cell: p.cells[i], Slots: reading.AllSlots, To: c.candidates(home).Likely}
			for _, t := range append(slices.Clip(c.transfersOf(p.cells[i])), atHome) {
				t.Slots &= missing
				if t.Slots != 0 && !yield(t) {
					return
				}
				missing &^= t.Slots
			}
		}
	}
}
