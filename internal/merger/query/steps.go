package query

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A query that is refreshed seldom has no use for single seconds. Its windows, cut-offs and bins all begin and end at multiples of its step, so
// it is built for many seconds at a time, and keeps one pane for each step. Nothing touches it in between.
//
// The pane of several seconds is kept under the first second. This is right for any range that no window or bin divides.

// chooseStep sets the query's step, once. Only a small area within one territory gets a step of more than a second: large areas share
// tiles that are made for each second, and territories exchange single seconds.
func (q *State) chooseStep(territories int) {
	if territories == 1 && q.Small && q.FirstEnd%reading.Second(q.Refresh) == 0 {
		q.step = q.Step(q.binLength)
	}
	q.Cadence = q.step
}

// StepAround returns the step of some length in which a second lies.
func StepAround(step, s reading.Second) (from, to reading.Second) {
	from = floorTo(s, step)
	return from, from + step
}

// WholeSteps returns the largest part of a range of seconds that divides no step.
func (q *State) WholeSteps(from, to reading.Second) (first, end reading.Second) {
	return floorTo(from+q.step-1, q.step), floorTo(to, q.step)
}

func floorTo(s, step reading.Second) reading.Second {
	if step == 1 {
		return s
	}
	return s - (s%step+step)%step
}

// tidy condenses the step for which that was put off.
func (q *State) tidy() {
	if q.loose != 0 && !q.done {
		q.condense(&q.Parts[0], q.loose)
		q.loose = 0
	}
}

// condense joins the panes of the step that contains a second into one pane, if the step is complete.
func (q *State) condense(p *Part, s reading.Second) {
	from, to := StepAround(q.step, s)
	if !p.Coverage.Complete(from, to) {
		return
	}
	seconds, panes := make([]reading.Second, 0, 8), make([]sketch.Pane, 0, 8)
	for s, pane := range p.panes.Between(from, to) {
		seconds, panes = append(seconds, s), append(panes, pane)
	}
	if len(panes) < 2 {
		return
	}
	for _, s := range seconds[1:] {
		q.replace(p, s, sketch.Pane{})
	}
	q.replace(p, seconds[0], sketch.Join(q.PaneEpsilon, panes...))
}

// AwaitsItsStep reports whether the query is built a step at a time, and some of the next window's last step has not been built at all.
// It is also true while the query is catching up with open readings that have all come.
func (q *State) AwaitsItsStep() bool {
	lags, blocked := q.openLags(LastSecond)
	return lags && !blocked && q.has(q.Start(), q.cutoff()) || q.Cadence > 1 && q.Local().hasUnknown(q.cutoff()-q.step, q.cutoff())
}

// StepLength is how many seconds the query counts together.
func (q *State) StepLength() reading.Second { return q.step }
