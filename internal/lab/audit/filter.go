package audit

import (
	"math"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// Filter returns the query's test of a reading's heading and class, or nil if it has none.
func (q *Query) Filter() func(client.Position, client.Attributes) bool {
	m := q.Asked.Measures
	if m.HeadingDeg == nil && m.Direction == "" && m.Classes == nil {
		return nil
	}
	return func(at client.Position, a client.Attributes) bool {
		heading, known := a.Heading().Degrees()
		switch {
		case m.Classes != nil && !slices.Contains(m.Classes, a.Class().String()):
			return false
		case m.HeadingDeg != nil:
			clockwise := func(degrees int) int { return (degrees - m.HeadingDeg[0] + 360) % 360 }
			return known && clockwise(heading) <= clockwise(m.HeadingDeg[1])
		case m.Direction != "":
			off := math.Abs(math.Remainder(float64(heading)-q.Area.bearingAt(pointOf(at)), 360))
			if m.Direction == api.Against {
				off = 180 - off
			}
			return known && off <= 45+1e-9
		}
		return true
	}
}
