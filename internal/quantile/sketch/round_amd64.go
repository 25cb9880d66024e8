//go:build !purego

package sketch

import "golang.org/x/sys/cpu"

// lanes is the width of the widest vector, and so how far the vector code may run past the end of its output.
const lanes = 16

// Running totals must fit in 31 bits: that of a sample is at most the count and the slack, and half a unit is added to it.
// And they must be few enough units for a division in single precision to be at most one too low, which the vector code corrects.
const mostVectorWeight, mostVectorUnits = 1 << 29, 1 << 21

// A rounder is roundedCounts.round in assembly, for the speeds from first to last. It returns the number of levels.
// Each count is first multiplied by the bits of its speed that are in the mask, or by 1 if there are none.
type rounder func(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32, unit, speedMask uint32) int

// rounders lists the implementations that this processor can run, the fastest last.
var rounders []rounder

func init() {
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		rounders = append(rounders, roundAVX2)
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 {
		rounders = append(rounders, roundAVX512)
	}
}

// round sets b.rounded from b.counts, with vector instructions if it can.
func (b *Builder) round(timesSpeed bool) {
	s, unit := b.sum.summary, b.sum.unit
	if len(rounders) == 0 || s.Weight+s.slack >= min(mostVectorWeight, unit*mostVectorUnits) {
		b.roundPortable(timesSpeed)
		return
	}
	var mask uint32
	if timesSpeed {
		mask = speeds - 1
	}
	const low = 1 - 0x1p-22 // so that no rounding makes a quotient too high
	first := s.least &^ (lanes - 1)
	speeds, levels := b.rounded.speeds[:cap(b.rounded.speeds)], b.rounded.levels[:cap(b.rounded.levels)]
	n := rounders[len(rounders)-1](&b.counts[0], first, s.greatest, int32(unit/2)-1, float32(low/float64(unit)), &speeds[0], &levels[0], uint32(unit), mask)
	b.rounded.speeds, b.rounded.levels = speeds[:n], levels[:n]
}

//go:noescape
func roundAVX512(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32, unit, speedMask uint32) int

//go:noescape
func roundAVX2(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32, unit, speedMask uint32) int

// setLanes lists, for each 8-bit mask, the numbers of the lanes whose bits are set.
//
//lint:ignore U1000 only the assembly reads it
var setLanes = func() (table [256][8]byte) {
	for mask := range table {
		list := table[mask][:0]
		for lane := range byte(8) {
			if mask>>lane&1 != 0 {
				list = append(list, lane)
			}
		}
	}
	return table
}()
