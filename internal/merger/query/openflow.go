package query

import (
	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// An answer says in which seconds its first and last readings were taken (describeFlow). The sum does not tell that of its open
// readings. So where the panes alone do not decide it, this file looks it up in the store.

// An openExtent says which seconds of a window have open readings.
type openExtent struct {
	wanted      bool           // the last answer needed it, so it is found ahead of the next
	cutoff      reading.Second // the window's; 0 if nothing is known
	wantsLast   bool           // the last answer needed last too, since no later second had other readings
	first, last reading.Second // no second before first has open readings, even if there are none at all
	hasAny      bool
	newest      sketch.Totals // the totals of second last; zero if there is no such second, or it has not been looked for
	entered     enteredSecond
}

// An enteredSecond is the open readings with which a second entered a window that waits, as a step has counted them.
type enteredSecond struct {
	second, cutoff reading.Second
	totals         sketch.Totals
}

func (x *openExtent) forget() { x.cutoff, x.entered = 0, enteredSecond{} }

// openRange returns the seconds of the next window that may have open readings in the sum.
func (q *State) openRange() (from, to reading.Second) {
	if q.open == nil || q.open.drained() {
		return 0, 0
	}
	return max(q.Start(), q.open.oldest), min(q.end, q.open.enteredTo)
}

// openOf returns the open readings of one of those seconds.
func (q *State) openOf(s reading.Second) arrivals.Region {
	return q.open.region(s, s+1, 0, min(q.open.cutoff, q.cutoff()), arrivals.Final)
}

func (q *State) openTotals(s reading.Second) sketch.Totals {
	if e := &q.open.extent.entered; e.second == s && e.cutoff == min(q.open.cutoff, q.cutoff()) {
		return e.totals
	}
	return q.open.store.Count(q.Compiled, q.open.outline, q.openOf(s))
}

// findExtent returns the openExtent of the next window, whose open readings must all be in the sum.
func (q *State) findExtent() *openExtent {
	o := q.open
	x := &o.extent
	from, to := q.openRange()
	if x.cutoff != q.cutoff() {
		hasAny := func(r arrivals.Region) bool { return o.store.HasAny(q.Compiled, o.outline, r) }
		if from < x.first && x.cutoff != 0 && !hasAny(o.region(from, x.first, x.cutoff, q.cutoff(), arrivals.Final)) { // so that a gap is searched only once
			from = x.first
		}
		for from < to && !hasAny(q.openOf(from)) {
			from++
		}
		x.cutoff, x.first, x.hasAny, x.newest = q.cutoff(), from, from < to, sketch.Totals{}
	}
	for s := to - 1; s >= x.first && x.wantsLast && x.newest.Count == 0; s-- {
		x.last, x.newest = s, q.openTotals(s)
	}
	return x
}

// withOpen takes the first and the last second of the next window that have readings, and widens them to
// include its open readings. It also returns the totals of the last second's open readings.
func (q *State) withOpen(first, last reading.Second) (_, _ reading.Second, newest sketch.Totals) {
	from, to := q.openRange()
	if q.open == nil {
		return first, last, newest
	}
	x := &q.open.extent
	x.wanted, x.wantsLast = from < to && (from < first || last < to), last < to
	if !x.wanted || !q.findExtent().hasAny {
		return first, last, newest
	}
	if x.newest.Count > 0 && x.last >= last {
		last, newest = x.last, x.newest
	}
	return min(first, x.first), last, newest
}
