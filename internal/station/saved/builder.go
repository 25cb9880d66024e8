package saved

import (
	"cmp"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
)

// A Builder turns saved readings into a frame's columns. It keeps its memory from one second to the next.
type Builder struct {
	distinct   recordSet
	words      [2][]uint64
	speeds     []reading.Speed
	x, y       []uint16
	attributes []reading.Attributes
	use        highwater.Mark
}

// builders lets all of a station's groups share one.
var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns a builder, which is to be released.
func NewBuilder() *Builder { return builders.Get().(*Builder) }

// Release ends the use of the builder, and of the columns that it has filled.
func (b *Builder) Release() {
	if !b.use.Oversized(len(b.speeds)*packed.RecordSize, cap(b.speeds)*packed.RecordSize, 32) {
		builders.Put(b)
	}
}

// Fill gives shares their columns, and returns the number of distinct readings. Of a reading's copies the first counts.
// The shares are in order of cell, and include every cell that has a reading. The salt changes no result.
func (b *Builder) Fill(shares []frame.Share, r Readings, g *grid.Grid, salt uint64) int {
	b.makeRoom(r.blocks)
	for _, s := range r.blocks {
		shareAt := func(place int) *frame.Share {
			cell := s.block.Cell(g, place)
			at, _ := slices.BinarySearchFunc(shares, cell, func(s frame.Share, cell grid.Cell) int { return cmp.Compare(s.Cell, cell) })
			return &shares[at]
		}
		b.distinct.fill(s, salt)
		if r.Earlier != nil {
			b.distinct.remove(func(drop func(packed.Record)) { r.Earlier(s.block, drop) })
		}
		b.sortInto(shareAt)
		if s.hasAttributes {
			b.addAttributes(shareAt)
		}
	}
	return len(b.speeds)
}

func (b *Builder) makeRoom(blocks []*block) {
	total := 0
	for _, s := range blocks {
		total += s.count
	}
	b.speeds = slices.Grow(b.speeds[:0], total)
	b.x = slices.Grow(b.x[:0], total)
	b.y = slices.Grow(b.y[:0], total)
	b.attributes = b.attributes[:0]
}

// sortBySpeed returns the fields of the distinct readings, after a stable radix sort on the low half
// of the speed and then the high half. It also returns where each cell starts when they are ordered by cell.
func (b *Builder) sortBySpeed() (_ []uint64, cells [packed.BlockCells]uint32) {
	const digit = packed.SpeedBits / 2
	records := b.distinct.records
	var low, high [1 << digit]uint32
	for _, r := range records {
		low[r.Fields%(1<<digit)]++
		high[r.Fields>>digit%(1<<digit)]++
		cells[r.Place()]++
	}
	prefixSums(low[:])
	prefixSums(high[:])
	prefixSums(cells[:])

	n := len(records)
	byLow, bySpeed := slices.Grow(b.words[0][:0], n)[:n], slices.Grow(b.words[1][:0], n)[:n]
	b.words = [2][]uint64{byLow, bySpeed}
	for _, r := range records {
		at := &low[r.Fields%(1<<digit)]
		byLow[*at] = r.Fields
		*at++
	}
	for _, word := range byLow {
		at := &high[word>>digit%(1<<digit)]
		bySpeed[*at] = word
		*at++
	}
	return bySpeed, cells
}

// sortInto gives each share of one block its columns.
func (b *Builder) sortInto(shareAt func(place int) *frame.Share) {
	bySpeed, cells := b.sortBySpeed()
	n := len(bySpeed)
	speeds := extend(&b.speeds, n)
	x, y := extend(&b.x, n), extend(&b.y, n)
	for _, word := range bySpeed {
		place := word >> packed.PlaceShift
		at := cells[place]
		cells[place] = at + 1
		speeds[at] = reading.Speed(word % (1 << packed.SpeedBits))
		x[at], y[at] = uint16(word>>packed.XShift), uint16(word>>packed.YShift)
	}
	start := uint32(0)
	for place, end := range cells {
		if end > start {
			share := shareAt(place)
			share.Speeds = speeds[start:end]
			share.X, share.Y = x[start:end], y[start:end]
		}
		start = end
	}
}

// addAttributes gives that column to the shares of one block that need it. A record's fields have no room for the
// attributes, so they take the place of x, and the same sort puts them in the same order as the other columns.
func (b *Builder) addAttributes(shareAt func(place int) *frame.Share) {
	for i := range b.distinct.records {
		r := &b.distinct.records[i]
		r.Fields = r.Fields&^(0xffff<<packed.XShift) | uint64(r.Attributes)<<packed.XShift
	}
	bySpeed, cells := b.sortBySpeed()
	b.attributes = slices.Grow(b.attributes, len(bySpeed))
	attributes := extend(&b.attributes, len(bySpeed))
	for _, word := range bySpeed {
		at := &cells[word>>packed.PlaceShift]
		attributes[*at] = reading.Attributes(word >> packed.XShift)
		*at++
	}
	start := uint32(0)
	for place, end := range cells {
		if column := attributes[start:end]; len(column) > 0 && slices.Max(column) != 0 {
			shareAt(place).Attributes = column
		}
		start = end
	}
}

// prefixSums replaces each count by the sum of those before it.
func prefixSums(counts []uint32) {
	sum := uint32(0)
	for i, count := range counts {
		counts[i] = sum
		sum += count
	}
}

// extend lengthens a column within its capacity, and returns the new part.
func extend[T any](column *[]T, n int) []T {
	start := len(*column)
	*column = (*column)[:start+n]
	return (*column)[start:]
}
