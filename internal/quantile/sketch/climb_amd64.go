//go:build !purego

package sketch

import "golang.org/x/sys/cpu"

// lanes is how far the vector code may run past the end of its output.
const lanes = 16

// vectorLimit keeps running totals small enough for division in single precision to be exact.
// The total of a sample is at most the count and the slack, and half a unit is added to it.
const vectorLimit = 1 << 21

// A climber does what staircase.climb does, from first to last, and returns the number of stairs.
type climber func(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32) int

// climbers are those that this processor can run, the fastest last.
var climbers []climber

func init() {
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		climbers = append(climbers, climbAVX2)
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 {
		climbers = append(climbers, climbAVX512)
	}
}

// climb does what staircase.climb does.
func (b *Builder) climb() {
	s, unit := b.sum.summary, b.sum.unit
	if len(climbers) == 0 || s.count+s.slack >= vectorLimit {
		b.stairs.climb(&b.counts, s, unit)
		return
	}
	first := s.least &^ (lanes - 1)
	speeds, levels := b.stairs.speeds[:cap(b.stairs.speeds)], b.stairs.levels[:cap(b.stairs.levels)]
	n := climbers[len(climbers)-1](&b.counts[0], first, s.greatest, int32(unit/2)-1, 1/float32(unit), &speeds[0], &levels[0])
	b.stairs.speeds, b.stairs.levels = speeds[:n], levels[:n]
}

//go:noescape
func climbAVX512(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32) int

//go:noescape
func climbAVX2(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32) int

// chosen lists, for each choice among eight lanes, their numbers.
//
//lint:ignore U1000 only the assembly reads it
var chosen = func() (table [256][8]byte) {
	for choice := range table {
		list := table[choice][:0]
		for lane := range byte(8) {
			if choice>>lane&1 != 0 {
				list = append(list, lane)
			}
		}
	}
	return table
}()
