package query

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// EmptySize is about the memory of a query without its area and its panes. It includes its entries in the view and in the merger's tables.
const EmptySize = 600 + int(unsafe.Sizeof(State{}))

// openAccount returns the account of a query that is being admitted. It starts suspended.
func (q *State) openAccount() Account {
	a := Account{Service: answer.Suspended, Newcomer: true, Fixed: EmptySize}
	a.Fixed += area.Size(q.Area) + q.Compiled.Size() + q.Footprint.Size()
	a.indexes = q.Compiled.Cover.IndexSize()
	a.Needed, a.Reserved = a.indexes, a.indexes
	return a
}

// Weigh brings the account's Held and Needed up to date. Mergers keep within their limit by these, so it must leave out nothing large.
func (q *State) Weigh() {
	rest, panes, seconds := q.sum.Size(), 0, 0
	for b := range q.bins.all {
		if len(b.panes) > 0 {
			rest += b.panes[0].Size() // their sum; the few after it are mostly in the window too
		}
	}
	for p := range q.busyParts {
		lists, bytes, n := p.panes.size()
		rest += lists
		panes += q.pool.shareOf(bytes)
		rest += p.observed.size()
		seconds = max(seconds, n)
	}
	rest += (len(q.Parts) - 1) * int(unsafe.Sizeof(Part{}))
	a := &q.Account
	a.Held = rest + panes
	a.Needed = a.indexes + rest + max(panes, panes*(q.Window+int(q.Delay))/max(seconds, 1))
}

// Backlog is the bytes that a standing query takes in the lists of the pending seconds while it waits for a window that has ended.
func (q *State) Backlog(now reading.Second) int {
	if q.Once || q.done {
		return 0
	}
	return int(max(0, now-max(q.end+q.Delay, q.Account.Since))) * int(unsafe.Sizeof(q))
}

// Grows reports whether the window's sum would need more memory for one of some panes.
func (q *State) Grows(panes ...sketch.Pane) bool {
	return slices.ContainsFunc(panes, func(p sketch.Pane) bool { return p.Size() > 0 && q.sum.Growth(p) > 0 })
}

// Room is the bytes that no query has reserved. Queries take from it in parallel.
type Room struct {
	atomic.Int64
	Floor int64 // what is left to the small steps of steady queries
}

func (r *Room) take(bytes int64, steady bool) bool {
	if left := r.Add(-bytes); left < 0 || !steady && left < r.Floor {
		r.Add(bytes)
		return false
	}
	return true
}

// Reserve makes sure that the query has reserved what it held when it was last weighed, and some more.
// If there is no room for that, the query has outgrown the memory, and is finished at once.
func (q *State) Reserve(more int) bool {
	a := &q.Account
	lacking := int64(a.Held + more - a.Reserved)
	steady := !a.Newcomer && !a.Grown && a.Fixed+a.Held+more <= 2*a.usualBytes
	switch {
	case lacking <= 0 || a.Room == nil:
	case a.Room.take(lacking, steady):
		a.Reserved += int(lacking)
	default:
		a.Needed = max(a.Needed, a.Held+more)
		q.Outgrown = true
		q.Finish()
	}
	return !q.Outgrown
}
