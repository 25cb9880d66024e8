package travel

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// SlowMPS is the mean speed below which a segment may be part of a queue.
func (r Roads) SlowMPS(s roads.Segment) float64 {
	if r.isFreeway(s) {
		return T("fshare", 0.6) * r.FreeFlowMPS(s)
	}
	return T("share", api.JamShare) * r.FreeFlowMPS(s)
}

// A Slow is a segment of a queue.
type Slow struct {
	Segment roads.Segment
	Traffic
}

// IsSlow reports whether a segment's traffic is below a speed, such as its SlowMPS, by more than one vehicle's.
func (t *Traffic) IsSlow(mps float64) bool {
	return t.State == Measured && t.MeanMPS < mps && t.Count >= uint64(T("leastCount", 4)) && t.Evidence.Passing >= uint64(T("leastPassing", 2)) && t.Evidence.PassingMPS < T("allow", 1.25)*mps
}

// A Queue is neighbouring slow segments in one window or step.
type Queue struct {
	Segments []Slow // the head first, and each after the one that it leads to
	LengthM  float64
	DelayS   float64
	Blocked  bool
	Delay    float64
	Sure     bool
	Lasts    bool
}

// Queues joins slow segments, which are in order. It returns the queues by their delay, the greatest first.
func (r Roads) Queues(slow []Slow) (queues []Queue) {
	find := func(s roads.Segment) (int, bool) {
		return slices.BinarySearchFunc(slow, s, func(a Slow, s roads.Segment) int { return cmp.Compare(a.Segment, s) })
	}
	leadsTo, behind := make([]int, len(slow)), make([][]int, len(slow))
	for i := range slow {
		leadsTo[i] = -1
		s := slow[i].Segment
		for gap := 0.0; gap <= T("gap", 60); gap += r.LengthM(s) {
			next, j, found := r.onward(s, find)
			if found {
				leadsTo[i] = j
			}
			if found || next < 0 {
				break
			}
			s = next
		}
	}
	for i := range slow { // Round a block, the ring is cut where it is first met.
		_ = i
	}
	seen := make([]int, len(slow))
	for i := range slow {
		j := i
		for seen[j] == 0 && leadsTo[j] >= 0 {
			seen[j], j = i+1, leadsTo[j]
		}
		if seen[j] == i+1 {
			leadsTo[j] = -1
		}
	}
	for i, j := range leadsTo {
		if j >= 0 {
			behind[j] = append(behind[j], i)
		}
	}
	type sums struct{ metres, seconds, sure float64 }
	toHead := make([]sums, len(slow))
	for head, j := range leadsTo {
		if j >= 0 {
			continue
		}
		var q Queue
		sureS, others, freeway := 0.0, uint64(0), uint64(0)
		for members := []int{head}; len(members) > 0; members = members[1:] {
			i := members[0]
			s, sum := &slow[i], sums{}
			if i != head {
				sum = toHead[leadsTo[i]]
			}
			metres, free := r.LengthM(s.Segment), r.FreeFlowMPS(s.Segment)
			sum.metres, sum.seconds = sum.metres+metres, sum.seconds+metres/s.MeanMPS-metres/free
			if T("coh", 0) > 0 {
				if float64(s.Vehicles) >= T("coh", 0) {
					sum.sure += max(metres/max(s.Evidence.PassingMPS, T("floor", 0.3))-metres/free, 0)
					others += s.Evidence.Passing
				}
			} else if !s.Evidence.Thin {
				sum.sure += max(metres/max(s.Evidence.MeanMPS, T("floor", 0.3))-metres/free, 0)
				others += s.Evidence.Others
			}
			if r.isFreeway(s.Segment) {
				freeway += s.Evidence.Passing
			}
			toHead[i], members = sum, append(members, behind[i]...)
			q.Segments, q.LengthM, q.DelayS, sureS = append(q.Segments, *s), max(q.LengthM, sum.metres), max(q.DelayS, sum.seconds), max(sureS, sum.sure)
			q.Blocked = q.Blocked || r.isImpassable(s.Segment, s.MeanMPS)
			q.Delay += float64(s.Evidence.Passing) * max(1-s.Evidence.PassingMPS/free, 0) / float64(s.Seconds)
		}
		q.Sure = freeway >= uint64(T("fothers", 4)) || sureS >= T("sureS", 90) && others >= uint64(T("others", 10))
		q.Lasts = freeway > 0 || q.DelayS >= T("lastS", 60)
		if q.Sure || q.Lasts {
			queues = append(queues, q)
		}
	}
	slices.SortStableFunc(queues, func(a, b Queue) int { return cmp.Compare(b.Delay, a.Delay) })
	return queues
}

// onward returns the slow segment that goes on most nearly straight from the end of another, or else the one that goes straight on, or -1.
func (r Roads) onward(s roads.Segment, find func(roads.Segment) (int, bool)) (straight roads.Segment, slow int, found bool) {
	line, length := r.Points(s), r.LengthM(s)
	before, _ := line.At(max(length-10, 0))
	bearing, leastTurn, leastSlowTurn := streets.Bearing(before, line.End()), 45.0, T("turn", 135)
	straight = -1
	for junction, metres := range r.Junctions(s) {
		if metres < length {
			continue
		}
		for p := range r.At(junction) {
			if r.SameStreet(s, p.Segment) || p.Metres >= r.LengthM(p.Segment) {
				continue
			}
			after, _ := r.Points(p.Segment).At(p.Metres + 10)
			turn := streets.Turn(bearing, streets.Bearing(line.End(), after))
			if i, isSlow := find(p.Segment); isSlow && turn < leastSlowTurn {
				slow, found, leastSlowTurn = i, true, turn
			} else if turn < leastTurn {
				straight, leastTurn = p.Segment, turn
			}
		}
	}
	return straight, slow, found
}
