package gateway

import (
	"math"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// A windowRing is a ring buffer of a query's recent windows, each identified by its end.
// A window is settled once subscribers can read it: it has a complete answer, or the gateway has stopped waiting for one.
//
// Storing an answer costs a cache miss for every cache line of this struct that it touches. So the
// fields that it needs come first, with copies of some of the query's fields.
type windowRing struct {
	lastComplete   reading.Second // the window whose first complete answer came last
	oldest         reading.Second // the ring holds the windows from this one on
	firstUnsettled reading.Second // the first of them that is not settled
	newest         reading.Second // the last that is settled
	answered       reading.Second // the last that any merger has answered
	last           reading.Second // the query's final window, if it is a one-off query

	key                      uint64
	created                  int64
	firstEnd, refresh, delay reading.Second
	quantiles, thresholds    int32

	entries  pages
	tables   *tables // nil unless the query is on a network
	capacity int
	cursors  []*cursor  // the offsets of the query's subscribers
	inline   [1]*cursor // backs cursors while there is only one
	index    int32      // in Gateway.rings
	deleted  bool
	wait     int64 // milliseconds from a window's end plus the query's delay, to the end of its patience

	Query
	lists  []missingList
	usages []usage // by territory
	former *Event  // the newest window of an earlier generation, until this generation has a window
	ending *ending // nil until it is deleted
}

// A missingList is shared by all of a ring's incomplete windows that miss the same stations. It is never changed, only replaced.
type missingList struct {
	stations []city.StationID
	lastUse  reading.Second
}

// MemoryFor returns the bytes that a query takes at a gateway, with all the answers that are kept.
func MemoryFor(q *view.Query, times schedule.Schedule) int {
	const fixed, perValue = 1200, 64 // of the ring, the indexes and the text of its answers
	return fixed + len(q.Request) + area.Size(q.Area) + perValue*(len(q.Quantiles)+len(q.Thresholds)) + q.WindowsKept(limits.GatewayRetentionSeconds, times)*entrySize(q)
}

func newWindowRing(q Query, times schedule.Schedule, capacity int) *windowRing {
	r := newBareRing(q)
	r.wait = times.Wait(q.Patience) // No answer can come before the seal, however little patience the query has.
	r.capacity, r.entries = capacity, newPages(capacity)
	if q.Network != "" {
		r.tables = &tables{byEnd: map[reading.Second]*collected{}}
	}
	return r
}

// newBareRing returns a ring with no room for answers.
func newBareRing(q Query) *windowRing {
	r := &windowRing{Query: q, oldest: q.FirstEnd, firstUnsettled: q.FirstEnd}
	r.key, r.created, r.firstEnd, r.refresh, r.delay = q.Key, q.Created, q.FirstEnd, reading.Second(q.Refresh), q.Delay
	r.quantiles, r.thresholds = int32(len(q.Quantiles)), int32(len(q.Thresholds))
	r.cursors = r.inline[:0]
	r.last = math.MaxInt64 / 2000 // never, yet small enough to convert to milliseconds
	if q.Once {
		r.last = q.FirstEnd
	}
	return r
}

func (r *windowRing) reservedBytes() int { return r.capacity * entrySize(&r.Query.Query) }

// unreadBytes is the memory that only the cursors of a deleted query keep in use.
func (r *windowRing) unreadBytes() int {
	const perCursor = int(unsafe.Sizeof(cursor{})) + 3*8 // with its place in three lists
	if !r.deleted || len(r.cursors) == 0 {
		return 0
	}
	if r.isRemains() {
		return remainsBytes + perCursor*len(r.cursors)
	}
	if r.tables != nil {
		return r.Kept + r.tables.bytes + perCursor*len(r.cursors)
	}
	return max(r.Kept, r.reservedBytes()) + perCursor*len(r.cursors)
}

func (r *windowRing) once() bool { return r.last == r.firstEnd }

// step is the time from one window's end to the next.
func (r *windowRing) step() reading.Second { return r.refresh }

// after returns the query's first window that ends after s.
func (r *windowRing) after(s reading.Second) reading.Second {
	return endAfter(s, r.firstEnd, int(r.refresh))
}

func endAfter(s, firstEnd reading.Second, refresh int) reading.Second {
	if s < firstEnd {
		return firstEnd
	}
	step := reading.Second(refresh)
	return s - (s-firstEnd)%step + step
}

// afterDue returns the query's first window whose end, plus its delay, is after s.
func (r *windowRing) afterDue(s reading.Second) reading.Second { return r.after(s - r.delay) }

// deadline is when a window's patience ends.
func (r *windowRing) deadline(end reading.Second) int64 {
	return max((end+r.delay).Millis(), r.created) + r.wait
}

// firstUnallocated is the first window that the ring has no entry for yet.
func (r *windowRing) firstUnallocated() reading.Second {
	return r.oldest + reading.Second(r.capacity)*r.step()
}

// number returns a window's number in r.entries. It starts at an offset taken from the query's key, so that queries which were made
// together do not all allocate their next page in the same second.
func (r *windowRing) number(end reading.Second) uint64 {
	return uint64(uint8(r.key)) + uint64((end-r.firstEnd)/r.step())
}

func (r *windowRing) entry(end reading.Second) entry { return r.entries.at(r.number(end)) }

func (r *windowRing) room(end reading.Second, size int) entry {
	return r.entries.room(r.number(end), size)
}

func (r *windowRing) settled(end reading.Second) bool {
	return end < r.firstUnsettled || end <= r.newest && r.entry(end).state().settled()
}

// isComplete reports whether a window that is kept has a complete answer.
func (r *windowRing) isComplete(end reading.Second) bool {
	return end <= r.newest && r.entry(end).state() == complete
}

const prefetchStages = 3

// prefetch starts to load what it takes to write or read a window. Each stage follows the pointers that the one before has loaded.
func (r *windowRing) prefetch(stage int, end reading.Second) {
	if stage > 0 && r.isRemains() { // It has no pages.
		return
	}
	switch stage {
	case 0:
		prefetch.At(r)
	case 1:
		prefetch.Line(r.entries.page(r.number(end)))
		if len(r.cursors) > 0 {
			prefetch.Line(r.cursors[0])
		}
	case 2:
		prefetch.Line(&r.entry(end)[0])
	}
}

// keeps reports whether a window is one of the query's, and not too old.
func (r *windowRing) keeps(end reading.Second) bool {
	return r.oldest <= end && end <= r.last && (end-r.firstEnd)%r.step() == 0
}

// fits reports whether an answer has the query's shape.
func (r *windowRing) fits(a *answer.Answer) bool {
	if r.tables != nil {
		return a.Status == answer.Skipped
	}
	return a.Status != answer.OK || len(a.Values) == int(r.quantiles) && len(a.Above) == int(r.thresholds)
}

// makeRoom drops the oldest windows until the ring has an entry for end.
func (r *windowRing) makeRoom(end reading.Second) {
	if end < r.firstUnallocated() {
		return
	}
	oldest := end - reading.Second(r.capacity-1)*r.step()
	r.entries.drop(r.number(r.oldest), r.number(oldest))
	r.oldest = oldest
	if r.firstUnsettled < oldest {
		r.firstUnsettled = oldest
		r.skipSettled()
	}
}

// settle stores a complete answer, and reports whether it is the window's first.
func (r *windowRing) settle(a *answer.Packed) bool {
	r.makeRoom(a.End)
	if r.entry(a.End).state() == complete {
		return false
	}
	w := r.room(a.End, 1+len(a.Figures))
	w[0] = byte(complete)
	copy(w.figures(), a.Figures)
	if r.lastComplete == 0 {
		r.former = nil
	}
	r.lastComplete = a.End
	r.answered = max(r.answered, a.End)
	r.newest = max(r.newest, a.End)
	r.skipSettled()
	return true
}

// hold stores an incomplete answer without settling its window, since a better answer may
// still come. Of several incomplete answers, the one that covers most is kept.
func (r *windowRing) hold(now node.Now, from mergerID, a *answer.Answer) {
	r.makeRoom(a.End)
	r.answered = max(r.answered, a.End)
	w := r.room(a.End, heldSize)
	was := w.state()
	switch {
	case was == complete:
		return
	case was == unanswered:
		w.hold(now.Mono, from)
	case was == held:
		w.confirm(from)
	case was < incomplete:
		w[0] = byte(incomplete)
	}
	if was != held && was != incomplete || a.Covered > w.fraction() {
		w.putIncomplete(a.Covered, r.listOf(a))
	}
}

// holdSkipped notes that a merger has skipped a window, and holds the window, since any answer from the other merger is better. pair says
// that only those two can answer. If both have skipped the window, it becomes a gap without waiting for the query's patience, and closed is
// true.
func (r *windowRing) holdSkipped(now node.Now, from mergerID, a *answer.Answer, pair bool) (closed bool) {
	r.makeRoom(a.End)
	r.answered = max(r.answered, a.End)
	w := r.room(a.End, heldSize)
	switch w.state() {
	case unanswered:
		w.hold(now.Mono, from)
		w.putSkipped(a.Shortage)
	case held:
		w.confirm(from)
		closed = pair && w.confirmed() && w.outcome() != incomplete
		if closed {
			r.close(a.End, w.outcome())
		}
	}
	return closed
}

// listOf returns the index in lists of a's missing stations, and adds them if they are new.
func (r *windowRing) listOf(a *answer.Answer) int {
	i := slices.IndexFunc(r.lists, func(l missingList) bool { return slices.Equal(l.stations, a.Missing) })
	if i < 0 {
		i = slices.IndexFunc(r.lists, func(l missingList) bool { return l.lastUse < r.oldest })
		if i < 0 {
			i = len(r.lists)
			r.lists = append(r.lists, missingList{})
		}
		r.lists[i].stations = slices.Clone(a.Missing)
	}
	r.lists[i].lastUse = max(r.lists[i].lastUse, a.End)
	return i
}

// close settles a window that has no complete answer.
func (r *windowRing) close(end reading.Second, as state) {
	r.room(end, 1)[0] = byte(as)
	r.newest = max(r.newest, end)
	r.skipSettled()
}

// skipSettled advances firstUnsettled after a window has been settled or dropped.
func (r *windowRing) skipSettled() {
	for r.firstUnsettled <= r.newest && r.entry(r.firstUnsettled).state().settled() {
		r.firstUnsettled += r.step()
	}
}

// wakeCursors queues the cursors that have something to read. Whoever settles or drops windows must call it.
func (r *windowRing) wakeCursors() {
	for _, c := range r.cursors {
		if c.wake() {
			c.subscriber.queue(c)
		}
	}
}

// read sets e to a settled window in the ring, reusing e's values.
func (r *windowRing) read(end reading.Second, e *Event) {
	*e = Event{Query: &r.Query, Answer: answer.Answer{Query: r.key, End: end, Values: e.Answer.Values[:0], Above: e.Answer.Above[:0]}}
	a := &e.Answer
	w := r.entry(end)
	if r.tables != nil && w.state() >= incomplete {
		r.readTable(e)
		return
	}
	switch w.state() {
	case complete:
		p := answer.Packed{Query: r.key, End: end, Figures: w.figures()}
		_ = p.Unpack(a) // as it did when it came
	case incomplete:
		a.Status = answer.Incomplete
		a.Covered = w.fraction()
		a.Missing = r.lists[w.list()].stations
	case noCPU:
		e.Gap = NoCPU
		e.GapFrom = end
	case noMemory:
		e.Gap = NoMemory
		e.GapFrom = end
	case expired:
		e.Gap = Expired
		e.GapFrom = end
	default:
		e.Gap = Unanswered
		e.GapFrom = end
	}
}
