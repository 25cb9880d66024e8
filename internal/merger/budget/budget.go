// Package budget shares a merger's CPU and memory among its queries, so that an expensive one hurts only itself.
//
// It goes by the time that each query was measured to take, and by the bytes that it holds. Once a second the Scheduler
// decides how each is served. The cheapest are prompt. The others are deferred, which delays only themselves. One for which there
// is no room is suspended: it is emptied, its windows become gaps, and it is tried again later.
//
// In between, package build stops a query that takes too long. A query that outgrows the memory reserved for it is suspended
// at once, unless there is enough that nobody has reserved.
//
// Queries that are being served keep their place against newcomers. Otherwise anyone could evict them by
// registering cheaper ones, and after the overload their windows would all have to be filled again. They also keep it against
// queries that have just grown, or anyone could register cheap ones on a quiet road and wait for the traffic.
//
// A merger that has just started does not know which queries it served. Its partner names the large ones, and those get their place back.
// So do all the others, if they fit together.
//
// The package uses these words:
//
//   - A query's work is the time of one core that one second of it takes. A load is work and bytes together.
//   - Room is the load that the merger can carry, and a query has a place if it has been given room.
//   - A query's class is its rank in the competition for room (account.go), and its origin is what is known of its place before the
//     merger started.
//   - Fixed bytes are those that a query holds even while suspended: its definition and compiled area.
//   - The loan here is extra memory that queries may use for a short time (overlap.go). It has nothing to do with loans of slots.
package budget

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Of each second on each core, all queries together may take allSpan, and the prompt queries
	// promptSpan. The rest is for receiving frames, collecting garbage and work on the past.
	allSpan    = 500 * time.Millisecond
	promptSpan = 120 * time.Millisecond
	// A query that takes less than this is always prompt, since deferring it would cost more than building it.
	smallWork = 100 * time.Microsecond
)

// sevenEighths is used in two ways. A query must fit in this part of the room before it gets a better service, so that it does
// not lose that again at once. And a suspended query's last measurement is reduced to this part each second.
func sevenEighths[T ~int | ~int64](amount T) T { return amount / 8 * 7 }

// A Scheduler decides how each query of a merger is served.
type Scheduler struct {
	ledger
	promptWork  time.Duration // that all prompt queries may take
	overflowed  bool          // the queries that were in the view at the start have not all fitted, so some had no place before
	established []uint64      // the keys of the large queries that have been served for a while
	aside       int           // bytes; see SetAside
	short       bool          // the last plan left some query without room

	unsettled      reading.Second // when it last admitted queries that are older than itself, or ran two layouts
	catchingUp     bool           // unsettled is recent, and the queries from before the start fit together
	cramped        bool           // see Cramped
	mostLent, lent int            // bytes; see overlap.go
}

// A Decision is a change in how a query is served. The merger must then empty a query that was suspended, and backfill a query that was resumed.
type Decision struct {
	*Account
	Was answer.Service
}

// New returns a scheduler that shares out the given cores and bytes among queries.
func New(cores float64, bytes int) *Scheduler {
	onAllCores := func(span time.Duration) time.Duration { return time.Duration(cores * float64(span)) }
	s := &Scheduler{promptWork: onAllCores(promptSpan)}
	s.capacity = load{onAllCores(allSpan), sevenEighths(bytes)}
	s.unreserved.Store(int64(bytes))
	s.unreserved.floor = int64(bytes-sevenEighths(bytes)) / 2
	return s
}

// Admit decides which new accounts fit in the room that is left. Each gets a decision.
// They are redundant if the merger also runs an older layout than theirs.
func (s *Scheduler) Admit(now reading.Second, queries []Review, redundant bool) (decisions []Decision) {
	for _, q := range queries {
		q.room, q.redundant = &s.unreserved, redundant
		s.enter(q.Account, false)
		if q.claim() != Added {
			s.unsettled = now
		}
	}
	s.updateLoan(now)
	used := s.used()
	for _, q := range s.ranked(queries) {
		service, shortage := answer.Prompt, s.place(&used, q, newcomer)
		if shortage != answer.NoShortage {
			service = answer.Suspended
		} else if q.Large() { // it would overrun until its indexes are built
			service, q.guessed = answer.Deferred, true
		}
		decisions = append(decisions, s.decide(now, q.Account, service, shortage))
	}
	return decisions
}

// SetRedundant says that an older layout than a query's has come to the merger, or has left it.
func (s *Scheduler) SetRedundant(a *Account, redundant bool) {
	a.redundant = redundant
	s.amend(a, a.booked.inherited)
}

// SetAside says how many bytes the rows of deleted queries and the open readings take. They count like the fixed bytes of the others.
func (s *Scheduler) SetAside(bytes int) {
	s.unreserved.Add(int64(s.aside - bytes))
	s.fixed, s.aside = s.fixed+bytes-s.aside, bytes
}

// Close gives back the room of a query that is gone.
func (s *Scheduler) Close(a *Account) { s.add(a, -1) }

// Evict suspends a query for which Reserve has found no room.
func (s *Scheduler) Evict(a *Account) Decision {
	return s.decide(0, a, answer.Suspended, answer.ShortOfMemory)
}

// Overran puts a served query behind the others, after a build of one second has given up on it.
func (s *Scheduler) Overran(a *Account, after time.Duration) {
	a.overran(after)
	s.decide(0, a, answer.Deferred, answer.NoShortage)
}

// decide sets a query's service, and updates its class and the ledger to match. Every change of service goes through it.
func (s *Scheduler) decide(now reading.Second, a *Account, service answer.Service, shortage answer.Shortage) Decision {
	d := Decision{a, a.service}
	a.service = service
	switch {
	case service == answer.Suspended:
		a.class, a.shortage, a.standsBy = suspended, shortage, s.mayStandBy(a, shortage)
		a.reserved = max(a.reserved, a.needed)
	case d.Was == answer.Suspended:
		a.class, a.since = newcomer, now
	}
	s.amend(a, a.booked.inherited)
	return d
}

// Watches reports whether a query takes so much that it must be in every plan.
func (s *Scheduler) Watches(a *Account) bool {
	return a.service == answer.Deferred || a.StandsBy() || a.work > smallWork/4 || !s.isSmall(a.demand())
}

// Plan decides afresh how some queries are served, and returns the changes. It is called once a second, with every query that Watches
// names, and any others. Queries that are left out keep their place ahead of the rest of their class.
//
// If everything fits, served queries simply stay. Otherwise the queries are ranked, and given room greedily in that order. Then the
// costliest of those that have room are deferred, until the prompt ones fit in their time.
func (s *Scheduler) Plan(now reading.Second, queries []Review) (decisions []Decision) {
	s.established = nil
	for _, q := range queries {
		q.update(now, s.short)
		s.amend(q.Account, q.claim() != Added)
		if q.service != answer.Suspended && q.since <= now-NewcomerSeconds && !q.Done && !s.isSmall(q.demand()) {
			s.established = append(s.established, q.key)
		}
	}
	// overflowed is remembered, because the needs of the queries that are then suspended are soon underestimated.
	s.overflowed = s.inheritedQueries > 0 && (s.overflowed || s.inherited.plus(load{bytes: s.fixed}).exceeds(s.capacity))
	s.updateLoan(now)

	crowded := s.used().exceeds(s.capacity.roomIn(s.capacity))
	settled := s.served // the load of the queries that need not compete for their place
	var competing []Review
	kept := make([]*Account, 0, len(queries))
	for _, q := range queries {
		switch {
		case q.Done || q.handedOver:
		case q.unsure():
			competing = append(competing, q)
		case crowded:
			competing = append(competing, q)
			settled[q.class] = settled[q.class].plus(q.booked.times(-1))
		default:
			kept = append(kept, q.Account)
		}
	}
	s.short, s.cramped = false, false
	used, next := load{bytes: s.fixed}, established
	settle := func(through class) {
		for ; next <= through; next++ {
			used = used.plus(settled[next])
		}
	}
	if !crowded {
		settle(finished)
	}
	for _, q := range s.ranked(competing) {
		settle(q.class)
		shortage := s.place(&used, q, q.class)
		if shortage == answer.NoShortage {
			kept = append(kept, q.Account)
			continue
		}
		s.short, q.standsBy = true, s.mayStandBy(q.Account, shortage)
		s.cramped = s.cramped || q.redundant && shortage == answer.ShortOfMemory
		if q.service != answer.Suspended || shortage != q.shortage {
			decisions = append(decisions, s.decide(now, q.Account, answer.Suspended, shortage))
		}
	}
	settle(finished)
	promptUpTo := s.promptLimit(used.work, kept)
	for _, a := range kept {
		service := answer.Deferred
		if a.work <= sevenEighths(promptUpTo) && !a.guessed || a.work <= promptUpTo && a.service == answer.Prompt {
			service = answer.Prompt
		}
		if service != a.service {
			decisions = append(decisions, s.decide(now, a, service, answer.NoShortage))
		}
	}
	return decisions
}

// Established returns the keys of the large queries that had been served for a while at the last plan.
func (s *Scheduler) Established() []uint64 { return s.established }

// ranked sorts queries by class, and then the cheapest first. Among queries that have grown, the oldest come first.
func (s *Scheduler) ranked(queries []Review) []Review {
	rank := func(q Review) float64 {
		if q.class == grown {
			return float64(q.key)
		}
		d := q.demand()
		return max(float64(d.work)/float64(s.capacity.work), float64(d.bytes)/float64(s.capacity.bytes))
	}
	slices.SortFunc(queries, func(a, b Review) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(rank(a), rank(b))) })
	return queries
}

// place adds a query's demand to used if it fits, and otherwise returns which resource is short. How much of the capacity a query may
// fill depends on its class and origin: a large query that is not established must leave room for small ones, and a suspended one must
// fit with a margin, so that it is not suspended again at once.
func (s *Scheduler) place(used *load, q Review, c class) answer.Shortage {
	d, room, most := q.demand(), s.capacity, limits.MaxWork
	if c != established {
		room = d.roomIn(room)
	}
	if c == suspended || c == returning && q.service == answer.Suspended {
		room, most = load{sevenEighths(room.work), sevenEighths(room.bytes)}, sevenEighths(most)
	}
	switch claim := q.claim(); {
	case q.redundant && s.lent > 0:
		room.bytes = max(room.bytes, sevenEighths(s.capacity.bytes+s.lent))
	case claim == Added:
	case claim == vouched || claim == Old && !s.overflowed: // Before the start it may have grown into the room that is kept for small queries.
		room = s.capacity
		if !s.overflowed {
			room.bytes += s.lent
		}
	default: // Or it had its place first, and they have then filled that room.
		room = room.plus(s.inheritedSmall)
		room = load{min(room.work, s.capacity.work), min(room.bytes, s.capacity.bytes)}
	}
	switch after := used.plus(d); {
	case after.bytes > room.bytes:
		return answer.ShortOfMemory
	case q.work > most || d.work > 0 && after.work > room.work:
		return answer.ShortOfCPU
	default:
		*used = after
		return answer.NoShortage
	}
}

// promptLimit returns the most work that one of some served queries may take and still be prompt, given the work of all queries. The
// costliest are left out until the rest fit in the prompt queries' time.
func (s *Scheduler) promptLimit(all time.Duration, served []*Account) time.Duration {
	limit := limits.HeavyWork
	if all <= s.promptWork {
		return limit
	}
	works := make([]time.Duration, len(served))
	for i, a := range served {
		works[i] = a.demand().work
	}
	slices.Sort(works)
	for i := len(works) - 1; i >= 0 && all > s.promptWork; i-- {
		all, limit = all-works[i], min(max(works[i]-1, smallWork), limit)
	}
	return limit
}

// Room says what is left for new queries.
func (s *Scheduler) Room() wire.MergerRoom {
	used := s.used()
	return wire.MergerRoom{Memory: s.capacity.bytes, MemoryUsed: used.bytes, ShortOfCPU: used.work > sevenEighths(s.capacity.work)}
}

// Cores returns the measured work of the queries that are served, and the capacity for it.
func (s *Scheduler) Cores() (used, capacity float64) {
	return s.used().work.Seconds(), s.capacity.work.Seconds()
}

// Queries returns how many queries have a service.
func (s *Scheduler) Queries(service answer.Service) int { return s.services[service] }
