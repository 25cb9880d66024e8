package load

import (
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/client"
)

// immediateTries is how many stations a reading is offered to without a pause: its own and two neighbours.
// Until its second is sealed every moment counts; after that a resend only finds out what happened.
const immediateTries = 3

// A station that answers unknown at once is short of capacity. When several in a row have, asking again soon
// would only add to their load, so the sender waits refusalPause, and then twice and four times as long.
const (
	refusalPause = 4 * time.Second
	refusalTime  = 500 * time.Millisecond // an unknown that comes sooner than this is a refusal
)

// A request is some readings of a StationSecond that are sent and retried together.
type request struct {
	second    *StationSecond
	indexes   []int32
	due       time.Time
	tries     int // also its index in the route of its station
	sent      time.Time
	refused   int  // times in a row
	duplicate bool // it holds the neighbour's copies, whose latency is not counted
}

// handleAck records the statuses from a station, and retries the readings whose outcome is still unknown.
func (r request) handleAck(statuses []client.ReadingStatus) {
	var unknown []int32
	r.second.mu.Lock()
	for i, index := range r.indexes {
		seen := r.second.Statuses[index].With(statuses[i])
		r.second.Statuses[index] = seen
		if seen.Doubtful() && statuses[i] != client.Expired {
			unknown = append(unknown, index)
		}
	}
	r.second.mu.Unlock()
	r.second.sender.noteAck(r, len(unknown))
	if r.indexes = unknown; len(unknown) == 0 {
		r.second.unref()
		return
	}
	if r.refused++; time.Since(r.sent) > refusalTime {
		r.refused = 0
	}
	r.retry()
}

// retry offers the request to the next station on its route, or gives it up.
func (r request) retry() {
	s := r.second.sender
	if s.stopped.Err() != nil || time.Since(r.due) > s.target.horizon() {
		s.noteGivenUp(r)
		r.second.unref()
		return
	}
	r.tries++
	route := s.target.route(r.second.Station)
	next := s.connections[route[r.tries%len(route)]]
	send := func() {
		r.sent = time.Now()
		next.enqueue(r)
		next.flush()
	}
	switch beyond := r.refused - immediateTries - 1; {
	case r.tries < immediateTries:
		send()
	case beyond >= 0 && !s.NoBackoff:
		pause := refusalPause << min(beyond, 2)
		time.AfterFunc(pause/2+rand.N(pause/2), send)
	default:
		time.AfterFunc(min(tick<<min(r.tries-immediateTries, 8), time.Second), send)
	}
}
