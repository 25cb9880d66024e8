package view

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Masks are the seconds of a group that an operator has made incomplete, or the coordinators after a loss. Their frames and bins are kept, so a mask can be undone.
type Masks struct {
	Spans   []SecondRange // in order, with gaps between them
	Changes int           // so far, so that of two rows the newer is known
	Lifts   []Lift        `cbor:",omitempty"` // oldest first
}

// A Lift is a change that has taken some seconds out of the masks.
type Lift struct {
	Span    SecondRange
	Changes int // with this one
}

// maxLifts bounds Lifts. When the oldest is dropped, the next is widened to cover its span too.
const maxLifts = 8

// Lost returns the parts of a span that should still be masked and are not. The span was masked when Changes had the given value. A part
// that no later Lift explains can only have been lost, because the coordinators have gone back to a snapshot.
func (m Masks) Lost(span SecondRange, changes int) []SecondRange {
	lost := []SecondRange{span}
	for _, s := range m.Spans {
		lost = spansWith(lost, s, false)
	}
	for _, l := range m.Lifts {
		if l.Changes > changes {
			lost = spansWith(lost, l.Span, false)
		}
	}
	return lost
}

// Has reports whether a second is masked.
func (m Masks) Has(s reading.Second) bool {
	return slices.ContainsFunc(m.Spans, func(span SecondRange) bool { return span.From <= s && s <= span.Through })
}

// With returns the masks with some seconds masked, or no longer masked.
func (m Masks) With(span SecondRange, masked bool) Masks {
	spans := spansWith(m.Spans, span, masked)
	if slices.Equal(spans, m.Spans) {
		return m
	}
	m.Spans, m.Changes = spans, m.Changes+1
	if !masked {
		m.Lifts = append(slices.Clone(m.Lifts), Lift{span, m.Changes})
	}
	if l := m.Lifts; len(l) > maxLifts {
		l[1].Span = SecondRange{From: min(l[0].Span.From, l[1].Span.From), Through: max(l[0].Span.Through, l[1].Span.Through)}
		m.Lifts = l[1:]
	}
	return m
}

func spansWith(before []SecondRange, span SecondRange, masked bool) (spans []SecondRange) {
	for _, old := range before {
		switch {
		case old.Through+1 < span.From || span.Through+1 < old.From:
			spans = append(spans, old)
		case masked:
			span = SecondRange{From: min(span.From, old.From), Through: max(span.Through, old.Through)}
		default:
			spans = append(spans, SecondRange{From: old.From, Through: span.From - 1}, SecondRange{From: span.Through + 1, Through: old.Through})
		}
	}
	if masked {
		spans = append(spans, span)
	}
	spans = slices.DeleteFunc(spans, func(s SecondRange) bool { return s.Through < s.From })
	slices.SortFunc(spans, func(a, b SecondRange) int { return cmp.Compare(a.From, b.From) })
	return spans
}

// Masked returns a few spans, in order, that have every second which is masked in any group. If there are too many, the oldest are joined.
func (v *View) Masked() (joined []SecondRange) {
	const most = 32
	var all []SecondRange
	for _, g := range v.Groups {
		all = append(all, g.Masks.Spans...)
	}
	slices.SortFunc(all, func(a, b SecondRange) int { return cmp.Compare(b.Through, a.Through) })
	for _, s := range all {
		if n := len(joined); n == most || n > 0 && joined[n-1].From <= s.Through+1 {
			joined[n-1].From = min(joined[n-1].From, s.From)
		} else {
			joined = append(joined, s)
		}
	}
	slices.Reverse(joined)
	return joined
}

// MayHaveSaved reports whether a group has ever been a shard's home, or been lent slots by one.
func (v *View) MayHaveSaved(group city.GroupID, shard city.ShardID) bool {
	return slices.ContainsFunc(v.Homes.Ever(shard), func(home city.GroupID) bool {
		return home == group || slices.Contains(v.Groups[home].Destinations, group)
	})
}
