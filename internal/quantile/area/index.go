package area

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

const (
	// A clip with up to this many terms is tested term by term, many points at a time.
	maxPlainTerms = 96
	// Building an index costs about as much as testing pointsBeforeIndex points without it, so the index is built only once that many have been tested.
	pointsBeforeIndex = 2048
	treeTime          = 3 * time.Microsecond // for each term, to build a segment tree
	maxRasterBits     = 9
)

// A crowdedCell is a border cell that many edges pass through.
type crowdedCell struct {
	tested   atomic.Int64 // points, until the index is built
	building sync.Mutex
	index    atomic.Pointer[index]
}

// An index tests points against a clip that has many edges. A raster decides the points that are near no edge, and
// segment trees decide the others. It gives the same results as the clip's terms.
type index struct {
	corner         grid.Point
	trees          []segmentTree
	raster         []pixel // row by row; nil if the index was too large to keep
	bits           uint    // the raster has 2^bits pixels each way
	shiftX, shiftY uint    // from a point to its pixel
	terms          int
}

// A pixel says whether all of its points are outside the area or inside, or that an edge may pass through it.
type pixel = byte

const (
	outside pixel = iota
	inside
	mixed
)

func (c *Cover) findCrowdedCells() {
	for i := range c.border {
		if clip := c.Clip(i); len(clip.terms) > maxPlainTerms {
			if c.crowded == nil {
				c.crowded = map[int32]*crowdedCell{}
			}
			c.crowded[clip.index] = new(crowdedCell)
			c.indexBytes += rasterBytes(len(clip.terms)) + treeBytes(len(clip.terms))
		}
	}
}

// IndexSize is the most memory that the cover's indexes can take.
func (c *Cover) IndexSize() int { return c.indexBytes }

// DropIndexes frees the indexes. They are built again when they are needed.
func (c *Cover) DropIndexes() {
	for _, cell := range c.crowded {
		cell.index.Store(nil)
		cell.tested.Store(0)
	}
}

// KeepOneIndex makes the cover drop a cell's index before it builds the next. It must be called before any point is tested.
func (c *Cover) KeepOneIndex() { c.oneIndex = true }

// indexFor returns the index with which to test some more points of a crowded cell, or nil if there is none yet.
func (c Clip) indexFor(points int, box *timebox.Box) *index {
	cell := c.cover.crowded[c.index]
	if cell == nil {
		return nil
	}
	if cell.index.Load() == nil && cell.tested.Add(int64(points)) >= pointsBeforeIndex && box.MayInvest(time.Duration(len(c.terms))*treeTime) && cell.building.TryLock() {
		if c.cover.oneIndex {
			c.cover.DropIndexes()
		}
		if in := new(index); in.build(c, box) {
			cell.index.Store(in)
		}
		cell.building.Unlock()
	}
	if in := cell.index.Load(); in != nil && in.raster != nil {
		return in
	}
	return nil
}

// rasterBits makes the raster finer for more terms, so that few of its pixels are mixed.
func rasterBits(terms int) uint { return min(uint(bits.Len(uint(terms)))-1, maxRasterBits) }

func rasterBytes(terms int) int { return 1 << (2 * rasterBits(terms)) }

// treeBytes is the most that the trees of a clip may take. They take more only if most edges cross, and are then no faster than the terms.
func treeBytes(terms int) int { return (terms + 4) * (320 + 32*bits.Len(uint(terms))) }

// build makes the index of a clip, and reports false if its time ran out. If the trees would be too large it leaves the index without
// a raster, which records that the cell is to have none.
func (in *index) build(c Clip, box *timebox.Box) bool {
	in.corner = c.corner()
	in.terms = len(c.terms)
	size := 0
	for terms := c.terms; len(terms) > 0; {
		var tree segmentTree
		tree, terms = newSegmentTree(terms, c.cover.allEdges(), in.corner)
		in.trees = append(in.trees, tree)
		size += tree.size()
	}
	if size > treeBytes(in.terms) {
		in.trees = nil
		return true
	}
	in.bits = rasterBits(len(c.terms))
	in.shiftX = max(16-uint(c.cover.scaleBits.x), in.bits) - in.bits
	in.shiftY = max(16-uint(c.cover.scaleBits.y), in.bits) - in.bits
	in.raster = make([]pixel, 1<<(2*in.bits))
	for _, t := range c.terms {
		if t.edge != noEdge && box.Spend(batch<<in.bits) {
			in.markMixed(c.cover.edge(t.edge))
		}
	}
	in.fillRaster(c.cover.grid, box)
	return !box.Expired()
}

// markMixed marks the pixels that an edge passes through. Each pixel is taken to reach to the next one's first point,
// so an edge that slips between two pixels marks one of them.
func (in *index) markMixed(e edge) {
	last := int64(1)<<in.bits - 1
	x, y := int64(in.corner.X), int64(in.corner.Y)
	for row := max((int64(e.low.Y)-y)>>in.shiftY, 0); row <= min((int64(e.high.Y)-y)>>in.shiftY, last); row++ {
		bottom := y + row<<in.shiftY
		west, east := e.lonRange(bottom, bottom+1<<in.shiftY-1)
		for col := max((west-1-x)>>in.shiftX, 0); col <= min((east-x)>>in.shiftX, last); col++ {
			in.raster[row<<in.bits+col] = mixed
		}
	}
}

// fillRaster tests one point of each run of pixels that no edge divides.
func (in *index) fillRaster(g *grid.Grid, box *timebox.Box) {
	lastRow := min(int(g.Height-1)>>in.shiftY, 1<<in.bits-1)
	lastCol := min(int(g.Width-1)>>in.shiftX, 1<<in.bits-1)
	for row := range lastRow + 1 {
		run := mixed
		for col := range lastCol + 1 {
			switch p := &in.raster[row<<in.bits+col]; {
			case *p == mixed:
				run = mixed
			case run == mixed && !box.Spend(in.terms):
				return
			case run == mixed:
				run = in.search(uint16(col<<in.shiftX), uint16(row<<in.shiftY))
				*p = run
			default:
				*p = run
			}
		}
	}
}

func (in *index) search(x, y uint16) pixel {
	p := grid.Point{X: in.corner.X + int32(x), Y: in.corner.Y + int32(y)}
	for i := range in.trees {
		if in.trees[i].contains(p) {
			return inside
		}
	}
	return outside
}

// filter copies to kept the speeds of the readings that are in the area and match, and returns their number.
func (in *index) filter(kept, speeds []reading.Speed, xs, ys []uint16, m *Match, attributes []reading.Attributes, box *timebox.Box) (n int) {
	const chunk = 256
	var pixels [chunk]pixel
	for len(speeds) > 0 && box.Spend(batch*chunk) {
		found := pixels[:min(chunk, len(speeds))]
		in.lookUp(found, xs, ys)
		for at := 0; ; at++ {
			next := bytes.IndexByte(found[at:], mixed)
			if next < 0 {
				break
			}
			at += next
			if !box.Spend(in.terms) {
				return 0
			}
			found[at] = in.search(xs[at], ys[at])
		}
		if m.classes != 0 {
			for i, a := range attributes[:len(found)] {
				found[i] &= pixel(m.maybe(a))
				if found[i] == inside && !m.counts(a, xs[i], ys[i], box) {
					found[i] = outside
				}
			}
			attributes = attributes[len(found):]
		}
		n += keepInside(kept[n:], speeds, found)
		speeds, xs, ys = speeds[len(found):], xs[len(found):], ys[len(found):]
	}
	return n
}

// lookUp and keepInside are loops without branches, which the processor runs several points at a time.

//go:noinline
func (in *index) lookUp(pixels []pixel, xs, ys []uint16) {
	raster := in.raster
	mask := uint(len(raster) - 1) // it makes a point beyond the cell harmless
	perX, perY := uint(1)<<(16-in.shiftX), uint(1)<<(16-in.shiftY)
	side := uint(1) << in.bits
	xs, ys = xs[:len(pixels)], ys[:len(pixels)]
	for i := range pixels {
		pixels[i] = raster[(uint(ys[i])*perY>>16*side+uint(xs[i])*perX>>16)&mask]
	}
}

//go:noinline
func keepInside(kept, speeds []reading.Speed, pixels []pixel) (n int) {
	speeds = speeds[:len(pixels)]
	for i, p := range pixels {
		kept[n] = speeds[i]
		n += int(p)
	}
	return n
}
