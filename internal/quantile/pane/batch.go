package pane

import (
	"math"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// This file gathers delayed readings from many small shares into one set of columns, in order of tile, so that any query can take its
// tiles and border cells as plain ranges. The order comes from a counting sort: reset, count, makeRoom, and then place.

// A Tiling maps a grid's cells to the depth-first numbers of its tiles (see tile). It is immutable.
type Tiling struct {
	leaves []uint32 // by cell: the number of the tile that is that cell alone
	ends   []uint32 // by tile: the first number after the tiles within it
}

// NewTiling numbers the tiles of a grid.
func NewTiling(g *grid.Grid) *Tiling {
	tiling := &Tiling{make([]uint32, g.Cells()), make([]uint32, 2*g.Cells()-1)}
	var number func(tile)
	number = func(t tile) {
		tiling.ends[t.number] = t.number + uint32(2*t.cells()-1)
		if t.cells() == 1 {
			tiling.leaves[g.At(t.col, t.row)] = t.number
			return
		}
		first, second := t.halves()
		number(first)
		number(second)
	}
	number(wholeGrid(g))
	return tiling
}

// Delayed is shares of the delayed readings that arrived in one second.
type Delayed struct {
	Arrival reading.Second
	Shares  []frame.Share
}

// A batch is readings in order of tile, and in no order of speed. The readings of any tile are then one range of its columns.
type batch struct {
	*Tiling
	frame.Share                // its Ages count from last
	last        reading.Second // the newest second of arrival
	firstTile   uint32
	starts      []uint32 // for each tile from firstTile to the last that has readings, where they start; and then their number

	places []place // a buffer for load
	// The memory of the columns Attributes and Tags. It is kept here for reuse, since those columns are nil when no reading has any.
	attributes []reading.Attributes // the memory of that column, which is empty if no reading has any
	tags       []reading.Tag
}

// reset begins a counting sort over a range of tiles. The caller then adds each tile's number of readings to starts[tile-firstTile+2],
// and calls makeRoom.
func (b *batch) reset(t *Tiling, firstTile, lastTile uint32) {
	b.Tiling, b.firstTile = t, min(firstTile, lastTile)
	b.starts = extended(b.starts[:0], int(lastTile-b.firstTile)+3)
	clear(b.starts)
}

// makeRoom turns the counts into offsets by a prefix sum, and sizes the columns. The caller then puts each reading at
// next[tile-firstTile], and increments that. Since next is starts[1:], this leaves each tile's start in starts[tile-firstTile].
func (b *batch) makeRoom(hasAttributes, hasTags bool) (next []uint32) {
	total := uint32(0)
	for i, n := range b.starts {
		total += n
		b.starts[i] = total
	}
	n := int(total)
	b.Speeds, b.X, b.Y, b.Attributes = extended(b.Speeds[:0], n), extended(b.X[:0], n), extended(b.Y[:0], n), nil
	if hasAttributes {
		b.attributes = extended(b.attributes[:0], n)
		b.Attributes = b.attributes
	}
	b.Tags = nil
	if hasTags {
		b.tags = append(b.tags[:0], make([]reading.Tag, n)...)
		b.Tags = b.tags
	}
	return b.starts[1:]
}

// load fills the batch with those delayed readings whose ages are from youngest through oldest. The shares may have arrived in
// different seconds, so ages are counted anew, from the newest of those.
func (b *batch) load(t *Tiling, delayed []Delayed, youngest, oldest reading.Second, workers int) {
	firstTile, lastTile, hasAttributes, hasTags := uint32(math.MaxUint32), uint32(0), false, false
	b.last = 0
	for _, d := range delayed {
		b.last = max(b.last, d.Arrival)
		for i := range d.Shares {
			leaf := t.leaves[d.Shares[i].Cell]
			firstTile, lastTile, hasAttributes = min(firstTile, leaf), max(lastTile, leaf), hasAttributes || len(d.Shares[i].Attributes) > 0
			hasTags = hasTags || len(d.Shares[i].Tags) > 0
		}
	}
	b.reset(t, firstTile, lastTile)
	ages := ageRange{uint32(youngest), uint32(min(oldest, anyAge) - youngest), youngest <= 1 && oldest >= anyAge}
	b.places = b.places[:0]
	for _, d := range delayed {
		for i := range d.Shares {
			b.places = append(b.places, place{share: &d.Shares[i], older: uint32(b.last - d.Arrival)})
		}
	}
	const sharesPerWorker = 2000
	workers = min(workers, 1+len(b.places)/sharesPerWorker)
	parallel.ForChunked(workers, len(b.places), func(_, i int) { b.places[i].count(ages) })
	for _, p := range b.places {
		b.starts[t.leaves[p.share.Cell]-b.firstTile+2] += p.readings
	}
	next := b.makeRoom(hasAttributes, hasTags)
	for i := range b.places {
		p := &b.places[i]
		at := &next[t.leaves[p.share.Cell]-b.firstTile]
		p.first, *at = *at, *at+p.readings
	}
	b.Ages = extended(b.Ages[:0], len(b.Speeds))
	parallel.ForChunked(workers, len(b.places), func(_, i int) {
		if p := &b.places[i]; int(p.readings) == len(p.share.Ages) {
			b.copyAll(p.first, p.share, uint16(p.older))
		} else {
			b.copySome(p, ages)
		}
	})
	clear(b.places)
}

// An ageRange is the ages from least through least+span. If all is set it has every age, and no reading need be tested.
type ageRange struct {
	least, span uint32
	all         bool
}

// A place says where in a batch the chosen readings of one share go.
type place struct {
	share           *frame.Share
	older           uint32 // by how many seconds the share arrived before the newest one; it is added to the share's ages
	first, readings uint32
}

func (p *place) count(r ageRange) {
	if r.all {
		p.readings = uint32(len(p.share.Ages))
		return
	}
	n := uint32(0)
	for _, age := range p.share.Ages {
		n += within(uint32(age)+p.older, r.least, r.span)
	}
	p.readings = n
}

func (b *batch) copySome(p *place, r ageRange) {
	s := p.share
	for i, at := 0, p.first; at < p.first+p.readings; i++ {
		if within(uint32(s.Ages[i])+p.older, r.least, r.span) == 0 {
			continue
		}
		b.Speeds[at], b.X[at], b.Y[at], b.Ages[at] = s.Speeds[i], s.X[i], s.Y[i], s.Ages[i]+uint16(p.older)
		if b.Attributes != nil {
			b.Attributes[at] = s.AttributesAt(i)
		}
		if b.Tags != nil {
			b.Tags[at] = s.TagAt(i)
		}
		at++
	}
}

// within returns 1 if an age lies from least to least+span, and otherwise 0. It has no branch to mispredict.
func within(age, least, span uint32) uint32 {
	return uint32((uint64(age-least) - uint64(span) - 1) >> 63)
}

// anyAge is more than any age in a batch.
const anyAge = math.MaxUint16

func (b *batch) copyAll(at uint32, s *frame.Share, older uint16) {
	n := copy(b.Speeds[at:], s.Speeds)
	copy(b.X[at:], s.X)
	copy(b.Y[at:], s.Y)
	ages := b.Ages[at:][:len(s.Ages)]
	for i, age := range s.Ages {
		ages[i] = age + older
	}
	if b.Attributes != nil {
		clear(b.Attributes[at:][copy(b.Attributes[at:], s.Attributes):n])
	}
	if b.Tags != nil {
		copy(b.Tags[at:], s.Tags)
	}
}

// startOf returns how many readings lie in the tiles before a number.
func (b *batch) startOf(tile uint32) int {
	return int(b.starts[min(max(int(tile)-int(b.firstTile), 0), len(b.starts)-2)])
}

// rangeOf returns where a tile's readings lie.
func (b *batch) rangeOf(tile uint32) (first, end int) {
	return b.startOf(tile), b.startOf(b.ends[tile])
}

// borderRanges yields the readings of each of a query's border cells that has any, with the test that they must pass.
func (b *batch) borderRanges(q *Query, yield func(first, end int, clip area.Clip, bend *area.Bend)) {
	for _, cell := range q.border {
		switch first, end := b.startOf(cell.tile), b.startOf(cell.tile+1); {
		case first == end:
		case q.course == nil:
			yield(first, end, q.Cover.Clip(int(cell.clip)), nil)
		default:
			bend := &q.course.Bends()[cell.clip]
			yield(first, end, q.course.Clip(bend), bend)
		}
	}
}
