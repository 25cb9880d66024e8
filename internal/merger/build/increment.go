// Package build turns the data that spans have taken into panes.
//
// A second may be built in several increments, as its data arrives. Live seconds are built
// at once, since answers wait for them. All others are built in the background.
//
// Every query's build is timed, and is given up if it overruns. That second is then built again, after those of the other queries.
//
// A piece is an increment that waits in the background's queue, and a job is some pieces that one goroutine builds. To count an
// increment is to add its panes to the queries' windows, which happens on the merger's own goroutine.
package build

import (
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// maxShared is how long one query may take in a build that others share. It is twice the most that such a query should take, to allow for noise.
const maxShared = 2 * limits.HeavyWork

// Config is what builders depend on.
type Config struct {
	Grid     *grid.Grid
	Tiling   *pane.Tiling
	Workers  int
	Clocks   timebox.Clocks
	MaxBytes int // of the panes of one build
}

func (c Config) limits(slack time.Duration, urgent bool) pane.Limits {
	return pane.Limits{Clocks: c.Clocks, Each: maxShared, Slack: slack, Bytes: c.MaxBytes, Urgent: urgent}
}

// An Increment is the data that a span has taken since its last build, and the panes that are built from it.
// Building touches only the increment and immutable values, so it may run on any goroutine.
type Increment struct {
	Pending *pending.Span
	pending.Data
	Queries []*query.State // in order of place, if the span is live
	Results []Result       // one for each query, from when it is about to be built
	Timed   bool           // the time that it takes is charged as the queries' work; that of backfill is not

	lacking []lackingSecond
	first   reading.Second
	stock   *stock    // set if it has been arranged to be built a neighbourhood at a time
	atOnce  int       // how many of its queries one job then builds
	whole   *progress // shared with the increments that have its other queries
}

// A lackingSecond is a second from which something was missing when the increment was taken.
type lackingSecond struct {
	second reading.Second
	*coverage.Coverage
}

// progress is how far the counting of an increment has got, which may have been divided.
type progress struct {
	uncounted int
	remaining []*query.State
}

// A Result is what an increment adds to one query.
type Result struct {
	pane.Task
	Prebuilt sketch.Pane       // of the readings that were built ahead of the seal, and are not in Pane
	Sketched sketch.Pane       // of the readings that the stations sent as panes
	Prefiled sketch.Aged       // of delayed readings that were precomputed
	Missing  timeline.Timeline // set for the seconds from which something is still missing after this increment
	Unusable bool              // the panes lack some readings, so the query must start the second again
	filing   query.FilingMode
}

// Lacks reports whether anything is still missing.
func (r *Result) Lacks() bool {
	_, some := r.Missing.Newest()
	return some
}

func newIncrement(p *pending.Span, data pending.Data, queries []*query.State, results []Result) *Increment {
	return &Increment{Pending: p, first: p.From, Data: data, Queries: queries, Results: results, whole: &progress{uncounted: len(queries)}}
}

// take moves a span's data into a new increment.
func take(p *pending.Span, results []Result) *Increment {
	in := newIncrement(p, p.Data, p.Queries, results)
	p.Data = pending.Data{}
	for _, s := range p.Seconds {
		if !s.Coverage.Complete() {
			in.lacking = append(in.lacking, lackingSecond{s.Second(), s.Coverage.Snapshot()})
		}
	}
	return in
}

// findMissing notes in each result what its query is still missing.
func (in *Increment) findMissing(workers int) {
	if len(in.lacking) == 0 {
		return
	}
	parallel.ForChunked(workers, len(in.Queries), func(_, i int) {
		for _, s := range in.lacking {
			if missing := s.Missing(in.Queries[i].Footprint); !missing.None() {
				in.Results[i].Missing.Set(s.second, s.second+1, missing)
			}
		}
	})
}

// prepare copies from the queries what building needs, and marks the queries that are to be left out.
func (in *Increment) prepare(workers int, leaves func(*query.State) bool) {
	parallel.Each(workers, len(in.Queries), func(i int) {
		q, r := in.Queries[i], &in.Results[i]
		in.prefetchAfter(i)
		r.Unusable = r.Unusable || leaves(q)
		if !r.Unusable {
			r.Assign(q.Compiled, q.Account.Usual())
			if len(in.Delayed) > 0 {
				r.filing = q.FilingMode(in.first)
			}
		}
	})
}

func (in *Increment) prefetchAfter(i int) {
	const ahead = 4
	query.PrefetchAfter(in.Queries, i)
	prefetch.At(in.Queries[min(i+ahead, len(in.Queries)-1)].Compiled)
}

// cut moves the first n queries to an increment of their own.
func (in *Increment) cut(n int) *Increment {
	first := *in
	first.Queries, in.Queries = in.Queries[:n], in.Queries[n:]
	if in.Results != nil {
		first.Results, in.Results = in.Results[:n], in.Results[n:]
	}
	return &first
}

// extract moves each of some queries to an increment of its own.
func (in *Increment) extract(wanted func(*query.State) bool) (extracted []*Increment) {
	queries := in.Queries
	in.Queries = nil
	for _, q := range queries {
		if wanted(q) {
			one := *in
			one.Queries = []*query.State{q}
			extracted = append(extracted, &one)
		} else {
			in.Queries = append(in.Queries, q)
		}
	}
	return extracted
}

// Counted notes that the increment has been counted, and which of its queries are still missing data. A span's increment may have been
// divided among jobs. After the last part it returns last, with the queries of all parts that are still missing data.
func (in *Increment) Counted(remaining []*query.State) (all []*query.State, last bool) {
	w := in.whole
	w.remaining = append(w.remaining, remaining...)
	w.uncounted -= len(in.Queries)
	if w.uncounted > 0 {
		return nil, false
	}
	return w.remaining, true
}

// Grows reports whether the ith query's window will need more memory for its result.
func (in *Increment) Grows(i int) bool {
	r := &in.Results[i]
	return in.Queries[i].Grows(r.Prebuilt, r.Pane, r.Sketched)
}

// Apply adds the result for the ith query to that query. It may be called for different queries in parallel.
func (in *Increment) Apply(i int) {
	q, r, p := in.Queries[i], &in.Results[i], in.Pending
	const ahead = 4
	if i+ahead < len(in.Results) {
		in.Results[i+ahead].Prebuilt.Prefetch()
		in.Results[i+ahead].Pane.Prefetch()
	}
	if !p.NeededBy(q) || q.Footprint.Empty() { // an area outside the city is complete from the start, and is never filled again
		return
	}
	local := q.Local()
	if r.Unusable {
		q.Discard(local, p.From, p.To())
		return
	}
	if in.Timed {
		q.Account.Charge(r.Took)
		q.Account.Built(p.From, p.To())
	}
	if q.SlidesLate() {
		q.Slide()
	}
	q.Add(local, p.From, r.Prebuilt, r.Pane, r.Sketched)
	q.AddArrived(local, query.Arrived{Second: p.From, Panes: r.Prefiled})
	q.AddArrived(local, query.Arrived{Second: p.From, Panes: r.Delayed})
	if r.Lacks() {
		for run := range r.Missing.Runs(p.From, p.To()) {
			local.Coverage.Set(run.From, run.To, run.Missing)
		}
		return
	}
	var refused observation.Facts
	var shed []observation.Shed
	for _, s := range p.Seconds {
		if !s.Coverage.AllObserved() {
			facts := s.Coverage.Observation(q.Footprint, q.Classes)
			shed = s.Coverage.AppendShed(shed, q.Footprint, q.Classes)
			refused.Refusals.Add(facts.Refusals)
			local.Observe(s.Second(), observation.Facts{Unobserved: facts.Unobserved, Silent: facts.Silent})
		}
	}
	local.Observe(p.From, refused)
	q.AddArrived(local, query.Arrived{Second: p.From, Shed: shed})
	q.MarkComplete(local, p.From, p.To())
}

// useReduced deals with the parts of frames that were packed for certain queries. It marks the result of a query that cannot use some
// such part as Unusable, and gives the other queries the panes that stations made for them.
func (in *Increment) useReduced(clocks timebox.Clocks, workers int) {
	if len(in.Reduced) == 0 {
		return
	}
	byHome := map[city.StationID][]*form.Part{}
	for _, part := range in.Reduced {
		byHome[part.Home] = append(byHome[part.Home], part)
	}
	territory := in.Pending.Coverage().Territory()
	const queriesPerWorker = 200
	stopwatches := make([]timebox.Clock, parallel.Chunks(len(in.Queries)))
	parallel.ForChunked(min(workers, 1+len(in.Queries)/queriesPerWorker), len(in.Queries), func(chunk, i int) {
		q, r := in.Queries[i], &in.Results[i]
		if r.Unusable {
			return
		}
		var panes []sketch.Pane
		for home, needsAll := range q.Homes(territory) {
			for _, part := range byHome[home] {
				p, ok := part.Use(q.Key, q.PaneEpsilon, needsAll)
				if !ok {
					r.Unusable = true
					return
				}
				if p.Size() > 0 {
					panes = append(panes, p)
				}
			}
		}
		if len(panes) > 0 {
			if stopwatches[chunk] == nil {
				stopwatches[chunk] = clocks.Stopwatch()
			}
			began := stopwatches[chunk].Now()
			r.Sketched = sketch.Merge(q.PaneEpsilon, panes...)
			r.Took += stopwatches[chunk].Now() - began
		}
	})
}

// buildEach builds each query's pane separately, within a limit.
func (in *Increment) buildEach(c Config, limit time.Duration) {
	clocks := c.Clocks
	in.findMissing(1)
	in.useReduced(clocks, 1)
	clock := clocks.Stopwatch()
	for i, q := range in.Queries {
		if r := &in.Results[i]; !r.Unusable {
			began := clock.Now()
			box := new(timebox.New(clock, began, limit, false))
			r.Pane = q.Compiled.Pane(box, in.Shares...)
			r.Delayed = q.Compiled.File(box, c.Tiling, in.Delayed, q.Filing(in.first, r.filing))
			r.Took += clock.Now() - began
			r.Unusable, r.GivenUp = box.Expired(), box.Expired()
		}
	}
}

// A sharedBuilder builds an increment's panes together, from tiles that they share.
type sharedBuilder struct {
	*pane.Builder
	workers int
	shares  []frame.Share
	tasks   []*pane.Task
	indexes []int // theirs, in the increment
}

func newSharedBuilder(c Config) *sharedBuilder {
	return &sharedBuilder{Builder: pane.NewBuilder(c.Grid, c.Workers), workers: c.Workers}
}

func (b *sharedBuilder) build(in *Increment) {
	in.findMissing(b.workers)
	in.useReduced(b.Limits.Clocks, b.workers)
	for i := range in.Results {
		if r := &in.Results[i]; !r.Unusable {
			b.tasks, b.indexes = append(b.tasks, &r.Task), append(b.indexes, i)
		}
	}
	b.Seconds = 1
	if in.Pending != nil {
		b.Seconds = len(in.Pending.Seconds)
	}
	switch {
	case len(b.tasks) == 0 || len(in.Shares) == 0:
	case in.stock != nil:
		b.BuildFrom(b.tasks, in.stock.punctual)
	default:
		for _, shares := range in.Shares {
			b.shares = append(b.shares, shares...)
		}
		b.Build(b.tasks, b.shares)
	}
	filingOf := func(i int) pane.Filing {
		return in.Queries[b.indexes[i]].Filing(in.first, in.Results[b.indexes[i]].filing)
	}
	switch {
	case len(b.tasks) == 0 || len(in.Delayed) == 0:
	case in.stock != nil:
		b.FileFrom(b.tasks, in.stock.delayed, filingOf)
	default:
		b.File(b.tasks, in.Delayed, filingOf)
	}
	for i := range in.Results {
		r := &in.Results[i]
		r.Unusable = r.Unusable || r.GivenUp
	}
	clear(b.shares)
	clear(b.tasks)
	b.shares, b.tasks, b.indexes = b.shares[:0], b.tasks[:0], b.indexes[:0]
}
