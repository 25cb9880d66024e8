package budget

import (
	"sync/atomic"

	"github.com/gridline/gridline/internal/model/answer"
)

// memory is a query's bytes.
type memory struct {
	held     int // held now, not counting fixed
	needed   int // to be held when its window is full, if the traffic stays as it is
	lasting  int // needed, without the windows that it is behind with, as of when it was last served
	reserved int // set aside for it, so that no other query can take them
	indexes  int // the part of needed that is for indexes
	fixed    int // held even while it is suspended
	room     *room
}

// Large reports whether the query's area has thousands of edges.
func (m *memory) Large() bool { return m.fixed > 256<<10 }

// Weighed notes the bytes that the query's readings take now, and would take with exactly one full window.
func (a *Account) Weighed(held, whenFull int) {
	a.held, a.needed = held, a.indexes+max(held, whenFull)
	if a.service != answer.Suspended {
		a.lasting = a.indexes + whenFull
	}
}

// NeedIndexes replaces the bytes that the query needs whatever the traffic, and reports whether a query that is served has room for more
// of them. After false it must not build them, and must be evicted.
func (a *Account) NeedIndexes(bytes int) bool {
	more := bytes - a.indexes
	a.indexes, a.needed = bytes, a.needed+more
	return more <= 0 || a.service == answer.Suspended || a.Reserve(bytes)
}

// Booked returns the query's part of what Scheduler.Room says is used.
func (a *Account) Booked() int {
	if !a.booked.served {
		return a.booked.fixed
	}
	return a.booked.fixed + a.booked.bytes
}

// Held returns the bytes that the query holds now, not counting its fixed bytes.
func (m *memory) Held() int { return m.held }

// room is the bytes that no query has reserved. Queries take from it in parallel.
type room struct {
	atomic.Int64
	floor int64 // the last bytes are kept for established queries that grow only a little
}

func (r *room) take(bytes int64, steady bool) bool {
	if left := r.Add(-bytes); left < 0 || !steady && left < r.floor {
		r.Add(bytes)
		return false
	}
	return true
}

// Reserve makes sure that the query has reserved what it held when it was last weighed, plus more bytes, and reports whether it has.
// After false the query must free its memory at once, and be evicted.
func (a *Account) Reserve(more int) bool {
	lacking := a.held + more - a.reserved
	switch {
	case lacking <= 0 || a.room == nil:
	case a.room.take(int64(lacking), a.class == established && a.fixed+a.held+more <= 2*a.usual.bytes):
		a.reserved += lacking
		a.booked.taken += lacking
	default:
		a.needed = max(a.needed, a.held+more)
		return false
	}
	return true
}
