package query

import (
	"github.com/gridline/gridline/internal/model/reading"
)

// One call of Slide may add so many seconds to the sum or take them from it, or free freeSteps times as many.
const slideSteps, freeSteps = 4, 16

// Slide moves the sum a few seconds towards the next window, and reports whether it is there.
//
// From then on each pane of that window is added as it comes. So a query whose window moves
// by an hour at a time does no more in any second than one that is refreshed every second.
func (q *State) Slide() bool {
	start := q.Start()
	if q.kept == start && (q.summed == q.end || !q.Answers()) || q.done {
		return true
	}
	var end reading.Second // from here on, neither kept nor summed meets a pane
	for p := range q.busyParts {
		if len(p.panes.chunks) > 0 {
			end = max(end, p.panes.end()-min(q.heldFrom(p.Grace), q.Delay))
		}
	}
	if q.summed <= start && q.summed-q.kept > slideSteps { // no second stays
		q.sum.Clear()
		q.summed = q.kept
	}
	steps := slideSteps * freeSteps
	for ; q.kept < min(start, end) && steps > 0; q.kept++ {
		steps -= q.leave()
	}
	if q.kept >= end {
		q.kept = start
	}
	for p := range q.busyParts {
		p.panes.forget(q.kept + q.heldFrom(p.Grace))
	}
	q.summed = max(q.summed, q.kept)
	if q.kept < start || !q.Answers() {
		return q.kept == start
	}
	for ; q.summed < min(q.end, end) && steps > 0; q.summed++ {
		steps -= q.enter()
	}
	if q.summed >= end {
		q.summed = q.end
	}
	return q.summed == q.end
}

// leave takes the second at kept out of the sum, and lets go of the panes that are held no longer than it. It returns the steps that this took.
func (q *State) leave() (steps int) {
	for p := range q.busyParts {
		if len(p.panes.chunks) == 0 {
			continue
		}
		due, held := p.Due(q.kept), q.kept+q.heldFrom(p.Grace)
		pane := p.panes.at(held)
		if pane.Size() > 0 {
			q.pool.release(pane)
			steps = max(steps, 1)
		}
		if !q.isSummed(p.Grace, due) {
			continue
		}
		if due != held {
			pane = p.panes.at(due)
		}
		if pane.Size() > 0 {
			q.sum.Subtract(pane)
			steps = freeSteps
		}
	}
	return steps
}

// enter adds to the sum what a window gains when its end moves on from summed. It returns the steps that this took.
func (q *State) enter() (steps int) {
	for p := range q.busyParts {
		if due := q.summed + min(p.Delay, q.Delay); due >= p.Due(q.kept) {
			if pane := p.panes.at(due); pane.Size() > 0 {
				q.sum.Add(pane)
				steps = freeSteps
			}
		}
	}
	return steps
}
