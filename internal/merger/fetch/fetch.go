package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Request is a caller's need for part of one second.
type Request interface {
	Second() reading.Second
	// MissingFrom returns the cells that are still wanted from a group. If there are none, the request is done.
	MissingFrom(group city.StationID) []grid.Cell
	// Book returns the queries that the frames must serve. With pushdown there is one, whose panes are better than readings.
	Book() (_ Book, pushdown bool)
	// Denied says that a station has replied without any of a group's frames. notYet says that the station is still going to make one.
	Denied(group city.StationID, station string, notYet bool)
	// Unmet says that a station has replied with the frames of the second, and that something is still missing from the group.
	Unmet(group city.StationID)
}

// A Book is some queries.
type Book interface {
	// Orders returns their encoded orders for the homes of some cells.
	Orders(cells []grid.CellRange) []byte
}

// A Priority is a kind of fetch. Each has its own limits, so that none waits behind another.
type Priority int

const (
	Live     Priority = iota // a frame that should just have been delivered
	NewQuery                 // the history of one new query
	Bulk                     // a rebuild, and whatever has been missing for long
	priorityCount
)

func (p Priority) timeout() time.Duration { return liveTimeout << p }

func (p Priority) String() string { return [...]string{"live", "new query", "bulk"}[p] }

const (
	maxSeconds   = 64                     // in one fetch
	liveTimeout  = 500 * time.Millisecond // for a reply; it doubles with each lower priority
	firstBackoff = 50 * time.Millisecond
	demoteAfter  = 4 * time.Second // a request that still fails by then gets Bulk priority
	maxBackoff   = time.Second     // of a queue that keeps failing
	retryTurn    = 2 * time.Second // how often a retry that is overdue by as much goes before the new requests
	maxRetryWait = 8 * time.Second // between attempts at a request that no member can satisfy
)

// A scheduler holds the queues of one priority.
type scheduler struct {
	busy          []*queue // the queues with requests, the least recently served first
	flights       int
	narrowFlights int  // the fetches in flight that cross a narrow link
	idleFlights   int  // the narrowFlights that will probably get no reply
	dirty         bool // something has changed since the queues were last served
}

// A queueKey tells a group's queues apart.
type queueKey struct {
	priority Priority
	lane     int
}

// A queue is the requests of one priority and lane to one group. It has at most one fetch in flight.
type queue struct {
	queueKey
	group       *group
	requests    []*pending // in order of second
	listed      bool       // in its scheduler's busy list
	flight      *flight
	preferred   int           // the index of the member to try first
	failures    int           // in a row
	pausedUntil time.Duration // nothing is sent before this
	idleUntil   time.Duration // no request is due before this
	retryTurnAt time.Duration
}

// queue returns the group's queue for a request. Fetches of the past begin with the second member, to spare the uplink of the first,
// which is usually the writer. A long scan is limited by its round trips, so where the link is wide it uses two queues, called lanes.
// Each asks another member, for alternate stripes of seconds.
func (g *group) queue(p Priority, s reading.Second) *queue {
	const lanes, stripe = city.GroupSize - 1, maxSeconds / 2
	key := queueKey{priority: p}
	if p == Bulk && !g.narrow() && s < g.newest-2*maxSeconds {
		key.lane = int(s / stripe % lanes)
	}
	if g.queues[key] == nil {
		g.queues[key] = &queue{queueKey: key, group: g, preferred: min(int(p), 1) + key.lane}
	}
	return g.queues[key]
}

// A pending is a Request with the state of its retries.
type pending struct {
	Request
	since, due time.Duration
	tries      int
	answered   bool // by frames that left something missing
	member     int  // the index of the one to try next, once one has been tried
}

// A packing is how a request wants its frames. Only requests with the same packing can share a fetch.
type packing struct {
	form        view.Form
	errorBudget float64
	book        Book
}

// pushdownBudget is the part of a query's bound that stations spend on its past. The rest rounds the sum of their panes.
const pushdownBudget = 0.5

// packingOf returns the form in which to fetch a request. After a first reply it never asks for panes, since a pane is of no use if
// some of its slots have arrived already.
func (q *queue) packingOf(r *pending) packing {
	switch book, pushdown := r.Book(); {
	case pushdown && !r.answered:
		return packing{view.Panes, pushdownBudget, book}
	case q.group.narrow() && !r.answered:
		return packing{q.group.wanted.Form, q.group.wanted.ErrorBudget, book}
	case q.group.narrow():
		return packing{view.Compact, 0, book}
	}
	return packing{}
}

// A flight is a fetch that has been sent and not yet answered.
type flight struct {
	id       uint64
	peer     string
	member   int
	requests []*pending
	cells    []grid.CellRange
	deadline time.Duration
	narrow   bool
	idle     bool
}

// Ask fetches from a group until r misses nothing from it.
func (f *Fetcher) Ask(now node.Now, id city.StationID, p Priority, r Request) {
	if _, exists := f.view.Groups[id]; exists {
		g := f.group(id)
		waiting := &pending{Request: r, since: now.Mono}
		if wait := f.partnersTurn(g, p); wait > 0 {
			waiting.due = now.Mono + wait
		}
		f.enqueue(g.queue(p, r.Second()), waiting)
	}
}

// partnersTurn is how long a fetch is left to the partner. Both mergers of a pair usually need the same. So across a narrow
// link, the one to which a group's frames are relayed gives the other time to fetch first, and to relay the reply (WorthRelaying).
func (f *Fetcher) partnersTurn(g *group, p Priority) time.Duration {
	if g.narrow() && g.relayed && f.partner != "" {
		return p.timeout()
	}
	return 0
}

func (f *Fetcher) enqueue(q *queue, r *pending) {
	i, _ := slices.BinarySearchFunc(q.requests, r.Second(), func(v *pending, second reading.Second) int { return int(v.Second() - second) })
	q.requests = slices.Insert(q.requests, i, r)
	q.idleUntil = 0
	s := &f.schedulers[q.priority]
	s.dirty = true
	if !q.listed {
		q.listed = true
		s.busy = append(s.busy, q)
	}
}

// Fetch sends the fetches that can be sent. Unless tick is set, it looks only at the priorities at which something has
// changed. Unless room is set, it sends only Live fetches, because the caller has no room for more history.
func (f *Fetcher) Fetch(now node.Now, tick, room bool) {
	for p := range priorityCount {
		if scheduler := &f.schedulers[p]; tick || scheduler.dirty {
			scheduler.dirty = false
			f.serve(now, scheduler, p == Live || room)
		}
	}
}

func (f *Fetcher) serve(now node.Now, s *scheduler, open bool) {
	var served []*queue
	kept := s.busy[:0]
	for _, q := range s.busy {
		if q.flight != nil && q.flight.deadline <= now.Mono {
			f.abandon(now, q)
		}
		ready := open && q.flight == nil && f.hasRoom(now, q) && max(q.pausedUntil, q.idleUntil) <= now.Mono
		switch {
		case ready && f.launch(now, q):
			served = append(served, q)
		case len(q.requests) > 0 || q.flight != nil:
			kept = append(kept, q)
		default:
			q.listed = false
		}
	}
	s.busy = append(kept, served...)
}

// launch sends one fetch to the next member in turn, for the most urgent request and for the requests of adjacent seconds.
func (f *Fetcher) launch(now node.Now, q *queue) bool {
	f.prune(now, q)
	requests, next := q.choose(now)
	requests = slices.DeleteFunc(requests, func(r *pending) bool { return f.mayStillCome(now, q.group, r.Second()) })
	if len(requests) == 0 {
		return false
	}
	f.lastID++
	m := &wire.FetchRequest{ID: f.lastID, Group: q.group.id, Cells: missingSpans(requests, q.group.id)}
	m.From, m.To = requests[0].Second(), requests[len(requests)-1].Second()
	m.MaxBytes = f.replyBytes(q.group)
	if p := q.packingOf(requests[0]); p.form != view.Plain {
		m.Form = p.form
		m.ErrorBudget = p.errorBudget
		m.Orders = p.book.Orders(m.Cells)
		if len(m.Orders) > limits.FetchOrdersBytes {
			m.Orders = nil
			m.Form = min(q.group.wanted.Form, view.Compact)
		}
	}
	members := slices.DeleteFunc(f.Holders(q.group.id), func(id city.StationID) bool {
		return now.Mono < f.skipped[id.Name()] && !slices.Contains(q.group.members, id)
	})
	s := &f.schedulers[q.priority]
	for i := range members {
		member := (next + i) % len(members)
		if peer := members[member].Name(); f.env.Send(peer, m) {
			if q.group.narrow() {
				s.narrowFlights++
			}
			q.flight = &flight{id: m.ID, peer: peer, member: member, requests: requests, cells: m.Cells, deadline: now.Mono + q.priority.timeout(), narrow: q.group.narrow()}
			q.flight.idle = q.flight.narrow && f.isLost(now, q.group)
			if q.flight.idle {
				s.idleFlights++
			}
			f.flights[m.ID] = q
			s.flights++
			return true
		}
	}
	q.group.unanswered++
	q.postpone(now, requests, next)
	q.backOff(now)
	return false
}

// Holders returns the stations that are asked for a group's frames, its members first.
func (f *Fetcher) Holders(id city.StationID) []city.StationID {
	return slices.Concat(f.view.Groups[id].Members, f.view.Groups[id].Leaving)
}

// prune drops the requests that are done, and lowers requests that have failed for a while to Bulk priority.
func (f *Fetcher) prune(now node.Now, q *queue) {
	q.requests = slices.DeleteFunc(q.requests, func(r *pending) bool {
		if len(r.MissingFrom(q.group.id)) == 0 {
			return true
		}
		demoted := q.priority != Bulk && r.tries > 0 && now.Mono-r.since > demoteAfter
		if demoted {
			f.enqueue(q.group.queue(Bulk, r.Second()), r)
		}
		return demoted
	})
}

// choose picks the requests for one fetch, and the index of the member to ask. It takes the request that has been due for longest (on
// a tie, the newest), and those of adjacent seconds. It leaves out adjacent requests that were tried more often, because their frames
// could fill every reply, and the chosen request would never be served.
func (q *queue) choose(now node.Now) (requests []*pending, next int) {
	if len(q.requests) == 0 {
		return nil, 0
	}
	lead := q.requests[0]
	for _, r := range q.requests {
		if r.due <= lead.due {
			lead = r
		}
	}
	if lead.tries == 0 {
		lead = cmp.Or(q.starvedRetry(now), lead)
	}
	if lead.due > now.Mono {
		q.idleUntil = lead.due
		return nil, 0
	}
	next = lead.member
	if lead.tries == 0 {
		next = q.firstToAsk()
	}
	wanted := q.packingOf(lead)
	requests = slices.DeleteFunc(slices.Clone(q.requests), func(r *pending) bool { return q.packingOf(r) != wanted })
	first := slices.Index(requests, lead)
	last := first
	second := func(i int) reading.Second { return requests[i].Second() }
	for first > 0 && requests[first-1].tries <= lead.tries && second(first)-second(first-1) <= 1 && second(last)-second(first-1) < maxSeconds {
		first--
	}
	for last+1 < len(requests) && requests[last+1].tries <= lead.tries && second(last+1)-second(last) <= 1 && second(last+1)-second(first) < maxSeconds {
		last++
	}
	return requests[first : last+1], next
}

// starvedRetry returns the retry whose turn it is, or nil. New requests are due first, and on a busy merger there may always be one.
func (q *queue) starvedRetry(now node.Now) (oldest *pending) {
	if now.Mono < q.retryTurnAt {
		return nil
	}
	for _, r := range q.requests {
		if r.tries > 0 && r.due <= now.Mono-retryTurn && (oldest == nil || r.due <= oldest.due) {
			oldest = r
		}
	}
	if oldest != nil { // The wait for a silent member does not count.
		q.retryTurnAt = now.Mono + q.priority.timeout() + retryTurn
	}
	return oldest
}

func missingSpans(requests []*pending, id city.StationID) []grid.CellRange {
	var all, previous []grid.Cell
	for _, r := range requests {
		if cells := r.MissingFrom(id); !slices.Equal(cells, previous) {
			all = append(all, cells...)
			previous = cells
		}
	}
	return SpansOf(all)
}

// SpansOf sorts some cells, and returns them as spans.
func SpansOf(cells []grid.Cell) (spans []grid.CellRange) {
	slices.Sort(cells)
	for _, cell := range cells {
		if n := len(spans); n > 0 && cell <= spans[n-1].Last+1 {
			spans[n-1].Last = cell
		} else {
			spans = append(spans, grid.CellRange{First: cell, Last: cell})
		}
	}
	return spans
}

// NumberFor numbers the fetches so that a late reply to an earlier run of the merger is not taken for one to this run.
func (f *Fetcher) NumberFor(run uint64) { f.lastID = run * 0x9e3779b97f4a7c15 >> 1 }

// Asked returns the group and the cells that a reply is about, or no cells if its fetch is no longer in flight.
func (f *Fetcher) Asked(from string, m *wire.FetchReply) (city.StationID, []grid.CellRange) {
	if q := f.flights[m.ID]; q != nil && q.flight.peer == from {
		return q.group.id, q.flight.cells
	}
	return 0, nil
}

// WorthRelaying reports whether the partner may be waiting for a reply's frames, to spare a narrow link a second copy.
func (f *Fetcher) WorthRelaying(m *wire.FetchReply) bool {
	q := f.flights[m.ID]
	return q != nil && q.group.narrow() && f.partner != "" && len(m.Frames) > 0
}

// Fetched handles the reply to a fetch. The caller must have offered the reply's frames to its requests first.
func (f *Fetcher) Fetched(now node.Now, m *wire.FetchReply) {
	q := f.flights[m.ID]
	if q == nil {
		return
	}
	q.group.unanswered = 0
	if len(m.Frames) == 0 {
		for _, r := range q.flight.requests {
			r.Denied(q.group.id, q.flight.peer, m.NotYet)
		}
		f.fail(now, q)
		return
	}
	flight := f.finishFlight(q)
	unmet := slices.DeleteFunc(flight.requests, func(r *pending) bool { return r.Second() > m.Through || len(r.MissingFrom(q.group.id)) == 0 })
	for _, r := range unmet {
		r.answered = true
		r.Unmet(q.group.id)
	}
	q.postpone(now, unmet, flight.member)
	q.failures = 0
	if len(unmet) == 0 {
		q.preferred = flight.member
	}
}

// finishFlight removes and returns a queue's fetch in flight.
func (f *Fetcher) finishFlight(q *queue) *flight {
	flight := q.flight
	s := &f.schedulers[q.priority]
	delete(f.flights, flight.id)
	q.flight = nil
	s.flights--
	if flight.narrow {
		s.narrowFlights--
	}
	if flight.idle {
		s.idleFlights--
	}
	s.dirty = true
	return flight
}

// abandon gives up on a fetch that will have no reply.
func (f *Fetcher) abandon(now node.Now, q *queue) {
	q.group.unanswered++
	if q.flight.member >= len(q.group.members) {
		f.skipped[q.flight.peer] = now.Mono + skipFor
	}
	f.fail(now, q)
}

// fail gives up on a fetch that had an empty reply, or will have none.
func (f *Fetcher) fail(now node.Now, q *queue) {
	flight := f.finishFlight(q)
	q.postpone(now, flight.requests, flight.member)
	q.preferred = q.group.after(flight.member)
	if flight.peer == q.group.leader && now.Mono >= flight.deadline { // Now that is the silent one.
		q.group.replaced = ""
	}
	q.backOff(now)
}

// postpone schedules the retry of some requests. Each tries all current members without a pause, before any former one,
// and waits longer after each pass through the members.
func (q *queue) postpone(now node.Now, requests []*pending, tried int) {
	for _, r := range requests {
		r.tries++
		r.due = now.Mono
		r.member = tried + 1
		if r.tries < len(q.group.members) {
			r.member = q.group.after(tried)
		}
		if r.tries%city.GroupSize == 0 {
			r.due += min(firstBackoff<<min(r.tries/city.GroupSize, 10), maxRetryWait)
		}
	}
}

// Settled says that a group's seconds are no longer in doubt. Their requests have failed for long, and would otherwise wait for up to maxRetryWait.
func (f *Fetcher) Settled(id city.StationID) {
	for _, q := range f.group(id).queues {
		for _, r := range q.requests {
			r.tries, r.due = 0, 0
		}
		q.failures, q.pausedUntil, q.idleUntil = 0, 0, 0
	}
}

// backOff counts a failure, and pauses the queue for longer the more there were in a row.
func (q *queue) backOff(now node.Now) {
	q.failures++
	q.pausedUntil = now.Mono + min(time.Duration(q.failures/city.GroupSize)*firstBackoff, maxBackoff)
}
