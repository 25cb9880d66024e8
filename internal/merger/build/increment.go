// Package build turns the data that pending seconds have taken into panes.
//
// A second may be built in several increments, as its data arrives. Live seconds are built
// at once, since answers wait for them. All others are built in the background.
//
// Every query's build is timed, and is given up if it overruns. That second is then built again, after those of the other queries.
package build

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/parallel"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// maxShared is how long one query may take in a build that others share. Twice the time of the dearest that belongs there allows for noise.
const maxShared = 2 * limits.HeavyWork

// Config is what builders depend on.
type Config struct {
	Grid     *grid.Grid
	Workers  int
	Clock    timebox.Clock
	MaxBytes int // of the panes of one build
}

func (c Config) limits(slack time.Duration, urgent bool) pane.Limits {
	return pane.Limits{Clock: c.Clock, Each: maxShared, Slack: slack, Bytes: c.MaxBytes, Urgent: urgent}
}

// An Increment is the data that a pending second has taken since its last build, and the panes that are built from it.
// Building touches only the increment and immutable values, so it may run on any goroutine.
type Increment struct {
	Pending *pending.Second
	pending.Data
	Queries []*query.State // in order of key
	Results []Result       // one for each query
	Timed   bool           // its time counts as the queries' work, unlike that of backfill

	live  bool
	whole *progress // shared with the increments that have its other queries
}

// progress is how far the counting of an increment has got, which may have been divided.
type progress struct {
	uncounted int
	remaining []*query.State
}

// A Result is what an increment adds to one query.
type Result struct {
	Pane     sketch.Pane
	Prebuilt sketch.Pane      // of other readings, which were precomputed
	Sketched sketch.Pane      // of others again, which the stations sent as panes
	Missing  timeline.Missing // what the second is still missing after this increment
	Unusable bool             // the pane lacks some readings, so the query must start the second again
	GivenUp  time.Duration    // if that is because it overran, after how long
	Took     time.Duration
}

// Peek returns the next increment of a pending second, but leaves the data in the pending second too.
func Peek(p *pending.Second, workers int) *Increment {
	return peek(p, workers, make([]Result, len(p.Queries)))
}

func peek(p *pending.Second, workers int, results []Result) *Increment {
	in := &Increment{Pending: p, Data: p.Data, Queries: p.Queries, Results: results, whole: &progress{uncounted: len(p.Queries)}}
	if !p.Coverage.Complete() {
		parallel.ForChunked(workers, len(in.Queries), func(_, i int) { in.Results[i].Missing = p.Coverage.Missing(in.Queries[i].Footprint) })
	}
	return in
}

// Take moves a pending second's data into a new increment.
func Take(p *pending.Second, workers int) *Increment {
	in := Peek(p, workers)
	p.Data = pending.Data{}
	return in
}

// Select returns an increment for only some of the queries, which has no results yet.
func (in *Increment) Select(queries []*query.State) *Increment {
	data := pending.Data{Shares: in.Shares, Reduced: in.Reduced}
	return &Increment{Pending: in.Pending, Data: data, Queries: queries, Results: make([]Result, len(queries)), whole: &progress{uncounted: len(queries)}}
}

// cut moves the first n queries to an increment of their own.
func (in *Increment) cut(n int) *Increment {
	first := *in
	first.Queries, in.Queries = in.Queries[:n], in.Queries[n:]
	first.Results, in.Results = in.Results[:n], in.Results[n:]
	return &first
}

// extract moves each of some queries to an increment of its own.
func (in *Increment) extract(wanted func(*query.State) bool) (extracted []*Increment) {
	rest := *in
	rest.Queries, rest.Results = nil, nil
	for i, q := range in.Queries {
		to := &rest
		if wanted(q) {
			to = new(*in)
			to.Queries, to.Results = nil, nil
			extracted = append(extracted, to)
		}
		to.Queries, to.Results = append(to.Queries, q), append(to.Results, in.Results[i])
	}
	*in = rest
	return extracted
}

// Counted notes that the increment has been counted, and which of its queries are still missing data.
// If that was the last part of the whole, it returns all such queries, in order of key.
func (in *Increment) Counted(remaining []*query.State) (all []*query.State, last bool) {
	w := in.whole
	w.remaining = append(w.remaining, remaining...)
	if w.uncounted -= len(in.Queries); w.uncounted > 0 {
		return nil, false
	}
	if len(w.remaining) > len(remaining) {
		slices.SortFunc(w.remaining, query.ByKey)
	}
	return w.remaining, true
}

// Apply adds the result for the ith query to that query. It may be called for different queries in parallel.
func (in *Increment) Apply(i int) {
	q, r := in.Queries[i], &in.Results[i]
	s := in.Pending.Second()
	const ahead = 4
	if i+ahead < len(in.Results) && in.live {
		in.Results[i+ahead].Prebuilt.Prefetch()
	}
	if !q.Needs(s) || q.Footprint.Empty() { // an area outside the city is complete from the start, and is never filled again
		return
	}
	local := q.Local()
	// A query that has been deferred since the second was opened has left the live set, so its pane was not built.
	if r.Unusable = r.Unusable || in.live && q.Account.Live == nil; r.Unusable {
		q.Discard(local, s)
		return
	}
	if in.Timed {
		q.Account.Spent += r.Took
		q.Account.Built(s)
	}
	q.Add(local, s, r.Prebuilt, r.Pane, r.Sketched)
	if r.Missing.None() {
		local.MarkComplete(s, in.Pending.Coverage.Unobserved(q.Footprint))
	} else {
		local.Coverage.Set(s, s+1, r.Missing)
	}
}

// useReduced finds the queries that cannot use some reduced part, and gives the others their panes from the sketched ones.
func (in *Increment) useReduced(clock timebox.Clock, workers int) {
	if len(in.Reduced) == 0 {
		return
	}
	byHome := map[city.StationID][]*form.Part{}
	for _, part := range in.Reduced {
		byHome[part.Home] = append(byHome[part.Home], part)
	}
	territory := in.Pending.Coverage.Territory()
	const queriesPerWorker = 200
	parallel.For(min(workers, 1+len(in.Queries)/queriesPerWorker), len(in.Queries), func(i int) {
		q, r := in.Queries[i], &in.Results[i]
		if r.Unusable {
			return
		}
		var panes []sketch.Pane
		for home, needsAll := range q.Homes(territory) {
			for _, part := range byHome[home] {
				p, ok := part.Use(q.Key, q.Epsilon, needsAll)
				if !ok {
					r.Unusable = true
					return
				}
				if p.Count() > 0 {
					panes = append(panes, p)
				}
			}
		}
		if len(panes) > 0 {
			began := clock.Now()
			r.Sketched = sketch.Merge(q.Epsilon, panes...)
			r.Took = clock.Now() - began
		}
	})
}

// buildEach builds each query's pane separately, within a limit.
func (in *Increment) buildEach(clock timebox.Clock, limit time.Duration) {
	in.useReduced(clock, 1)
	for i, q := range in.Queries {
		if r := &in.Results[i]; !r.Unusable {
			began := clock.Now()
			box := new(timebox.New(clock, began, limit, false))
			r.Pane = q.Compiled.PaneWithin(box, in.Shares...)
			if r.Took += clock.Now() - began; box.Expired() {
				r.Unusable, r.GivenUp = true, r.Took
			}
		}
	}
}

// buildTogether builds all the panes with a method of a pane.Set, which must hold every
// query of the increment that still needs its second. It returns scratch for reuse.
func (in *Increment) buildTogether(panes func([]frame.Share) []pane.Result, scratch []frame.Share) []frame.Share {
	for _, shares := range in.Shares {
		scratch = append(scratch, shares...)
	}
	if len(scratch) == 0 {
		return scratch
	}
	i := 0
	for _, r := range panes(scratch) {
		for i < len(in.Queries) && in.Queries[i].Compiled != r.Query && in.Queries[i].Key < r.Query.Key { // comparing pointers first avoids a cache miss
			i++
		}
		if i < len(in.Queries) && in.Queries[i].Compiled == r.Query {
			to := &in.Results[i]
			to.Pane, to.GivenUp = r.Pane, r.GivenUp
			to.Unusable = to.Unusable || r.GivenUp > 0
		}
	}
	clear(scratch)
	return scratch[:0]
}
