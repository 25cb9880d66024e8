//go:build !purego

package pane

import (
	"golang.org/x/sys/cpu"

	"github.com/gridline/gridline/internal/reading"
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

func merge(dst, a, b []reading.Speed) {
	if !hasAVX512 {
		mergePortable(dst, a, b)
		return
	}
	dst = dst[:len(a)+len(b)]
	mergeAVX512(&dst[0], &a[0], len(a), &b[0], len(b))
}

//go:noescape
func mergeAVX512(dst, a *reading.Speed, aCount int, b *reading.Speed, bCount int)
