package query

import (
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// EmptySize is about the memory of a query without its area and its panes. It includes its entries in the view and in the merger's tables.
const EmptySize = 950 + int(unsafe.Sizeof(State{}))

// fixedSize is what a query holds even when it is suspended.
func (q *State) fixedSize() int {
	return EmptySize + area.Size(q.Area) + q.Compiled.Size() + q.Footprint.Size()
}

// openAccount opens the account of a query that is being admitted.
func (q *State) openAccount(newest reading.Second, initial bool) {
	a := budget.Application{Key: q.Key, Question: q.Once, Indexes: q.Compiled.Cover.IndexSize()}
	a.Fixed = q.fixedSize()
	a.Origin = budget.OriginOf(initial, q.Admitted-q.Created)
	if !initial { // Until it has been measured, it is taken to need what the coordinators allowed for.
		a.Estimate = q.Memory
	}
	q.Account = budget.Open(a, newest)
}

// Weigh brings the account's Held and Needed up to date. Mergers keep within their memory limit by these figures, so nothing large may be left out.
func (q *State) Weigh() {
	rest, lists, panes, steps := q.sum.Size()+q.bins.size(), 0, 0, 0
	for i := range q.Parts {
		p := &q.Parts[i]
		list, bytes := p.panes.Size()
		spare := p.panes.Spare()
		rest += spare
		lists += list + p.observed.size() + p.delayed.size()
		panes += q.pool.shareOf(bytes - spare)
		steps = max(steps, p.panes.Len())
	}
	if q.open != nil {
		rest += q.open.outline.Size()
	}
	rest += (len(q.Parts) - 1) * int(unsafe.Sizeof(Part{}))
	width, seconds := int(q.width()+q.heldBefore), 0
	if counted, some := q.Local().Coverage.Newest(); some && !q.Footprint.Empty() {
		seconds = int(counted.To - q.Oldest())
	}
	// A query that is behind, as after a start, holds more seconds than it will.
	whenFull := lists*width/max(seconds, width) + panes*int(q.width())/max(steps*int(q.step), 1)
	if !q.Owned && q.needsAll() { // The part also keeps the windows that its owner may ask for again, so a new one grows for over a minute.
		kept := width + int(lookBehind(&q.Spec))
		whenFull = max(whenFull, (lists+panes)*kept/max(seconds, width))
	}
	q.Account.Weighed(rest+lists+panes, rest+whenFull)
}

// Backlog is the bytes that a standing query takes in the lists of the spans while it waits for a window that has ended.
func (q *State) Backlog(now reading.Second) int {
	if q.Once || q.done {
		return 0
	}
	return int(max(0, now-max(q.end+q.Delay, reading.SecondOf(q.Admitted)))) * int(unsafe.Sizeof(q))
}

// Grows reports whether the window's sum would need more memory for one of some panes.
func (q *State) Grows(panes ...sketch.Pane) bool {
	return q.keepsSum() && slices.ContainsFunc(panes, func(p sketch.Pane) bool { return p.Size() > 0 && p != q.ahead && q.sum.Growth(p) > 0 })
}

// Reserve makes sure that the budget has granted the query the memory that it held when last weighed, plus more bytes, and reports
// whether it has. If there is no room, the query is marked Outgrown and finished at once.
func (q *State) Reserve(more int) bool {
	if !q.Account.Reserve(more) {
		q.Outgrown = true
		q.Finish()
	}
	return !q.Outgrown
}
