package query

import (
	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// The counts of open readings have only speeds, and no cohorts. But an open query's window can become thin, which means that it has so
// few readings that one vehicle matters: when a supplier has stopped, or when all that arrives is older than the window. Its first
// thin answer then finds the cohorts of the open readings in the store, and each step keeps them up to date until the window is dense
// again.

// describeFleet gives an answer the cohorts of the open readings, if its window is thin.
func (q *State) describeFleet(sum *sketch.Window, a *answer.Answer) {
	o := q.open
	if o == nil {
		return
	}
	from, to := q.openRange()
	density := max(sum.Totals().Count/uint64(q.Window), o.count/uint64(max(to-from, 1))) // readings a second
	const thin, surelyDense = pane.MostCohortedPerSecond, pane.MostCohortedPerSecond * 5 / 4
	switch {
	case density > surelyDense || o.drained():
		o.cohorts = nil
	case density <= thin && o.cohorts == nil && o.count > 0:
		o.cohorts = new(o.store.Cohorts(q.Compiled, o.outline, nil, o.region(o.oldest, o.cutoff-q.wait, 0, o.cutoff, arrivals.Final)))
	}
	if o.cohorts != nil && density <= thin && a.Count > 0 {
		a.Flow.Fleet = sum.FleetWith(*o.cohorts, q.measures.Weight)
	}
}

// ReadsAttributes reports whether the piles for an open query's steps must be loaded with the readings' attributes.
func (q *State) ReadsAttributes() bool { return q.Compiled.ReadsAttributes() || q.open.cohorts != nil }

// cohortsOf returns the cohorts of the query's readings in one part of a step. The pile may be nil.
func (q *State) cohortsOf(part [2]arrivals.Region, pile *pane.Pile, c *pane.Counter, box *timebox.Box) *reading.Cohorts {
	if pile != nil && pile.HasAttributes() {
		return new(c.Cohorts(pile, q.Compiled, box))
	}
	return new(q.open.store.Cohorts(q.Compiled, q.open.outline, box, part[:]...))
}
