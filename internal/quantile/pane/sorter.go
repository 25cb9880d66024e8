package pane

import (
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A binnedRow is a reading with the number of its bin.
type binnedRow struct {
	position   uint32 // x, and above it y: with four fields a row stays in registers
	speed      reading.Speed
	attributes reading.Attributes
	bin        int32
}

// A sorter turns a block's rows into one share for each cell and bin, so that a whole bin is clipped as a second is.
type sorter struct {
	rows, spare []binnedRow     // of one cell
	ends        []int           // by bin
	columns     frame.Share     // the memory of the shares
	shares      [][]frame.Share // by bin
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

func (s *sorter) release() {
	for bin := range s.shares {
		clear(s.shares[bin])
		s.shares[bin] = s.shares[bin][:0]
	}
	s.shares, s.columns = s.shares[:0], rowsOf(&s.columns, 0, 0)
	sorters.Put(s)
}

// rowsOf returns some of a share's readings, without their ages.
func rowsOf(s *frame.Share, from, to int) frame.Share {
	rows := frame.Share{Cell: s.Cell, Speeds: s.Speeds[from:to], X: s.X[from:to], Y: s.Y[from:to]}
	if len(s.Attributes) > 0 {
		rows.Attributes = s.Attributes[from:to]
	}
	if len(s.Tags) > 0 {
		rows.Tags = s.Tags[from:to]
	}
	return rows
}

// withTag sets the tag of the reading at an index, and returns the column. A column of tags stays empty until some reading has a tag,
// and is then extended to length.
func withTag(column []reading.Tag, length, at int, tag reading.Tag) []reading.Tag {
	if tag != reading.NoTag {
		column = append(column, make([]reading.Tag, max(0, length-len(column)))...)
		column[at] = tag
	}
	return column
}

func extended[T any](list []T, by int) []T { return slices.Grow(list, by)[:len(list)+by] }

// makeShares appends to each bin a share of the rows that are in that bin, in order of speed. The rows are of one cell and tag, and
// their bins' numbers are below bins.
func (s *sorter) makeShares(cell grid.Cell, tag reading.Tag, bins int) {
	s.sortBySpeed()
	c, n := &s.columns, len(s.rows)
	start := len(c.Speeds)
	*c = frame.Share{Cell: cell, Speeds: extended(c.Speeds, n), X: extended(c.X, n), Y: extended(c.Y, n), Attributes: extended(c.Attributes, n)}
	s.shares, s.ends = extended(s.shares, bins-len(s.shares)), extended(s.ends[:0], bins)
	clear(s.ends)
	for _, r := range s.rows {
		s.ends[r.bin]++
	}
	countsToStarts(s.ends, start)
	for _, r := range s.rows {
		i := s.ends[r.bin]
		s.ends[r.bin]++
		c.Speeds[i], c.X[i], c.Y[i], c.Attributes[i] = r.speed, uint16(r.position), uint16(r.position>>16), r.attributes
	}
	for bin, end := range s.ends {
		if start < end {
			share := rowsOf(c, start, end)
			if tag != reading.NoTag {
				share.Tags = slices.Repeat([]reading.Tag{tag}, end-start)
			}
			s.shares[bin] = append(s.shares[bin], share)
		}
		start = end
	}
}

// sortBySpeed is a radix sort, in two passes of seven bits.
func (s *sorter) sortBySpeed() {
	const bits, mask = 7, 1<<7 - 1
	var low, high [mask + 1]int
	for _, r := range s.rows {
		low[r.speed&mask]++
		high[r.speed>>bits&mask]++
	}
	countsToStarts(low[:], 0)
	countsToStarts(high[:], 0)
	s.spare = extended(s.spare[:0], len(s.rows))
	for _, r := range s.rows {
		s.spare[low[r.speed&mask]] = r
		low[r.speed&mask]++
	}
	for _, r := range s.spare {
		s.rows[high[r.speed>>bits&mask]] = r
		high[r.speed>>bits&mask]++
	}
}

func countsToStarts(counts []int, start int) {
	for i, count := range counts {
		counts[i], start = start, start+count
	}
}
