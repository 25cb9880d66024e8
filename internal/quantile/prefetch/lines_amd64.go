//go:build !purego

package prefetch

import "unsafe"

//go:noescape
func lines(first unsafe.Pointer)

//go:noescape
func line(p unsafe.Pointer)
