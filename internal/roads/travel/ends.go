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
// They are in order of segment and distance.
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

	// choiceBytes is what a choice takes in its end, and where a search starts from it.
	choiceBytes = 128
)

// FindEnd reads "longitude,latitude", a segment's id or name, a street's name, or two names with "&" between them for their junction.
// A segment stands for its start if the route begins there, and otherwise for its end.
func FindEnd(meter roads.Meter, m *roads.Map, text string, begins bool) (End, error) {
	if len(text) > 2*roads.MaxNameBytes+len(" & ") {
		return nil, errors.New("no street has so long a name")
	}
	if p, isPoint := pointOf(text); isPoint {
		return endNear(meter, m, p)
	}
	if s, isID := segmentOf(m, text); isID && begins {
		return End{{Position: roads.Position{Segment: s}}}, nil
	} else if isID {
		return End{{Position: roads.Position{Segment: s, Metres: m.LengthM(s)}}}, nil
	}
	own, err := streetNamed(meter, m, text)
	if name, crossName, isJunction := strings.Cut(text, "&"); isJunction && errors.Is(err, errNoStreet) {
		return junctionOf(meter, m, name, crossName)
	} else if err != nil {
		return nil, err
	}
	end := junctionsAlong(m, own, func(junction roads.Junction, _ roads.Segment) bool { return !m.IsDeadEnd(junction) })
	if len(end) == 0 {
		return nil, fmt.Errorf("%q meets no other street", text)
	}
	return end, nil
}

// segmentOf returns the segment that has an id, or a whole name such as "Main Street northbound, Quay to Hill Road".
func segmentOf(m *roads.Map, text string) (roads.Segment, bool) {
	if s, found := m.Find(text); found || !strings.Contains(text, "bound") {
		return s, found
	}
	var name []byte
	for s := range roads.Segment(m.Segments()) {
		name = m.AppendName(name[:0], s)
		if string(name) == strings.TrimSpace(text) {
			return s, true
		}
	}
	return 0, false
}

// junctionsAlong returns the end that has those junctions of some segments which pass a test. The segments must be in order.
func junctionsAlong(m *roads.Map, segments []roads.Segment, test func(roads.Junction, roads.Segment) bool) (end End) {
	for _, s := range segments {
		for junction, metres := range m.JunctionsFrom(roads.Position{Segment: s}) {
			if test(junction, s) {
				end = append(end, choice{Position: roads.Position{Segment: s, Metres: metres}})
			}
		}
	}
	return slices.Compact(end)
}

// junctionOf returns the places at which one street meets another. If they share no vertex, as at a roundabout, those are its junctions
// near the other.
func junctionOf(meter roads.Meter, m *roads.Map, name, crossName string) (End, error) {
	own, err := streetNamed(meter, m, name)
	if err != nil {
		return nil, err
	}
	cross, err := streetNamed(meter, m, crossName)
	if err != nil {
		return nil, err
	}
	// Each junction of the cross street has its first and its last segment there. If both are of one street, so are all between.
	crossing := map[roads.Junction][2]roads.Segment{}
	var others []roads.Junction // of the segments that have only the cross street's name
	for _, s := range cross {
		_, isOwn := slices.BinarySearch(own, s)
		for junction := range m.JunctionsFrom(roads.Position{Segment: s}) {
			there, known := crossing[junction]
			if !known {
				there[0] = s
			}
			if !known && !isOwn {
				others = append(others, junction)
			}
			crossing[junction] = [2]roads.Segment{there[0], s}
		}
	}
	end := junctionsAlong(m, own, func(junction roads.Junction, s roads.Segment) bool {
		there, known := crossing[junction]
		return known && !(m.SameStreet(s, there[0]) && m.SameStreet(s, there[1]))
	})
	if len(end) > 0 {
		return end, nil
	}
	near, err := junctionsNear(meter, m, others)
	if err != nil {
		return nil, err
	}
	end = junctionsAlong(m, own, func(junction roads.Junction, _ roads.Segment) bool { _, isNear := near[junction]; return isNear })
	if len(end) == 0 {
		return nil, fmt.Errorf("%q and %q do not meet", strings.TrimSpace(name), strings.TrimSpace(crossName))
	}
	return end, nil
}

// junctionsNear returns the junctions to which streets lead from some others without going streets.CrossingM away, each with that other.
func junctionsNear(meter roads.Meter, m *roads.Map, from []roads.Junction) (map[roads.Junction]roads.Junction, error) {
	near := map[roads.Junction]roads.Junction{}
	for _, junction := range from {
		near[junction] = junction
	}
	for ; len(from) > 0; from = from[1:] {
		if err := meter.Take(choiceBytes); err != nil {
			return nil, err
		}
		origin := near[from[0]]
		for next := range m.Neighbours(from[0]) {
			if _, known := near[next]; !known && streets.Distance(m.PointOf(origin), m.PointOf(next)) < streets.CrossingM {
				near[next], from = origin, append(from, next)
			}
		}
	}
	return near, nil
}

var errNoStreet = errors.New("the network has no street or segment")

// streetNamed returns the segments of the streets with exactly the given name, or else with the one name whose words begin with its
// words. It tells the meter what an end along them may take.
func streetNamed(meter roads.Meter, m *roads.Map, name string) ([]roads.Segment, error) {
	terms := search.Parse(name)
	whole := strings.Join(terms, " ")
	named := m.Named(func(folded string) bool { return folded == whole })
	if len(named) == 0 && len(terms) > 0 {
		named = m.Named(terms.BeginWords)
	}
	if len(named) == 0 {
		return nil, fmt.Errorf("%w %q", errNoStreet, strings.TrimSpace(name))
	}
	if choices := namesOf(m, named); len(choices) > 1 {
		return nil, fmt.Errorf("%q fits several streets; name one in full, such as %s", strings.TrimSpace(name), strings.Join(choices, ", "))
	}
	junctions := 0
	for _, s := range named {
		for range m.JunctionsFrom(roads.Position{Segment: s}) {
			junctions++
		}
	}
	return named, meter.Take(choiceBytes * junctions)
}

// namesOf returns the first few names of some segments that differ by more than case and accents, in quotes.
func namesOf(m *roads.Map, segments []roads.Segment) (quoted []string) {
	const most = 10
	seen := map[string]bool{}
	for i := 0; i < len(segments) && len(quoted) < most; i++ {
		if name := m.StreetName(segments[i]); !seen[name] {
			folded := strings.Join(search.Parse(name), " ")
			if !seen[folded] {
				quoted = append(quoted, strconv.Quote(name))
			}
			seen[name], seen[folded] = true, true
		}
	}
	return quoted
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
func endNear(meter roads.Meter, m *roads.Map, p streets.Point) (end End, _ error) {
	if _, onEarth := grid.PointAt(p[0], p[1]); !onEarth {
		return nil, fmt.Errorf("%v,%v is no longitude and latitude", p[0], p[1])
	}
	const north = float64(farthestM) / grid.MetresPerDegree
	east := north / max(math.Cos(p[1]*math.Pi/180), 0.01)
	box := streets.Line{{max(p[0]-east, -180), max(p[1]-north, -90)}, {min(p[0]+east, 180), min(p[1]+north, 90)}}.Bounds()
	least := math.Inf(1)
	for s := range roads.Segment(m.Segments()) {
		if m.Bounds(s).Overlaps(box) {
			if err := meter.Take(choiceBytes); err != nil {
				return nil, err
			}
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
