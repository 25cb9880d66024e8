package budget

import (
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An Account is what one query takes, and how it is served. Others report what they have measured, and only this package decides.
// Different accounts may be charged, weighed and reserved for in parallel. The zero Account is prompt, and has all the room that it wants.
type Account struct {
	service  answer.Service
	shortage answer.Shortage // why it is suspended, or was until it has caught up
	class    class
	origin   Origin
	question bool // it is a one-off, whose work is all on the past

	redundant            bool // the merger also runs an older layout, which comes first
	handedOver, standsBy bool // see overlap.go

	meter
	memory

	key              uint64
	opened, reviewed reading.Second
	since            reading.Second // when it was last resumed
	grew             reading.Second // when it last came to need twice its usual work or memory
	usual            load
	booked           entry
}

// A class is a query's rank when there is not room for all: earlier classes get room first.
type class uint8

const (
	established class = iota // served for a while, at a steady cost
	grown                    // served for a while, but it has just become more expensive
	returning                // new to a merger that has just started, but established at its partner
	newcomer                 // served for less than NewcomerSeconds
	redundant                // an older layout on this merger answers it too
	suspended
	finished // it takes no room any more
	classes
)

// An Origin says what is known of whether a query was served before the merger started. Each gives a stronger claim to room than the
// one before.
type Origin uint8

const (
	Added     Origin = iota // it was created after the start, or the start is long past
	Inherited               // it was in the view at the start
	Old                     // and had been there long enough to be established
	vouched                 // and the other merger of the pair has served it for a while
)

const (
	// NewcomerSeconds is how long a query must have been served before it is established. A query that grows ranks lower for as long.
	NewcomerSeconds = 15
	// inheritedSeconds is time enough after a start for the queries to fill their windows, and to become established.
	inheritedSeconds = 300
)

// OriginOf returns the origin of a query, given its age when it is admitted. An initial query was in the view at the merger's start.
func OriginOf(initial bool, ageMS int64) Origin {
	switch {
	case !initial:
		return Added
	case ageMS > NewcomerSeconds*1000:
		return Old
	}
	return Inherited
}

// An Application is what is known of a query before it is served.
type Application struct {
	Key      uint64
	Question bool
	Origin   Origin
	Fixed    int // bytes that it holds even when suspended
	Indexes  int // further bytes that it will need, whatever the traffic
	Estimate int // of all its bytes, which holds until they have been measured
}

// Open returns the account of a query that is being admitted in some second. It starts suspended.
func Open(q Application, now reading.Second) Account {
	return Account{
		service: answer.Suspended, class: suspended, origin: q.Origin, question: q.Question, key: q.Key, opened: now, reviewed: now,
		memory: memory{fixed: q.Fixed, indexes: q.Indexes, needed: q.Indexes, reserved: max(q.Indexes, q.Estimate-q.Fixed)},
	}
}

// Key is the query's.
func (a *Account) Key() uint64 { return a.key }

// Service is how the query is served.
func (a *Account) Service() answer.Service { return a.service }

// Shortage is why the query is suspended, or was, if it has not caught up since.
func (a *Account) Shortage() answer.Shortage { return a.shortage }

// CaughtUp notes that a window was complete.
func (a *Account) CaughtUp() {
	if a.service != answer.Suspended {
		a.shortage = answer.NoShortage
	}
}

// Vouch notes that the other merger of the pair has served the query for a while.
func (a *Account) Vouch() {
	if a.origin != Added {
		a.origin = vouched
	}
}

// Usage returns what the query takes, as it is reported to the gateways.
func (a *Account) Usage() wire.QueryUsage {
	full := a.needed
	if a.service == answer.Suspended {
		full = a.reserved
	}
	return wire.QueryUsage{Key: a.key, Work: a.work, Bytes: a.fixed + a.held, FullBytes: a.fixed + full, Service: a.service, Shortage: a.shortage}
}

// demand is the load of a query if it is served. A one-off query counts with no work, since work on the past gets only the time that
// is left.
func (a *Account) demand() load {
	if a.question {
		return load{0, a.reserved}
	}
	return load{a.work, a.reserved}
}

// A Review is an account, with what only its query knows.
type Review struct {
	*Account
	Backlog int  // bytes that it takes while it waits for a window that has ended
	Done    bool // it has no window left
}

// update brings the account up to date. A suspended query cannot be measured, and the traffic may
// have fallen. So it is taken to need less and less, until it fits and is tried again.
func (r Review) update(now reading.Second, short bool) {
	if r.service == answer.Suspended {
		r.assume(sevenEighths(r.work))
		r.reserved = max(r.needed, sevenEighths(r.reserved))
	} else {
		r.sample()
		r.reserved = max(r.needed+r.Backlog, r.reserved>>max(1, now-r.reviewed))
	}
	r.reviewed = now
	r.noteGrowth(now)
	// A query that grew after it was established does not become established again while others lack room, or it would take their room.
	if short && r.class == grown && r.grew > r.since+NewcomerSeconds {
		r.grew = max(r.grew, now-NewcomerSeconds+1)
	}
	if now >= r.opened+inheritedSeconds {
		r.origin = Added
	}
	r.class = r.classAt(now)
}

func (r Review) classAt(now reading.Second) class {
	isNew := r.service == answer.Suspended || r.since > now-NewcomerSeconds
	switch {
	case r.Done || r.handedOver:
		return finished
	case isNew && r.origin == vouched && !r.redundant:
		return returning
	case r.service == answer.Suspended:
		return suspended
	case r.redundant:
		return redundant
	case isNew:
		return newcomer
	case r.grew > now-NewcomerSeconds:
		return grown
	}
	return established
}

// claim is the query's origin, as far as that gives it any right to room.
func (r Review) claim() Origin {
	if r.redundant {
		return Added
	}
	return r.origin
}

// noteGrowth records the second if the query now needs twice its usual work or memory, and lets the usual figures follow its needs.
func (a *Account) noteGrowth(now reading.Second) {
	const noise = 100 * time.Microsecond
	usual, bytes := &a.usual, a.fixed+a.needed
	grew := a.work > 2*usual.work+noise || bytes > 2*usual.bytes
	if grew {
		a.grew = now
	}
	if grew || 2*a.work+noise < usual.work || 2*bytes < usual.bytes {
		*usual = load{a.work, bytes}
		return
	}
	// Otherwise a query that had crept up to nearly twice its usual needs would double with its next small step.
	const driftSeconds = 16
	usual.work += (a.work - usual.work) / driftSeconds
	usual.bytes += (bytes - usual.bytes) / driftSeconds
}

// unsure reports whether the query must be placed anew even if the merger is not crowded: it is suspended, or takes more work than any
// query may.
func (a *Account) unsure() bool { return a.service == answer.Suspended || a.work > limits.MaxWork }
