package history

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Masked are the seconds that are masked in any group. A bin does not say which groups it needed, so all that overlap them are taken as missing.
type Masked []view.SecondRange

// MaskedIn returns a view's masked seconds, in order.
func MaskedIn(v *view.View) (m Masked) {
	m = v.Cluster.Succession.Hidden()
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

// has reports whether a bin is masked. A bin that a user has imported never is, since importing is how masked time is replaced.
func (m Masked) has(b *Bin) bool {
	return m.hides(b.ImportedMS, b.Start(), b.Start()+reading.Second(b.Seconds))
}

func (m Masked) hides(importedMS int64, from, to reading.Second) bool {
	return (importedMS == 0 || importedMS == Backfilled) && m.overlaps(from, to)
}

// leaveOut returns a function that passes on to take the bins that are not masked.
func (m Masked) leaveOut(take func(*Bin)) func(*Bin) {
	return func(b *Bin) {
		if !m.has(b) {
			take(b)
		}
	}
}
