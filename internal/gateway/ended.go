package gateway

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A query leaves a stream when it is deleted, or when its labels stop matching. Its windows that had ended by then, and that the
// subscriber has not had, form a final gap. A connected subscriber reads that gap from the query's ring. A subscriber that resumes
// later reads it from the query's remains, which the gateway makes from the coordinators' records (remains.go).

// An ending says which was the last window of a ring that has been dropped.
type ending struct {
	until  reading.Second
	reason Reason // Relabelled if the query goes on
}

// OwesGap reports whether a subscriber that resumes has yet to hear of some windows of a query that has left its stream.
func (g *Gateway) OwesGap(sub Subscription) bool {
	return len(newSubscriber(g, sub).missedEndings()) > 0
}

// missedEndings returns the rings of deleted queries in which a new subscriber still
// has windows to read. Rings with the same id are in order of generation.
func (s *Subscriber) missedEndings() (missed []*windowRing) {
	g := s.gateway
	if !s.sub.LastGaps || s.sub.Offset.After == 0 && len(s.sub.AfterOf) == 0 {
		return nil
	}
	for _, id := range s.sub.Queries {
		missed = append(missed, s.missedOf(g.ended.byID[id])...)
	}
	if s.named == nil {
		for _, same := range g.ended.byID {
			missed = append(missed, s.missedOf(same)...)
		}
	}
	for id, read := range s.sub.AfterOf {
		if r := s.forgottenEnding(g.byID[id], read); r != nil {
			missed = append(missed, r)
		}
	}
	slices.SortStableFunc(missed, func(a, b *windowRing) int { return cmp.Compare(a.key, b.key) })
	return slices.DeleteFunc(missed, func(r *windowRing) bool {
		return !(&cursor{subscriber: s, ring: r, next: s.start(r)}).readable()
	})
}

// missedOf returns those of one id's remains that the subscriber may have missed windows of. A query's last generation stands for its
// earlier ones.
func (s *Subscriber) missedOf(ended []*windowRing) (missed []*windowRing) {
	if len(ended) == 0 {
		return nil
	}
	var covered uint64 // the first key of a query
	if r := s.gateway.byID[ended[0].ID]; r != nil && s.subscribes(r) {
		covered = r.FirstKey()
	}
	read, stated := s.sub.AfterOf[ended[0].ID]
	for _, r := range slices.Backward(ended) {
		if (stated || s.sub.Offset.After != 0) && r.key >= read.Key && r.FirstKey() != covered && s.subscribes(r) {
			missed, covered = append(missed, r), r.FirstKey()
		}
	}
	return missed
}

// forgottenEnding makes up remains where the coordinators no longer have a record of an ending. read is the subscriber's position under r's
// id. If it shows that r has replaced the query that was being read, or that the query has stopped matching since, forgottenEnding returns
// remains that state only what r's own row does. Otherwise it returns nil.
func (s *Subscriber) forgottenEnding(r *windowRing, read Position) *windowRing {
	if r == nil || r.once() || read.After == 0 || read.Key >= r.key || s.named != nil && !s.named[r.ID] {
		return nil
	}
	if slices.ContainsFunc(s.gateway.ended.byID[r.ID], func(e *windowRing) bool { return e.key >= read.Key && s.subscribes(e) }) {
		return nil
	}
	if s.subscribes(r) { // The other query's windows are not known, so the notice has every second until r began.
		until := min(reading.SecondOf(r.FirstCreated()), r.firstEndEver()-1)
		if until <= read.After || read.Key >= r.FirstKey() {
			return nil
		}
		before := r.as(&view.Generation{Key: r.FirstKey(), Window: r.Window, Refresh: 1, FirstEnd: read.After + 1})
		before.Changed = nil
		return before.remains(ending{until, NotYetMade})
	}
	earlier := r.Earlier()
	if len(earlier) == 0 || read.Key != 0 && read.Key < r.FirstKey() {
		return nil
	}
	last := earlier[len(earlier)-1] // Any of them may have matched.
	was := r.as(&last)
	was.Changed = nil
	if len(earlier) > 1 {
		was.Changed = &view.Change{FirstKey: r.FirstKey(), FirstCreated: r.FirstCreated(), Earlier: earlier[:len(earlier)-1]}
	}
	return was.remains(ending{last.Until, Relabelled})
}

// firstEndEver is the end of the first window of the query's first generation.
func (r *windowRing) firstEndEver() reading.Second {
	if r.Changed != nil {
		return r.Earlier()[0].FirstEnd
	}
	return r.firstEnd
}

// lastGapUntil returns the time by which the windows of the cursor's last gap end, or 0 if it has none.
func (c *cursor) lastGapUntil() reading.Second {
	r, s := c.ring, c.subscriber
	if !r.deleted || !s.sub.LastGaps || c.successor != nil {
		return 0
	}
	until := min(r.ending.until, cmp.Or(c.yieldsAfter, r.last))
	switch again := s.gateway.byID[r.ID]; {
	case again == nil || !s.subscribes(again):
		return until
	case again.FirstKey() > r.key:
		return min(until, again.firstEndEver()-1)
	default: // It matches again.
		return min(until, again.firstEnd-1)
	}
}

// yieldTo handles queries that match the stream again. Each one's unread final gap is made to
// end before the query's new windows, whatever becomes of those windows later.
func (s *Subscriber) yieldTo(again map[string]*windowRing) {
	for _, c := range s.ready[s.head:] {
		if r := again[c.ring.ID]; r != nil && c.ring.deleted && c.yieldsAfter == 0 {
			c.yieldsAfter = r.firstEnd - 1
		}
	}
}

func (c *cursor) readLastGap(e *Event) {
	r := c.ring
	*e = Event{Query: &r.Query, Gap: r.ending.reason, GapFrom: c.next}
	c.next = r.after(c.lastGapUntil())
	e.Answer.End = c.next - r.step()
}

// noteLeft remembers how far a query that may match again has been read.
func (s *Subscriber) noteLeft(id string, at Position) {
	if s.left == nil {
		s.left = map[string]Position{}
	} else if len(s.left) > 2*len(s.gateway.byID) {
		maps.DeleteFunc(s.left, func(id string, _ Position) bool { return s.gateway.byID[id] == nil })
	}
	s.left[id] = at
}

// leftAfter returns how far a query that matches again had been read when it left the stream. Its final gap
// covered the windows that were waiting then, and the present generation may have the same windows.
func (s *Subscriber) leftAfter(r *windowRing) reading.Second {
	if read := s.left[r.ID]; r.hasGeneration(read.Key) {
		return read.After
	}
	return 0
}

// keepOnlyRemains frees the answers of the dropped rings from which some subscriber has yet to read a last gap.
func (g *Gateway) keepOnlyRemains() {
	remains := map[*windowRing]*windowRing{}
	for _, s := range g.subscribers {
		for _, c := range s.ready[s.head:] {
			if r := c.ring; !r.isRemains() && c.lastGapUntil() != 0 {
				if remains[r] == nil {
					remains[r] = r.remains(*r.ending)
				}
				c.leaveRing()
				c.joinRing(remains[r])
			}
		}
	}
}
