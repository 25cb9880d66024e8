package saved

import (
	"cmp"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A Builder turns saved readings into a frame's columns. It keeps its memory from one second to the next.
type Builder struct {
	Shares  []frame.Share // memory that the caller may use for those which it has filled
	Cohorts bool          // each reading gets its vehicle's

	columns frame.Share // of all blocks, end to end
	use     highwater.Mark
}

// A sorter has the memory that one block needs on the way.
type sorter struct {
	distinct          recordSet
	rest              packed.Batch // the distinct readings of the unsorted batches
	bySpeed           []uint64
	attributesBySpeed []reading.Attributes
	agesBySpeed       []uint16
	tagsBySpeed       []reading.Tag
	starts            [1 << packed.SpeedBits]uint32 // by speed; all 0 between uses
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// readingsPerCore take long enough to be worth waking one.
const readingsPerCore = 32 << 10

// EachBlock calls f with each number below blocks, on as many cores as suit their readings.
func EachBlock(readings, blocks int, f func(int)) {
	cores := max(1, min(readings/readingsPerCore, blocks))
	if cores > 1 {
		cores = min(cores, runtime.GOMAXPROCS(0))
	}
	parallel.For(cores, blocks, f)
}

// builders lets all of a station's groups share one.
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
	return b.fill(r, g, salt, func(_ int, cell grid.Cell) *frame.Share {
		return &shares[sort.Search(len(shares), func(i int) bool { return shares[i].Cell >= cell })]
	})
}

// Delayed returns a share for each cell that has some delayed readings, in order.
func (b *Builder) Delayed(r Readings, g *grid.Grid) []frame.Share {
	b.columns.Ages = resize(b.columns.Ages, r.Len())
	return b.sharesOf(r, g, 0)
}

// Punctual is Fill without the shares of empty cells. Those that it returns have all slots.
func (b *Builder) Punctual(r Readings, g *grid.Grid, salt uint64) []frame.Share {
	b.columns.Ages = b.columns.Ages[:0]
	return b.sharesOf(r, g, salt)
}

func (b *Builder) sharesOf(r Readings, g *grid.Grid, salt uint64) []frame.Share {
	byBlock := make([][]frame.Share, len(r.blocks))
	b.fill(r, g, salt, func(block int, cell grid.Cell) *frame.Share {
		byBlock[block] = append(byBlock[block], frame.Share{Cell: cell, Slots: reading.AllSlots})
		return &byBlock[block][len(byBlock[block])-1]
	})
	shares := slices.Concat(byBlock...)
	slices.SortFunc(shares, func(a, b frame.Share) int { return cmp.Compare(a.Cell, b.Cell) })
	return shares
}

// fill calls shareOf for each cell that has readings, and never at once for two cells of one block.
func (b *Builder) fill(r Readings, g *grid.Grid, salt uint64, shareOf func(block int, cell grid.Cell) *frame.Share) int {
	all, total := &b.columns, r.Len()
	all.Speeds, all.X, all.Y = resize(all.Speeds, total), resize(all.X, total), resize(all.Y, total)
	if b.Cohorts || slices.ContainsFunc(r.blocks, func(s *block) bool { return s.hasAttributes }) {
		all.Attributes = resize(all.Attributes, total)
	}
	if slices.ContainsFunc(r.blocks, func(s *block) bool { return s.hasTags }) {
		all.Tags = resize(all.Tags, total)
	}
	starts := make([]int, len(r.blocks))
	for i := 1; i < len(starts); i++ {
		starts[i] = starts[i-1] + r.blocks[i-1].count
	}
	var distinct atomic.Int64
	EachBlock(total, len(r.blocks), func(i int) {
		s, sorter := r.blocks[i], sorters.Get().(*sorter)
		defer sorters.Put(sorter)
		hasAttributes := s.hasAttributes || b.Cohorts
		cells := sorter.sortBySpeed(sorter.distinctOf(s, salt), hasAttributes, s.hasTags, b.Cohorts, len(all.Ages) > 0)
		distinct.Add(int64(len(sorter.bySpeed)))
		start := uint32(starts[i])
		prefixSums(cells[:], start)
		sorter.sortByCell(all, &cells)
		for place, end := range &cells {
			if end > start {
				giveColumns(shareOf(i, s.block.Cell(g, place)), all, start, end, hasAttributes, s.hasTags)
			}
			start = end
		}
	})
	return int(distinct.Load())
}

func giveColumns(share, all *frame.Share, start, end uint32, hasAttributes, hasTags bool) {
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

// sortBySpeed orders the fields and attributes of some readings, with a stable counting sort. It returns how many each cell has.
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
	if b.agesBySpeed = b.agesBySpeed[:0]; hasAges {
		b.agesBySpeed = resize(b.agesBySpeed, n)
	}
	if b.tagsBySpeed = b.tagsBySpeed[:0]; hasTags {
		b.tagsBySpeed = append(b.tagsBySpeed, make([]reading.Tag, n)...)
	}
	for _, batch := range batches {
		scatter(batch, &b.starts, b.bySpeed, b.attributesBySpeed, b.tagsBySpeed, b.agesBySpeed, withCohorts)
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

// sortByCell leaves each cell's start at its end.
func (b *sorter) sortByCell(to *frame.Share, cells *[packed.BlockCells]uint32) {
	speeds := to.Speeds
	x, y := to.X[:len(speeds)], to.Y[:len(speeds)]
	for i, word := range b.bySpeed {
		at := cells[word>>packed.PlaceShift]
		cells[word>>packed.PlaceShift] = at + 1
		speeds[at] = reading.Speed(word % (1 << packed.SpeedBits))
		if x[at], y[at] = uint16(word>>packed.XShift), uint16(word>>packed.YShift); i < len(b.attributesBySpeed) {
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

// prefixSums replaces each count by the sum of those before it, and a first sum.
func prefixSums(counts []uint32, sum uint32) {
	for i, count := range counts {
		counts[i] = sum
		sum += count
	}
}

// resize returns n values of any content, in the column's memory if that is large enough.
func resize[T any](column []T, n int) []T { return slices.Grow(column[:0], n)[:n] }
