package query

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A query that is refreshed seldom has no use for single seconds. Its windows and bins all begin and end at multiples of its step, so
// it is built for many seconds at a time, and keeps one pane for each step. Nothing touches it in between.
//
// The pane of several seconds is kept as that of the first. This is right for any range that no window or bin divides.

// chooseStep is called once, before useGraces. Large areas share tiles that are made for each second, and territories exchange single seconds.
func (q *State) chooseStep(times *schedule.Schedule, binLength reading.Second, territories int) {
	if _, waitsForAGrace := times.Find(q.Delay); waitsForAGrace && territories == 1 && q.Small && q.FirstEnd%reading.Second(q.Refresh) == 0 {
		q.step = q.Step(binLength)
	}
	q.Cadence = q.step
}

// StepAround returns the longest range of a grace's due seconds around one that no window or bin of any query with a step divides.
// In a later grace it may be shorter than the step: windows begin there at its delay, and end at that or at an earlier grace's.
func StepAround(times *schedule.Schedule, g schedule.Grace, step, due reading.Second) (from, to reading.Second) {
	from = floorTo(due, step)
	to = from + step
	for _, delay := range times.Delays() {
		if cut := floorTo(due-delay, step) + delay; delay <= g.Delay {
			from, to = max(from, cut), min(to, cut+step)
		}
	}
	return from, to
}

// WholeSteps returns the largest part of a range of a grace's due seconds that divides no step.
func (q *State) WholeSteps(g schedule.Grace, from, to reading.Second) (first, end reading.Second) {
	_, first = StepAround(q.times, g, q.step, from-1)
	end, _ = StepAround(q.times, g, q.step, to)
	return first, end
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

// condense makes one pane of those of the step around a second, if that is complete.
func (q *State) condense(p *Part, due reading.Second) {
	from, to := StepAround(q.times, p.Grace, q.step, due)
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
func (q *State) AwaitsItsStep() bool {
	for i := 0; q.Cadence > 1 && i < len(q.Parts); i++ {
		if first, end := q.window(q.Parts[i].Grace); q.Parts[i].hasUnknown(max(first, end-q.step), end) {
			return true
		}
	}
	return false
}

// StepLength is how many seconds the query counts together.
func (q *State) StepLength() reading.Second { return q.step }
