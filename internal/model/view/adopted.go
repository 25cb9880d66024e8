package view

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Adopted is what restores have added to the history, as far as mergers and gateways must know.
type Adopted struct {
	// Moves counts the times that bins were moved to another query of this cluster. Mergers then look for those that are unfinished.
	Moves int `cbor:",omitempty"`
	// Foreign are the seconds for which history has another cluster's readings that neither the stations nor the archive have, in order.
	Foreign []Span `cbor:",omitempty"`
}

// maxForeign bounds the spans. The oldest are joined beyond that, which can only make more answers incomplete.
const maxForeign = 100

// With returns the sum of two, without the spans that end before a second.
func (a Adopted) With(more Adopted, retained reading.Second) Adopted {
	sum, all := Adopted{Moves: a.Moves + more.Moves}, slices.Concat(a.Foreign, more.Foreign)
	slices.SortFunc(all, func(x, y Span) int { return cmp.Compare(x.From, y.From) })
	for _, s := range all {
		if last := len(sum.Foreign) - 1; last >= 0 && s.From <= sum.Foreign[last].Through+1 {
			sum.Foreign[last].Through = max(sum.Foreign[last].Through, s.Through)
		} else if s.Through >= retained {
			sum.Foreign = append(sum.Foreign, s)
		}
	}
	if extra := len(sum.Foreign) - maxForeign; extra > 0 {
		sum.Foreign[extra].From = sum.Foreign[0].From
		sum.Foreign = sum.Foreign[extra:]
	}
	return sum
}
