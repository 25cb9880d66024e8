package gateway

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// keepSeconds is how long a window stays after the last moment at which it can be settled: five minutes and some slack.
const keepSeconds = limits.GatewayRetentionSeconds

// A track is a query's recent windows, each named by its end.
type track struct {
	Query       // not a pointer, which would be one more miss of the cache for each answer
	index   int // in Gateway.tracks
	deleted bool
	wait    int64 // milliseconds from a window's end to the end of its patience

	ring   []byte
	size   int // of a place
	places int
	lists  []missingList

	oldest reading.Second // the ring holds the windows from this one on
	open   reading.Second // the first of them that is not settled
	newest reading.Second // the last that is settled
	spoken reading.Second // the last of which any merger has spoken
	last   reading.Second // the last that there will ever be

	cursors []*cursor
}

// A missingList is shared by all of a track's incomplete windows that lack the same stations. It is never changed, only replaced.
type missingList struct {
	stations []city.StationID
	lastUse  reading.Second
}

func newTrack(q Query, grace int64) *track {
	// No answer can come before the seal, however little patience the query has.
	t := &track{Query: q, wait: q.Wait(grace), size: placeSize(len(q.Quantiles)), oldest: q.FirstEnd, open: q.FirstEnd}
	t.places, t.last = (keepSeconds+int(t.wait/1000))/q.Refresh+2, math.MaxInt64/2000
	if q.Once {
		t.places, t.last = 1, q.FirstEnd
	}
	t.ring = make([]byte, t.places*t.size)
	return t
}

func (t *track) step() reading.Second { return reading.Second(t.Refresh) }

// after returns the query's first window that ends after s.
func (t *track) after(s reading.Second) reading.Second {
	if s < t.FirstEnd {
		return t.FirstEnd
	}
	return s - (s-t.FirstEnd)%t.step() + t.step()
}

// deadline is when a window's patience ends.
func (t *track) deadline(end reading.Second) int64 { return max(end.Millis(), t.Created) + t.wait }

// beyond is the first window that the ring has no place for yet.
func (t *track) beyond() reading.Second { return t.oldest + reading.Second(t.places)*t.step() }

func (t *track) place(end reading.Second) place {
	at := int((end-t.FirstEnd)/t.step()) % t.places * t.size
	return t.ring[at : at+t.size]
}

func (t *track) settled(end reading.Second) bool {
	return end < t.open || end <= t.newest && t.place(end).state().settled()
}

// fits reports whether a is about one of the windows that are still kept, and has the query's shape.
func (t *track) fits(a *answer.Answer) bool {
	return t.oldest <= a.End && a.End <= t.last && (a.End-t.FirstEnd)%t.step() == 0 &&
		(a.Status != answer.OK || len(a.Values) == len(t.Quantiles))
}

// makeRoom forgets the oldest windows until the ring has a place for end.
func (t *track) makeRoom(end reading.Second) {
	if end < t.beyond() {
		return
	}
	oldest := end - reading.Second(t.places-1)*t.step()
	for old, stop := t.oldest, min(oldest, t.beyond()); old < stop; old += t.step() {
		t.place(old)[0] = byte(unheard)
	}
	t.oldest = oldest
	if t.open < oldest {
		t.open = oldest
		t.moveOn()
	}
}

// settle takes a whole answer, and reports whether it is the window's first.
func (t *track) settle(a *answer.Answer) bool {
	t.makeRoom(a.End)
	p := t.place(a.End)
	if p.state().whole() {
		return false
	}
	p.putWhole(a)
	t.spoken, t.newest = max(t.spoken, a.End), max(t.newest, a.End)
	t.moveOn()
	return true
}

// hold takes an incomplete answer. Of several, the one that covers most is kept.
func (t *track) hold(now node.Now, from voice, a *answer.Answer) {
	t.makeRoom(a.End)
	t.spoken = max(t.spoken, a.End)
	p := t.place(a.End)
	was := p.state()
	switch {
	case was.whole():
		return
	case was == unheard:
		p.hold(now.Mono, from)
	case was == held:
		p.second(from)
	case was < incomplete:
		p[0] = byte(incomplete)
	}
	if was != held && was != incomplete || a.Covered > p.fraction() {
		p.putIncomplete(a.Covered, t.listOf(a))
	}
}

// listOf returns the number of a list of a's missing stations.
func (t *track) listOf(a *answer.Answer) int {
	i := slices.IndexFunc(t.lists, func(l missingList) bool { return slices.Equal(l.stations, a.Missing) })
	if i < 0 {
		if i = slices.IndexFunc(t.lists, func(l missingList) bool { return l.lastUse < t.oldest }); i < 0 {
			i, t.lists = len(t.lists), append(t.lists, missingList{})
		}
		t.lists[i].stations = slices.Clone(a.Missing)
	}
	t.lists[i].lastUse = max(t.lists[i].lastUse, a.End)
	return i
}

// close settles a window that has no whole answer.
func (t *track) close(end reading.Second, as state) {
	t.place(end)[0] = byte(as)
	t.newest = max(t.newest, end)
	t.moveOn()
}

// moveOn is called when a window has been settled or forgotten.
func (t *track) moveOn() {
	for t.open <= t.newest && t.place(t.open).state().settled() {
		t.open += t.step()
	}
	t.rouse()
}

// rouse queues the cursors that have something to read.
func (t *track) rouse() {
	for _, c := range t.cursors {
		if !c.queued && c.ready() {
			c.subscriber.queue(c)
		}
	}
}

// read sets e to a settled window in the ring, reusing e's values.
func (t *track) read(end reading.Second, e *Event) {
	*e = Event{Query: &t.Query, Answer: answer.Answer{Query: t.Key, End: end, Values: e.Answer.Values[:0]}}
	a, p := &e.Answer, t.place(end)
	if p.state().whole() {
		a.Observed = p.observed()
	}
	switch p.state() {
	case ok:
		p.readOK(a)
	case empty:
		a.Status = answer.Empty
	case withheld:
		a.Status = answer.Withheld
	case incomplete:
		a.Status, a.Covered, a.Missing = answer.Incomplete, p.fraction(), t.lists[p.list()].stations
	case forgotten:
		e.Gap, e.GapFrom = Forgotten, end
	default:
		e.Gap, e.GapFrom = Unanswered, end
	}
}
