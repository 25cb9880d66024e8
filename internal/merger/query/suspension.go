package query

import (
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Suspended reports whether no seconds are opened for the query.
func (q *State) Suspended() bool { return q.Account.Service() == answer.Suspended }

// shortage says what the merger was short of, if that is why the next window is not complete.
func (q *State) shortage() answer.Shortage {
	a := &q.Account
	switch {
	case q.Suspended():
		return a.Shortage()
	case a.Shortage() == answer.NoShortage && !a.Heavy() || !slices.ContainsFunc(q.Parts, func(p Part) bool { return p.hasUnknown(q.Start(), q.cutoff()) }):
		return answer.NoShortage
	}
	return max(a.Shortage(), answer.ShortOfCPU)
}

// Reset frees an admitted query's panes and indexes, and returns the empty State that takes its place. The old State is done,
// so nothing that spans and builds still have for it can be counted twice.
func (t *Table) Reset(q *State, cluster *view.Cluster, newest reading.Second) *State {
	q.Finish()
	q.Compiled.Cover.DropIndexes()
	fresh := q.blank()
	fresh.begin(cluster, newest)
	fresh.SkipTo(q.end)
	fresh.beginBins()
	fresh.Weigh()
	t.subjects.remove(q)
	t.subjects.add(fresh)
	i, _ := t.search(q.Key)
	t.admitted[i] = fresh
	return fresh
}

// blank returns a State of a finished query that has counted nothing.
func (q *State) blank() *State {
	fresh := new(*q)
	fresh.Parts, fresh.pool = slices.Clone(q.Parts), nil
	fresh.done, fresh.Behind, fresh.Outgrown, fresh.wasComplete = false, false, false, false
	return fresh
}
