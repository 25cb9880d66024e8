package query

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// An Account is what a query takes, and how the merger serves it. Package budget decides that.
type Account struct {
	Service   answer.Service
	Shortage  answer.Shortage // why it is suspended, or was until it has caught up
	Redundant bool            // the merger also runs an older layout, which comes first
	Doubtful  bool            // it has overrun, or is new and large, and has not been measured since
	Newcomer  bool            // it has not been served for long
	Since     reading.Second  // when it was last resumed
	Grew      reading.Second  // when it last came to need twice its usual work or memory
	Grown     bool            // that was not long ago
	Inherited int             // for so many more seconds, it counts as having been served before the merger started
	Old       bool            // it was made long enough before the merger started to have been established
	Vouched   bool            // the other merger of the pair has served it for a while

	// Work is the time of one core that a second of the query takes. It is the median of three
	// samples, since a thread that loses its core makes any query seem slow.
	Work    time.Duration
	samples [3]time.Duration
	Spent   time.Duration // since the last sample
	seconds int           // that were built since the last sample
	last    reading.Second

	Fixed    int // bytes that it holds even when suspended
	Held     int // further bytes that it holds now
	Needed   int // further bytes that it will hold when its window is full, if the traffic stays as it is
	Reserved int // further bytes that no other query can take
	indexes  int // of Needed
	Room     *Room

	usualWork  time.Duration
	usualBytes int
}

// Heavy reports whether the query takes so long that no other should wait for it.
func (a *Account) Heavy() bool { return a.Work > limits.HeavyWork }

// Returning reports whether the query is to get back the place that it had before the merger started.
func (a *Account) Returning() bool { return a.Inherited > 0 && a.Vouched && !a.Redundant }

// Large reports whether the query's area has thousands of edges.
func (a *Account) Large() bool { return a.Fixed > 256<<10 }

// Usual is the longest of the recent samples, or 0 if there has been none.
func (a *Account) Usual() time.Duration { return max(a.samples[0], a.samples[1], a.samples[2]) }

// Built notes that some of a second was built, and that its time is in Spent.
func (a *Account) Built(s reading.Second) {
	if s != a.last {
		a.last = s
		a.seconds++
	}
}

// Sample brings Work up to date. It is called once a second.
func (a *Account) Sample() {
	if a.seconds == 0 {
		return
	}
	sample := a.Spent / time.Duration(a.seconds)
	a.Spent, a.seconds = 0, 0
	if a.Doubtful {
		a.Assume(min(sample, limits.MaxWork/2))
	}
	a.record(sample)
	a.Doubtful = false
}

func (a *Account) record(sample time.Duration) {
	x, y := a.samples[1], a.samples[2]
	a.samples = [...]time.Duration{x, y, sample}
	a.Work = max(min(x, y), min(max(x, y), sample))
}

// NoteGrowth brings Grew up to date. It is called once a second.
func (a *Account) NoteGrowth(now reading.Second) {
	const noise = 100 * time.Microsecond
	bytes := a.Fixed + a.Needed
	grew := a.Work > 2*a.usualWork+noise || bytes > 2*a.usualBytes
	if grew {
		a.Grew = now
	}
	if grew || 2*a.Work+noise < a.usualWork || 2*bytes < a.usualBytes {
		a.usualWork, a.usualBytes = a.Work, bytes
		return
	}
	// Otherwise a query that had crept up to nearly twice its usual needs would double with its next small step.
	const driftSeconds = 16
	a.usualWork += (a.Work - a.usualWork) / driftSeconds
	a.usualBytes += (bytes - a.usualBytes) / driftSeconds
}

// Assume replaces the measurements by a guess.
func (a *Account) Assume(work time.Duration) {
	a.samples = [...]time.Duration{work, work, work}
	a.Work = work
}

// Overran notes that a build of one second was given up after some time.
// The whole process may have been paused, so one such time is never enough to suspend a query.
func (a *Account) Overran(after time.Duration) {
	if a.Heavy() {
		a.record(4 * after) // nobody knows how much more it would have taken
		return
	}
	a.Assume(max(a.Work, min(after, 2*limits.HeavyWork)))
	a.Spent, a.seconds = 0, 0
	a.Doubtful = true
}

// Suspended reports whether no seconds are opened for the query.
func (q *State) Suspended() bool { return q.Account.Service == answer.Suspended }

// shortage says what the merger was short of, if that is why the next window is not complete.
func (q *State) shortage() answer.Shortage {
	a := &q.Account
	switch {
	case q.Suspended():
		return a.Shortage
	case a.Shortage == answer.NoShortage && !a.Heavy() || !slices.ContainsFunc(q.Parts, func(p Part) bool { return p.hasUnknown(q.window(p.Grace)) }):
		return answer.NoShortage
	}
	return max(a.Shortage, answer.ShortOfCPU)
}

// Reset frees an admitted query's panes and indexes, and returns the empty State that takes its place. The old State is done,
// so nothing that pending seconds and builds still have for it can be counted twice.
func (t *Table) Reset(q *State, cluster *view.Cluster, newest reading.Second) *State {
	q.Finish()
	q.Compiled.Cover.DropIndexes()
	fresh := q.blank()
	fresh.begin(cluster, newest)
	fresh.SkipTo(q.end)
	fresh.beginBins(t.binLength())
	fresh.Account.Reserved = max(q.Account.Reserved, q.Account.Needed)
	fresh.Weigh()
	t.subjects.remove(q)
	t.subjects.add(fresh)
	i, _ := t.search(q.Key)
	t.admitted[i] = fresh
	return fresh
}

// blank returns a State of the same query that has counted nothing.
func (q *State) blank() *State {
	fresh := &State{
		Query: q.Query, Compiled: q.Compiled, Footprint: q.Footprint, Owner: q.Owner, Owned: q.Owned,
		Admitted: q.Admitted, Account: q.Account, PaneEpsilon: q.PaneEpsilon,
		times: q.times, firstBin: q.firstBin, binLead: q.binLead, quiet: q.quiet,
	}
	for i := range q.Parts {
		fresh.Parts = append(fresh.Parts, q.Parts[i].blank())
	}
	return fresh
}
