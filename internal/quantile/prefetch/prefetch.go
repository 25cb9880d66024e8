// Package prefetch asks the processor for memory that will be read soon, without waiting for it.
package prefetch

import "unsafe"

// Start prefetches the first four cache lines of a list. They need not all be part of it.
func Start[T any](list []T) { lines(unsafe.Pointer(unsafe.SliceData(list))) }
