package travel

import (
	"slices"
)

// An Event is a bottleneck that is followed from one window or step to the next.
type Event struct {
	// Segments are the ids of those that its queue last had, with its head first. Ids outlast a version of the map.
	Segments []string
	// Queues are those of the newest window that are this event's, the greatest delay first. A thin feed often shows one as several.
	Queues []*Queue
	// Joined is the older event that has taken over its queue, if any.
	Joined *Event
	LastMS int64
}

// Follow gives each queue to the oldest of some events with which it shares a segment. The events are in order of age.
// It returns the events that begin, of the queues that are left and are sure.
func (r Roads) Follow(events []*Event, queues []Queue, endMS int64) (begun []*Event) {
	having := map[string][]int{}
	for i, e := range events {
		for _, id := range e.Segments {
			having[id] = append(having[id], i)
		}
		e.Queues, e.Joined = nil, nil
	}
	for i := range queues {
		q := &queues[i]
		var sharing []int
		for _, s := range q.Segments {
			sharing = append(sharing, having[r.ID(s.Segment)]...)
		}
		if len(sharing) == 0 {
			if q.Sure {
				begun = append(begun, &Event{Queues: []*Queue{q}})
			}
			continue
		}
		oldest := events[slices.Min(sharing)]
		oldest.Queues = append(oldest.Queues, q)
		for _, j := range sharing {
			if events[j] != oldest {
				events[j].Joined = oldest
			}
		}
	}
	for _, e := range slices.Concat(events, begun) {
		if len(e.Queues) > 0 {
			e.Segments, e.Joined, e.LastMS = nil, nil, endMS
		}
		for _, q := range e.Queues {
			for _, s := range q.Segments {
				e.Segments = append(e.Segments, r.ID(s.Segment))
			}
		}
	}
	return begun
}

// IsOver reports whether an event that has no queue has been seen to end. Nothing but moving traffic shows that: an empty road may be closed.
func (r Roads) IsOver(e *Event, trafficOf func(id string) (t Traffic, slowMPS float64, onMap bool)) bool {
	moves, onMap := false, false
	for _, id := range e.Segments {
		t, slowMPS, has := trafficOf(id)
		if has && (t.State == Unknown || len(t.Doubt) > 0 && t.State != Hidden) {
			return false
		}
		onMap, moves = onMap || has, moves || has && t.State == Measured && (t.MeanMPS >= slowMPS || t.IsSlow(slowMPS) || t.Evidence.PassingMPS >= slowMPS)
	}
	return moves || !onMap
}
