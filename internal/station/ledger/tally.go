package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// A CellCounts counts readings by cell.
type CellCounts map[Block]*[blockCells]int32

// Add counts a parcel's readings.
func (t CellCounts) Add(p Batch) {
	counts := t[p.Block()]
	if counts == nil {
		counts = new([blockCells]int32)
		t[p.Block()] = counts
	}
	for i := range p.Len() {
		counts[p.At(i).place()]++
	}
}

// All yields the cells that have readings, always in the same order.
func (t CellCounts) All(g *grid.Grid) iter.Seq2[grid.Cell, int] {
	return func(yield func(grid.Cell, int) bool) {
		for _, block := range slices.Sorted(maps.Keys(t)) {
			for place, count := range t[block] {
				if count > 0 && !yield(block.cell(g, place), int(count)) {
					return
				}
			}
		}
	}
}
