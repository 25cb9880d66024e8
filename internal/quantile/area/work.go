package area

import (
	"time"
	"unsafe"
)

// Work is about how long one core takes to test so many points against the clip.
// Mergers and stations schedule by it, so it must grow as the real time does, for any shape.
func (c Clip) Work(points int) time.Duration {
	const (
		perClip      = 20
		perBatch     = 8
		perTermBatch = 2
		perExactTerm = 2
		nearOneIn    = 10_000 // of the points are so near to a given edge that they need the exact test
	)
	terms := len(c.terms)
	batches := (points + batch - 1) / batch
	exact := points * min(terms, nearOneIn) / nearOneIn
	return time.Duration(perClip + batches*(perBatch+terms*perTermBatch) + exact*terms*perExactTerm)
}

// Size is about the memory that the cover takes.
func (c *Cover) Size() int {
	return int(unsafe.Sizeof(*c)) + sizeOf(c.spans) + sizeOf(c.inner) + sizeOf(c.border) + sizeOf(c.starts) + sizeOf(c.terms) + sizeOf(c.edges)
}

func sizeOf[T any](list []T) int {
	var element T
	return cap(list) * int(unsafe.Sizeof(element))
}
