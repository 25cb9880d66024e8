package travel

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/roads"
)

// LingerMS is how long a bottleneck outlasts its queue, which a thin feed shows only now and then.
const LingerMS = 120_000

// An Event is a bottleneck that is followed from one window or step to the next.
type Event struct {
	Segments []string // the ids of the segments that it last had. Ids outlast a version of the map.
	LastMS   int64    // the end of the last window in which it had a queue

	// Of the newest window.
	Queues []*Queue // the greatest delay first. A thin feed often shows one queue as several.
	Joined bool     // it has no queue, since an older event has taken its queue
}

// Follow gives each queue of a window to the oldest event with which it shares a segment. The events must be in
// order of age. It returns a new event for each remaining queue that is sure to be a bottleneck.
func (r Roads) Follow(events []*Event, queues []Queue, endMS int64) (begun []*Event) {
	having := map[string][]int{}
	for i, e := range events {
		for _, id := range e.Segments {
			having[id] = append(having[id], i)
		}
		e.Queues, e.Joined = nil, false
	}
	for i := range queues {
		q := &queues[i]
		var sharing []int
		for _, s := range q.Segments {
			sharing = append(sharing, having[r.ID(s.Segment)]...)
		}
		for _, j := range sharing {
			events[j].Joined = true
		}
		if len(sharing) > 0 {
			oldest := events[slices.Min(sharing)]
			oldest.Queues = append(oldest.Queues, q)
		} else if q.Sure {
			begun = append(begun, &Event{Queues: []*Queue{q}})
		}
	}
	for _, e := range slices.Concat(events, begun) {
		if len(e.Queues) > 0 {
			e.Segments, e.Joined, e.LastMS = nil, false, endMS
		}
		for _, q := range e.Queues {
			for _, s := range q.Segments {
				e.Segments = append(e.Segments, r.ID(s.Segment))
			}
		}
	}
	return begun
}

// HasEnded reports whether an event has joined another, or has had no queue for LingerMS.
func (e *Event) HasEnded(endMS int64) bool { return e.Joined || endMS-e.LastMS >= LingerMS }

// IsSeenToMove reports whether a window shows that an event's traffic moves: none of its segments is unknown or in doubt, and one has
// traffic that does more than creep. Empty segments do not show it, since the road may be closed or its feed down. It is also true if the
// map no longer has any of the segments.
func (r Roads) IsSeenToMove(e *Event, trafficOf func(roads.Segment) Traffic) bool {
	moves, onMap := false, false
	for _, id := range e.Segments {
		s, found := r.Find(id)
		if !found {
			continue
		}
		t := trafficOf(s)
		if t.State == Unknown || inDoubt(t.Doubt) {
			return false
		}
		onMap, moves = true, moves || t.State == Measured && max(t.MeanMPS, t.Evidence.PassingMPS) > creepMPS
	}
	return moves || !onMap
}

// LookBack helps to find when a bottleneck began. The caller calls it with ever earlier times, and the traffic of each. If q's segments had
// a queue at that time, b.StartMS moves back to it. b.AtLeast, which says that the true start may be earlier still, is cleared once they
// are seen without a queue LingerMS or more before the start. A time that is too long before the start changes nothing, since the gap may
// hide the end of another bottleneck.
func (r Roads) LookBack(b *api.Bottleneck, q *Queue, atMS int64, trafficOf func(roads.Segment) Traffic) {
	if !b.AtLeast || atMS >= b.StartMS {
		return
	}
	var slow []Slow
	known := true
	for _, s := range q.Segments {
		t := trafficOf(s.Segment)
		known = known && t.State != Unknown
		if t.IsSlow(r.SlowMPS(s.Segment)) {
			slow = append(slow, Slow{s.Segment, t})
		}
	}
	SortSlow(slow)
	const longestUnknownMS = 2 * 1000 * QuarterHourS // between the oldest window that a gateway keeps and the start of history's newest step
	switch since := b.StartMS - atMS; {
	case since > longestUnknownMS:
	case len(r.Queues(slow)) > 0:
		b.StartMS = atMS
	case known && since >= LingerMS:
		b.AtLeast = false
	}
}

// SortSlow puts segments in the order that Queues needs.
func SortSlow(slow []Slow) {
	slices.SortFunc(slow, func(a, b Slow) int { return int(a.Segment - b.Segment) })
}
