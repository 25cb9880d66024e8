package ask

import (
	"context"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// IdleUntil returns up to where, from one second to at most another, the whole city is known to have no reading for good.
// It asks about longer and longer windows, and then shorter ones, so that it reads few readings.
func (s *Source) IdleUntil(ctx context.Context, from, to reading.Second) reading.Second {
	box := s.Archive.City.Grid.Box
	west, south, east, north := box.Min.X-1, box.Min.Y-1, box.Max.X+1, box.Max.Y+1
	everything := &view.Query{Spec: view.Spec{Area: area.Area{{{{X: west, Y: south}, {X: east, Y: south}, {X: east, Y: north}, {X: west, Y: north}}}}}}
	for length := reading.Second(1); from < to; {
		w := Window{from, min(to, from+length)}
		a, err := s.Answer(ctx, Question{Query: everything, Period: w}, func(float64) {})
		if err == nil && a[0].Complete() && !a[0].MayGrow && a[0].Count == 0 {
			from, length = w.End, min(2*length, past.Hour)
		} else {
			to, length = w.End-1, (w.End-w.Start)/2
		}
	}
	return from
}
