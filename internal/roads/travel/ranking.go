package travel

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/roads"
)

// A Ranking follows the bottlenecks of a period through its steps, and adds them up by their heads.
type Ranking struct {
	Roads Roads // of the next step
	// Unjudged counts the quarter hours of queues that cost as much as a bottleneck, but had too few vehicles to be sure of.
	Unjudged int

	open   []*Event
	of     map[*Event]*tally
	byHead map[string]*tally
	names  map[string]string // of the heads, which a later map may lack
}

// A tally sums the duration and lost time of one event, or of all the ended events that were assigned to one head.
type tally struct {
	events      int
	thin        bool
	seconds     int64
	lostHours   float64
	startMS     int64           // of the event that has the worst step
	worst       *api.Bottleneck // that step's, which holds nothing of its map
	worstDelay  float64
	hoursByHead map[string]float64 // of one event
}

// AddQuarter is Add for the steps of a quarter hour, and also takes the slow segments of the whole. Where a step has too few vehicles
// to show a queue, the queue would come and go by chance. So such segments have the quarter hour's traffic in all its steps.
func (r *Ranking) AddQuarter(whole []Slow, steps [][]Slow, startMS int64) {
	var pooled []Slow
	var unsure []Queue
	isThin := func(s Slow) bool {
		if r.Roads.isFreeway(s.Segment) { // Twice what makes a queue there leaves little to chance.
			return s.Evidence.Passing < uint64(2*LeastCount*len(steps))
		}
		return s.Evidence.Passing < uint64(leastPassing*len(steps)) || s.Vehicles < leastVehicles*len(steps)
	}
	for _, q := range r.Roads.Queues(whole) {
		if q.Sure {
			pooled = append(pooled, slices.DeleteFunc(q.Segments, func(s Slow) bool { return !isThin(s) })...)
		} else if q.DelayS >= sureS && slices.ContainsFunc(q.Segments, isThin) {
			unsure = append(unsure, q)
		}
	}
	isPooled, inEvent := map[roads.Segment]bool{}, map[roads.Segment]bool{}
	for _, s := range pooled {
		isPooled[s.Segment] = true
	}
	stepMS := int64(1000 * QuarterHourS / len(steps))
	for i, slow := range steps {
		slow = append(slices.DeleteFunc(slow, func(s Slow) bool { return isPooled[s.Segment] }), pooled...)
		SortSlow(slow)
		r.Add(slow, startMS+int64(i)*stepMS, startMS+int64(i+1)*stepMS)
		for _, e := range r.open {
			for _, q := range e.Queues {
				for _, s := range q.Segments {
					inEvent[s.Segment] = true
				}
				r.of[e].thin = r.of[e].thin || !slices.ContainsFunc(q.Segments, func(s Slow) bool { return !isPooled[s.Segment] })
			}
		}
	}
	for _, q := range unsure {
		if !slices.ContainsFunc(q.Segments, func(s Slow) bool { return inEvent[s.Segment] }) {
			r.Unjudged++
		}
	}
}

// Add takes the slow segments of the next step, which are in order.
func (r *Ranking) Add(slow []Slow, startMS, endMS int64) {
	if r.of == nil {
		r.of, r.byHead, r.names = map[*Event]*tally{}, map[string]*tally{}, map[string]string{}
	}
	r.close(startMS)
	for _, e := range r.Roads.Follow(r.open, r.Roads.Queues(slow), endMS) {
		r.open, r.of[e] = append(r.open, e), &tally{events: 1, startMS: startMS, hoursByHead: map[string]float64{}}
	}
	for _, e := range r.open {
		if len(e.Queues) == 0 {
			continue
		}
		t, delay := r.of[e], 0.0
		for _, q := range e.Queues {
			delay += q.Delay
		}
		hours := delay * float64(endMS-startMS) / 3_600_000
		t.seconds, t.lostHours = t.seconds+(endMS-startMS)/1000, t.lostHours+hours
		t.hoursByHead[e.Segments[0]] += hours
		r.names[e.Segments[0]] = string(r.Roads.AppendName(nil, e.Queues[0].Segments[0].Segment))
		if delay > t.worstDelay || t.worst == nil {
			t.worst, t.worstDelay = new(r.Roads.Describe(e.Queues...)), delay
		}
	}
}

// close adds each event that has ended to the head behind which it lost most time. A queue that clears from the front moves its head back.
func (r *Ranking) close(atMS int64) {
	r.open = slices.DeleteFunc(r.open, func(e *Event) bool {
		if !e.HasEnded(atMS) {
			return false
		}
		t := r.of[e]
		delete(r.of, e)
		head := slices.MaxFunc(slices.Sorted(maps.Keys(t.hoursByHead)), func(a, b string) int { return cmp.Compare(t.hoursByHead[a], t.hoursByHead[b]) })
		all := cmp.Or(r.byHead[head], new(tally))
		all.events, all.seconds, all.lostHours, r.byHead[head] = all.events+1, all.seconds+t.seconds, all.lostHours+t.lostHours, all
		all.thin = all.thin || t.thin
		if t.worstDelay > all.worstDelay || all.worst == nil {
			all.startMS, all.worst, all.worstDelay = t.startMS, t.worst, t.worstDelay
		}
		return true
	})
}

// worstHeads ends the period, and returns the heads behind which most time was lost.
func (r *Ranking) worstHeads(limit int) []string {
	const never = 1 << 62
	r.close(never)
	heads := slices.SortedFunc(maps.Keys(r.byHead), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.byHead[b].lostHours, r.byHead[a].lostHours), cmp.Compare(a, b))
	})
	return heads[:min(limit, len(heads))]
}

// Vertices ends the period, and says how many vertices the lines of Worst have.
func (r *Ranking) Vertices(limit int) (n int) {
	for _, head := range r.worstHeads(limit) {
		for _, line := range r.byHead[head].worst.Lines {
			n += len(line)
		}
	}
	return n
}

// Worst ends the period. It returns the heads behind which most time was lost, and how many there are in all.
func (r *Ranking) Worst(limit int) (worst []api.Bottleneck, total int) {
	worst = []api.Bottleneck{}
	for _, head := range r.worstHeads(limit) {
		t := r.byHead[head]
		b := *t.worst
		b.Head, b.Name = head, r.names[head]
		b.StartMS, b.DurationS, b.Events, b.LostHours, b.Thin = t.startMS, t.seconds, t.events, t.lostHours, t.thin
		worst = append(worst, b)
	}
	return worst, len(r.byHead)
}
