// Package build turns the data that pending seconds have taken into panes.
//
// A second may be built in several increments, as its data arrives. Live seconds are built
// at once, since answers wait for them. All others are built in the background.
package build

import (
	"github.com/gridline/gridline/internal/merger/parallel"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// An Increment is the data that a pending second has taken since its last build, and the panes that are built from it.
// Building touches only the increment and immutable values, so it may run on any goroutine.
type Increment struct {
	Pending *pending.Second
	pending.Data
	Queries []*query.State // in order of key
	Results []Result       // one for each query
}

// A Result is what an increment adds to one query.
type Result struct {
	Pane     sketch.Pane
	Prebuilt sketch.Pane      // of other readings, which were precomputed
	Sketched sketch.Pane      // of others again, which the stations sent as panes
	Missing  timeline.Missing // what the second is still missing after this increment
	Unusable bool             // the pane lacks some readings, so the query must start the second again
}

// Peek returns the next increment of a pending second, but leaves the data in the pending second too.
func Peek(p *pending.Second, workers int) *Increment {
	in := &Increment{Pending: p, Data: p.Data, Queries: p.Queries, Results: make([]Result, len(p.Queries))}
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

// Apply adds the result for the ith query to that query. It may be called for different queries in parallel.
func (in *Increment) Apply(i int) {
	q, r := in.Queries[i], &in.Results[i]
	s := in.Pending.Second()
	if !q.Needs(s) {
		return
	}
	local := q.Local()
	if r.Unusable {
		q.Discard(local, s)
		return
	}
	q.Add(local, s, r.Prebuilt)
	q.Add(local, s, r.Pane)
	q.Add(local, s, r.Sketched)
	if r.Missing.None() {
		local.MarkComplete(s, in.Pending.Coverage.Unobserved(q.Footprint))
	} else {
		local.Coverage.Set(s, s+1, r.Missing)
	}
}

// useReduced finds the queries that cannot use some reduced part, and gives the others their panes from the sketched ones.
func (in *Increment) useReduced(workers int) {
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
			r.Sketched = sketch.Merge(q.Epsilon, panes...)
		}
	})
}

// buildEach builds each query's pane separately.
func (in *Increment) buildEach() {
	in.useReduced(1)
	for i, q := range in.Queries {
		in.Results[i].Pane = q.Compiled.Pane(in.Shares...)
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
		for i < len(in.Queries) && in.Queries[i].Key < r.Query.Key {
			i++
		}
		if i < len(in.Queries) && in.Queries[i].Compiled == r.Query {
			in.Results[i].Pane = r.Pane
		}
	}
	clear(scratch)
	return scratch[:0]
}
