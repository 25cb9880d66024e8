package gateway

import (
	"errors"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// MaxSubscribers and MaxCursors bound a gateway's subscribers, and their queries all added up.
	MaxSubscribers = 20_000
	MaxCursors     = 4_000_000

	// young is how long after its first window a query is still streamed from the start to a subscriber
	// that names no time. Whoever makes a query and then subscribes should not have to win a race.
	young = 10 * time.Second

	markEvery = 500 * time.Millisecond
)

// ErrFull is the refusal of a subscription for lack of room.
var ErrFull = errors.New("this gateway has as many subscribers as it can serve")

// A Subscription says which windows are wanted. Each query starts after the latest of the times given for it.
type Subscription struct {
	Queries []string // followed by id, whether or not they exist yet; none means all the standing ones

	Live    bool // start with the windows that are still to be settled, unless AfterOf says where; the gateway must be Ready
	After   reading.Second
	Offset  Offset
	AfterOf map[string]Position

	// Wake, if set, is called when there is something to Read after there was nothing. It must not call the gateway.
	Wake func()
}

// A Subscriber reads each window of its queries once, in order.
type Subscriber struct {
	gateway *Gateway
	wants   Subscription
	named   map[string]bool

	cursors []*cursor
	ready   []*cursor // from head on, those with something to read, in turn
	head    int

	origin   Position // where the stream began, on whichever gateway
	mark     Offset
	nextMark time.Duration
}

// A cursor is a subscriber's next window of one query.
type cursor struct {
	subscriber *Subscriber
	track      *track
	next       reading.Second
	queued     bool

	inSubscriber, inTrack int32 // indexes in their cursors
}

func (c *cursor) readable() bool { return c.track.settled(c.next) }
func (c *cursor) ready() bool    { return c.readable() || c.track.deleted }

// Subscribe starts a subscriber, which must be closed.
func (g *Gateway) Subscribe(now node.Now, wants Subscription) (*Subscriber, error) {
	s := &Subscriber{gateway: g, wants: wants}
	tracks := g.tracks
	if len(wants.Queries) > 0 {
		s.named, tracks = make(map[string]bool, len(wants.Queries)), nil
		for _, id := range wants.Queries {
			if t := g.byID[id]; t != nil && !s.named[id] {
				tracks = append(tracks, t)
			}
			s.named[id] = true
		}
	}
	if len(g.subscribers) >= MaxSubscribers || g.cursors+len(tracks) > MaxCursors {
		return nil, ErrFull
	}
	g.subscribers = append(g.subscribers, s)
	for _, t := range tracks {
		if !s.follows(t) {
			continue
		}
		next := s.start(t)
		if _, placed := wants.AfterOf[t.ID]; wants.Live && !placed {
			next = max(next, t.current(g.clock.Millis(now)))
		}
		s.attach(t, next)
	}
	if s.origin = wants.Offset.origin(); wants.Live {
		s.origin = s.position(now)
	}
	return s, nil
}

// current returns the window at which a subscriber that names no time starts.
func (t *track) current(millis int64) reading.Second {
	switch {
	case millis <= t.FirstEnd.Millis()+young.Milliseconds() || t.Once:
		return t.FirstEnd
	case t.newest >= t.oldest:
		return t.newest + t.step()
	default: // nothing is settled here yet, so start with the windows that may still be waiting
		return t.after(reading.SecondOf(millis - t.wait - gapAfterSilence.Milliseconds()))
	}
}

func (s *Subscriber) follows(t *track) bool { return s.named[t.ID] || s.named == nil && !t.Once }

func (s *Subscriber) start(t *track) reading.Second {
	shared := s.wants.Offset.positionFor(s.gateway.view.Revision)
	return t.after(max(s.wants.After, shared.of(t.Key), s.wants.AfterOf[t.ID].of(t.Key)))
}

// consider follows a query that has just appeared, from its first window.
func (s *Subscriber) consider(t *track) {
	if s.follows(t) {
		s.attach(t, s.start(t))
	}
}

func (s *Subscriber) attach(t *track, next reading.Second) {
	c := &cursor{subscriber: s, track: t, next: next, inSubscriber: int32(len(s.cursors)), inTrack: int32(len(t.cursors))}
	s.cursors, t.cursors = append(s.cursors, c), append(t.cursors, c)
	s.gateway.cursors++
	if c.ready() {
		s.queue(c)
	}
}

func (s *Subscriber) detach(c *cursor) {
	s.cursors[len(s.cursors)-1].inSubscriber = c.inSubscriber
	s.cursors = swapOut(s.cursors, c.inSubscriber)
	c.track.cursors[len(c.track.cursors)-1].inTrack = c.inTrack
	c.track.cursors = swapOut(c.track.cursors, c.inTrack)
	s.gateway.cursors--
}

func swapOut(cursors []*cursor, i int32) []*cursor {
	last := len(cursors) - 1
	cursors[i], cursors[last] = cursors[last], nil
	return cursors[:last]
}

func (s *Subscriber) queue(c *cursor) {
	c.queued, s.ready = true, append(s.ready, c)
	if len(s.ready)-s.head == 1 && s.wants.Wake != nil {
		s.wants.Wake()
	}
}

// Read fills events with what is settled, reusing their memory, and returns how many it filled.
// Queries take turns, so one with a backlog delays the others little.
func (s *Subscriber) Read(events []Event) (n int) {
	for n < len(events) && s.head < len(s.ready) {
		c := s.ready[s.head]
		if c.readable() {
			s.read(c, &events[n])
			n++
		}
		if c.track.deleted && c.readable() {
			continue // it keeps its turn, so that it is done before a new query of the same id begins
		}
		s.ready[s.head] = nil
		s.head++
		switch {
		case c.track.deleted:
			s.detach(c)
		case c.readable():
			s.ready = append(s.ready, c)
		default:
			c.queued = false
		}
	}
	if s.head >= len(s.ready)/2 {
		s.ready, s.head = slices.Delete(s.ready, 0, s.head), 0
	}
	return n
}

// read moves a cursor over one answer, or over a run of windows that have none.
func (s *Subscriber) read(c *cursor, e *Event) {
	t := c.track
	if c.next < t.oldest {
		s.gateway.counts.Overtaken++
		*e = Event{Query: &t.Query, Gap: Forgotten, GapFrom: c.next}
		e.Answer.End, c.next = t.oldest-t.step(), t.oldest
		return
	}
	t.read(c.next, e)
	c.next += t.step()
	for e.Gap != "" && c.next <= t.newest && t.place(c.next).state() == t.place(e.GapFrom).state() {
		e.Answer.End = c.next
		c.next += t.step()
	}
}

// Offset returns a place that the subscriber has read up to. It walks every cursor, so it is renewed only now and then.
func (s *Subscriber) Offset(now node.Now) Offset {
	if now.Mono < s.nextMark {
		return s.mark
	}
	s.nextMark = now.Mono + markEvery
	s.mark = Offset{Position: s.position(now), Revision: s.gateway.queriesRevision, Origin: s.origin}
	return s.mark
}

// position returns how far the subscriber has read all of its queries that this gateway knows.
func (s *Subscriber) position(now node.Now) Position {
	if s.gateway.topKey == 0 {
		return Position{} // no query is known, so nothing has been read of any
	}
	p := Position{After: reading.SecondOf(s.gateway.clock.Millis(now)), Key: s.gateway.topKey}
	for _, c := range s.cursors {
		p.After = min(p.After, c.next-1)
	}
	return p
}

// Ended reports whether the subscriber named queries, and has read all there was of each before it was deleted.
func (s *Subscriber) Ended() bool { return s.named != nil && len(s.cursors) == 0 }

// Close frees the subscriber's cursors.
func (s *Subscriber) Close() {
	for len(s.cursors) > 0 {
		s.detach(s.cursors[len(s.cursors)-1])
	}
	s.ready, s.head = nil, 0
	s.gateway.subscribers = slices.DeleteFunc(s.gateway.subscribers, func(other *Subscriber) bool { return other == s })
}
