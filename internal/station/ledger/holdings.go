package ledger

import (
	"cmp"
	"iter"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A holding is a cell of which the group is the home, or in which it has adopted slots.
type holding struct {
	cell      grid.Cell
	home      bool
	transfers []ownership.Transfer
}

// owned returns the slots of a cell that are the group's in a second. The holding may be nil.
func (l *Ledger) owned(h *holding, second reading.Second) reading.Slots {
	if h == nil || !h.home && second >= l.end {
		return 0
	}
	var transferred reading.Slots
	for i := range h.transfers {
		if t := &h.transfers[i]; t.Covers(second) && (h.home || !t.Open() || !l.beyondLease(h, second)) {
			transferred |= t.Slots
		}
	}
	if h.home && second >= l.begun {
		return ^transferred
	}
	return transferred
}

// Owned returns the slots of a cell that are the group's in a second. Those of the last second of all, Forever-1,
// are the ones for which no end has been set, although their lease may yet run out.
func (l *Ledger) Owned(cell grid.Cell, second reading.Second) reading.Slots {
	return l.owned(l.holdings.of(cell), second)
}

// Transfers returns the transfers of a cell in which the group takes part. The caller must not keep or change them.
func (l *Ledger) Transfers(cell grid.Cell) []ownership.Transfer {
	if h := l.holdings.of(cell); h != nil {
		return h.transfers
	}
	return nil
}

// Cells yields in order the cells that the group is the home of (true) or has adopted slots in (false).
func (l *Ledger) Cells() iter.Seq2[grid.Cell, bool] {
	return func(yield func(grid.Cell, bool) bool) {
		for _, h := range l.holdings.all {
			if !yield(h.cell, h.home) {
				return
			}
		}
	}
}

// end ends, at a second or at their start, those transfers of some slots to one group that would have
// lasted until later, and of which wanted is true. It returns the slots and seconds that the cell's home has gained.
func (h *holding) end(to city.StationID, slots reading.Slots, at reading.Second, wanted func(ownership.Transfer) bool) (gained []ownership.Transfer) {
	var shortened []ownership.Transfer
	for i := range h.transfers {
		t := &h.transfers[i]
		if end := max(at, t.From); t.To == to && t.Slots&slots != 0 && end < t.Until && wanted(*t) {
			shortened = append(shortened, ownership.Transfer{Cell: h.cell, Slots: t.Slots & slots, To: to, From: t.From, Until: end})
			gained = append(gained, ownership.Transfer{Cell: h.cell, Slots: t.Slots & slots, From: end, Until: t.Until})
			t.Slots &^= slots
		}
	}
	h.transfers = append(slices.DeleteFunc(h.transfers, func(t ownership.Transfer) bool { return t.Slots == 0 }), shortened...)
	return gained
}

// holdings finds a holding by its cell, and in one step by a record's place in its block.
type holdings struct {
	grid   *grid.Grid
	all    []*holding // in order of cell
	blocks map[packed.Block]*places
}

type places [packed.BlockCells]*holding

// emptyBlock stands for every block in which the group holds nothing.
var emptyBlock places

func newHoldings(g *grid.Grid, homeCells []grid.Cell) holdings {
	hs := holdings{grid: g, blocks: map[packed.Block]*places{}}
	for _, cell := range homeCells {
		hs.add(cell).home = true
	}
	return hs
}

func (hs *holdings) in(b packed.Block) *places { return cmp.Or(hs.blocks[b], &emptyBlock) }

func (hs *holdings) of(cell grid.Cell) *holding {
	block, place := packed.PlaceOf(hs.grid, cell)
	return hs.in(block)[place]
}

// add returns a cell's holding, which it makes if there is none.
func (hs *holdings) add(cell grid.Cell) *holding {
	block, place := packed.PlaceOf(hs.grid, cell)
	if hs.blocks[block] == nil {
		hs.blocks[block] = new(places)
	}
	h := &hs.blocks[block][place]
	if *h == nil {
		*h = &holding{cell: cell}
		at, _ := slices.BinarySearchFunc(hs.all, cell, func(h *holding, cell grid.Cell) int { return cmp.Compare(h.cell, cell) })
		hs.all = slices.Insert(hs.all, at, *h)
	}
	return *h
}

// forget drops the transfers that are over, and the other groups' cells that then have none.
func (hs *holdings) forget(isOver func(ownership.Transfer) bool) {
	hs.all = slices.DeleteFunc(hs.all, func(h *holding) bool {
		h.transfers = slices.DeleteFunc(h.transfers, isOver)
		if h.home || len(h.transfers) > 0 {
			return false
		}
		block, place := packed.PlaceOf(hs.grid, h.cell)
		if hs.blocks[block][place] = nil; *hs.blocks[block] == emptyBlock {
			delete(hs.blocks, block)
		}
		return true
	})
}
