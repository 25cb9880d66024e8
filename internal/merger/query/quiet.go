package query

import (
	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A Quiet is the newest due seconds of a later grace, as long as no group of the territory has had a reading in them.
//
// Those seconds are not opened for the queries that lie wholly in the territory, which look them up here. So a grace without
// readings takes no work for each query. When the run ends, each query copies it into its own timeline.
type Quiet struct {
	schedule.Grace
	From, To reading.Second     // no such query has a pane or a span from From on
	Next     *coverage.Coverage // which groups have yet to say that the second To is quiet; nil until that is due
}

// Quiet returns the run of the ith later grace.
func (t *Table) Quiet(i int) *Quiet { return &t.quiet[i] }

// SharesQuiet reports whether the query looks up the territory's quiet seconds.
func (q *State) SharesQuiet() bool { return len(q.quiet) > 0 }

// BeforeQuiet returns the end, at most the given one, of a grace's due seconds that the query must collect for itself.
func (q *State) BeforeQuiet(g schedule.Grace, end reading.Second) reading.Second {
	for i := range q.quiet {
		if q.quiet[i].Delay == g.Delay {
			return min(end, q.quiet[i].From)
		}
	}
	return end
}

// CopyQuiet records the quiet seconds of the ith later grace in the query's own timeline.
func (q *State) CopyQuiet(i int) {
	if !q.SharesQuiet() || q.done || q.quiet[i].From == q.quiet[i].To && !q.isIdle(1+i) {
		return
	}
	p, run := &q.Parts[1+i], &q.quiet[i]
	held := q.kept + q.heldFrom(p.Grace)
	q.forget(p, held)
	p.Coverage.Forget(held)
	p.Coverage.Set(max(run.From, held), run.To, timeline.Missing{})
}

// CopyAllQuiet is for those who read the timelines' runs, which only a query that lacks something needs.
func (q *State) CopyAllQuiet() {
	for i := range q.quiet {
		q.CopyQuiet(i)
	}
}

// isIdle reports whether the ith part holds nothing. It does not touch the part, which is seldom in the CPU's cache.
func (q *State) isIdle(i int) bool {
	return i > 0 && q.SharesQuiet() && q.quiet[i-1].From <= q.kept+q.heldFrom(q.quiet[i-1].Grace)
}

// busyParts yields the parts that may hold something.
func (q *State) busyParts(yield func(*Part) bool) {
	for i := range q.Parts {
		if !q.isIdle(i) && !yield(&q.Parts[i]) {
			return
		}
	}
}

// graceOf returns the grace of the ith part, without touching an idle one.
func (q *State) graceOf(i int) schedule.Grace {
	if i > 0 && q.SharesQuiet() {
		return q.quiet[i-1].Grace
	}
	return q.Parts[i].Grace
}

// has reports whether nothing is missing from a range of the ith part's due seconds.
func (q *State) has(i int, from, to reading.Second) bool {
	if from < to && i > 0 && q.SharesQuiet() {
		run := &q.quiet[i-1]
		if to > run.To && (to > run.To+1 || run.Next == nil || run.Next.Lacks(q.Footprint)) {
			return false
		}
		to = min(to, run.From)
	}
	return from >= to || q.Parts[i].Coverage.Complete(from, to)
}
