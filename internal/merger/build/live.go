package build

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

const (
	// typicalReadings is about how many readings a cell has each second in a busy city.
	typicalReadings = 100
	// A map with more cells than this is mostly empty.
	mostBusyCells = 20_000
	// readingBytes is about the memory that a builder needs for each reading.
	readingBytes = 42
	// slack is by how much new queries, and queries that have become slower, may delay a live build.
	// A build ahead of the seal gets earlySlack, since answers do not wait for it yet.
	slack, earlySlack = 25 * time.Millisecond, 80 * time.Millisecond
)

// Live builds the live seconds of the prompt queries.
type Live struct {
	config  Config
	builder *sharedBuilder
	spare   [][]Result // reused, since with many queries they would be much of the garbage
}

// NewLive returns a builder for a territory with the given number of cells.
func NewLive(c Config, cells int) *Live {
	l := &Live{config: c, builder: newSharedBuilder(c)}
	l.builder.Reserve(min(typicalReadings*min(cells, mostBusyCells), c.MaxBytes/readingBytes)) // it grows by itself if more come
	return l
}

// Workers returns over how many threads a build is spread.
func (l *Live) Workers() int { return l.config.Workers }

// Take moves a span's data into a new increment, which should be recycled once it is counted.
func (l *Live) Take(p *pending.Span) *Increment {
	return take(p, l.results(len(p.Queries)))
}

// TakeComplete returns an increment for only those queries of a second that are missing nothing. The second keeps its data for the others.
func (l *Live) TakeComplete(p *pending.Span) (complete *Increment, waiting []*query.State) {
	queries := make([]*query.State, 0, len(p.Queries))
	for i, lacks := range parallel.Map(l.config.Workers, p.Queries, func(q *query.State) bool { return p.Coverage().Lacks(q.Footprint) }) {
		if lacks {
			waiting = append(waiting, p.Queries[i])
		} else {
			queries = append(queries, p.Queries[i])
		}
	}
	return newIncrement(p, pending.Data{Shares: p.Data.Shares, Delayed: p.Data.Delayed, Reduced: p.Data.Reduced}, queries, l.results(len(queries))), waiting
}

func (l *Live) results(n int) (results []Result) {
	if last := len(l.spare) - 1; last >= 0 {
		results, l.spare = l.spare[last], l.spare[:last]
	}
	return slices.Grow(results, n)[:n]
}

// Recycle takes back an increment that is no longer used.
func (l *Live) Recycle(in *Increment) {
	clear(in.Results)
	l.spare = append(l.spare, in.Results[:0])
	in.Results = nil
}

// buildBeside builds a prepared increment in parallel with work, which may change the increment's queries. Each of
// the two has phases that few goroutines can share, and the other fills the idle cores then.
func (l *Live) buildBeside(in *Increment, work func()) {
	parallel.For(l.config.Workers, 2, func(i int) {
		if i == 0 {
			work()
		} else {
			l.builder.build(in)
		}
	})
}

// Build builds an increment's panes as quickly as it can, and does some other work beside that.
func (l *Live) Build(in *Increment, beside func()) {
	in.Timed = true
	if len(in.Shares)+len(in.Delayed)+len(in.Reduced) > 0 {
		in.prepare(l.config.Workers, func(q *query.State) bool { return q.Account.Service() != answer.Prompt || !in.Pending.NeededBy(q) })
		l.builder.Limits = l.config.limits(slack, true)
		l.buildBeside(in, beside)
	} else {
		beside()
		in.findMissing(l.config.Workers)
	}
}

// BuildEarly builds panes that no answer waits for yet, for those of the queries that are prompt and need the second.
// It hands the delayed readings to other work beside that. The increment that it returns belongs to no span.
func (l *Live) BuildEarly(s reading.Second, shares, delayed []frame.Share, queries []*query.State, beside func(delayed []frame.Share)) *Increment {
	in := &Increment{first: s, Data: pending.Data{Shares: [][]frame.Share{shares}}, Queries: queries, Results: l.results(len(queries))}
	if len(delayed) > 0 {
		in.Delayed = []pane.Delayed{{Arrival: s, Shares: delayed}}
	}
	in.prepare(l.config.Workers, func(q *query.State) bool {
		return q.Account.Service() != answer.Prompt || !q.Needs(s)
	})
	l.builder.Limits = l.config.limits(earlySlack, false)
	l.buildBeside(in, func() { beside(delayed) })
	l.countAhead(s, in)
	return in
}

// BuildLast adds some more punctual readings to what BuildEarly has returned.
func (l *Live) BuildLast(early *Increment, shares [][]frame.Share) {
	if len(shares) == 0 {
		return
	}
	in := &Increment{first: early.first, Data: pending.Data{Shares: shares}, Queries: early.Queries, Results: l.results(len(early.Queries))}
	for i := range in.Results {
		in.Results[i].Unusable = early.Results[i].Unusable
	}
	in.prepare(l.config.Workers, func(q *query.State) bool { return q.Account.Service() != answer.Prompt || !q.Needs(in.first) })
	l.builder.Limits = l.config.limits(slack, true)
	l.builder.build(in)
	parallel.ForChunked(l.config.Workers, len(in.Queries), func(_, i int) {
		q, r, more := in.Queries[i], &early.Results[i], &in.Results[i]
		query.PrefetchAfter(in.Queries, i)
		r.Took, r.Unusable, r.GivenUp = r.Took+more.Took, more.Unusable, more.GivenUp
		if !r.Unusable && more.Pane.Size() > 0 {
			r.Pane = sketch.Join(q.PaneEpsilon, r.Pane, more.Pane)
			if !q.Grows(r.Pane) {
				q.CountAhead(in.first, r.Pane)
			}
		}
	})
	l.Recycle(in)
}

// countAhead adds the speculative panes to the queries' sums before the seal. Queries whose sums need more memory for that come last,
// oldest first, so that the oldest get the room if it runs out.
func (l *Live) countAhead(s reading.Second, in *Increment) {
	growing := make([][]int, parallel.Chunks(len(in.Queries)))
	stopwatches := make([]timebox.Clock, len(growing))
	count := func(chunk, i int) {
		if stopwatches[chunk] == nil {
			stopwatches[chunk] = l.config.Clocks.Stopwatch()
		}
		r, began := &in.Results[i], stopwatches[chunk].Now()
		in.Queries[i].CountAhead(s, r.Pane)
		in.Queries[i].FileAhead(s, r.Delayed)
		r.Took += stopwatches[chunk].Now() - began
	}
	parallel.ForChunked(l.config.Workers, len(in.Queries), func(chunk, i int) {
		query.PrefetchAfter(in.Queries, i)
		switch {
		case in.Results[i].Unusable:
		case in.Grows(i):
			growing[chunk] = append(growing[chunk], i)
		default:
			count(chunk, i)
		}
	})
	rest := slices.Concat(growing...)
	clear(stopwatches) // each belongs to one thread
	slices.SortFunc(rest, func(i, j int) int { return query.ByKey(in.Queries[i], in.Queries[j]) })
	parallel.ForChunked(l.config.Workers, len(rest), func(chunk, j int) { count(chunk, rest[j]) })
}
