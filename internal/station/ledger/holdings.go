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

// A holding is a cell that is the group's own, or in which it has borrowed.
type holding struct {
	cell  grid.Cell
	home  bool
	loans []ownership.Transfer
	share int // its position in the frame that is being made
}

// owned returns the slots of a cell that are the group's in a second. The holding may be nil.
func (l *Ledger) owned(h *holding, second reading.Second) reading.Slots {
	if h == nil {
		return 0
	}
	var lent reading.Slots
	for i := range h.loans {
		if h.loans[i].Covers(second) {
			lent |= h.loans[i].Slots
		}
	}
	if h.home && second >= l.begun {
		return ^lent
	}
	return lent
}

// Owned returns the slots of a cell that are the group's in a second.
func (l *Ledger) Owned(cell grid.Cell, second reading.Second) reading.Slots {
	return l.owned(l.holdings.of(cell), second)
}

// Transfers returns the loans in a cell that the group has made or taken. The caller must not keep or change them.
func (l *Ledger) Transfers(cell grid.Cell) []ownership.Transfer {
	if h := l.holdings.of(cell); h != nil {
		return h.loans
	}
	return nil
}

// Cells yields in order the cells that the group is the home of (true) or has borrowed in (false).
func (l *Ledger) Cells() iter.Seq2[grid.Cell, bool] {
	return func(yield func(grid.Cell, bool) bool) {
		for _, h := range l.holdings.all {
			if !yield(h.cell, h.home) {
				return
			}
		}
	}
}

// end sets an end, no earlier than their start, to the open loans of some slots to one group.
// It returns the parts that it ended.
func (h *holding) end(to city.StationID, slots reading.Slots, until reading.Second) []ownership.Transfer {
	var ended []ownership.Transfer
	for i := range h.loans {
		if loan := &h.loans[i]; loan.Open() && loan.To == to && loan.Slots&slots != 0 {
			ended = append(ended, ownership.Transfer{Cell: h.cell, Slots: loan.Slots & slots, To: to, From: loan.From, Until: max(until, loan.From)})
			loan.Slots &^= slots
		}
	}
	h.loans = append(slices.DeleteFunc(h.loans, func(loan ownership.Transfer) bool { return loan.Slots == 0 }), ended...)
	return ended
}

// holdings finds a holding by its cell, and in one step by a record's place in its block.
type holdings struct {
	grid   *grid.Grid
	all    []*holding // in order of cell
	blocks map[packed.Block]*places
}

type places [packed.BlockCells]*holding

// nowhere stands for every block in which the group holds nothing.
var nowhere places

func newHoldings(g *grid.Grid, homeCells []grid.Cell) holdings {
	hs := holdings{grid: g, blocks: map[packed.Block]*places{}}
	for _, cell := range homeCells {
		hs.add(cell).home = true
	}
	return hs
}

func (hs *holdings) in(b packed.Block) *places { return cmp.Or(hs.blocks[b], &nowhere) }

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

// forget drops the loans that do not reach the horizon, and the borrowed cells that then have none.
func (hs *holdings) forget(horizon reading.Second) {
	hs.all = slices.DeleteFunc(hs.all, func(h *holding) bool {
		h.loans = slices.DeleteFunc(h.loans, func(loan ownership.Transfer) bool { return loan.Until <= horizon })
		if h.home || len(h.loans) > 0 {
			return false
		}
		block, place := packed.PlaceOf(hs.grid, h.cell)
		if hs.blocks[block][place] = nil; *hs.blocks[block] == nowhere {
			delete(hs.blocks, block)
		}
		return true
	})
}
