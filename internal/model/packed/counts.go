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

// A CellSet has the cells in which there have been readings. The zero one is empty.
type CellSet map[Block]*[BlockCells]bool

// Add adds the cells of a batch's readings to the set, and yields each new cell's place in its block.
func (t *CellSet) Add(b Batch) iter.Seq[int] {
	return func(yield func(int) bool) {
		if *t == nil {
			*t = CellSet{}
		}
		has := (*t)[b.Block()]
		if has == nil {
			has = new([BlockCells]bool)
			(*t)[b.Block()] = has
		}
		for at, size := HeaderSize+RecordSize-1, b.RowSize(); at < len(b); at += size {
			if place := b[at]; !has[place] {
				has[place] = true
				if !yield(int(place)) {
					return
				}
			}
		}
	}
}
