package fetch

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Request is somebody's need for part of one second.
type Request interface {
	Second() reading.Second
	// MissingFrom returns the cells that are still wanted from a group. None ends the want.
	MissingFrom(group city.StationID) []grid.Cell
	// Extractor names the query whose extracts would do in place of frames, if there is one.
	Extractor() (key uint64, ok bool)
	// Pushdown returns that query's recipe for some of the cells that are owed.
	Pushdown(cells []grid.Span) []byte
}

// A Priority is a kind of fetch. Each has its own limits, so that none waits behind another.
type Priority int

const (
	Live     Priority = iota // a frame that should just have been delivered
	NewQuery                 // the history of one new query
	Bulk                     // a rebuild, and whatever has been owed for long
	laneCount
)

func (l Priority) String() string { return [...]string{"live", "fresh", "bulk"}[l] }

const (
	mostSeconds  = 64 // in one fetch
	readsPerByte = 16 // that a station goes through to make extracts, which count as one byte fetched
	demoteAfter  = 4 * time.Second
	longestRest  = time.Second     // of a queue that keeps failing
	longestWait  = 8 * time.Second // of a want that nobody has been able to meet
)

type lane struct {
	mostFlights int
	timeout     time.Duration
	rate        float64 // bytes a second, for history

	busy    []*queue // those with wants, the least recently served first
	flights int
	paidAt  time.Duration // when the rate will have paid for all that has come
	stirred bool          // something may have become possible since the last look
}

func newLanes(rate int) [laneCount]lane {
	return [...]lane{
		Live:     {mostFlights: 512, timeout: 500 * time.Millisecond},
		NewQuery: {mostFlights: 64, timeout: time.Second, rate: float64(rate)},
		Bulk:     {mostFlights: 64, timeout: 2 * time.Second, rate: float64(rate)},
	}
}

// A queue is one group's wants in one lane. It has one fetch under way at most.
type queue struct {
	group     *group
	lane      Priority
	wants     []*want // in order of second
	listed    bool    // in its lane's busy list
	flight    *flight
	favourite int // the place among the members of the one to try first
	failures  int // in a row
	rest      time.Duration
	idle      time.Duration // no want is due before this
}

// newQueue starts history at the second member, to spare the uplink of the one that leads.
func newQueue(g *group, l Priority) queue { return queue{group: g, lane: l, favourite: min(int(l), 1)} }

type want struct {
	Request
	since, due time.Duration
	tries      int
	place      int // of the member to try next, once one has been tried
}

// A form is how a want is asked for. Only those of one form can share a fetch.
type form struct {
	extract bool
	key     uint64
}

// form is that of frames after the first try, since an extract is of no use if part of it has come already.
func (w *want) form() form {
	if key, ok := w.Extractor(); ok && w.tries == 0 {
		return form{true, key}
	}
	return form{}
}

type flight struct {
	id       uint64
	peer     string
	place    int
	wants    []*want
	sent     time.Duration
	deadline time.Duration
}

// Ask fetches from a group until it owes w nothing.
func (s *Fetcher) Ask(now node.Now, id city.StationID, l Priority, w Request) {
	if _, exists := s.view.Groups[id]; exists {
		s.enqueue(&s.group(id).queues[l], &want{Request: w, since: now.Mono})
	}
}

func (s *Fetcher) enqueue(q *queue, w *want) {
	i, _ := slices.BinarySearchFunc(q.wants, w.Second(), func(v *want, second reading.Second) int { return int(v.Second() - second) })
	q.wants, q.idle = slices.Insert(q.wants, i, w), 0
	l := &s.lanes[q.lane]
	if l.stirred = true; !q.listed {
		q.listed, l.busy = true, append(l.busy, q)
	}
}

// Throttled reports whether a lane has used up its rate for now.
func (s *Fetcher) Throttled(now node.Now, l Priority) bool { return s.lanes[l].paidAt > now.Mono }

// Fetch sends the fetches that can be sent. Unless tick is set, it looks only at the lanes in which
// something has happened. Without room, it fetches no history: what has come must be used up first.
func (s *Fetcher) Fetch(now node.Now, tick, room bool) {
	for l := range laneCount {
		if lane := &s.lanes[l]; tick || lane.stirred {
			lane.stirred = false
			s.serve(now, lane, l == Live || room && !s.Throttled(now, l))
		}
	}
}

func (s *Fetcher) serve(now node.Now, l *lane, open bool) {
	var served []*queue
	kept := l.busy[:0]
	for _, q := range l.busy {
		if q.flight != nil && q.flight.deadline <= now.Mono {
			s.abandon(now, q)
		}
		ready := open && q.flight == nil && l.flights < l.mostFlights && max(q.rest, q.idle) <= now.Mono
		switch {
		case ready && s.launch(now, q):
			served = append(served, q)
		case len(q.wants) > 0 || q.flight != nil:
			kept = append(kept, q)
		default:
			q.listed = false
		}
	}
	l.busy = append(kept, served...)
}

// launch asks the next member in turn for the most pressing want, and for its neighbours in time.
func (s *Fetcher) launch(now node.Now, q *queue) bool {
	s.prune(now, q)
	wants, turn := q.choose(now)
	if len(wants) == 0 {
		return false
	}
	s.lastID++
	m := &wire.FetchRequest{ID: s.lastID, Group: q.group.id, From: wants[0].Second(), To: wants[len(wants)-1].Second(), Cells: spansOwed(wants, q.group.id)}
	if wants[0].form().extract {
		m.Pushdown = wants[0].Pushdown(m.Cells)
	}
	members := slices.DeleteFunc(slices.Concat(q.group.members, q.group.formers), func(id city.StationID) bool {
		return now.Mono < s.shunned[id.Name()] && !slices.Contains(q.group.members, id)
	})
	l := &s.lanes[q.lane]
	for i := range members {
		place := (turn + i) % len(members)
		if peer := members[place].Name(); s.env.Send(peer, m) {
			// A slow link looks like a dead one, so the wait for a present member grows with the failures.
			wait := l.timeout
			if place < len(q.group.members) {
				wait *= time.Duration(min(1+q.failures/len(members), 4))
			}
			q.flight = &flight{id: m.ID, peer: peer, place: place, wants: wants, sent: now.Mono, deadline: now.Mono + wait}
			s.flights[m.ID] = q
			l.flights++
			return true
		}
	}
	q.postpone(now, wants, turn)
	q.falter(now)
	return false
}

// prune drops the wants that are met, and moves to the bulk lane those that have failed for a while.
func (s *Fetcher) prune(now node.Now, q *queue) {
	q.wants = slices.DeleteFunc(q.wants, func(w *want) bool {
		if len(w.MissingFrom(q.group.id)) == 0 {
			return true
		}
		demoted := q.lane != Bulk && w.tries > 0 && now.Mono-w.since > demoteAfter
		if demoted {
			s.enqueue(&q.group.queues[Bulk], w)
		}
		return demoted
	})
}

// choose returns the want that has been due for longest (the newest, of equals) with its neighbours, and
// the member to ask. Neighbours that were tried more often are left out: they could fill every reply.
func (q *queue) choose(now node.Now) (wants []*want, turn int) {
	if len(q.wants) == 0 {
		return nil, 0
	}
	lead := q.wants[0]
	for _, w := range q.wants {
		if w.due <= lead.due {
			lead = w
		}
	}
	if lead.due > now.Mono {
		q.idle = lead.due
		return nil, 0
	}
	if turn = lead.place; lead.tries == 0 {
		turn = q.favourite
	}
	form := lead.form()
	wants = slices.DeleteFunc(slices.Clone(q.wants), func(w *want) bool { return w.form() != form })
	first := slices.Index(wants, lead)
	last := first
	second := func(i int) reading.Second { return wants[i].Second() }
	for first > 0 && wants[first-1].tries <= lead.tries && second(first)-second(first-1) <= 1 && second(last)-second(first-1) < mostSeconds {
		first--
	}
	for last+1 < len(wants) && wants[last+1].tries <= lead.tries && second(last+1)-second(last) <= 1 && second(last+1)-second(first) < mostSeconds {
		last++
	}
	return wants[first : last+1], turn
}

func spansOwed(wants []*want, id city.StationID) (spans []grid.Span) {
	var all, previous []grid.Cell
	for _, w := range wants {
		if cells := w.MissingFrom(id); !slices.Equal(cells, previous) {
			all, previous = append(all, cells...), cells
		}
	}
	slices.Sort(all)
	for _, cell := range all {
		if n := len(spans); n > 0 && cell <= spans[n-1].Last+1 {
			spans[n-1].Last = cell
		} else {
			spans = append(spans, grid.Span{First: cell, Last: cell})
		}
	}
	return spans
}

// Fetched closes a fetch. Its frames must have been offered to the wants first.
func (s *Fetcher) Fetched(now node.Now, m *wire.FetchReply) {
	q := s.flights[m.ID]
	switch {
	case q == nil:
		return
	case len(m.Frames)+len(m.Extracts) == 0:
		s.fail(now, q)
		return
	}
	f := s.land(q)
	unmet := slices.DeleteFunc(f.wants, func(w *want) bool { return w.Second() > m.Through || len(w.MissingFrom(q.group.id)) == 0 })
	q.postpone(now, unmet, f.place)
	if q.failures = 0; len(unmet) == 0 {
		q.favourite = f.place
	}
	if q.lane != Live {
		s.pace(now, q, now.Mono-f.sent, m)
	}
}

// pace charges history to its lane's rate. That bounds the total, but not what one station bears.
// A slow reply means a narrow uplink or a busy machine, so the group is then left alone for twice as long.
func (s *Fetcher) pace(now node.Now, q *queue, took time.Duration, m *wire.FetchReply) {
	const burst, prompt = 250 * time.Millisecond, 40 * time.Millisecond
	l := &s.lanes[q.lane]
	bytes := max(m.Read, 0) / readsPerByte
	for _, encoded := range slices.Concat(m.Frames, m.Extracts) {
		bytes += len(encoded)
	}
	l.paidAt = max(l.paidAt, now.Mono-burst) + time.Duration(float64(bytes)/l.rate*float64(time.Second))
	q.rest = now.Mono + min(2*(took-prompt), longestRest)
}

func (s *Fetcher) land(q *queue) *flight {
	f, l := q.flight, &s.lanes[q.lane]
	delete(s.flights, f.id)
	q.flight, l.flights, l.stirred = nil, l.flights-1, true
	return f
}

// abandon gives up on a fetch that will have no reply.
func (s *Fetcher) abandon(now node.Now, q *queue) {
	if q.flight.place >= len(q.group.members) {
		s.shunned[q.flight.peer] = now.Mono + shunFor
	}
	s.fail(now, q)
}

func (s *Fetcher) fail(now node.Now, q *queue) {
	f := s.land(q)
	q.postpone(now, f.wants, f.place)
	q.favourite = q.group.after(f.place)
	q.falter(now)
}

// postpone lets each want try all the members at once, before any former one, and then wait longer after each round of them.
func (q *queue) postpone(now node.Now, wants []*want, tried int) {
	for _, w := range wants {
		w.tries++
		if w.due, w.place = now.Mono, tried+1; w.tries < len(q.group.members) {
			w.place = q.group.after(tried)
		}
		if w.tries%city.GroupSize == 0 {
			w.due += min(50*time.Millisecond<<min(w.tries/city.GroupSize, 10), longestWait)
		}
	}
}

func (q *queue) falter(now node.Now) {
	q.failures++
	q.rest = now.Mono + min(time.Duration(q.failures/city.GroupSize)*50*time.Millisecond, longestRest)
}

// forgive makes all of a queue's wants due at once.
func (s *Fetcher) forgive(now node.Now, q *queue) {
	if q.flight != nil && q.failures > 0 {
		s.land(q)
	}
	for _, w := range q.wants {
		w.tries, w.due = 0, 0
	}
	q.failures, q.rest, q.idle = 0, now.Mono, 0
	s.lanes[q.lane].stirred = true
}
