//go:build !purego

package sketch

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// All the following functions take a whole number of blocks, and at least one.

func addTally(to []uint32, from []uint16) {
	if cpu.X86.HasAVX2 {
		addWidened(&to[:len(from)][0], &from[0], len(from))
	} else {
		addTallyPortable(to, from)
	}
}

func addTallies(to, from []uint16) {
	if cpu.X86.HasAVX2 {
		addShort(&to[:len(from)][0], &from[0], len(from))
	} else {
		addTallyPortable(to, from)
	}
}

func sumTally(sums, counts []uint32) uint64 {
	if !cpu.X86.HasAVX2 {
		return sumTallyPortable(sums, counts)
	}
	return sumBlocks(&sums[0], &counts[:len(sums)*blockSize][0], len(sums))
}

func applyTally[T counter](weights []T, counts []uint32, sign T) {
	first, negate := unsafe.Pointer(&weights[:len(counts)][0]), uint32(int32(int16(sign))>>1)
	switch size := unsafe.Sizeof(sign); {
	case cpu.X86.HasAVX2 && size == 2:
		add16((*uint16)(first), &counts[0], len(counts), negate)
	case cpu.X86.HasAVX2 && size == 4:
		add32((*uint32)(first), &counts[0], len(counts), negate)
	default:
		applyTallyPortable(weights, counts, sign)
	}
}

// add32 adds n counts, or subtracts them if all bits of negate are set.
//
//go:noescape
func add32(to, from *uint32, n int, negate uint32)

// add16 is add32 for counts that fit in 16 bits.
//
//go:noescape
func add16(to *uint16, from *uint32, n int, negate uint32)

// sumBlocks is sumTallyPortable.
//
//go:noescape
func sumBlocks(sums, counts *uint32, blocks int) uint64

//go:noescape
func addWidened(to *uint32, from *uint16, n int)

//go:noescape
func addShort(to, from *uint16, n int)
