package build

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/parallel"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// typicalReadings is about how many readings a cell has each second in a busy city.
const typicalReadings = 100

// Live builds live seconds. It holds the prompt queries that need new seconds.
type Live struct {
	set     *pane.Set
	workers int
	members map[*query.State]bool
	scratch []frame.Share
}

// NewLive returns a builder without queries, for a territory with the given number of cells.
func NewLive(g *grid.Grid, cells, workers int) *Live {
	l := &Live{set: pane.NewSet(g, workers), workers: workers, members: map[*query.State]bool{}}
	l.set.Reserve(typicalReadings * cells)
	return l
}

// Add adds a query.
func (l *Live) Add(q *query.State) {
	l.members[q] = true
	l.set.Add(q.Compiled)
}

// Remove removes a query, if it is there.
func (l *Live) Remove(q *query.State) {
	if l.members[q] {
		delete(l.members, q)
		l.set.Remove(q.Key)
	}
}

// Build builds an increment's panes as quickly as it can.
func (l *Live) Build(in *Increment) {
	if len(in.Queries) > 0 {
		in.useReduced(l.workers)
		l.scratch = in.buildTogether(l.set.Panes, l.scratch)
	}
	// A query that was deferred or suspended after the second was opened has left the set, so its pane was not built.
	for i, left := range parallel.Map(l.workers, in.Queries, func(q *query.State) bool { return q.Account.Service != answer.Prompt }) {
		if left {
			in.Results[i].Unusable = true
		}
	}
}

// BuildEarly builds panes that no answer waits for yet, for those of the queries that were added.
// The increment that it returns belongs to no pending second.
func (l *Live) BuildEarly(shares []frame.Share, queries []*query.State) *Increment {
	queries = slices.DeleteFunc(slices.Clone(queries), func(q *query.State) bool { return !l.members[q] })
	in := &Increment{Data: pending.Data{Shares: [][]frame.Share{shares}}, Queries: queries, Results: make([]Result, len(queries))}
	var work time.Duration
	for _, q := range queries {
		work += q.Account.Work
	}
	panes := func(shares []frame.Share) []pane.Result {
		return l.set.PanesInBackground(shares, work)
	}
	l.scratch = in.buildTogether(panes, l.scratch)
	return in
}
