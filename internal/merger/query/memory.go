package query

import (
	"sync/atomic"
	"unsafe"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/quantile/area"
)

// openAccount returns the account of a query that is being admitted. It starts suspended.
func (q *State) openAccount() Account {
	const overhead = 600 // of its entries in the view and in the merger's tables
	indexes := q.Compiled.Cover.IndexSize()
	fixed := overhead + int(unsafe.Sizeof(*q)) + area.Size(q.Area) + q.Compiled.Size() + q.Footprint.Size()
	return Account{Service: answer.Suspended, Fixed: fixed, Needed: indexes, Reserved: indexes, indexes: indexes}
}

// Weigh brings the account's Held and Needed up to date. Mergers keep within their limit by these, so it must leave out nothing large.
func (q *State) Weigh() {
	rest, panes, seconds := q.sum.Size(), 0, 0
	if len(q.bins.panes) > 0 {
		rest += q.bins.panes[0].Size() // their sum; the few after it are mostly in the window too
	}
	for i := range q.Parts {
		lists, bytes, n := q.Parts[i].panes.size()
		rest += lists
		panes += q.pool.shareOf(bytes)
		seconds = max(seconds, n)
	}
	a := &q.Account
	a.Held = rest + panes
	a.Needed = a.indexes + rest + max(panes, panes*q.Window/max(seconds, 1))
}

// Room is the bytes that no query has reserved. Queries take from it in parallel.
type Room struct{ atomic.Int64 }

// Reserve makes sure that the query has reserved what it held when it was last weighed, and some more.
// If there is no room for that, the query has outgrown the memory, and is finished at once.
func (q *State) Reserve(more int) bool {
	a := &q.Account
	lacking := int64(a.Held + more - a.Reserved)
	switch {
	case lacking <= 0 || a.Room == nil:
	case a.Room.Add(-lacking) >= 0:
		a.Reserved += int(lacking)
	default:
		a.Room.Add(lacking)
		a.Needed = max(a.Needed, a.Held+more)
		q.Outgrown = true
		q.Finish()
	}
	return !q.Outgrown
}
