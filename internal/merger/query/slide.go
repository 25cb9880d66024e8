package query

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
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
	var end reading.Second // no pane is this late
	for i := range q.Parts {
		end = max(end, q.Parts[i].panes.end())
	}
	if q.summed <= start && q.summed-q.kept > slideSteps { // no second stays
		q.sum.Clear()
		q.summed = q.kept
	}
	steps := slideSteps * freeSteps
	for ; q.kept < min(start, end) && steps > 0; q.kept++ {
		cost := 1
		if q.kept < q.summed {
			cost = freeSteps
		}
		steps -= cost * q.forEachPane(q.kept, func(p sketch.Pane) {
			if q.kept < q.summed {
				q.sum.Subtract(p)
			}
			q.pool.release(p)
		})
	}
	if q.kept >= end {
		q.kept = start
	}
	for i := range q.Parts {
		q.Parts[i].panes.forget(q.kept)
	}
	q.summed = max(q.summed, q.kept)
	if q.kept < start || !q.Answers() {
		return q.kept == start
	}
	for ; q.summed < min(q.end, end) && steps > 0; q.summed++ {
		steps -= freeSteps * q.forEachPane(q.summed, q.sum.Add)
	}
	if q.summed >= end {
		q.summed = q.end
	}
	return q.summed == q.end
}

// forEachPane visits the panes of a second. It returns 1 if there are any, and otherwise 0.
func (q *State) forEachPane(s reading.Second, visit func(sketch.Pane)) (found int) {
	for i := range q.Parts {
		if p := q.Parts[i].panes.at(s); p.Size() > 0 {
			visit(p)
			found = 1
		}
	}
	return found
}
