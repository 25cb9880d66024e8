package past

import (
	"iter"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// These functions take extents as sets of seconds, of any length and whatever their homes.

// Has reports whether a second is in any of some extents.
func Has(extents []Extent, s reading.Second) bool {
	return slices.ContainsFunc(extents, func(e Extent) bool { return e.From <= s && s < e.To })
}

// Without returns what is left of some extents without the seconds of others.
func Without(extents, others []Extent) []Extent {
	for _, other := range others {
		var left []Extent
		for _, e := range extents {
			left = append(left, Extent{e.Home, e.From, min(e.To, other.From)}, Extent{e.Home, max(e.From, other.To), e.To})
		}
		extents = slices.DeleteFunc(left, func(e Extent) bool { return e.From >= e.To })
	}
	return extents
}

// Common returns the part of each of some extents that lies in each of others.
func Common(extents, others []Extent) (parts []Extent) {
	for _, e := range extents {
		for _, other := range others {
			if part := (Extent{e.Home, max(e.From, other.From), min(e.To, other.To)}); part.From < part.To {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// Seconds yields the cell's rows that arrived within the extent, each with the second in which it was taken.
func (e Extent) Seconds(c Cell) iter.Seq2[reading.Second, Row] {
	return func(yield func(reading.Second, Row) bool) {
		hour := HourOf(e.From)
		for _, r := range c.Rows {
			if arrival := hour + reading.Second(r.Arrival); e.From <= arrival && arrival < e.To && !yield(r.Second(hour), r) {
				return
			}
		}
	}
}
