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
	distinct          recordSet
	rest              packed.Batch                  // the distinct readings of a block's unsorted batches
	starts            [1 << packed.SpeedBits]uint32 // by speed; all 0 between uses
	bySpeed           []uint64
	attributesBySpeed []reading.Attributes
	speeds            []reading.Speed
	x, y              []uint16
	attributes        []reading.Attributes
	use               highwater.Mark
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
		b.sortInto(shareAt, b.distinctOf(s, r.Earlier, salt), s.hasAttributes)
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
	if b.attributes = b.attributes[:0]; slices.ContainsFunc(blocks, func(s *block) bool { return s.hasAttributes }) {
		b.attributes = slices.Grow(b.attributes, total)
	}
}

// distinctOf returns batches with the first copy of each of a block's readings, in the order of the log.
func (b *Builder) distinctOf(s *block, earlier func(packed.Block, func(packed.Record)), salt uint64) []packed.Batch {
	if len(s.batches) == 0 {
		return s.sorted
	}
	b.distinct.fill(s, salt)
	for _, sorted := range s.sorted {
		for r := range sorted.All() {
			b.distinct.drop(r)
		}
	}
	if earlier != nil {
		earlier(s.block, b.distinct.drop)
	}
	b.rest = b.distinct.appendTo(packed.NewBatch(b.rest, 0, s.block))
	return append(slices.Clip(s.sorted), b.rest)
}

// sortBySpeed orders the fields and attributes of some readings, with a stable counting sort. It returns where each cell starts when they are ordered by cell.
func (b *Builder) sortBySpeed(batches []packed.Batch, hasAttributes bool) (cells [packed.BlockCells]uint32) {
	var fastest reading.Speed
	n := 0
	for _, batch := range batches {
		n, fastest = n+batch.Len(), max(fastest, count(batch, &b.starts, &cells))
	}
	prefixSums(b.starts[:fastest+1])
	prefixSums(cells[:])
	b.bySpeed, b.attributesBySpeed = slices.Grow(b.bySpeed[:0], n)[:n], b.attributesBySpeed[:0]
	if hasAttributes {
		b.attributesBySpeed = append(b.attributesBySpeed, make([]reading.Attributes, n)...)
	}
	for _, batch := range batches {
		scatter(batch, &b.starts, b.bySpeed, b.attributesBySpeed)
	}
	clear(b.starts[:fastest+1])
	return cells
}

func count(batch packed.Batch, speeds *[1 << packed.SpeedBits]uint32, cells *[packed.BlockCells]uint32) (fastest reading.Speed) {
	packed.Warm(batch)
	for r := range batch.All() {
		speeds[r.Speed()]++
		cells[r.Place()]++
		fastest = max(fastest, r.Speed())
	}
	return fastest
}

func scatter(batch packed.Batch, starts *[1 << packed.SpeedBits]uint32, fields []uint64, attributes []reading.Attributes) {
	hasAttributes := batch.HasAttributes()
	for r := range batch.All() {
		at := starts[r.Speed()]
		if starts[r.Speed()], fields[at] = at+1, r.Fields; hasAttributes {
			attributes[at] = r.Attributes
		}
	}
}

// sortInto gives each share of one block its columns.
func (b *Builder) sortInto(shareAt func(place int) *frame.Share, batches []packed.Batch, hasAttributes bool) {
	cells := b.sortBySpeed(batches, hasAttributes)
	n := len(b.bySpeed)
	all := frame.Share{Speeds: extend(&b.speeds, n), X: extend(&b.x, n), Y: extend(&b.y, n), Attributes: extend(&b.attributes, len(b.attributesBySpeed))}
	b.sortByCell(&all, &cells)
	start := uint32(0)
	for place, end := range &cells {
		if end > start {
			share := shareAt(place)
			share.Speeds, share.X, share.Y = all.Speeds[start:end], all.X[start:end], all.Y[start:end]
			if hasAttributes && slices.ContainsFunc(all.Attributes[start:end], func(a reading.Attributes) bool { return a != 0 }) {
				share.Attributes = all.Attributes[start:end]
			}
		}
		start = end
	}
}

// sortByCell leaves each cell's start at its end.
func (b *Builder) sortByCell(to *frame.Share, cells *[packed.BlockCells]uint32) {
	speeds := to.Speeds
	x, y := to.X[:len(speeds)], to.Y[:len(speeds)]
	for i, word := range b.bySpeed {
		at := cells[word>>packed.PlaceShift]
		cells[word>>packed.PlaceShift] = at + 1
		speeds[at] = reading.Speed(word % (1 << packed.SpeedBits))
		if x[at], y[at] = uint16(word>>packed.XShift), uint16(word>>packed.YShift); i < len(b.attributesBySpeed) {
			to.Attributes[at] = b.attributesBySpeed[i]
		}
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
