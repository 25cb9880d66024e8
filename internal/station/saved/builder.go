package saved

import (
	"cmp"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A frame has its readings in order of cell, and within a cell in order of speed. This file sorts each block with two passes of a
// stable counting sort, first by speed and then by cell: a radix sort. Ties keep the order of the log, so every member makes the
// same bytes.

// A Builder turns saved readings into a frame's columns. It keeps its memory from one second to the next.
type Builder struct {
	Shares  []frame.Share // memory for the shares that the builder returns, or that the caller passes to Fill
	Cohorts bool          // whether each reading's attributes get its vehicle's cohort

	columns frame.Share // the columns of all blocks, end to end
	extents []extent    // in order of cell
	use     highwater.Mark
}

// An extent is where a cell's readings are in the columns.
type extent struct {
	cell       grid.Cell
	start, end uint32
	block      int32
}

// A sorter has the scratch memory for sorting one block.
type sorter struct {
	distinct          recordSet
	rest              packed.Batch // the distinct readings of the unsorted batches
	bySpeed           []uint64
	attributesBySpeed []reading.Attributes
	agesBySpeed       []uint16
	tagsBySpeed       []reading.Tag
	starts            [1 << packed.SpeedBits]uint32 // the counting sort's counters, by speed; all 0 between uses
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// readingsPerCore is how many readings take long enough to be worth waking another core.
const readingsPerCore = 32 << 10

// EachBlock calls f with each number below blocks, on as many cores as suit their readings.
func EachBlock(readings, blocks int, f func(int)) {
	cores := max(1, min(readings/readingsPerCore, blocks))
	if cores > 1 {
		cores = min(cores, runtime.GOMAXPROCS(0))
	}
	parallel.For(cores, blocks, f)
}

// builders is a pool, so that all of a station's groups share one builder's memory.
var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns a builder, which is to be released.
func NewBuilder() *Builder { return builders.Get().(*Builder) }

// Release ends the use of the builder, and of the columns that it has filled.
func (b *Builder) Release() {
	b.Cohorts = false
	if !b.use.Oversized(len(b.columns.Speeds)*packed.RecordSize, cap(b.columns.Speeds)*packed.RecordSize, 32) {
		builders.Put(b)
	}
}

// Fill gives shares their columns, and returns the number of distinct readings. Of a reading's copies the first counts.
// The shares are in order of cell, and include every cell that has a reading. The salt changes no result.
func (b *Builder) Fill(shares []frame.Share, r Readings, g *grid.Grid, salt uint64) int {
	b.columns.Ages = b.columns.Ages[:0]
	b.fill(r, g, salt)
	distinct := 0
	for _, e := range b.extents {
		shares = shares[sort.Search(len(shares), func(i int) bool { return shares[i].Cell >= e.cell }):]
		b.giveColumns(&shares[0], e, r)
		distinct += int(e.end - e.start)
	}
	return distinct
}

// Delayed returns a share for each cell that has some delayed readings, in order.
func (b *Builder) Delayed(r Readings, g *grid.Grid) []frame.Share {
	b.columns.Ages = resize(b.columns.Ages, r.Len())
	return b.sharesOf(r, g, 0)
}

// Punctual returns a share for each cell that has some punctual readings, in order. Unlike Fill, it makes the shares itself, and
// gives each all slots.
func (b *Builder) Punctual(r Readings, g *grid.Grid, salt uint64) []frame.Share {
	b.columns.Ages = b.columns.Ages[:0]
	return b.sharesOf(r, g, salt)
}

func (b *Builder) sharesOf(r Readings, g *grid.Grid, salt uint64) []frame.Share {
	b.fill(r, g, salt)
	b.Shares = resize(b.Shares, len(b.extents))
	for i, e := range b.extents {
		b.Shares[i] = frame.Share{Cell: e.cell, Slots: reading.AllSlots}
		b.giveColumns(&b.Shares[i], e, r)
	}
	return b.Shares
}

// fill makes the columns and their extents.
func (b *Builder) fill(r Readings, g *grid.Grid, salt uint64) {
	all, total := &b.columns, r.Len()
	all.Speeds, all.X, all.Y = resize(all.Speeds, total), resize(all.X, total), resize(all.Y, total)
	if b.Cohorts || slices.ContainsFunc(r.blocks, func(s *block) bool { return s.hasAttributes }) {
		all.Attributes = resize(all.Attributes, total)
	}
	if slices.ContainsFunc(r.blocks, func(s *block) bool { return s.hasTags }) {
		all.Tags = resize(all.Tags, total)
	}
	starts, ends := make([]uint32, len(r.blocks)), make([][packed.BlockCells]uint32, len(r.blocks))
	for i := 1; i < len(starts); i++ {
		starts[i] = starts[i-1] + uint32(r.blocks[i-1].count)
	}
	EachBlock(total, len(r.blocks), func(i int) {
		s, sorter := r.blocks[i], sorters.Get().(*sorter)
		defer sorters.Put(sorter)
		ends[i] = sorter.sortBySpeed(sorter.distinctOf(s, salt), s.hasAttributes || b.Cohorts, s.hasTags, b.Cohorts, len(all.Ages) > 0)
		prefixSums(ends[i][:], starts[i])
		sorter.sortByCell(all, &ends[i])
	})
	b.extents = b.extents[:0]
	for i, start := range starts {
		for place, end := range &ends[i] {
			if end > start {
				b.extents = append(b.extents, extent{r.blocks[i].block.Cell(g, place), start, end, int32(i)})
			}
			start = end
		}
	}
	slices.SortFunc(b.extents, func(a, b extent) int { return cmp.Compare(a.cell, b.cell) })
}

func (b *Builder) giveColumns(share *frame.Share, e extent, r Readings) {
	all, start, end := &b.columns, e.start, e.end
	hasAttributes, hasTags := r.blocks[e.block].hasAttributes || b.Cohorts, r.blocks[e.block].hasTags
	share.Speeds, share.X, share.Y = all.Speeds[start:end], all.X[start:end], all.Y[start:end]
	if hasAttributes && slices.ContainsFunc(all.Attributes[start:end], func(a reading.Attributes) bool { return a != 0 }) {
		share.Attributes = all.Attributes[start:end]
	}
	if hasTags && slices.Max(all.Tags[start:end]) != reading.NoTag {
		share.Tags = all.Tags[start:end]
	}
	if len(all.Ages) > 0 {
		share.Ages = all.Ages[start:end]
	}
}

// distinctOf returns batches with the first copy of each of a block's readings, in the order of the log.
func (b *sorter) distinctOf(s *block, salt uint64) []packed.Batch {
	if len(s.batches) == 0 {
		return s.sorted
	}
	b.distinct.fill(s, salt)
	b.distinct.dropAll(s.sorted)
	b.rest = b.distinct.appendTo(packed.NewBatch(b.rest, 0, s.block))
	return append(slices.Clip(s.sorted), b.rest)
}

// sortBySpeed is the sort's first pass: it copies some readings into the sorter's arrays in order of speed. It returns how many
// each cell has, for the second pass.
func (b *sorter) sortBySpeed(batches []packed.Batch, hasAttributes, hasTags, withCohorts, hasAges bool) (cells [packed.BlockCells]uint32) {
	var fastest reading.Speed
	n := 0
	for _, batch := range batches {
		n, fastest = n+batch.Len(), max(fastest, count(batch, &b.starts, &cells))
	}
	prefixSums(b.starts[:fastest+1], 0)
	b.bySpeed, b.attributesBySpeed = resize(b.bySpeed, n), b.attributesBySpeed[:0]
	if hasAttributes {
		b.attributesBySpeed = append(b.attributesBySpeed, make([]reading.Attributes, n)...)
	}
	b.agesBySpeed = b.agesBySpeed[:0]
	if hasAges {
		b.agesBySpeed = resize(b.agesBySpeed, n)
	}
	b.tagsBySpeed = b.tagsBySpeed[:0]
	if hasTags {
		b.tagsBySpeed = append(b.tagsBySpeed, make([]reading.Tag, n)...)
	}
	for _, batch := range batches {
		scatter(batch, &b.starts, b.bySpeed, b.attributesBySpeed, b.tagsBySpeed, b.agesBySpeed, withCohorts)
	}
	clear(b.starts[:fastest+1])
	return cells
}

// count adds a batch's readings to the counts by speed and by cell, and returns the highest speed.
func count(batch packed.Batch, speeds *[1 << packed.SpeedBits]uint32, cells *[packed.BlockCells]uint32) (fastest reading.Speed) {
	packed.Warm(batch)
	for r := range batch.All() {
		speeds[r.Speed()]++
		cells[r.Place()]++
		fastest = max(fastest, r.Speed())
	}
	return fastest
}

// scatter copies each reading of a batch to the next place for its speed.
func scatter(batch packed.Batch, starts *[1 << packed.SpeedBits]uint32, fields []uint64, attributes []reading.Attributes, tags []reading.Tag, ages []uint16, withCohorts bool) {
	hasAttributes := batch.HasAttributes()
	for r, age := range batch.Aged() {
		at := starts[r.Speed()]
		if int(at) < len(ages) {
			ages[at] = age
		}
		if r.Tag != reading.NoTag {
			tags[at] = r.Tag
		}
		starts[r.Speed()], fields[at] = at+1, r.Fields
		if withCohorts {
			attributes[at] = r.Attributes.With(reading.CohortOf(r.Vehicle))
		} else if hasAttributes {
			attributes[at] = r.Attributes
		}
	}
}

// sortByCell is the sort's second pass: it copies the readings into the frame's columns. cells has where each cell's readings
// start, and afterwards where they end.
func (b *sorter) sortByCell(to *frame.Share, cells *[packed.BlockCells]uint32) {
	speeds := to.Speeds
	x, y := to.X[:len(speeds)], to.Y[:len(speeds)]
	for i, word := range b.bySpeed {
		at := cells[word>>packed.PlaceShift]
		cells[word>>packed.PlaceShift] = at + 1
		speeds[at] = reading.Speed(word % (1 << packed.SpeedBits))
		x[at], y[at] = uint16(word>>packed.XShift), uint16(word>>packed.YShift)
		if i < len(b.attributesBySpeed) {
			to.Attributes[at] = b.attributesBySpeed[i]
		}
		if i < len(b.tagsBySpeed) {
			to.Tags[at] = b.tagsBySpeed[i]
		}
		if i < len(b.agesBySpeed) {
			to.Ages[at] = b.agesBySpeed[i]
		}
	}
}

// prefixSums replaces each count by sum plus the counts before it.
func prefixSums(counts []uint32, sum uint32) {
	for i, count := range counts {
		counts[i] = sum
		sum += count
	}
}

// resize returns n values of any content, in the column's memory if that is large enough.
func resize[T any](column []T, n int) []T { return slices.Grow(column[:0], n)[:n] }
