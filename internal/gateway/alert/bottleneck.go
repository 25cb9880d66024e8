package alert

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/travel"
)

// A rule on bottlenecks has a state for each event, under the segment that was its head when it began.

// A Queue is what such a state remembers of its event. It is never changed, only replaced.
type Queue struct {
	Segments []string `json:"segments,omitempty"`
	LastMS   int64    `json:"last_ms"`
	Head     string   `json:"head"`
	Name     string   `json:"name"`
	LengthM  float64  `json:"length_m"`
	DelayS   *float64 `json:"delay_s,omitempty"`
}

// A Bottleneck is the state of one event.
type Bottleneck struct {
	Subject
	State
}

// JudgeBottlenecks advances a rule's open bottlenecks by one window, given the window's slow segments. It sorts open,
// and returns the new states in that order, followed by the bottlenecks that begin in this window.
func (r *Rule) JudgeBottlenecks(open []Bottleneck, whole *gateway.Event, slow []travel.Slow) (after []Bottleneck) {
	q, m := whole.Query, whole.Table.Map
	on, atMS := q.RoadsOf(m), (whole.Answer.End + q.Delay).Millis()
	slices.SortStableFunc(open, func(a, b Bottleneck) int { // When two events join, a firing event must not give way to one that is not firing.
		return cmp.Or(cmp.Compare(a.Speed.rank(), b.Speed.rank()), cmp.Compare(a.Speed.SinceMS, b.Speed.SinceMS))
	})
	events := make([]*travel.Event, len(open))
	for i, b := range open { // An event keeps its first head segment, so that no other event can begin under its name.
		events[i] = &travel.Event{Segments: append(slices.Clip(b.Queue.Segments), b.Segment), LastMS: b.Queue.LastMS}
	}
	var reader gateway.TrafficReader
	isSeenToMove := func(e *travel.Event) bool {
		return on.IsSeenToMove(e, func(s roads.Segment) travel.Traffic { return reader.Read(whole, s) })
	}
	for i, e := range append(events, on.Follow(events, on.Queues(slow), atMS)...) {
		b := Bottleneck{State: r.Start()}
		if i < len(open) {
			b = open[i]
		} else {
			b.Subject = SubjectOf(gateway.Place{Query: q, Map: m, Segment: e.Queues[0].Segments[0].Segment})
		}
		switch {
		case len(e.Queues) > 0:
			b.State = r.withQueue(b.Skip(atMS-1000*int64(q.Refresh)), on, e, atMS)
		case e.Joined:
			b.State = State{CreatedMS: b.CreatedMS, reason: joined}
		case !b.Speed.Firing || e.HasEnded(atMS) && isSeenToMove(e):
			b.State = State{CreatedMS: b.CreatedMS}
		}
		b.EndMS, b.FirstKey = atMS, q.FirstKey()
		after = append(after, b)
	}
	return after
}

func (e Episode) rank() int {
	if e.Firing {
		return 0
	}
	return 1
}

func (r *Rule) withQueue(s State, on travel.Roads, e *travel.Event, atMS int64) State {
	b, wasFiring := on.Measure(e.Queues...), s.Speed.Firing
	s.Last, s.Queue = Breach, &Queue{Segments: e.Segments, LastMS: atMS, Head: b.Head, Name: b.Name, LengthM: b.LengthM, DelayS: b.DelayS}
	s.Speed.extend(atMS, atMS, 1000*int64(r.HoldS))
	s.Speed.Firing = wasFiring || s.Speed.Firing && b.LengthM >= r.MinLengthM
	return s
}

func (q *Queue) annotate(annotations map[string]string) {
	cost := "is blocked"
	if q.DelayS != nil {
		cost, annotations["delay_s"] = fmt.Sprintf("costs each vehicle about %.0f s", *q.DelayS), strconv.FormatFloat(*q.DelayS, 'f', -1, 64)
	}
	annotations["summary"] = fmt.Sprintf("a queue of about %.0f m has its head on %s, and %s", q.LengthM, q.Name, cost)
	annotations["head"], annotations["length_m"] = q.Head, strconv.FormatFloat(q.LengthM, 'f', -1, 64)
}
