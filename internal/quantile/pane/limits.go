package pane

import (
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// Limits keep some of a set's queries from holding up the others. The zero Limits never give up on a query.
//
// A query may take twice as long as it did in recent calls. Whatever it takes beyond that comes out of Slack, a reserve of time that all share. When
// that is gone, such a query is given up, and large new ones are not begun. So a call takes at most about twice as long as the last, plus its slack.
type Limits struct {
	Clock  timebox.Clock
	Each   time.Duration // that no query may exceed
	Slack  time.Duration // for each goroutine
	Bytes  int           // of a call's large panes; 0 for no limit
	Urgent bool          // answers wait for each call, so no index is built in one
}

const (
	// Any query may take this long, and make a pane of this size.
	smallTime  = 50 * time.Microsecond
	smallBytes = 1 << 10
)

// A Meter measures one query of a set.
type Meter struct {
	spent time.Duration
	usual time.Duration // about the longest that it has recently taken in one call
	takes uint8         // how often it has been read, up to 2
}

// Take returns the time that the query has taken since the last Take.
func (m *Meter) Take() (spent time.Duration) {
	spent, m.spent, m.takes = m.spent, 0, min(m.takes+1, 2)
	return spent
}

// isNew reports whether the query has had no chance to be timed. One that has seen no readings for a while has had one.
func (m *Meter) isNew() bool { return m.usual == 0 && m.takes < 2 }

func (m *Meter) allowed() time.Duration { return smallTime + 2*m.usual }

// An allowance is what one call has left within its limits.
type allowance struct {
	Limits
	slack, bytes atomic.Int64
}

// A worker is one goroutine of a call.
type worker struct {
	*Collector
	box timebox.Box
	now time.Duration // when it last read the clock; 0 if never
}

func (a *allowance) open(l Limits, workers int) {
	a.Limits = l
	a.slack.Store(int64(l.Slack) * int64(workers))
}

// begin starts the time of one query, or reports false if that should not be begun. Clipping can be stopped at any time, but the reading of tiles cannot.
func (a *allowance) begin(w *worker, m *member) bool {
	slack := time.Duration(a.slack.Load())
	if slack < 0 && m.isNew() && len(m.Query.tiles) > 0 {
		return false
	}
	if w.now == 0 {
		w.now = a.Clock.Now()
	}
	w.box = timebox.New(a.Clock, w.now, min(a.Each, m.allowed()+max(slack, 0)), a.Urgent)
	return true
}

// end returns how long the query took, and whether its pane may be used.
func (a *allowance) end(w *worker, m *Meter, p sketch.Pane) (took time.Duration, ok bool) {
	began := w.now
	w.now = a.Clock.Now()
	took = w.now - began
	if beyond := took - m.allowed(); beyond > 0 {
		a.slack.Add(-int64(beyond))
	}
	if m.spent += took; !w.box.Expired() {
		m.usual = max(took, m.usual/8*7, 1)
	}
	fits := a.Bytes == 0 || p.Size() <= smallBytes || a.bytes.Add(int64(p.Size())) <= int64(a.Bytes)
	return took, fits && !w.box.Expired()
}
