package travel

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// MaxLegs bounds a route, and so the answers that its travel time rests on.
const MaxLegs = 2000

// A Leg is a segment, or the part of it that lies between a route's turns.
type Leg struct {
	Roads      Roads
	Segment    roads.Segment
	FromM, ToM float64
}

// WholeLeg is all of a segment.
func (r Roads) WholeLeg(s roads.Segment) Leg { return Leg{r, s, 0, r.LengthM(s)} }

func (l Leg) metres() float64 { return l.ToM - l.FromM }

// Line returns the leg's part of its segment's line, in degrees.
func (l Leg) Line() streets.Line { return l.Roads.Part(l.Segment, l.FromM, l.ToM) }

// A Route is legs in the order of travel.
type Route []Leg

// Route returns the way through some ends in turn that is quickest at the limits. It depends on the map alone,
// so that today's travel time and last month's are of one route.
func (r Roads) Route(meter roads.Meter, ends ...End) (Route, error) {
	search := routeSearch{Roads: r, meter: meter}
	var from []start
	for _, c := range ends[0] {
		from = append(from, start{c.Position, c.penaltyS, -1})
	}
	for i, to := range ends[1:] {
		var err error
		if from, err = search.advance(from, to, i == len(ends)-2); err != nil {
			return nil, err
		} else if len(from) == 0 {
			return nil, errors.New("there is no way there that these vehicles may take")
		}
	}
	route := search.wayTo(from[0])
	switch {
	case len(route) == 0:
		return nil, errors.New("the ends are one place, or streets that meet; name a junction on each, as in \"Main Street & Quay\"")
	case len(route) > MaxLegs:
		return nil, fmt.Errorf("the route has %d segments, and the most is %d", len(route), MaxLegs)
	}
	return route, nil
}

// Vertices is the most vertices that the route's line has.
func (route Route) Vertices() (n int) {
	for _, l := range route {
		n += l.Roads.PartVertices(l.Segment, l.FromM, l.ToM)
	}
	return n
}

// On returns the same legs on another version of the map, if that has all of them as they are.
func (route Route) On(other Roads) (same Route, found bool) {
	for _, l := range route {
		s, has := other.Find(l.Roads.ID(l.Segment))
		if !has || math.Abs(other.LengthM(s)-l.Roads.LengthM(l.Segment)) > 1 {
			return nil, false
		}
		same = append(same, Leg{other, s, min(l.FromM, other.LengthM(s)), min(l.ToM, other.LengthM(s))})
	}
	return same, same != nil
}

// Pin takes the texts of the ends that the route was found for, and returns them with each name replaced by the point that it stands
// for on this route. An empty route leaves them as they are.
func (route Route) Pin(meter roads.Meter, texts []string) ([]string, error) {
	pinned := slices.Clone(texts)
	for i, text := range texts {
		if _, isPoint := pointOf(text); isPoint || len(route) == 0 {
			continue
		}
		m, last := route[0].Roads.Map, route[len(route)-1]
		p := m.PointAt(roads.Position{Segment: route[0].Segment, Metres: route[0].FromM})
		if i == len(texts)-1 {
			p = m.PointAt(roads.Position{Segment: last.Segment, Metres: last.ToM})
		} else if i > 0 {
			via, err := FindEnd(meter, m, text, false)
			if err != nil {
				return nil, err
			}
			p = route.nearestOf(via)
		}
		pinned[i] = fmt.Sprintf("%.7f,%.7f", p[0], p[1])
	}
	return pinned, nil
}

// nearestOf returns the point of an end that the route passes.
func (route Route) nearestOf(end End) (nearest streets.Point) {
	least := math.Inf(1)
	for _, c := range end {
		p := route[0].Roads.PointAt(c.Position)
		box := streets.Line{p}.Bounds()
		for _, l := range route {
			if !l.Roads.Bounds(l.Segment).Overlaps(box) {
				continue
			}
			if _, away := nearestOn(l.Line(), p); away < least {
				nearest, least = p, away
			}
		}
	}
	return nearest
}
