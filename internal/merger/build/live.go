package build

import (
	"time"

	"github.com/gridline/gridline/internal/merger/parallel"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/quantile/pane"
)

const (
	// typicalReadings is about how many readings a cell has each second in a busy city.
	typicalReadings = 100
	// slack is by how much new queries, and those that have become slower, may delay a live build.
	slack = 40 * time.Millisecond
)

// Live builds live seconds. It holds the prompt queries that need new seconds.
type Live struct {
	config  Config
	set     *pane.Set
	scratch []frame.Share
}

// NewLive returns a builder without queries, for a territory with the given number of cells.
func NewLive(c Config, cells int) *Live {
	l := &Live{config: c, set: c.newSet(slack, true)}
	l.set.Reserve(typicalReadings * cells)
	return l
}

// Add adds a query.
func (l *Live) Add(q *query.State) { q.Account.Live = l.set.Add(q.Compiled) }

// Remove removes a query, if it is there.
func (l *Live) Remove(q *query.State) {
	if q.Account.Live != nil {
		q.Account.Live = nil
		l.set.Remove(q.Key)
	}
}

// Build builds an increment's panes as quickly as it can.
func (l *Live) Build(in *Increment) {
	in.Timed, in.live = true, true
	if len(in.Queries) > 0 {
		in.useReduced(l.config.Clock, l.config.Workers)
		l.scratch = in.buildTogether(l.set.Panes, l.scratch)
	}
}

// BuildEarly builds panes that no answer waits for yet, for those of the queries that were added.
// The increment that it returns belongs to no pending second.
func (l *Live) BuildEarly(shares []frame.Share, queries []*query.State) *Increment {
	const absent = -1
	works := parallel.Map(l.config.Workers, queries, func(q *query.State) time.Duration {
		if q.Account.Live == nil {
			return absent
		}
		return q.Account.Work
	})
	in := &Increment{Data: pending.Data{Shares: [][]frame.Share{shares}}, Queries: make([]*query.State, 0, len(queries))}
	var total time.Duration
	for i, work := range works {
		if work != absent {
			in.Queries = append(in.Queries, queries[i])
			total += work
		}
	}
	in.Results = make([]Result, len(in.Queries))
	l.scratch = in.buildTogether(func(shares []frame.Share) []pane.Result { return l.set.PanesInBackground(shares, total) }, l.scratch)
	return in
}
