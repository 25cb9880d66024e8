package gateway

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A changed query has a new ring, and the mergers answer no more of its old windows. So a cursor begins with a gap for each earlier
// generation that its subscriber has not read to the end. These gaps come from the query's row, so every gateway can give them,
// even one that started after the change.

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
				s.attach(r, s.start(r), Position{After: r.firstEnd - 1, Key: r.key})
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
		read := max(c.earlier.of(key), c.subscriber.wantsAfter(r, key, r.FirstCreated()))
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
	c.earlier = Position{After: max(c.earlier.After, g.Until), Key: max(c.earlier.Key, g.Key)}
}

// position returns how far the cursor has read its query, in whichever generation.
func (c *cursor) position() Position {
	if c.next == c.ring.FirstEnd {
		return c.earlier
	}
	return Position{After: c.next - c.ring.step(), Key: c.ring.Key} // no further, since another generation may have windows in between
}
