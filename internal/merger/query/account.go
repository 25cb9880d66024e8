package query

import (
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// An Account is what a query costs, and how the merger serves it. Package budget decides that.
type Account struct {
	Service   answer.Service
	Shortage  answer.Shortage // why it is suspended, or was until it has caught up
	Since     reading.Second  // when it was last suspended or resumed; if suspended, the first second that was not opened for it
	Redundant bool            // the merger also runs an older layout, which comes first

	Work      time.Duration // for each second
	PaneBytes int           // for each second
	Fixed     int           // bytes that it holds even when suspended
	Held      int           // bytes of panes that it holds now
	Reserved  int           // bytes of panes that it will hold when its window is full
	Scale     float64       // the real size of its panes over the counted size; 0 until it is known
}

// Suspended reports whether no new seconds are opened for the query.
func (q *State) Suspended() bool { return q.Account.Service == answer.Suspended }

// shortage says what the merger was short of, if that is why the next window is not complete.
func (q *State) shortage() answer.Shortage {
	a := &q.Account
	switch {
	case q.Suspended():
		return a.Shortage
	case a.Shortage == answer.NoShortage && a.Service == answer.Prompt || !q.hasUnknown(q.Start(), q.end):
		return answer.NoShortage
	}
	return max(a.Shortage, answer.ShortOfCPU)
}

// Reset frees an admitted query's panes, and returns the empty State that takes its place. The old State is done,
// so nothing that pending seconds and builds still have for it can be counted twice.
func (t *Table) Reset(q *State, clusterFirst, newest reading.Second) *State {
	fresh := q.blank()
	fresh.begin(clusterFirst, newest)
	fresh.SkipTo(q.end)
	fresh.beginBins(t.binLength())
	fresh.Account.Since = fresh.Start()
	fresh.Account.Held = 0
	q.finish()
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
		Admitted: q.Admitted, Account: q.Account, Remake: q.Remake, bound: q.bound,
	}
	for i := range q.Parts {
		fresh.Parts = append(fresh.Parts, Part{Territory: q.Parts[i].Territory, all: q.Parts[i].all})
	}
	return fresh
}
