package query

import (
	"iter"
	"sync"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// One call of Slide may add slideSteps steps to the sum or take them from it, or free freeSteps times as many.
const slideSteps, freeSteps = 4, 16

// keepsSum reports whether the query has a running sum. A window of a few long steps is summed for each answer instead, since the sum would be larger than its panes.
func (q *State) keepsSum() bool {
	const fewSteps = 120
	return q.step == 1 || reading.Second(q.Window) > fewSteps*q.step
}

var sums = sync.Pool{New: func() any { return new(sketch.Window) }}

// withSum calls use with the sum of the next window, which Slide must have reached.
func (q *State) withSum(use func(*sketch.Window)) {
	if q.keepsSum() {
		q.dropAhead()
		use(&q.sum)
		return
	}
	sum := sums.Get().(*sketch.Window)
	for _, pane := range q.Local().panes.Between(q.Start(), q.end) {
		pane.Prefetch()
	}
	for _, pane := range q.counted(q.Start(), q.end) {
		sum.Add(pane)
	}
	use(sum)
	const usualSize = 32 << 10 // a larger one would be slow to clear for everyone after
	if sum.Size() <= usualSize {
		sum.Clear()
		sums.Put(sum)
	}
}

// Slide moves the sum a few steps towards the next window, and reports whether it is there.
//
// From then on each pane of that window is added as it comes. So a query whose window moves
// by an hour at a time does no more in any second than one that is refreshed every second.
func (q *State) Slide() bool {
	start := q.Start()
	if q.kept == start && (q.summed == q.end || !q.Answers()) || q.done {
		return true
	}
	if !q.keepsSum() {
		q.keepFrom(start)
		q.summed = q.end
		return true
	}
	var end reading.Second // from here on, neither kept nor summed meets a pane
	for i := range q.Parts {
		p := &q.Parts[i]
		if p.panes.Len() > 0 {
			end = max(end, p.panes.End()+q.heldBefore)
		}
		if p.delayed != nil && len(p.delayed.filed) > 0 {
			end = max(end, p.delayed.filed[len(p.delayed.filed)-1].second+p.delayed.heldBefore()+1)
		}
	}
	if q.summed <= start && q.summed-q.kept > slideSteps && (q.open == nil || q.open.drained()) { // no second stays
		q.sum.Clear()
		q.summed, q.ahead = q.kept, sketch.Pane{}
	}
	steps := slideSteps * freeSteps
	for q.kept < min(start, end) && steps > 0 {
		steps -= q.leave()
	}
	if q.kept >= end {
		q.kept = start
	}
	q.summed = max(q.summed, q.kept)
	if q.kept < start || !q.Answers() {
		return q.kept == start
	}
	for ; q.summed < min(q.end, end) && steps > 0; q.summed += q.step {
		steps -= q.enter()
	}
	if q.summed >= end {
		q.summed = q.end
	}
	return q.summed == q.end
}

// leave takes the step at kept out of the sum. It returns the work that this took.
func (q *State) leave() (steps int) {
	for _, pane := range q.counted(q.kept, min(q.kept+q.step, q.summed)) {
		q.sum.Subtract(pane)
		steps = freeSteps
	}
	return max(steps, min(q.keepFrom(q.kept+q.step), 1))
}

// keepFrom moves kept on, and lets go of the panes that are held no longer. It returns their number.
func (q *State) keepFrom(kept reading.Second) (freed int) {
	for i := range q.Parts {
		freed += q.forget(&q.Parts[i], kept-q.heldBefore)
		q.Parts[i].delayed.dropFiled(kept, q.step)
	}
	q.kept = kept
	return freed
}

func (q *State) forget(p *Part, before reading.Second) (freed int) {
	if q.pool != nil {
		for _, pane := range p.panes.Between(0, before) {
			q.pool.release(pane)
		}
	}
	had := p.panes.Len()
	p.panes.Forget(before)
	p.panes.Trim(int(q.width()/q.step) + 1)
	return had - p.panes.Len()
}

// enter adds to the sum what a window gains when its end moves a step on from summed. It returns the work that this took.
func (q *State) enter() (steps int) {
	for _, pane := range q.counted(max(q.summed, q.kept), q.summed+q.step) {
		q.sum.Add(pane)
		steps = freeSteps
	}
	return steps
}

// Fill counts the panes of some needed seconds of which nothing is counted yet. They may be borrowed, and should come in order.
func (q *State) Fill(p *Part, from, to reading.Second, panes iter.Seq2[reading.Second, sketch.Pane]) {
	packing := q.packs()
	for s, pane := range panes {
		if !packing || !pane.Packable() {
			pane = pane.Clone()
		}
		p.panes.Set(s, q.pool.hold(pane), packing)
	}
	if q.keepsSum() {
		q.sum.AddAll(p.panes.Between(max(from, q.kept), min(to, q.summed)))
	}
}
