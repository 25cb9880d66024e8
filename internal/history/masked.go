package history

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// Masked are the seconds that are masked in any group. A bin does not say which groups it needed, so every row whose
// readings arrived in one of them is taken as missing, and so is the bin that has the row.
type Masked []view.SecondRange

// MaskedIn returns a view's masked seconds, in order.
func MaskedIn(v *view.View) (m Masked) {
	for _, g := range v.Groups {
		m = append(m, g.Masks.Spans...)
	}
	slices.SortFunc(m, func(a, b view.SecondRange) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Through, b.Through))
	})
	return slices.Compact(m)
}

// overlaps reports whether any second from one up to another is masked.
func (m Masked) overlaps(from, to reading.Second) bool {
	return slices.ContainsFunc(m, func(s view.SecondRange) bool { return from <= s.Through && s.From < to })
}

// hides reports whether a row of a bin is left out of answers, given when its readings arrived. A bin that a user has imported
// never is, since importing is how masked time is replaced. One that is backfilled from an earlier cluster has its late readings in itself.
func (h *History) hides(importedMS int64, bin, arrival timeRange, times *schedule.Schedule) bool {
	if importedMS == Backfilled {
		arrival.to += times.Late()
	}
	return (importedMS == 0 || importedMS == Backfilled) && (h.Masked.overlaps(arrival.from, arrival.to) || h.Moved.overlaps(bin.from, bin.to))
}

// unmasked returns a function that passes on to take the rows that are not left out of answers.
func (h *History) unmasked(times *schedule.Schedule, take func(*Bin)) func(*Bin) {
	return func(b *Bin) {
		length := reading.Second(b.Seconds)
		if !h.hides(b.ImportedMS, timeRange{b.Start(), b.Start() + length}, timeRange{b.Arrival(), b.Arrival() + length}, times) {
			take(b)
		}
	}
}
