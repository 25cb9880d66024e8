package pane

import (
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A pyramid holds the readings of every tile for one call of Build: first all readings, and then the readings that pass each shared filter in turn.
type pyramid struct {
	grid *grid.Grid
	*Tiling
	filter     reading.Filter      // on attributes, which the readings in the tiles pass
	uses       []use               // by tile
	tiles      []sketch.Run        // by tile; set only for tiles that are used
	histograms []*sketch.Histogram // by tile; set only where the histogram is used, and worth counting
	tileShares []interval          // by tile: its shares
	mostAlone  int                 // a tile with more readings than this has its two halves built in parallel

	// The shares that have readings, in order of tile, so that any tile's shares are consecutive.
	keys    []uint64 // tile<<32 | the share's index in the input
	shares  []frame.Share
	omitted []omissions // by share
	cells   int         // how many cells have any reading
	starts  []int       // each share's offset within one depth of the buffer, and then the total

	// For each depth of the pyramid, space for all readings. A tile writes at its own depth, from its first share's start.
	buffer     []reading.Speed
	subsamples []reading.Speed // the same for the tiles' subsamples
}

// A use is how much of a tile the queries read.
type use uint8

const (
	unused use = iota
	asRun
	asHistogram // and as a run
)

var histograms = sync.Pool{New: func() any { return new(sketch.Histogram) }}

// contents are a tile's readings.
type contents struct {
	moving  []reading.Speed // ascending
	stopped int
	sum     uint64 // of the speeds
}

// An interval is the indexes [first, last).
type interval struct{ first, last int32 }

func newPyramid(g *grid.Grid) *pyramid {
	tiles := 2*g.Cells() - 1
	p := &pyramid{grid: g, mostAlone: math.MaxInt, Tiling: NewTiling(g), tiles: make([]sketch.Run, tiles), tileShares: make([]interval, tiles)}
	p.uses = make([]use, tiles)
	p.histograms = make([]*sketch.Histogram, tiles)
	return p
}

// usesHistograms reports whether a query's bound or weight lets it skip few of a large tile's readings, and it wants them all.
func (q *Query) usesHistograms() bool {
	return q.Epsilon < 0.0005 && q.Filter.KeepsAll() || q.Filter == reading.Filter{Weight: reading.ByDistance}
}

// use notes that a query reads its tiles.
func (p *pyramid) use(q *Query) {
	how := asRun
	if q.usesHistograms() {
		how = asHistogram
	}
	for _, t := range q.tiles {
		p.uses[t] = max(p.uses[t], how)
	}
}

// A subtree is a tile with the indexes [first, last) of its shares.
type subtree struct {
	tile
	first, last int
}

// load takes in the shares, and returns the subtrees that can be built independently of each other.
func (p *pyramid) load(shares []frame.Share, tiled bool) []subtree {
	p.keys = p.keys[:0]
	for i := range shares {
		if s := &shares[i]; len(s.Speeds) > 0 && int(s.Cell) < len(p.leaves) {
			p.keys = append(p.keys, uint64(p.leaves[s.Cell])<<32|uint64(i))
		}
	}
	slices.Sort(p.keys)

	p.starts = append(p.starts[:0], 0)
	total, inCell, mostInCell := 0, 0, 0
	p.cells = 0
	for i, key := range p.keys {
		s := shares[uint32(key)]
		inCell++
		if i == 0 || p.shares[i-1].Cell != s.Cell {
			inCell = 1
			p.cells++
		}
		total += roundUp(len(s.Speeds))
		mostInCell = max(mostInCell, inCell)
		p.shares = append(p.shares, s)
		p.starts = append(p.starts, total)
	}
	if tiled {
		p.grow(total, mostInCell)
	}
	return p.roots(nil, subtree{wholeGrid(p.grid), 0, len(p.keys)})
}

func (p *pyramid) grow(readings, sharesInCell int) {
	// Halving an odd side leaves a larger half, which can add a depth for each of the two sides.
	depths := bits.Len(maxTileCells) + 2 + bits.Len(uint(sharesInCell))
	if need := depths * readings; len(p.buffer) < need {
		p.buffer = make([]reading.Speed, need+need/4)
		p.subsamples = make([]reading.Speed, len(p.buffer)/sketch.SubsampleStep)
	}
}

// roundUp makes a share's space a multiple of SubsampleStep, so that subsamples do not overlap.
func roundUp(n int) int {
	return (n + sketch.SubsampleStep - 1) / sketch.SubsampleStep * sketch.SubsampleStep
}

func (p *pyramid) roots(list []subtree, b subtree) []subtree {
	switch {
	case b.first == b.last:
		return list
	case b.cells() <= maxTileCells:
		return append(list, b)
	}
	first, second := p.split(b)
	return p.roots(p.roots(list, first), second)
}

func (p *pyramid) split(b subtree) (subtree, subtree) {
	first, second := b.halves()
	keys := p.keys[b.first:b.last]
	middle := b.first + sort.Search(len(keys), func(i int) bool { return uint32(keys[i]>>32) >= second.number })
	return subtree{first, b.first, middle}, subtree{second, middle, b.last}
}

// build fills in the tiles of a subtree. It merges speeds only where a query uses the tile, or one that contains it.
func (p *pyramid) build(b subtree, depth int, used bool) contents {
	if b.first == b.last {
		return contents{}
	}
	p.tileShares[b.number] = interval{int32(b.first), int32(b.last)}
	used = used || p.uses[b.number] != unused
	var c contents
	if b.cells() > 1 {
		first, second := p.split(b)
		one, other := p.buildHalves(first, second, depth+1, used)
		if used {
			c = p.join(one, other, depth, b.first)
		}
	} else if used {
		c = p.joinShares(b.first, b.last, depth)
	}
	if p.uses[b.number] != unused {
		p.tiles[b.number] = sketch.NewRun(c.stopped, c.moving, c.sum, p.subsamples[p.offsetOf(depth, b.first)/sketch.SubsampleStep:])
	}
	if run := &p.tiles[b.number]; p.uses[b.number] == asHistogram && run.WorthCounting() {
		p.histograms[b.number] = histograms.Get().(*sketch.Histogram)
		p.histograms[b.number].Set(run)
	}
	return c
}

// buildHalves builds the two halves of a tile. It builds crowded halves in parallel, since every query would otherwise wait for the
// one goroutine that has the middle of the city.
func (p *pyramid) buildHalves(first, second subtree, depth int, used bool) (one, other contents) {
	if p.starts[second.last]-p.starts[first.first] <= p.mostAlone {
		return p.build(first, depth, used), p.build(second, depth, used)
	}
	var built [2]contents
	parallel.For(2, 2, func(i int) { built[i] = p.build([...]subtree{first, second}[i], depth, used) })
	return built[0], built[1]
}

// joinShares merges the shares [first, last) of one cell, pairwise as in a merge sort, keeping the readings that pass the layer's
// filter.
func (p *pyramid) joinShares(first, last, depth int) contents {
	if last-first == 1 {
		speeds := p.shares[first].Speeds
		if p.filter.ReadsAttributes() {
			var m area.Match
			m.Set(&p.filter, nil, nil)
			speeds = m.Append(p.buffer[p.offsetOf(depth, first):][:0], &p.shares[first], p.filter.Tags)
		}
		stopped := sketch.Below(speeds, 1)
		return contents{moving: speeds[stopped:], stopped: stopped, sum: sketch.SumOf(speeds[stopped:])}
	}
	middle := (first + last) / 2
	return p.join(p.joinShares(first, middle, depth+1), p.joinShares(middle, last, depth+1), depth, first)
}

func (p *pyramid) join(a, b contents, depth, firstShare int) contents {
	c := contents{stopped: a.stopped + b.stopped, sum: a.sum + b.sum}
	switch {
	case len(a.moving) == 0:
		c.moving = b.moving
	case len(b.moving) == 0:
		c.moving = a.moving
	default:
		c.moving = p.buffer[p.offsetOf(depth, firstShare):][:len(a.moving)+len(b.moving)]
		merges[len(merges)-1](c.moving, a.moving, b.moving)
	}
	return c
}

func (p *pyramid) offsetOf(depth, firstShare int) int {
	return depth*p.starts[len(p.shares)] + p.starts[firstShare]
}

// unload empties the tiles of the subtrees, and drops its references to the shares.
func (p *pyramid) unload(roots []subtree) {
	for _, b := range roots {
		for i, h := range p.histograms[b.number:][:2*b.cells()-1] {
			if h != nil {
				histograms.Put(h)
				p.histograms[int(b.number)+i] = nil
			}
		}
		clear(p.tiles[b.number:][:2*b.cells()-1])
		clear(p.tileShares[b.number:][:2*b.cells()-1])
	}
	clear(p.shares)
	p.shares = p.shares[:0]
}

// mergePortable merges two ascending lists, neither empty, into dst.
func mergePortable(dst, a, b []reading.Speed) {
	i, j := 0, 0
	for i < len(a) && j < len(b) {
		x, y := a[i], b[j]
		dst[i+j] = min(x, y)
		second := int(uint32(int32(y)-int32(x)) >> 31)
		i, j = i+1-second, j+second
	}
	copy(dst[i+j:], a[i:])
	copy(dst[len(a)+j:], b[j:])
}
