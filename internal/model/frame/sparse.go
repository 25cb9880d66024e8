package frame

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Most cells of a country have no reading in a given second. So a frame names the runs of cells that it has whole, and lists a share only for those with readings.

// Spans are runs of cells. They are in order, and do not overlap.
type Spans []grid.CellRange

// Has reports whether a cell is in one of the spans.
func (s Spans) Has(cell grid.Cell) bool {
	i := s.from(cell)
	return i < len(s) && s[i].First <= cell
}

// from returns the index of the first span that does not end before a cell.
func (s Spans) from(cell grid.Cell) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Last >= cell })
}

// HasAll reports whether the spans have each of some cells, which are in order. It takes time for each span that they touch, and not for each cell.
func (s Spans) HasAll(cells []grid.Cell) bool {
	for len(cells) > 0 {
		s = s[s.from(cells[0]):]
		if len(s) == 0 || s[0].First > cells[0] {
			return false
		}
		cells = cells[sort.Search(len(cells), func(i int) bool { return cells[i] > s[0].Last }):]
	}
	return true
}

// Len returns the number of cells.
func (s Spans) Len() (cells int) {
	for _, span := range s {
		cells += int(span.Last-span.First) + 1
	}
	return cells
}

// All yields the cells, in order.
func (s Spans) All(yield func(grid.Cell) bool) {
	for _, span := range s {
		for cell := int(span.First); cell <= int(span.Last); cell++ {
			if !yield(grid.Cell(cell)) {
				return
			}
		}
	}
}

// With returns the spans with one more cell, which must follow all of them.
func (s Spans) With(cell grid.Cell) Spans {
	if last := len(s) - 1; last >= 0 && s[last].Last+1 == cell {
		s[last].Last = cell
		return s
	}
	return append(s, grid.CellRange{First: cell, Last: cell})
}

// Without returns the spans less one cell. It does not change them.
func (s Spans) Without(cell grid.Cell) Spans {
	if !s.Has(cell) {
		return s
	}
	i := s.from(cell)
	var sides Spans
	if s[i].First < cell {
		sides = append(sides, grid.CellRange{First: s[i].First, Last: cell - 1})
	}
	if cell < s[i].Last {
		sides = append(sides, grid.CellRange{First: cell + 1, Last: s[i].Last})
	}
	return slices.Concat(s[:i], sides, s[i+1:])
}

// common returns the cells that are in both.
func (s Spans) common(other Spans) (both Spans) {
	for len(s) > 0 && len(other) > 0 {
		if span := (grid.CellRange{First: max(s[0].First, other[0].First), Last: min(s[0].Last, other[0].Last)}); span.First <= span.Last {
			both = append(both, span)
		}
		if s[0].Last < other[0].Last {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}

// ListEmpty replaces Whole by a share for each of its cells.
func (f *Frame) ListEmpty() {
	if f.Whole != nil {
		f.Shares, f.Whole = f.WithEmpty(f.Shares, slices.Collect(f.Whole.All)), nil
	}
}

// WithEmpty returns shares, which are some of the frame's, merged in order of cell with empty ones. It makes an empty share for each of
// cells that the frame has whole and does not list.
func (f *Frame) WithEmpty(shares []Share, cells []grid.Cell) []Share {
	empty := slices.DeleteFunc(slices.Clone(cells), func(cell grid.Cell) bool {
		_, listed := f.Find(cell)
		return listed || !f.Whole.Has(cell)
	})
	if len(empty) == 0 {
		return slices.Clip(shares)
	}
	slices.Sort(empty)
	all := make([]Share, 0, len(shares)+len(empty))
	for _, cell := range empty {
		before := sort.Search(len(shares), func(i int) bool { return shares[i].Cell > cell })
		all, shares = append(append(all, shares[:before]...), Share{Cell: cell, Slots: reading.AllSlots}), shares[before:]
	}
	return append(all, shares...)
}

// Find returns the index of a cell's share, or else where that would be. The shares must be in order of cell.
func (f *Frame) Find(cell grid.Cell) (i int, listed bool) {
	i = sort.Search(len(f.Shares), func(i int) bool { return f.Shares[i].Cell >= cell })
	return i, i < len(f.Shares) && f.Shares[i].Cell == cell
}

// append adds the encoding to b: its length in four bytes, and for each span two varints. They count the cells before it that are left out, and its own after the first.
func (s Spans) append(b []byte) []byte {
	b = append(b, 0, 0, 0, 0)
	start, next := len(b), uint64(0)
	for _, span := range s {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(span.First)-next), uint64(span.Last-span.First))
		next = uint64(span.Last) + 1
	}
	le.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

// readSpans takes the varints. It refuses any that append would have written otherwise, since a frame has one encoding.
func readSpans(b []byte) (s Spans, _ error) {
	r, next := bitpack.Reader{Rest: b}, uint64(0)
	for len(r.Rest) > 0 && r.Err == nil {
		gap, more := r.Uvarint(), r.Uvarint()
		if max(gap, more, next+gap+more) > math.MaxInt32 {
			r.Fail()
		}
		s = append(s, grid.CellRange{First: grid.Cell(next + gap), Last: grid.Cell(next + gap + more)})
		next += gap + more + 1
	}
	if r.Err != nil || len(b) > 0 && len(s.append(make([]byte, 0, 4+len(b)))) != 4+len(b) {
		return nil, errors.New("frame has malformed runs of cells")
	}
	return s, nil
}
