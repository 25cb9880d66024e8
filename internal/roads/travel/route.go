package travel

import (
	"container/heap"
	"errors"
	"fmt"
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
func (l Leg) Line() streets.Line { return l.Roads.Points(l.Segment).Cut(l.FromM, l.ToM) }

// A Route is legs in the order of travel.
type Route []Leg

// Route returns the way through some ends in turn that is quickest at the limits. It depends on the map alone,
// so that today's travel time and last month's are of one route.
func (r Roads) Route(ends ...End) (route Route, _ error) {
	from := ends[0]
	for _, to := range ends[1:] {
		legs, found := r.quickest(from, to)
		if !found {
			return nil, errors.New("the network has no way from the one end to the next")
		}
		for _, leg := range legs {
			if last := len(route) - 1; last >= 0 && route[last].Segment == leg.Segment && route[last].ToM == leg.FromM {
				route[last].ToM = leg.ToM
			} else if leg.metres() > 0 {
				route = append(route, leg)
			}
		}
		last := legs[len(legs)-1]
		from = End{{Position: roads.Position{Segment: last.Segment, Metres: last.ToM}}}
	}
	switch {
	case len(route) == 0:
		return nil, errors.New("the ends are one place, or streets that meet; name a junction on each, as in \"Main Street & Quay\"")
	case len(route) > MaxLegs:
		return nil, fmt.Errorf("the route has %d segments, and the most is %d", len(route), MaxLegs)
	}
	return route, nil
}

// A step is the last leg of a way to a junction, or to the route's end.
type step struct {
	seconds    float64
	fromM, toM float64
	segment    roads.Segment
	junction   roads.Junction
	before     int32 // the index of the step that it follows, among the settled steps, or -1
	arrives    bool
}

// A frontier is the search's heap of steps, with the quickest on top.
type frontier []step

func (f frontier) Len() int           { return len(f) }
func (f frontier) Less(i, j int) bool { return f[i].seconds < f[j].seconds }
func (f frontier) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *frontier) Push(s any)        { *f = append(*f, s.(step)) }
func (f *frontier) Pop() (s any) {
	*f, s = (*f)[:len(*f)-1], (*f)[len(*f)-1]
	return s
}

// quickest is Dijkstra's search. It returns at least one leg, which may have no length.
func (r Roads) quickest(from, to End) (legs []Leg, found bool) {
	goals, reached := map[roads.Segment]End{}, map[roads.Junction]float64{}
	for _, c := range to {
		goals[c.Segment] = append(goals[c.Segment], c)
	}
	var open frontier
	var settled []step
	// follow goes along a segment as far as its next junction.
	follow := func(p roads.Position, seconds float64, before int32) {
		mps := r.FreeFlowMPS(p.Segment)
		until := func(metres float64) step {
			return step{seconds: seconds + (metres-p.Metres)/mps, fromM: p.Metres, toM: metres, segment: p.Segment, before: before}
		}
		for _, goal := range goals[p.Segment] {
			if s := until(goal.Metres); goal.Metres >= p.Metres {
				s.seconds, s.arrives = s.seconds+goal.penaltyS, true
				heap.Push(&open, s)
			}
		}
		for junction, metres := range r.Junctions(p.Segment) {
			if metres < p.Metres || metres == p.Metres && before >= 0 {
				continue
			}
			s := until(metres)
			if least, known := reached[junction]; !known || s.seconds < least {
				s.junction, reached[junction] = junction, s.seconds
				heap.Push(&open, s)
			}
			return
		}
	}
	for _, c := range from {
		follow(c.Position, c.penaltyS, -1)
	}
	for len(open) > 0 {
		s := heap.Pop(&open).(step)
		if !s.arrives && s.seconds > reached[s.junction] {
			continue
		}
		settled = append(settled, s)
		if s.arrives {
			for i := int32(len(settled) - 1); i >= 0; i = settled[i].before {
				legs = append(legs, Leg{r, settled[i].segment, settled[i].fromM, settled[i].toM})
			}
			slices.Reverse(legs)
			return legs, true
		}
		for p := range r.At(s.junction) {
			follow(p, s.seconds, int32(len(settled)-1))
		}
	}
	return nil, false
}
