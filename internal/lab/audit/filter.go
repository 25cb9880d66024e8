package audit

import (
	"math"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// Stated is what a reading says besides its place, time and speed.
type Stated struct {
	client.Attributes
	Tag client.Tag
}

// StatedBy returns that of a reading.
func StatedBy(r client.Reading) Stated { return Stated{r.Attributes, r.Tag} }

// hasClass reports whether a reading's class is among those that a query asks for, or it asks for none.
func (s Stated) hasClass(m *api.Measures) bool {
	return m.Classes == nil || slices.Contains(m.Classes, s.Class().String())
}

// hasTag is likewise.
func (s Stated) hasTag(m *api.Measures) bool {
	return m.Tags == nil || slices.ContainsFunc(m.Tags, func(name string) bool { return strings.EqualFold(name, s.Tag.String()) })
}

// Filter returns the query's test of a reading's heading, class and tag, or nil if it has none.
func (q *Query) Filter() func(client.Position, Stated) bool {
	m := q.Asked.Measures
	if m.HeadingDeg == nil && m.Direction == "" && m.Classes == nil && m.Tags == nil {
		return nil
	}
	return func(at client.Position, a Stated) bool {
		heading, known := a.Heading().Degrees()
		switch {
		case !a.hasClass(&m) || !a.hasTag(&m):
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
