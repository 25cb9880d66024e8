package roads

import (
	"regexp"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/streets"
)

// madeID is the end of an id that was made from a street's line, and not chosen by somebody.
var madeID = regexp.MustCompile(`-[0-9a-f]{10}$`)

// HasMadeIDs reports whether KeepIDs may change some streets.
func HasMadeIDs(features []api.Street) bool {
	return slices.ContainsFunc(features, func(s api.Street) bool { return madeID.MatchString(s.ID) })
}

// KeepIDs gives the streets of a newer map the ids that they have in this one. A made id depends on the direction in which a way was
// drawn, and on the last digit of each vertex. A segment's id has its compass direction, so it holds whichever way the street runs.
func (m *Map) KeepIDs(features []api.Street) {
	const sameM = 2
	taken, known := make(map[string]bool, len(features)), make(map[string]bool, m.StreetCount())
	for i := range features {
		taken[features[i].ID] = true
	}
	type square struct {
		name string
		x, y int32
	}
	squareOf := func(name string, p streets.Point) square { // of about 11 m from south to north
		at := pointOf(p)
		return square{name, at.X >> 10, at.Y >> 10}
	}
	gone := map[square][]int{} // by their starts
	for i := range m.StreetCount() {
		known[m.streetID(i)] = true
		if !taken[m.streetID(i)] {
			s := m.StreetAt(i)
			start := squareOf(s.Properties.Name, s.Geometry.Coordinates[0])
			gone[start] = append(gone[start], i)
		}
	}
	isSame := func(a, b streets.Line) bool {
		return len(a) == len(b) && slices.EqualFunc(a, b, func(p, q streets.Point) bool { return streets.Distance(p, q) < sameM })
	}
	// find returns the id of a street that has gone and that had this line. It looks at a few, so that a heap of streets is quick too.
	find := func(s *api.Street, line streets.Line) string {
		start := squareOf(s.Properties.Name, line[0])
		for i := range int32(9) {
			there := gone[square{start.name, start.x + i%3 - 1, start.y + i/3 - 1}]
			for _, street := range there[:min(len(there), 8)] {
				first := m.firsts[street]
				if !taken[m.streetID(street)] && m.file.OneWay[street] == s.Properties.OneWay && m.Vertices(first) == len(line) && isSame(m.Points(first), line) {
					return m.streetID(street)
				}
			}
		}
		return ""
	}
	for i := range features {
		s := &features[i]
		if known[s.ID] || !madeID.MatchString(s.ID) {
			continue
		}
		id := find(s, s.Geometry.Coordinates)
		if id == "" && !s.Properties.OneWay {
			id = find(s, streets.Line(s.Geometry.Coordinates).Reversed())
		}
		if id != "" {
			s.ID, taken[id] = id, true
		}
	}
}
