package packed

import (
	"iter"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// CellCounts counts readings by cell.
type CellCounts map[Block]*[BlockCells]int32

// Add counts a batch's readings.
func (t CellCounts) Add(b Batch) {
	counts := t[b.Block()]
	if counts == nil {
		counts = new([BlockCells]int32)
		t[b.Block()] = counts
	}
	for at, size := HeaderSize+RecordSize-1, b.RowSize(); at < len(b); at += size {
		counts[b[at]]++ // The place is a record's last byte.
	}
}

// All yields the cells that have readings, always in the same order.
func (t CellCounts) All(g *grid.Grid) iter.Seq2[grid.Cell, int] {
	return func(yield func(grid.Cell, int) bool) {
		for _, block := range slices.Sorted(maps.Keys(t)) {
			for place, count := range t[block] {
				if count > 0 && !yield(block.Cell(g, place), int(count)) {
					return
				}
			}
		}
	}
}
