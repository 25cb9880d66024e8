package pane

import (
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/quantile/timebox"
)

// Limits keep some of a call's queries from holding up the others. The zero Limits never give up on a query.
//
// A query may take twice as long as it did in recent calls. Whatever it takes beyond that comes out of Slack, a reserve of time that all share. When
// that is gone, such a query is given up, and large new ones are not begun. So a call takes at most about twice as long as the last, plus its slack.
type Limits struct {
	Clocks timebox.Clocks
	Each   time.Duration // the most that any one query may take
	Slack  time.Duration // for each goroutine
	Bytes  int           // the most that a call's large panes may take together; 0 for no limit
	Urgent bool          // answers wait for each call, so no query may stop to build an index of its area
}

const (
	// Any query may take this long, and make a pane of this size.
	smallTime  = 50 * time.Microsecond
	smallBytes = 1 << 10
)

func (t *Task) isNew() bool { return t.usual == 0 }

func (t *Task) allowed() time.Duration { return smallTime + 2*t.usual }

// An allowance is what one call has left within its limits.
type allowance struct {
	Limits
	slack, bytes atomic.Int64
}

// A worker makes some panes on one goroutine.
type worker struct {
	*Collector
	clock timebox.Clock
	box   timebox.Box
	now   time.Duration // when it last read the clock; 0 if never
}

func (a *allowance) open(l Limits, workers int) {
	a.Limits = l
	a.slack.Store(int64(l.Slack) * int64(workers))
}

// begin starts the time box of one query, and reports whether the query may run. A new query with tiles may not once the slack is
// gone: the box can stop clipping at any time, but not the reading of tiles.
func (a *allowance) begin(w *worker, t *Task) bool {
	slack := time.Duration(a.slack.Load())
	if slack < 0 && t.isNew() && t.hasTiles {
		return false
	}
	if w.now == 0 {
		w.now = w.clock.Now()
	}
	w.box = timebox.New(w.clock, w.now, min(a.Each, t.allowed()+max(slack, 0)), a.Urgent)
	return true
}

// end notes how long the query took, and reports whether the panes that it has made, of size bytes, may be used.
func (a *allowance) end(w *worker, t *Task, size int) bool {
	began := w.now
	w.now = w.clock.Now()
	t.Took += w.now - began
	if beyond := w.now - began - t.allowed(); beyond > 0 {
		a.slack.Add(-int64(beyond))
	}
	fits := a.Bytes == 0 || size <= smallBytes || a.bytes.Add(int64(size)) <= int64(a.Bytes)
	return fits && !w.box.Expired()
}
