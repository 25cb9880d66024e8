// Package coverage takes each slot of each cell of one second exactly once.
//
// Frames come from leaders, from their successors, from fetches and from memory, often twice. An
// account does not care who sent what. It starts out owed every slot of some cells, takes a share
// only if all of the share's slots are still owed, and is settled when none is. So a cell-second
// is whole only when disjoint slot masks cover it, and nothing can be counted twice.
//
// Loans are only hints: they say whom to ask and whom to name as missing, and settle nothing.
package coverage

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// An Coverage is what is still owed of one second.
type Coverage struct {
	atlas *Territory
	debts []*debt // by the home's place in the atlas; nil when nothing is owed
	open  int     // debts that are not nil
	loans []frame.Transfer

	unobserved []unobserved // by the home's place; nil until there is any
}

// A debt is what is owed of one home's cells.
type debt struct {
	cells []grid.Cell
	slots []reading.Slots // owed in each cell; nil while that is all of them
	open  int             // cells in which something is owed
	lent  bool            // some loan is about one of the cells
}

// Open returns an account that is owed every slot of a reach.
func (a *Territory) Open(r Footprint) *Coverage {
	acc := &Coverage{atlas: a, debts: make([]*debt, len(a.homes)), open: len(r.lots)}
	debts := make([]debt, len(r.lots))
	for i, l := range r.lots {
		debts[i] = debt{cells: l.cells, open: len(l.cells)}
		acc.debts[l.place] = &debts[i]
	}
	return acc
}

// Complete reports whether nothing is owed.
func (a *Coverage) Complete() bool { return a.open == 0 }

// Needs reports whether any slot of a cell is still owed.
func (a *Coverage) Needs(cell grid.Cell) bool {
	_, _, owed := a.find(cell)
	return owed != 0
}

// A Result is what an account makes of a share.
type Result uint8

const (
	Taken    Result = iota // all its slots were owed, and no longer are
	Unwanted               // none was: it is a repeat, or of a cell that is not needed
	Overlaps               // only some were, so two groups disagree about who owned them
)

// Take offers the account a share. Its readings are to be counted if, and only if, it is Taken.
func (a *Coverage) Take(cell grid.Cell, slots reading.Slots) Result {
	place, i, owed := a.find(cell)
	switch {
	case slots&owed == 0:
		return Unwanted
	case slots&^owed != 0:
		return Overlaps
	}
	a.pay(place, i, slots)
	return Taken
}

// TakeAll takes some shares, which are in order of cell, if it would take each of them.
func (a *Coverage) TakeAll(shares []frame.Share) bool {
	type spot struct{ place, i int }
	spots := make([]spot, 0, 128)
	for n, s := range shares {
		place, i, owed := a.find(s.Cell)
		if s.Slots == 0 || s.Slots&^owed != 0 || n > 0 && shares[n-1].Cell >= s.Cell {
			return false
		}
		spots = append(spots, spot{place, i})
	}
	for n, at := range spots {
		a.pay(at.place, at.i, shares[n].Slots)
	}
	return true
}

func (a *Coverage) pay(place, i int, slots reading.Slots) {
	d := a.debts[place]
	if d.slots == nil {
		d.slots = slices.Repeat([]reading.Slots{reading.AllSlots}, len(d.cells))
	}
	if d.slots[i] &^= slots; d.slots[i] != 0 {
		return
	}
	if d.open--; d.open == 0 {
		d.slots, a.debts[place] = nil, nil
		a.open--
	}
}

// RecordTransfer notes a loan, and reports whether it is news about slots that are still owed.
func (a *Coverage) RecordTransfer(l frame.Transfer) bool {
	place, _, owed := a.find(l.Cell)
	if owed&l.Slots == 0 {
		return false
	}
	lent := a.loansOf(l.Cell)
	if slices.Contains(lent, l) || len(lent) >= mostLoansOfCell {
		return false
	}
	a.debts[place].lent = true
	a.loans = slices.Insert(a.loans, a.firstLoan(l.Cell), l)
	return true
}

const mostLoansOfCell = 128

func (a *Coverage) firstLoan(cell grid.Cell) int {
	i, _ := slices.BinarySearchFunc(a.loans, cell, func(l frame.Transfer, c grid.Cell) int { return int(l.Cell) - int(c) })
	return i
}

func (a *Coverage) loansOf(cell grid.Cell) []frame.Transfer {
	return a.loans[a.firstLoan(cell):a.firstLoan(cell+1)]
}

// find returns where a cell is kept, and the slots that are owed in it.
func (a *Coverage) find(cell grid.Cell) (place, i int, owed reading.Slots) {
	place, ok := a.atlas.place(cell)
	if !ok || a.debts[place] == nil {
		return 0, 0, 0
	}
	i, ok = slices.BinarySearch(a.debts[place].cells, cell)
	if !ok {
		return 0, 0, 0
	}
	return place, i, a.debts[place].owed(i)
}

// untouched reports whether the home itself owes every slot of every cell.
func (d *debt) untouched() bool { return d.slots == nil && !d.lent }

func (d *debt) owed(i int) reading.Slots {
	if d.slots == nil {
		return reading.AllSlots
	}
	return d.slots[i]
}

// Sources returns, in order, the groups that may have something that is owed. A home is
// among them even for the slots that it lent: when a loan ends, it may make a further frame.
func (a *Coverage) Sources() (groups []city.StationID) {
	for place, d := range a.debts {
		if d != nil {
			groups = append(groups, a.atlas.homes[place])
		}
	}
	for _, l := range a.loans {
		if _, _, owed := a.find(l.Cell); owed&l.Slots != 0 {
			groups = append(groups, l.To)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// MissingFrom returns the cells for which a group is one of the Sources. The caller must not change them.
func (a *Coverage) MissingFrom(group city.StationID) (cells []grid.Cell) {
	if place, ok := a.atlas.index[group]; ok && a.debts[place] != nil {
		cells = a.debts[place].openCells()
	}
	for _, l := range a.loans {
		if l.To != group {
			continue
		}
		if _, _, owed := a.find(l.Cell); owed&l.Slots != 0 {
			cells = append(cells, l.Cell)
		}
	}
	return cells
}

func (d *debt) openCells() (cells []grid.Cell) {
	if d.open == len(d.cells) {
		return slices.Clip(d.cells)
	}
	for i, cell := range d.cells {
		if d.slots[i] != 0 {
			cells = append(cells, cell)
		}
	}
	return cells
}

// Awaits reports whether any group that is to blame for what is owed passes a test.
func (a *Coverage) Awaits(test func(city.StationID) bool) bool {
	var blamed []city.StationID
	for place, d := range a.debts {
		if d == nil {
			continue
		}
		for i, cell := range d.cells {
			blamed = a.blame(blamed[:0], place, cell, d.owed(i))
			if slices.ContainsFunc(blamed, test) {
				return true
			}
			if d.untouched() {
				break // the other cells are in the same state
			}
		}
	}
	return false
}

// blame appends the groups that should have accounted for some slots of a cell.
func (a *Coverage) blame(groups []city.StationID, place int, cell grid.Cell, owed reading.Slots) []city.StationID {
	atHome := owed
	for _, l := range a.loansOf(cell) {
		if owed&l.Slots != 0 {
			groups = append(groups, l.To)
			atHome &^= l.Slots
		}
	}
	if atHome != 0 {
		groups = append(groups, a.atlas.homes[place])
	}
	return groups
}

// Missing returns what is still owed of an area's reach, which must lie within the account's.
func (a *Coverage) Missing(r Footprint) (lack timeline.Missing) {
	if a.Complete() {
		return lack
	}
	for _, l := range r.lots {
		switch d := a.debts[l.place]; {
		case d == nil:
		case d.untouched():
			lack.Weight += l.weight
			lack.Stations = append(lack.Stations, a.atlas.homes[l.place])
		default:
			for i, cell := range d.cells {
				if owed := d.owed(i); owed != 0 && r.cover.Touches(cell) {
					lack.Weight += r.cover.Weight(cell) * owed.Fraction()
					lack.Stations = a.blame(lack.Stations, l.place, cell, owed)
				}
			}
		}
	}
	slices.Sort(lack.Stations)
	lack.Stations = slices.Compact(lack.Stations)
	return lack
}
