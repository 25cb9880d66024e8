package schedule

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// History keeps a bin's readings apart by the bin in which they were due. Those of a later one are an addition to it.

// BinOffsets returns, in order, by how many seconds a bin in which readings are due can start after their own. The first is 0.
func (s Schedule) BinOffsets(length reading.Second) []reading.Second {
	offsets := []reading.Second{0}
	for _, g := range s.later {
		offsets = append(offsets, g.Delay/length*length, (g.Delay+length-1)/length*length)
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// DueIn returns the due seconds of this grace of a bin's seconds, as far as they lie in the bin that starts at due. The range may be empty.
func (g Grace) DueIn(start, due, length reading.Second) (from, to reading.Second) {
	return max(due, g.Due(max(start, g.From))), min(due, g.Due(start)) + length
}

// AnyDueIn reports whether any grace of a bin's seconds ends in the bin that starts at due.
func (s Schedule) AnyDueIn(start, due, length reading.Second) bool {
	return due == start || s.NextDueBin(start, due-length, length) == due
}

// NextDueBin returns the start of the first bin after the one at due in which a grace of a bin's seconds ends, or 0 if there is none.
func (s Schedule) NextDueBin(start, due, length reading.Second) (next reading.Second) {
	for _, g := range s.later {
		candidate := max(due+length, g.Due(max(start, g.From))/length*length)
		if from, to := g.DueIn(start, candidate, length); from < to && (next == 0 || candidate < next) {
			next = candidate
		}
	}
	return next
}
