// Package coverage makes sure that each slot of each cell of one second is counted exactly once.
//
// Frames come from leaders, from their successors, from fetches and from the cache, often twice. A Coverage ignores who
// sent what. At first every slot of its cells is missing. It accepts a share only if all of the share's slots are still
// missing, and is complete when none is. So a cell is complete only when disjoint sets of slots cover it, and nothing
// can be counted twice.
//
// Slot transfers say which group to ask, to believe, and to report as missing. They never make a slot count as received.
//
// The package uses these words:
//
//   - A transfer is a loan as a frame records it: some slots of a cell that its home has given to a borrower for that second.
//   - A home is named here by its shard's id, which is a station's id. The view says which group has the shard in a given second.
//   - While a shard is moving, either its old or its new group may have it in a second. Both are then candidates (owners.go).
//   - A footprint is the cells of the territory that some queries need.
package coverage

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Coverage tracks which slots of one second are still missing.
type Coverage struct {
	territory *Territory
	second    reading.Second
	homes     ownership.Homes
	byGroup   map[city.GroupID][]int // the shards of which each group may be the home, by index; nil until it is needed
	disowned  map[disowning]bool     // has an entry for each such word; the value is true if the reason was that the group has no epoch
	pending   []*pendingHome         // by the home's index in the territory; nil when nothing of that home is missing
	open      int                    // how many of pending are not nil
	transfers []frame.Transfer       // in order of cell

	hasDelayed []uint64     // a bit for each cell whose delayed readings have been taken; nil until there is any
	unobserved []unobserved // by the home's index; nil until there is any
}

// A pendingHome is what is still missing of one home's cells.
type pendingHome struct {
	cells       []grid.Cell
	slots       []reading.Slots // missing in each cell; nil while that is all of them
	open        int             // cells in which something is missing
	transferred bool            // some slots of its cells were transferred to another group
	taking      bool            // used only within TakeWhole
	matched     int             // used only within TakeHomes
}

// Open returns a Coverage in which every slot of a footprint is missing in a second.
func (t *Territory) Open(f Footprint, homes ownership.Homes, second reading.Second) *Coverage {
	c := &Coverage{territory: t, second: second, homes: homes, pending: make([]*pendingHome, len(t.homes)), open: len(f.parts)}
	pending := make([]pendingHome, len(f.parts))
	for i, part := range f.parts {
		pending[i] = pendingHome{cells: part.cells, open: len(part.cells)}
		c.pending[part.home] = &pending[i]
	}
	return c
}

// Snapshot returns a copy of what is missing, which other goroutines may read while this Coverage goes on.
func (c *Coverage) Snapshot() *Coverage {
	copied := &Coverage{territory: c.territory, second: c.second, homes: c.homes, pending: slices.Clone(c.pending), open: c.open, transfers: slices.Clone(c.transfers)}
	for home, p := range c.pending {
		if p != nil {
			copied.pending[home] = new(*p)
			copied.pending[home].slots = slices.Clone(p.slots)
		}
	}
	return copied
}

// Territory is the territory whose cells it tracks.
func (c *Coverage) Territory() *Territory { return c.territory }

// Complete reports whether nothing is missing.
func (c *Coverage) Complete() bool { return c.open == 0 }

// Needs reports whether any slot of a cell is still missing.
func (c *Coverage) Needs(cell grid.Cell) bool {
	_, _, missing := c.find(cell)
	return missing != 0
}

// A Result is a Coverage's decision about a share.
type Result uint8

const (
	Taken    Result = iota // all its slots were missing, and now count as received
	Unwanted               // none was: it is a repeat, or of a cell that is not needed
	Overlaps               // only some were, so two groups disagree about who owned them
)

// Take offers a share. Its readings are to be counted if, and only if, it is Taken.
func (c *Coverage) Take(cell grid.Cell, slots reading.Slots) Result {
	home, i, missing := c.find(cell)
	result := compare(slots, missing)
	if result == Taken {
		c.markReceived(home, i, slots)
	}
	return result
}

// Check returns what Take would, and takes nothing.
func (c *Coverage) Check(cell grid.Cell, slots reading.Slots) Result {
	_, _, missing := c.find(cell)
	return compare(slots, missing)
}

func compare(slots, missing reading.Slots) Result {
	switch {
	case slots&missing == 0:
		return Unwanted
	case slots&^missing != 0:
		return Overlaps
	}
	return Taken
}

// TakeAll takes either all of some shares of a frame, which are in order of cell, or none. It reports true if each was Taken.
func (c *Coverage) TakeAll(f *frame.Frame, shares []frame.Share) bool {
	type position struct{ home, i int }
	positions := make([]position, 0, 128)
	for n, s := range shares {
		home, i, missing := c.find(s.Cell)
		if s.Slots == 0 || s.Slots&^missing != 0 || !c.Owns(f, s.Cell, s.Slots) || n > 0 && shares[n-1].Cell >= s.Cell {
			return false
		}
		positions = append(positions, position{home, i})
	}
	for n, at := range positions {
		c.markReceived(at.home, at.i, shares[n].Slots)
	}
	return true
}

// TakeHomes is a quick TakeAll for a frame that lists every slot of some shards' cells, all of which are missing. It refuses any other.
func (c *Coverage) TakeHomes(f *frame.Frame, shares []frame.Share) bool {
	touched, n := make([]int, 0, 64), 0
	for ; n < len(shares) && shares[n].Slots == reading.AllSlots; n++ {
		home, ok := c.territory.homeOf(shares[n].Cell)
		p := c.pending[home]
		if !ok || p == nil || p.slots != nil || p.matched == len(p.cells) || p.cells[p.matched] != shares[n].Cell {
			break
		}
		p.matched++
		if p.matched == 1 {
			touched = append(touched, home)
		}
	}
	fits := n == len(shares) && n > 0
	for _, home := range touched {
		p := c.pending[home]
		fits = fits && p.matched == len(p.cells) && c.IsHome(f, p.cells[0])
		p.matched = 0
	}
	if !fits {
		return false
	}
	for _, home := range touched {
		c.pending[home] = nil
	}
	c.open -= len(touched)
	return true
}

func (c *Coverage) markReceived(home, i int, slots reading.Slots) {
	p := c.pending[home]
	if p.slots == nil {
		p.slots = slices.Repeat([]reading.Slots{reading.AllSlots}, len(p.cells))
	}
	p.slots[i] &^= slots
	if p.slots[i] != 0 {
		return
	}
	p.open--
	if p.open == 0 {
		p.slots = nil
		c.pending[home] = nil
		c.open--
	}
}

// RecordTransfer notes a slot transfer, and reports whether it is new and concerns slots that are still missing.
func (c *Coverage) RecordTransfer(t frame.Transfer) bool {
	home, _, missing := c.find(t.Cell)
	if missing&t.Slots == 0 {
		return false
	}
	known := c.transfersOf(t.Cell)
	if slices.Contains(known, t) || len(known) >= maxTransfersPerCell {
		return false
	}
	c.pending[home].transferred = true
	c.transfers = slices.Insert(c.transfers, c.firstTransfer(t.Cell), t)
	return true
}

// Transferred returns the slots of a cell whose transfer to a group has been recorded.
func (c *Coverage) Transferred(cell grid.Cell, to city.StationID) (slots reading.Slots) {
	for _, t := range c.transfersOf(cell) {
		if t.To == to {
			slots |= t.Slots
		}
	}
	return slots
}

const maxTransfersPerCell = 128

func (c *Coverage) firstTransfer(cell grid.Cell) int {
	i, _ := slices.BinarySearchFunc(c.transfers, cell, func(t frame.Transfer, cell grid.Cell) int { return int(t.Cell) - int(cell) })
	return i
}

func (c *Coverage) transfersOf(cell grid.Cell) []frame.Transfer {
	return c.transfers[c.firstTransfer(cell):c.firstTransfer(cell+1)]
}

// find returns the index of a cell's home, the cell's index in that pendingHome, and its missing slots.
func (c *Coverage) find(cell grid.Cell) (home, i int, missing reading.Slots) {
	home, ok := c.territory.homeOf(cell)
	if !ok || c.pending[home] == nil {
		return 0, 0, 0
	}
	i, ok = slices.BinarySearch(c.pending[home].cells, cell)
	if !ok {
		return 0, 0, 0
	}
	return home, i, c.pending[home].missing(i)
}

// untouched reports whether nothing has been received and no slot is known to be transferred.
func (p *pendingHome) untouched() bool { return p.slots == nil && !p.transferred }

func (p *pendingHome) missing(i int) reading.Slots {
	if p.slots == nil {
		return reading.AllSlots
	}
	return p.slots[i]
}

// Sources returns, in order, the groups that may have something that is missing. A home is among them even for slots
// that it transferred, because it may make a further frame when they are transferred back.
func (c *Coverage) Sources() (groups []city.StationID) {
	for home, p := range c.pending {
		if p != nil {
			candidates := c.candidates(home)
			groups = append(groups, candidates.Likely, candidates.Other)
		}
	}
	for _, t := range c.transfers {
		if _, _, missing := c.find(t.Cell); missing&t.Slots != 0 {
			groups = append(groups, t.To)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// MissingFrom returns the cells for which a group is one of the Sources. The caller must not change them.
func (c *Coverage) MissingFrom(group city.StationID) (cells []grid.Cell) {
	for _, home := range c.shardsAt(group) {
		switch p := c.pending[home]; {
		case p == nil:
		case cells == nil:
			cells = p.openCells()
		default:
			cells = append(cells, p.openCells()...)
		}
	}
	for _, t := range c.transfers {
		if t.To != group {
			continue
		}
		if _, _, missing := c.find(t.Cell); missing&t.Slots != 0 {
			cells = append(cells, t.Cell)
		}
	}
	return cells
}

func (p *pendingHome) openCells() (cells []grid.Cell) {
	if p.open == len(p.cells) {
		return slices.Clip(p.cells)
	}
	for i, cell := range p.cells {
		if p.slots[i] != 0 {
			cells = append(cells, cell)
		}
	}
	return cells
}

// Awaits reports whether test is true of any group that is responsible for a missing slot.
func (c *Coverage) Awaits(test func(city.StationID) bool) bool {
	var responsible []city.StationID
	for home, p := range c.pending {
		if p == nil {
			continue
		}
		candidates := c.candidates(home)
		for i, cell := range p.cells {
			responsible = c.appendResponsible(responsible[:0], cell, p.missing(i), candidates.Likely, candidates.Other)
			if slices.ContainsFunc(responsible, test) {
				return true
			}
			if p.untouched() {
				break // the other cells are in the same state
			}
		}
	}
	return false
}

// appendResponsible appends the groups that should have sent a cell's missing slots: the borrowers of lent slots, and the home for the rest.
func (c *Coverage) appendResponsible(groups []city.StationID, cell grid.Cell, missing reading.Slots, homes ...city.StationID) []city.StationID {
	atHome := missing
	for _, t := range c.transfersOf(cell) {
		if missing&t.Slots != 0 {
			groups = append(groups, t.To)
			atHome &^= t.Slots
		}
	}
	if atHome != 0 {
		groups = append(groups, homes...)
	}
	return groups
}

// Lacks reports whether Missing would return anything.
func (c *Coverage) Lacks(f Footprint) bool {
	for _, part := range f.parts {
		if p := c.pending[part.home]; p != nil && (p.slots == nil || slices.ContainsFunc(part.cells, c.Needs)) {
			return true
		}
	}
	return false
}

// Missing returns what is still missing of an area's footprint, which must lie within the one given to Open.
func (c *Coverage) Missing(f Footprint) (m timeline.Missing) {
	if c.Complete() {
		return m
	}
	for _, part := range f.parts {
		switch p := c.pending[part.home]; {
		case p == nil:
		case p.untouched():
			m.Weight += part.weight
			m.Stations = append(m.Stations, c.territory.homes[part.home])
		default:
			for i, cell := range p.cells {
				if missing := p.missing(i); missing != 0 && f.cover.Touches(cell) {
					m.Weight += f.cover.Weight(cell) * missing.Fraction()
					m.Stations = c.appendResponsible(m.Stations, cell, missing, c.territory.homes[part.home])
				}
			}
		}
	}
	slices.Sort(m.Stations)
	m.Stations = slices.Compact(m.Stations)
	return m
}
