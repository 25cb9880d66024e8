package arrivals

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Rates are how many delayed readings have lately arrived in each cell in a second. The zero value has seen none.
type Rates struct {
	newest reading.Second
	counts [2]cellCounts // of the newest second that any frame was of, and of the one before it
}

type cellCounts struct {
	byCell []uint32    // nil until there are any
	cells  []grid.Cell // that have any
	total  int
}

const mostBehind = 10

// Note counts a new frame's delayed readings. cells is the number of cells in the city.
func (r *Rates) Note(f *frame.Frame, cells int) {
	if f.Second < r.newest-mostBehind { // A group whose clock was ahead has set newest too far on.
		r.newest = 0
	}
	for r.newest = max(r.newest, f.Second-2); r.newest < f.Second; r.newest++ {
		r.counts[0], r.counts[1] = r.counts[1], r.counts[0]
		r.counts[0].clear()
	}
	if f.Second < r.newest-1 || len(f.Delayed) == 0 {
		return
	}
	c := &r.counts[r.newest-f.Second]
	if c.byCell == nil {
		c.byCell = make([]uint32, cells)
	}
	for i := range f.Delayed {
		if s := &f.Delayed[i]; int(s.Cell) < cells && c.byCell[s.Cell] == 0 {
			c.byCell[s.Cell], c.cells, c.total = uint32(len(s.Speeds)), append(c.cells, s.Cell), c.total+len(s.Speeds)
		}
	}
}

func (c *cellCounts) clear() {
	for _, cell := range c.cells {
		c.byCell[cell] = 0
	}
	c.cells, c.total = c.cells[:0], 0
}

// InAll returns how many delayed readings arrive each second in all the frames that the merger gets.
func (r *Rates) InAll() int { return max(r.counts[0].total, r.counts[1].total) }

// Reaches reports whether at least rate delayed readings a second arrive in the given cells.
func (r *Rates) Reaches(rate int, cells []grid.CellRange) bool {
	for i := range r.counts {
		c, sum := &r.counts[i], 0
		if c.total < rate {
			continue
		}
		for _, span := range cells {
			for _, n := range c.byCell[span.First : span.Last+1] {
				sum += int(n)
			}
		}
		if sum >= rate {
			return true
		}
	}
	return false
}
