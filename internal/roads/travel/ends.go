package travel

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// An End is where a route may begin, pass or finish. The route takes whichever of its positions makes it quickest.
type End []choice

// A choice is one position that an End may stand for. penaltyS is added to the time of a route that uses it, so that of the streets around
// a point the nearer ones are preferred.
type choice struct {
	roads.Position
	penaltyS float64
}

const (
	// A point may be this far from a street.
	farthestM = 200
	// The streets that are within slackM of the nearest count too, so that a point on the wrong carriageway forces no detour.
	slackM = 30
)

// FindEnd reads "longitude,latitude", a segment's id, a street's name, or two names with "&" between them for their junction.
// A segment stands for its start if the route begins there, and otherwise for its end.
func FindEnd(m *roads.Map, text string, begins bool) (End, error) {
	if len(text) > 2*roads.MaxNameBytes+len(" & ") {
		return nil, errors.New("no street has so long a name")
	}
	if p, isPoint := pointOf(text); isPoint {
		return endNear(m, p)
	}
	if s, isID := m.Find(text); isID && begins {
		return End{{Position: roads.Position{Segment: s}}}, nil
	} else if isID {
		return End{{Position: roads.Position{Segment: s, Metres: m.LengthM(s)}}}, nil
	}
	own := streetsNamed(m, text)
	name, crossName, isJunction := strings.Cut(text, "&")
	isJunction = isJunction && len(own) == 0
	var cross []roads.Segment
	if !isJunction {
		name = text
	} else {
		own, cross = streetsNamed(m, name), streetsNamed(m, crossName)
		if len(own) > 0 && len(cross) == 0 {
			own, name = nil, crossName
		}
	}
	if len(own) == 0 {
		return nil, fmt.Errorf("the network has no street or segment %q", strings.TrimSpace(name))
	}
	var end End
	for _, s := range own {
		for junction, metres := range m.Junctions(s) {
			if !isJunction || meets(m, junction, s, cross) {
				end = append(end, choice{Position: roads.Position{Segment: s, Metres: metres}})
			}
		}
	}
	if len(end) == 0 && isJunction {
		return nil, fmt.Errorf("%q and %q do not meet", strings.TrimSpace(name), strings.TrimSpace(crossName))
	} else if len(end) == 0 {
		return nil, fmt.Errorf("%q meets no other street", text)
	}
	return end, nil
}

// meets reports whether one of the segments in others, which must be sorted, is at a junction and is not of the same street as own.
func meets(m *roads.Map, junction roads.Junction, own roads.Segment, others []roads.Segment) bool {
	for p := range m.At(junction) {
		if _, found := slices.BinarySearch(others, p.Segment); found && !m.SameStreet(own, p.Segment) {
			return true
		}
	}
	return false
}

// streetsNamed returns the segments of the streets with exactly the given name, or else of the streets whose names contain its words.
func streetsNamed(m *roads.Map, name string) []roads.Segment {
	terms := search.Parse(name)
	whole := strings.Join(terms, " ")
	if exact := m.Named(func(folded string) bool { return folded == whole }); len(exact) > 0 || len(terms) == 0 {
		return exact
	}
	return m.Named(terms.Match)
}

func pointOf(text string) (p streets.Point, ok bool) {
	lon, lat, _ := strings.Cut(text, ",")
	for i, number := range []string{lon, lat} {
		var err error
		if p[i], err = strconv.ParseFloat(strings.TrimSpace(number), 64); err != nil {
			return p, false
		}
	}
	return p, true
}

// endNear returns the end for a point: the nearest position on each segment that is about as near to it as the nearest segment.
func endNear(m *roads.Map, p streets.Point) (end End, _ error) {
	if _, onEarth := grid.PointAt(p[0], p[1]); !onEarth {
		return nil, fmt.Errorf("%v,%v is no longitude and latitude", p[0], p[1])
	}
	const north = float64(farthestM) / grid.MetresPerDegree
	east := north / max(math.Cos(p[1]*math.Pi/180), 0.01)
	box := streets.Line{{max(p[0]-east, -180), max(p[1]-north, -90)}, {min(p[0]+east, 180), min(p[1]+north, 90)}}.Bounds()
	least := math.Inf(1)
	for s := range roads.Segment(m.Segments()) {
		if m.Bounds(s).Overlaps(box) {
			along, away := nearestOn(m.Points(s), p)
			// A metre from the point weighs as a second of driving.
			end, least = append(end, choice{roads.Position{Segment: s, Metres: min(along, m.LengthM(s))}, away}), min(least, away)
		}
	}
	if least > farthestM {
		return nil, fmt.Errorf("no street is within %d m of longitude %v and latitude %v", farthestM, p[0], p[1])
	}
	return slices.DeleteFunc(end, func(c choice) bool { return c.penaltyS > least+slackM }), nil
}

// nearestOn returns how far along a line its nearest point to p is, and how far from p.
func nearestOn(line streets.Line, p streets.Point) (along, away float64) {
	away = math.Inf(1)
	for i, before := 1, 0.0; i < len(line); i++ {
		length := streets.Distance(line[i-1], line[i])
		if share, metres := streets.Nearest(line[i-1], line[i], p); metres < away {
			along, away = before+share*length, metres
		}
		before += length
	}
	return along, away
}
