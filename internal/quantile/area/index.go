package area

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// A clip with up to this many terms is tested fastest term by term, many points at a time.
	maxPlainTerms = 48
	// Building an index costs about as much as testing this many points without it, so it waits until so many have come.
	pointsBeforeIndex = 2048
	maxRasterBits     = 9
)

// An index tests points against a clip that has many edges. A raster decides the points that are near no edge, and
// segment trees decide the others. It gives the same results as the clip's terms.
type index struct {
	batchWork time.Duration // to test a batch of points

	tested atomic.Int64 // points, until it is built
	once   sync.Once

	corner         grid.Point
	trees          []segmentTree
	raster         []pixel // row by row
	bits           uint    // the raster has 2^bits pixels each way
	shiftX, shiftY uint    // from a point to its pixel
}

// A pixel says whether all of its points are outside the area or inside, or that an edge may pass through it.
type pixel = byte

const (
	outside pixel = iota
	inside
	mixed
)

// addIndexes gives an index, which is not built yet, to each clip that is tested faster with one.
func (c *Cover) addIndexes() {
	for i := range c.border {
		clip := c.Clip(i)
		if len(clip.terms) <= maxPlainTerms {
			continue
		}
		work := clip.indexedWork()
		if pointsBeforeIndex/batch*work > clip.plainWork(pointsBeforeIndex) {
			continue
		}
		if c.indexes == nil {
			c.indexes = map[int32]*index{}
		}
		c.indexes[int32(i)] = &index{batchWork: work}
		c.indexBytes += indexBytes(len(clip.terms))
	}
}

// indexFor returns the index with which to test some more points, or nil if the terms are cheaper.
func (c Clip) indexFor(points int) *index {
	in := c.cover.indexes[c.index]
	if in == nil || in.tested.Load() < pointsBeforeIndex && in.tested.Add(int64(points)) < pointsBeforeIndex {
		return nil
	}
	in.once.Do(func() { in.build(c) })
	return in
}

// rasterBits makes the raster finer for more terms, so that few of its pixels are mixed.
func rasterBits(terms int) uint { return min(uint(bits.Len(uint(terms)))-1, maxRasterBits) }

// indexBytes estimates the memory of the index of a clip with so many terms.
func indexBytes(terms int) int { return 1<<(2*rasterBits(terms)) + 16*terms*bits.Len(uint(terms)) }

func (in *index) build(c Clip) {
	in.corner = c.corner()
	for terms := c.terms; len(terms) > 0; {
		var tree segmentTree
		tree, terms = newSegmentTree(terms, c.cover.edges, in.corner)
		in.trees = append(in.trees, tree)
	}
	in.bits = rasterBits(len(c.terms))
	in.shiftX = max(16-uint(c.cover.scaleBits.x), in.bits) - in.bits
	in.shiftY = max(16-uint(c.cover.scaleBits.y), in.bits) - in.bits
	in.raster = make([]pixel, 1<<(2*in.bits))
	for _, t := range c.terms {
		if t.edge != noEdge {
			in.markMixed(c.cover.edges[t.edge])
		}
	}
	in.fillRaster(c.cover.grid)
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
func (in *index) fillRaster(g *grid.Grid) {
	lastRow := min(int(g.Height-1)>>in.shiftY, 1<<in.bits-1)
	lastCol := min(int(g.Width-1)>>in.shiftX, 1<<in.bits-1)
	for row := range lastRow + 1 {
		run := mixed
		for col := range lastCol + 1 {
			switch p := &in.raster[row<<in.bits+col]; {
			case *p == mixed:
				run = mixed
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

// filter copies to kept the speeds of the readings that are in the area, and returns their number.
func (in *index) filter(kept, speeds []reading.Speed, xs, ys []uint16) (n int) {
	const chunk = 256
	var pixels [chunk]pixel
	for len(speeds) > 0 {
		found := pixels[:min(chunk, len(speeds))]
		in.lookUp(found, xs, ys)
		for at := 0; ; at++ {
			next := bytes.IndexByte(found[at:], mixed)
			if next < 0 {
				break
			}
			at += next
			found[at] = in.search(xs[at], ys[at])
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
