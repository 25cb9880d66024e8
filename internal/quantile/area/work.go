package area

import (
	"math"
	"math/bits"
	"time"
	"unsafe"
)

// Work is about how long one core takes to test so many points against the clip.
// Mergers and stations schedule by it, so it must grow as the real time does, for any shape.
func (c Clip) Work(points int) time.Duration {
	if in := c.cover.indexes[c.index]; in != nil {
		return in.batchWork * time.Duration(points+batch-1) / batch
	}
	return c.plainWork(points)
}

// indexedWork is the work of testing one batch of points with an index. It grows with the part of the raster that edges pass through.
func (c Clip) indexedWork() time.Duration {
	const (
		perPixel = 2
		perLevel = 18 // of a segment tree
	)
	side := 1 << rasterBits(len(c.terms))
	mixed, parts := 0, 0
	for _, t := range c.terms {
		if t.closing != 0 {
			parts++
		}
		if t.edge != noEdge {
			e := c.cover.edges[t.edge]
			across := math.Abs(float64(e.high.X)-float64(e.low.X)) / float64(c.cover.grid.Width)
			up := (float64(e.high.Y) - float64(e.low.Y)) / float64(c.cover.grid.Height)
			mixed += int(math.Ceil((min(across, 1) + min(up, 1)) * float64(side)))
		}
	}
	trees := (parts + 63) / 64
	search := trees * perLevel * bits.Len(uint(len(c.terms)/trees))
	return time.Duration(batch*perPixel + batch*search*min(mixed, side*side)/(side*side))
}

func (c Clip) plainWork(points int) time.Duration {
	const (
		perClip      = 20
		perBatch     = 8
		perTermBatch = 5
		perExactTerm = 2
		nearOneIn    = 10_000 // of the points are so near to a given edge that they need the exact test
	)
	terms := len(c.terms)
	batches := (points + batch - 1) / batch
	exact := points * min(terms, nearOneIn) / nearOneIn
	return time.Duration(perClip + batches*(perBatch+terms*perTermBatch) + exact*terms*perExactTerm)
}

// Size is about the memory that the cover takes, once its indexes are built.
func (c *Cover) Size() int {
	return c.indexBytes + int(unsafe.Sizeof(*c)) + sizeOf(c.spans) + sizeOf(c.inner) + sizeOf(c.border) + sizeOf(c.starts) + sizeOf(c.terms) + sizeOf(c.edges)
}

func sizeOf[T any](list []T) int {
	var element T
	return cap(list) * int(unsafe.Sizeof(element))
}
