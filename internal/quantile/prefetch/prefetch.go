// Package prefetch asks the processor for memory that will be read soon, without waiting for it.
package prefetch

import "unsafe"

// Bytes is how much Start and At ask for.
const Bytes = 4 * 64

// Start prefetches the first four cache lines of a list. They need not all be part of it.
func Start[T any](list []T) { lines(unsafe.Pointer(unsafe.SliceData(list))) }

// At prefetches the four cache lines from a pointer on, which may be nil.
func At[T any](p *T) { lines(unsafe.Pointer(p)) }

// Line is At for one cache line.
func Line[T any](p *T) { line(unsafe.Pointer(p)) }

// All prefetches a whole list, which should fit in the cache.
func All[T any](list []T) {
	for i, step := 0, max(1, Bytes/int(unsafe.Sizeof(list[0]))); i < len(list); i += step {
		At(&list[i])
	}
}
