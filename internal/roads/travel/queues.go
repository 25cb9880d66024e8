package travel

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/roads"
)

const (
	// freewayShare of its limit makes a freeway slow. A street is slow at api.JamShare.
	freewayShare = 0.7
	// A segment is slow only if it has at least LeastCount readings, and at least LeastCount/2 that are not its slowest vehicle's.
	LeastCount = 4
	// Without the slowest vehicle, its mean must be below allowance times the speed that makes it slow.
	allowance = 1.1

	// Streets have a queue at every signal. A queue is a bottleneck only if it costs each vehicle more than a red
	// light (sureS), and is shown by leastPassing readings, on segments with leastVehicles vehicles.
	sureS, leastPassing, leastVehicles = answer.StopS, 20, 3
	// A bottleneck then lasts for as long as it costs lastingS.
	lastingS = 60

	// A queue goes on across segments of this length in all that are not slow, since a thin feed leaves holes in it.
	longestHoleM = 200
)

// SlowMPS is the mean speed below which a segment may be part of a queue.
func (r Roads) SlowMPS(s roads.Segment) float64 {
	if r.isFreeway(s) {
		return freewayShare * r.FreeFlowMPS(s)
	}
	return api.JamShare * r.FreeFlowMPS(s)
}

// IsSlow reports whether traffic is below a speed, such as its segment's SlowMPS, and not only for one vehicle, which may be parked.
func (t *Traffic) IsSlow(mps float64) bool {
	return t.State == Measured && t.MeanMPS < mps && t.Count >= LeastCount && t.Evidence.Passing >= LeastCount/2 && t.Evidence.PassingMPS < allowance*mps
}

// A Slow is a segment whose traffic is slow (see Traffic.IsSlow), with that traffic.
type Slow struct {
	Segment roads.Segment
	Traffic
}

// A Queue is neighbouring slow segments in one window or step. It may have branches.
type Queue struct {
	Segments []Slow  // the head first, and each after the one that it leads to
	LengthM  float64 // of its longest branch
	DelayS   float64 // what its slowest branch costs a vehicle, unless it is blocked
	Blocked  bool
	Delay    float64 // readings a second, times the share of their time that they lose, without each segment's slowest vehicle
	Sure     bool    // it makes a bottleneck; otherwise it only keeps one going
}

// A link says which slow segment comes next downstream of a slow segment, and how long a hole lies between them.
type link struct {
	to    int // among the slow ones, or -1
	holeM float64
}

// Queues joins slow segments, which must be sorted by SortSlow, into queues, and returns those with the greatest delay first. Each segment
// links to at most one downstream, so once cycles are cut the links form trees. Each tree is a queue, and its root the head.
func (r Roads) Queues(slow []Slow) (queues []Queue) {
	links, seenBy := make([]link, len(slow)), make([]int, len(slow))
	linker := newLinker(r, slow)
	for i := range slow {
		links[i] = linker.linkOf(slow[i].Segment)
	}
	for i := range slow { // A gridlock goes round a block, and has its head where that ring is first met.
		j := i
		for seenBy[j] == 0 && links[j].to >= 0 {
			seenBy[j], j = i+1, links[j].to
		}
		if seenBy[j] == i+1 {
			links[j] = link{to: -1}
		}
	}
	behind := make([][]int, len(slow))
	for i, l := range links {
		if l.to >= 0 {
			behind[l.to] = append(behind[l.to], i)
		}
	}
	for head, l := range links {
		if l.to >= 0 {
			continue
		}
		if q, counts := r.queueFrom(head, slow, links, behind); counts {
			queues = append(queues, q)
		}
	}
	slices.SortStableFunc(queues, func(a, b Queue) int { return cmp.Compare(b.Delay, a.Delay) })
	return queues
}

// queueFrom adds up the tree of segments that lead to a head, breadth first. behind[i] lists the segments that link to segment i. It
// reports false if the queue is no more than a signal explains.
func (r Roads) queueFrom(head int, slow []Slow, links []link, behind [][]int) (q Queue, counts bool) {
	type branch struct { // from the head back to a segment
		tail                      int
		metres, lostS, surelyLost float64
	}
	var surelyLost float64
	var onStreets, onFreeways uint64 // readings, without each segment's slowest vehicle's
	for branches := []branch{{tail: head}}; len(branches) > 0; branches = branches[1:] {
		b := branches[0]
		s := &slow[b.tail]
		metres, freeMPS := r.LengthM(s.Segment), r.FreeFlowMPS(s.Segment)
		b.metres, b.lostS = b.metres+links[b.tail].holeM+metres, b.lostS+metres/s.MeanMPS-metres/freeMPS
		if r.isFreeway(s.Segment) {
			onFreeways += s.Evidence.Passing
		} else if s.Vehicles >= leastVehicles {
			onStreets, b.surelyLost = onStreets+s.Evidence.Passing, b.surelyLost+max(metres/s.surelyBelowMPS(freeMPS)-metres/freeMPS, 0)
		}
		q.Segments, q.LengthM, q.DelayS, surelyLost = append(q.Segments, *s), max(q.LengthM, b.metres), max(q.DelayS, b.lostS), max(surelyLost, b.surelyLost)
		q.Blocked = q.Blocked || r.isImpassable(s.Segment, s.MeanMPS)
		q.Delay += float64(s.Evidence.Passing) * max(1-s.Evidence.PassingMPS/freeMPS, 0) / float64(s.Seconds)
		for _, b.tail = range behind[b.tail] {
			branches = append(branches, b)
		}
	}
	q.Sure = onFreeways >= LeastCount || surelyLost >= sureS && onStreets >= leastPassing
	return q, q.Sure || onFreeways > 0 || q.DelayS >= lastingS
}

// surelyBelowMPS returns a cautiously high estimate of a street's speed, by which a queue is judged sure: its mean without its slowest
// vehicle. One red light can fill a short window, so there standing readings are left out too, and if too few remain the result is freeMPS,
// which means no delay.
func (t *Traffic) surelyBelowMPS(freeMPS float64) float64 {
	const leastMPS = 0.3 // or a few metres of standing traffic would cost any time
	switch {
	case t.Seconds >= 2*answer.StopS:
		return max(t.Evidence.PassingMPS, leastMPS)
	case t.Count-t.Standing < leastPassing:
		return freeMPS
	}
	return max(t.Evidence.PassingMPS*float64(t.Count)/float64(t.Count-t.Standing), leastMPS)
}

// Describe returns some queues, which are of one window or step, as one bottleneck without its start and duration. The first queue's head
// is the bottleneck's.
func (r Roads) Describe(queues ...*Queue) api.Bottleneck {
	b := r.Measure(queues...)
	for _, q := range queues {
		for _, s := range q.Segments {
			b.Segments, b.Lines, b.Doubt = append(b.Segments, r.ID(s.Segment)), append(b.Lines, r.Points(s.Segment)), append(b.Doubt, s.Doubt...)
		}
	}
	slices.Sort(b.Doubt)
	b.Doubt = slices.Compact(b.Doubt)
	return b
}

// VerticesOf is how many vertices a queue's lines have.
func (r Roads) VerticesOf(q *Queue) (n int) {
	for _, s := range q.Segments {
		n += r.Vertices(s.Segment)
	}
	return n
}

// Measure is Describe without the lists of segments, lines and doubts.
func (r Roads) Measure(queues ...*Queue) (b api.Bottleneck) {
	head := queues[0].Segments[0].Segment
	b.Head, b.Name = r.ID(head), string(r.AppendName(nil, head))
	var delayS, metres, seconds float64
	for _, q := range queues {
		b.LengthM, b.Delay, b.Blocked, delayS = b.LengthM+q.LengthM, b.Delay+q.Delay, b.Blocked || q.Blocked, delayS+q.DelayS
		for _, s := range q.Segments {
			metres, seconds = metres+r.LengthM(s.Segment), seconds+r.LengthM(s.Segment)/s.MeanMPS
		}
	}
	b.LengthM = inTenths(b.LengthM)
	if !b.Blocked && seconds > 0 {
		b.DelayS, b.SpeedMPS = new(inTenths(delayS)), inHundredths(metres/seconds)
	}
	return b
}
