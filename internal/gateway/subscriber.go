package gateway

import (
	"errors"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

const (
	// MaxSubscribers and MaxCursors bound a gateway's subscribers, and their queries all added up.
	MaxSubscribers = 20_000
	MaxCursors     = 4_000_000
	// However many queries there are, minFollowers subscribers can follow all of them.
	minFollowers = 10

	// A subscriber that gives no starting time gets a query from its first window, if that was due less than newQueryAge ago. A
	// client that makes a query and then subscribes therefore misses nothing.
	newQueryAge = 10 * time.Second

	offsetEvery = 500 * time.Millisecond
)

// ErrFull is the refusal of a subscription for lack of room.
var ErrFull = errors.New("this gateway has as many subscribers as it can serve")

// A Subscription says which windows are wanted. Each query starts after the latest of the times given for it.
type Subscription struct {
	Queries  []string // ids, whether or not they exist yet; none means all the standing queries that match Selector
	Selector labels.Selector
	// OnlyNetworks leaves out queries that are on no network, unless they are named.
	OnlyNetworks bool

	Live    bool // skip the windows that already have their answers, unless AfterOf says where; the gateway must be Ready
	After   reading.Second
	Offset  Offset
	AfterOf map[string]Position

	// Ahead says that AfterOf names generations which the gateway lacks. Either it is behind, or they are of an earlier cluster.
	// The gateway's own generations of those queries are held back until Confirm. See Gateway.MayBeBehind.
	Ahead bool

	// LastGaps has a query that is deleted, or stops matching, end with a gap over the windows that the subscriber has not had.
	LastGaps bool

	// Wake, if set, is called when there is something to Read after there was nothing. It must not call the gateway.
	Wake func()
}

// A Subscriber reads each window of its queries once, in order.
type Subscriber struct {
	gateway *Gateway
	sub     Subscription
	named   map[string]bool

	cursors []*cursor
	dues    []reading.Second // each cursor's due time, kept apart so that they can be scanned quickly; see cursor.due
	ready   []*cursor        // from head on: the cursors with something to read, in turn
	head    int

	origin     Position // where the stream began, on whichever gateway
	offset     Offset
	nextOffset time.Duration

	left map[string]Position // of the queries that have stopped matching
}

// A cursor is a subscriber's next window of one query.
type cursor struct {
	subscriber           *Subscriber
	ring                 *windowRing
	next                 reading.Second
	inSubscriber, inRing int32 // indexes in their cursors

	queued   bool
	begun    bool // it has had a turn
	held     bool // the subscriber has read another generation, which may have replaced this one
	wentBack bool // the subscriber has read a greater key under this id, so only Position.Made can show that this query is unread

	earlier   reading.Second // how far the query's earlier generations have been read
	successor *cursor        // on the next generation, once the query has been changed

	yieldsAfter reading.Second // unless it is 0, the query has matched again, and later windows are another cursor's
}

func (c *cursor) readable() bool {
	return !c.held && (c.ring.settled(c.next) || c.missedEarlier() || c.next <= c.lastGapUntil())
}

func (c *cursor) ready() bool { return c.readable() || c.ring.deleted }

// wake reports whether the cursor must now be queued, and marks it so.
func (c *cursor) wake() bool {
	if c.queued || !c.ready() {
		return false
	}
	c.queued = true
	return true
}

// due returns the end of the cursor's next window plus its delay. It is 0 if earlier generations may hold the subscriber's position further back.
func (c *cursor) due() reading.Second {
	if r := c.ring; c.next == r.firstEnd && (c.wentBack || r.Changed != nil) {
		return 0
	}
	return c.next + c.ring.delay
}

func newSubscriber(g *Gateway, sub Subscription) *Subscriber {
	s := &Subscriber{gateway: g, sub: sub}
	if len(sub.Queries) > 0 {
		s.named, s.sub.Queries = make(map[string]bool, len(sub.Queries)), nil
	}
	for _, id := range sub.Queries {
		if !s.named[id] {
			s.named[id], s.sub.Queries = true, append(s.sub.Queries, id)
		}
	}
	return s
}

// Subscribe starts a subscriber, which must be closed.
func (g *Gateway) Subscribe(now node.Now, sub Subscription) (*Subscriber, error) {
	s, rings := newSubscriber(g, sub), g.rings
	if s.named != nil {
		rings = nil
	}
	for _, id := range s.sub.Queries {
		if r := g.byID[id]; r != nil {
			rings = append(rings, r)
		}
	}
	if len(g.subscribers) >= MaxSubscribers || g.cursors+len(rings) > max(MaxCursors, minFollowers*len(g.rings)) {
		return nil, ErrFull
	}
	g.subscribers = append(g.subscribers, s)
	s.cursors, s.dues = make([]*cursor, 0, len(rings)), make([]reading.Second, 0, len(rings))
	for _, r := range s.missedEndings() {
		s.attach(r, s.start(r), 0)
	}
	for i, r := range rings {
		prefetch.At(rings[min(i+8, len(rings)-1)])
		if !s.subscribes(r) {
			continue
		}
		next, earlier := s.start(r), reading.Second(0)
		if _, hasPosition := sub.AfterOf[r.ID]; sub.Live && !hasPosition {
			millis := g.clock.Millis(now)
			next = max(next, r.current(millis))
			earlier = min(next-1, reading.SecondOf(millis))
		}
		s.attach(r, next, earlier)
	}
	s.origin = sub.Offset.origin()
	if sub.Live {
		s.origin = s.position(now)
	}
	return s, nil
}

// current returns the window at which a subscriber that names no time starts.
func (r *windowRing) current(millis int64) reading.Second {
	switch {
	case millis <= (r.firstEnd+r.delay).Millis()+newQueryAge.Milliseconds() || r.Once:
		return r.firstEnd
	case r.newest >= r.oldest:
		return r.newest + r.step()
	default: // nothing is settled here yet, so start with the windows that may still be waiting
		return r.afterDue(reading.SecondOf(millis - r.wait - gapAfterSilence.Milliseconds()))
	}
}

func (s *Subscriber) subscribes(r *windowRing) bool {
	if r.isRemains() && !s.sub.LastGaps {
		return false
	}
	if s.named != nil {
		return s.named[r.ID]
	}
	return !r.once() && (s.sub.Selector == nil || r.MayMatch(s.sub.Selector)) && (!s.sub.OnlyNetworks || r.Network != "")
}

func (s *Subscriber) start(r *windowRing) reading.Second {
	return r.after(s.wantsAfter(r, r.key, r.created))
}

// wantsAfter returns the end after which the subscription wants the windows of one generation of a query.
func (s *Subscriber) wantsAfter(r *windowRing, key uint64, created int64) reading.Second {
	shared := s.sub.Offset.positionFor(s.gateway.view.Revision)
	own := s.sub.AfterOf[r.ID]
	if key < own.Key { // It may be another query, which has the id of one in an earlier cluster.
		own.Made = s.sub.Offset.Made
		own = own.ofQueryMade(created)
	} else if r.hasGeneration(own.Key) {
		own.Key = key
	}
	return max(s.sub.After, shared.ofQueryMade(created).of(key)-r.delay, own.of(key))
}

// offer adds cursors for queries that have just appeared, to the subscribers that include them. Each goes through the shorter list, its own or theirs.
func (g *Gateway) offer(added []*windowRing) {
	if len(added) == 0 || len(g.subscribers) == 0 {
		return
	}
	byID := make(map[string]*windowRing, len(added))
	for _, r := range added {
		byID[r.ID] = r
	}
	for _, s := range g.subscribers {
		if s.named != nil && len(s.named) < len(added) {
			for _, id := range s.sub.Queries {
				s.attachIfSubscribed(byID[id])
			}
			continue
		}
		for _, r := range added {
			s.attachIfSubscribed(r)
		}
	}
}

func (s *Subscriber) attachIfSubscribed(r *windowRing) {
	if r != nil && s.subscribes(r) {
		s.attach(r, s.start(r), 0)
	}
}

func (s *Subscriber) attach(r *windowRing, next, earlier reading.Second) *cursor {
	c := &cursor{subscriber: s, next: next, earlier: earlier, inSubscriber: int32(len(s.cursors))}
	c.joinRing(r)
	c.wentBack = r.key < s.sub.AfterOf[r.ID].Key
	c.held = s.sub.Ahead && c.wentBack
	if r.key < s.offset.Key { // Its first event must have an id that is later than a query of an earlier cluster.
		s.nextOffset = 0
	}
	s.cursors, s.dues = append(s.cursors, c), append(s.dues, c.due())
	s.gateway.cursors++
	if c.wake() {
		s.queue(c)
	}
	return c
}

// MayBeBehind reports whether a subscriber has read a generation of some query that may be later than the gateway's.
func (g *Gateway) MayBeBehind(sub *Subscription) bool {
	for id, read := range sub.AfterOf {
		if r := g.byID[id]; read.Key != 0 && (r == nil || r.key < read.Key) {
			return true
		}
	}
	return false
}

// HoldsBack reports whether some query waits for Confirm.
func (s *Subscriber) HoldsBack() bool {
	return slices.ContainsFunc(s.cursors, func(c *cursor) bool { return c.held && !c.ring.deleted })
}

// Confirm says that the gateway has caught up since the subscriber began, so the generations that it still lacks are of an earlier cluster.
func (s *Subscriber) Confirm() {
	s.sub.Ahead = false
	for _, c := range s.cursors {
		c.held = c.held && c.ring.deleted
		if c.wake() {
			s.queue(c)
		}
	}
}

func (s *Subscriber) detach(c *cursor) {
	c.handOver()
	s.cursors[len(s.cursors)-1].inSubscriber = c.inSubscriber
	s.cursors, s.dues = swapOut(s.cursors, c.inSubscriber), swapOut(s.dues, c.inSubscriber)
	s.gateway.cursors--
	c.leaveRing()
}

func (c *cursor) joinRing(r *windowRing) {
	before := r.unreadBytes()
	c.ring, c.inRing = r, int32(len(r.cursors))
	r.cursors = append(r.cursors, c)
	if len(r.cursors) > len(r.inline) {
		clear(r.inline[:])
	}
	c.subscriber.gateway.unread += r.unreadBytes() - before
}

func (c *cursor) leaveRing() {
	r := c.ring
	before := r.unreadBytes()
	r.cursors[len(r.cursors)-1].inRing = c.inRing
	r.cursors = swapOut(r.cursors, c.inRing)
	c.subscriber.gateway.unread += r.unreadBytes() - before
}

// skip drops what is unread of some deleted rings, to free their memory.
// The answers of a changed query become a gap, which the cursor on its newest generation gives.
func (s *Subscriber) skip(which func(*windowRing) bool) {
	s.ready = slices.DeleteFunc(s.ready, func(c *cursor) bool {
		if c != nil && which(c.ring) {
			s.detach(c)
		}
		return c == nil || which(c.ring)
	})
	s.head = 0
}

// swapOut puts the last item in the place of another.
func swapOut[T any](items []T, i int32) []T {
	items[i] = items[len(items)-1]
	return slices.Delete(items, len(items)-1, len(items))
}

func (s *Subscriber) queue(c *cursor) {
	s.ready = append(s.ready, c)
	if len(s.ready)-s.head == 1 && s.sub.Wake != nil {
		s.sub.Wake()
	}
}

// Read fills events with the answers and gaps that are ready, reusing their memory, and returns how many it filled.
// Queries take turns, so one with a backlog delays the others little.
func (s *Subscriber) Read(events []Event) (n int) {
	for n < len(events) && s.head < len(s.ready) {
		s.prefetch()
		c := s.ready[s.head]
		if !c.begun {
			c.begin()
		}
		if c.readable() {
			s.read(c, &events[n])
			if c.ring.tables != nil || c.ring.deleted {
				s.gateway.spreadGap(&events[n])
			}
			s.dues[c.inSubscriber] = c.due()
			n++
		}
		if c.ring.deleted && c.readable() {
			continue // it keeps its turn, so that it is done before a new query of the same id begins
		}
		s.ready[s.head] = nil
		s.head++
		switch {
		case c.ring.deleted:
			s.detach(c)
		case c.readable():
			s.ready = append(s.ready, c)
		default:
			c.queued = false
		}
	}
	if s.head >= len(s.ready)/2 {
		s.ready = slices.Delete(s.ready, 0, s.head)
		s.head = 0
	}
	return n
}

// prefetch starts to load the windows of the cursors that come soon, each by one more stage.
func (s *Subscriber) prefetch() {
	const apart = 4
	if soon := s.ready[s.head:]; len(soon) > apart*(prefetchStages+1) {
		prefetch.Line(soon[apart*(prefetchStages+1)])
		for stage := range prefetchStages {
			c := soon[apart*(prefetchStages-stage)]
			c.ring.prefetch(stage, c.next)
		}
	}
}

// read moves a cursor over one answer, or over a run of windows that have none.
func (s *Subscriber) read(c *cursor, e *Event) {
	r := c.ring
	if c.missedEarlier() {
		c.readEarlier(e)
		return
	}
	if r.deleted && !r.settled(c.next) {
		c.readLastGap(e)
		return
	}
	if c.next < r.oldest {
		s.gateway.counts.Overruns++
		*e = Event{Query: &r.Query, Gap: Expired, GapFrom: c.next}
		e.Answer.End = r.oldest - r.step()
		c.next = r.oldest
		return
	}
	r.read(c.next, e)
	c.next += r.step()
	for e.Gap != "" && c.next <= r.newest && r.entry(c.next).state() == r.entry(e.GapFrom).state() && (r.entry(c.next).state() < incomplete || !r.hasRows(c.next)) {
		e.Answer.End = c.next
		c.next += r.step()
	}
}

// Offset returns a point that the subscriber has read up to. Finding it visits every cursor, so it is cached for offsetEvery.
func (s *Subscriber) Offset(now node.Now) Offset {
	if now.Mono < s.nextOffset {
		return s.offset
	}
	s.nextOffset = now.Mono + offsetEvery
	s.offset = Offset{Position: s.position(now), Revision: s.gateway.queriesRevision, Origin: s.origin}
	return s.offset
}

// position returns how far the subscriber has read all of its queries that this gateway knows.
func (s *Subscriber) position(now node.Now) Position {
	if s.gateway.maxKey == 0 {
		return Position{} // no query is known, so nothing has been read of any
	}
	p := Position{After: reading.SecondOf(s.gateway.clock.Millis(now)), Made: s.gateway.lastMade, Key: s.gateway.maxKey}
	for i, due := range s.dues {
		if due != 0 {
			p.After = min(p.After, due-1)
			continue
		}
		c := s.cursors[i]
		p.After = min(p.After, c.next-1+c.ring.delay)
		if c.wentBack && c.next == c.ring.firstEnd {
			p.Made = min(p.Made, reading.SecondOf(c.ring.created)-1)
		}
		if g, first := c.firstMissed(); g != nil {
			p.After = min(p.After, first-1+c.ring.delay)
		}
	}
	return p
}

// UntilDue returns how long it is until the grace ends of the first window that the subscriber has not read. It is negative once that has.
func (s *Subscriber) UntilDue(now node.Now) time.Duration {
	millis := s.gateway.clock.Millis(now)
	first := reading.SecondOf(millis + time.Hour.Milliseconds())
	for _, c := range s.cursors {
		first = min(first, c.next+c.ring.delay)
	}
	return time.Duration(s.gateway.view.City.Schedule.Cutoff(first, 0)-millis) * time.Millisecond
}

// Queries returns about how many queries the subscriber follows.
func (s *Subscriber) Queries() int { return len(s.cursors) }

// Ended reports whether the subscriber named queries, and has read all there was of each before it was deleted.
func (s *Subscriber) Ended() bool { return s.named != nil && len(s.cursors) == 0 }

// Close frees the subscriber's cursors.
func (s *Subscriber) Close() {
	for len(s.cursors) > 0 {
		s.detach(s.cursors[len(s.cursors)-1])
	}
	s.ready = nil
	s.head = 0
	s.gateway.subscribers = slices.DeleteFunc(s.gateway.subscribers, func(other *Subscriber) bool { return other == s })
}
