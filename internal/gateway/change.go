package gateway

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A changed query has a new ring, and the mergers answer no more of its old windows. So a cursor begins with a gap for each earlier
// generation that its subscriber has not read to the end. These gaps come from the query's row, so every gateway can give them,
// even one that started after the change.
//
// A subscriber has one position for all of a query's generations. A gateway that hears of a change late has streamed the old generation
// past the hand-over, and the next generation then goes on after those windows.

// continues reports whether r is the ring of a later generation of old's query. old may be nil. If so, it gives each of old's subscribers
// that wants r a cursor on it, which goes on from where that subscriber has read.
func (r *windowRing) continues(old *windowRing) bool {
	if old == nil || old.FirstKey() != r.FirstKey() {
		return false
	}
	for _, c := range old.cursors {
		if c.subscriber.subscribes(r) {
			c.successor = c.subscriber.attach(r, c.subscriber.start(r), c.position())
		}
	}
	return true
}

// offerRelabelled adds cursors for the changed queries that have come to match a selector. Their earlier generations were not missed.
func (g *Gateway) offerRelabelled(relabelled []*arrival) {
	for _, s := range g.subscribers {
		if s.sub.Selector == nil {
			continue
		}
		again := map[string]*windowRing{}
		for _, a := range relabelled {
			if r := a.ring; s.subscribes(r) && !s.subscribes(a.old) {
				s.attach(r, s.start(r), r.firstEnd-1)
				again[r.ID] = r
			}
		}
		if len(again) > 0 {
			s.yieldTo(again)
		}
	}
}

// firstMissed returns the first window of the earlier generations that the subscriber has yet to hear of, or a nil generation.
func (c *cursor) firstMissed() (*view.Generation, reading.Second) {
	r := c.ring
	if c.next > r.firstEnd || r.Changed == nil {
		return nil, 0
	}
	earlier := r.Earlier()
	for i := range earlier {
		g := &earlier[i]
		key := g.Key
		if i == 0 { // it stands for all before it
			key = r.FirstKey()
		}
		read := max(c.earlier, c.subscriber.wantsAfter(r, key, r.FirstCreated()))
		if first := endAfter(read, g.FirstEnd, g.Refresh); first <= g.Until {
			return g, first
		}
	}
	return nil, 0
}

func (c *cursor) missedEarlier() bool {
	g, _ := c.firstMissed()
	return g != nil
}

// readEarlier moves the cursor over the rest of the first generation that it has missed windows of.
func (c *cursor) readEarlier(e *Event) {
	g, first := c.firstMissed()
	*e = Event{Query: c.ring.as(g), Gap: Changed, GapFrom: first}
	e.Answer.End = g.Until - (g.Until-first)%reading.Second(g.Refresh)
	c.earlier = max(c.earlier, g.Until)
}

// position returns how far the cursor has read its query, in whichever generation.
func (c *cursor) position() reading.Second {
	if c.next == c.ring.FirstEnd {
		return c.earlier
	}
	return max(c.earlier, c.next-c.ring.step()) // no further, since another generation may have windows in between
}

// begin passes over the windows that the subscriber has had of earlier generations. That is known only at the cursor's first turn,
// since their cursors come before it.
func (c *cursor) begin() {
	c.begun, c.earlier = true, max(c.earlier, c.subscriber.leftAfter(c.ring))
	c.next = max(c.next, c.ring.after(c.earlier))
}

// handOver passes the position of a cursor that has ended to the query's next cursor, which may come only when the query matches again.
func (c *cursor) handOver() {
	if r := c.ring; c.successor != nil {
		c.successor.earlier = max(c.successor.earlier, c.position())
	} else if r.deleted && r.ending.reason == Relabelled {
		c.subscriber.noteLeft(r.ID, Position{After: c.position(), Key: r.key})
	}
}

// hasGeneration reports whether a key, which a subscriber has read under the query's id, is of this generation or an earlier one.
func (q *Query) hasGeneration(key uint64) bool { return q.FirstKey() <= key && key <= q.Key }
