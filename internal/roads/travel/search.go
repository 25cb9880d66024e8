package travel

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/gridline/gridline/internal/roads"
)

// A step is the last leg of a way to a junction, or to one of an end's positions.
type step struct {
	seconds    float64
	fromM, toM float64
	segment    roads.Segment
	junction   roads.Junction
	before     int32 // the index of the step that it follows, among the settled steps, or -1
	goal       int32 // the index of the position at which it arrives, or -1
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

// A routeSearch is Dijkstra's search, from each end to the next. It goes on from all of an end's positions, each with the time that it took
// to get there, since the one that is reached first may lead nowhere.
//
// Between two ends it follows each stretch of road once, and offers only the goals on that stretch. So its work is in proportion to
// the map and the ends, whatever their shape.
type routeSearch struct {
	Roads
	meter   roads.Meter
	taken   int    // the bytes that the meter has allowed
	settled []step // of the earlier ends, only the ways to their positions

	goals   End // in order
	reached map[roads.Junction]float64
	open    frontier
}

// A start is a position from which the search goes on.
type start struct {
	roads.Position
	seconds float64
	before  int32
}

func comparePositions(a, b roads.Position) int {
	return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Metres, b.Metres))
}

// advance returns the positions of an end that can be reached, quickest first. Of the last end it returns only the quickest.
func (r *routeSearch) advance(from []start, to End, isLast bool) (arrived []start, _ error) {
	r.goals, r.reached, r.open = to, map[roads.Junction]float64{}, r.open[:0]
	for _, s := range from {
		r.follow(s.Position, s.Metres, s.seconds, s.before)
	}
	met := make([]bool, len(to))
	for turn := 0; len(r.open) > 0 && len(arrived) < len(to) && !(isLast && len(arrived) > 0); turn++ {
		if turn%256 == 0 {
			if err := r.account(); err != nil {
				return nil, err
			}
		}
		s, index := heap.Pop(&r.open).(step), int32(len(r.settled))
		switch {
		case s.goal >= 0 && !met[s.goal]:
			r.settled, met[s.goal], arrived = append(r.settled, s), true, append(arrived, start{to[s.goal].Position, s.seconds, index})
		case s.goal < 0 && s.seconds <= r.reached[s.junction]:
			r.settled = append(r.settled, s)
			for p := range r.At(s.junction) {
				r.follow(p, math.Nextafter(p.Metres, math.Inf(1)), s.seconds, index)
			}
		}
	}
	r.keepWaysTo(arrived)
	return arrived, nil
}

// account tells the meter how the search has grown.
func (r *routeSearch) account() error {
	const stepBytes, reachedBytes = 2 * int(unsafe.Sizeof(step{})), 48 // A list or a map that grows is there twice for a moment.
	more := max(stepBytes*(len(r.settled)+len(r.open))+reachedBytes*len(r.reached)-r.taken, 0)
	r.taken += more
	return r.meter.Take(more)
}

// follow goes along a segment as far as its first junction from some distance on, or until it is closed to the vehicles.
func (r *routeSearch) follow(p roads.Position, junctionFromM, seconds float64, before int32) {
	mps, endM := r.FreeFlowMPS(p.Segment), math.Inf(1)
	until := func(metres float64) step {
		return step{seconds: seconds + (metres-p.Metres)/mps, fromM: p.Metres, toM: metres, segment: p.Segment, before: before, goal: -1}
	}
	for junction, metres := range r.JunctionsFrom(roads.Position{Segment: p.Segment, Metres: junctionFromM}) {
		s := until(metres)
		if least, known := r.reached[junction]; (!known || s.seconds < least) && !r.Bars(p.Segment, r.Classes, p.Metres, metres) {
			s.junction, r.reached[junction] = junction, s.seconds
			heap.Push(&r.open, s)
		}
		endM = metres
		break
	}
	first := sort.Search(len(r.goals), func(i int) bool { return comparePositions(r.goals[i].Position, p) >= 0 })
	for i := first; i < len(r.goals) && r.goals[i].Segment == p.Segment && r.goals[i].Metres <= endM; i++ {
		if r.goals[i].Metres > p.Metres && r.Bars(p.Segment, r.Classes, p.Metres, r.goals[i].Metres) {
			break
		}
		s := until(r.goals[i].Metres)
		s.seconds, s.goal = s.seconds+r.goals[i].penaltyS, int32(i)
		heap.Push(&r.open, s)
	}
}

// keepWaysTo drops the settled steps that lead to none of some starts, and numbers the others anew.
func (r *routeSearch) keepWaysTo(starts []start) {
	needed, moved := make([]bool, len(r.settled)), make([]int32, len(r.settled))
	for _, s := range starts {
		for i := s.before; i >= 0 && !needed[i]; i = r.settled[i].before {
			needed[i] = true
		}
	}
	kept := r.settled[:0]
	for i, s := range r.settled {
		if !needed[i] {
			continue
		}
		if s.before >= 0 {
			s.before = moved[s.before]
		}
		moved[i], kept = int32(len(kept)), append(kept, s)
	}
	r.settled = kept
	for i := range starts {
		starts[i].before = moved[starts[i].before]
	}
}

// wayTo returns the route that led to a start. Steps along one segment make one leg.
func (r *routeSearch) wayTo(end start) (route Route) {
	for i := end.before; i >= 0; i = r.settled[i].before {
		s := &r.settled[i]
		if last := len(route) - 1; last >= 0 && route[last].Segment == s.segment && route[last].FromM == s.toM {
			route[last].FromM = s.fromM
		} else if s.toM > s.fromM {
			route = append(route, Leg{r.Roads, s.segment, s.fromM, s.toM})
		}
	}
	slices.Reverse(route)
	return route
}
