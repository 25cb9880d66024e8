package build

import (
	"slices"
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
	// One that is ahead of the seal has more, since answers do not wait for it yet.
	slack, earlySlack = 25 * time.Millisecond, 80 * time.Millisecond
)

// Live builds live seconds. It holds the prompt queries that need new seconds.
type Live struct {
	config  Config
	set     *pane.Set
	scratch []frame.Share

	early, sealed []Result // reused, since with many queries they would be much of the garbage
}

// NewLive returns a builder without queries, for a territory with the given number of cells.
func NewLive(c Config, cells int) *Live {
	l := &Live{config: c, set: pane.NewSet(c.Grid, c.Workers)}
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

// Take is like the function of that name, but the increment is valid only until the next call.
func (l *Live) Take(p *pending.Second) *Increment {
	in := peek(p, l.config.Workers, reuse(&l.sealed, len(p.Queries)))
	p.Data = pending.Data{}
	return in
}

func reuse(buffer *[]Result, n int) []Result {
	clear(*buffer)
	*buffer = slices.Grow((*buffer)[:0], n)[:n]
	return *buffer
}

// Build builds an increment's panes as quickly as it can.
func (l *Live) Build(in *Increment) {
	in.Timed, in.live = true, true
	if len(in.Queries) > 0 {
		l.set.Limits = l.config.limits(slack, true)
		in.useReduced(l.config.Clock, l.config.Workers)
		l.scratch = in.buildTogether(l.set.Panes, l.scratch)
	}
}

// BuildEarly builds panes that no answer waits for yet, for those of the queries that were added.
// The increment that it returns belongs to no pending second, and is valid until the next call.
func (l *Live) BuildEarly(shares []frame.Share, queries []*query.State) *Increment {
	in := &Increment{Data: pending.Data{Shares: [][]frame.Share{shares}}, Queries: make([]*query.State, 0, len(queries))}
	for i, added := range parallel.Map(l.config.Workers, queries, func(q *query.State) bool { return q.Account.Live != nil }) {
		if added {
			in.Queries = append(in.Queries, queries[i])
		}
	}
	in.Results = reuse(&l.early, len(in.Queries))
	clear(l.sealed) // now, while nothing waits
	l.sealed = l.sealed[:0]
	l.set.Limits = l.config.limits(earlySlack, false)
	l.scratch = in.buildTogether(l.set.PanesInBackground, l.scratch)
	return in
}
