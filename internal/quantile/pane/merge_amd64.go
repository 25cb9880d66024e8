//go:build !purego

package pane

import (
	"golang.org/x/sys/cpu"

	"github.com/gridline/gridline/internal/model/reading"
)

// merges are the implementations that this processor can run, the fastest last.
var merges = []func(dst, a, b []reading.Speed){mergePortable}

func init() {
	if cpu.X86.HasAVX2 {
		merges = append(merges, mergeByBlocks)
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW {
		merges = append(merges, func(dst, a, b []reading.Speed) {
			mergeAVX512(&dst[:len(a)+len(b)][0], &a[0], len(a), &b[0], len(b))
		})
	}
}

//go:noescape
func mergeAVX512(dst, a *reading.Speed, aCount int, b *reading.Speed, bCount int)

// A block is the speeds in one vector of AVX2, which cannot load or store a part of one.
type block [16]reading.Speed

// padding fills up a partial block. It sorts after all speeds.
var padding = block{0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff, 0xffff}

func mergeByBlocks(dst, a, b []reading.Speed) {
	tail := func(list []reading.Speed) []reading.Speed { return list[len(list)-len(list)%len(block{}):] }
	dst = dst[:len(a)+len(b)]
	tails := [3]block{padding, padding}
	copy(tails[0][:], tail(a))
	copy(tails[1][:], tail(b))
	mergeAVX2(&dst[0], &a[0], len(a), &b[0], len(b), &tails)
	copy(tail(dst), tails[2][:])
}

// mergeAVX2 handles whole blocks only. It reads the last, partial blocks of a and b from tails[0] and tails[1], and
// writes that of dst to tails[2].
//
//go:noescape
func mergeAVX2(dst, a *reading.Speed, aCount int, b *reading.Speed, bCount int, tails *[3]block)
