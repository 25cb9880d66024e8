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
package budget

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

const (
	// Of each second on each core, all queries together may take allSpan, and the prompt ones promptSpan.
	// The rest is for receiving frames, collecting garbage and work on the past.
	allSpan    = 500 * time.Millisecond
	promptSpan = 120 * time.Millisecond
	// A query that takes less than this is always prompt, since deferring it would cost more than building it.
	smallWork = 100 * time.Microsecond

	// A query is a newcomer until it has been served for this many seconds. One that grows ranks lower for as long.
	newcomerSeconds = query.NewcomerSeconds
)

// sevenEighths is used in two ways. A query must fit in this part of the room before it gets a better service, so that it does
// not lose that again at once. And a suspended query's last measurement is reduced to this part each second.
func sevenEighths[T ~int | ~int64](amount T) T { return amount / 8 * 7 }

// A load is an amount of each resource that queries use.
type load struct {
	work  time.Duration // of one core, each second
	bytes int
}

func (l load) plus(other load) load { return load{l.work + other.work, l.bytes + other.bytes} }

// demand is what a query takes if it is served. A one-off question's work is all on the past, which gets only what is left.
func demand(q *query.State) load {
	if q.Once {
		return load{0, q.Account.Reserved}
	}
	return load{q.Account.Work, q.Account.Reserved}
}

// A Scheduler decides how each query of a merger is served.
type Scheduler struct {
	workers        int
	capacity, used load
	promptWork     time.Duration // that all prompt queries may take
	promptUpTo     time.Duration // the Work of the most expensive query for which that leaves room
	unreserved     query.Room
	inheritedSmall load     // of the small queries that were in the view at the start
	overflowed     bool     // the queries that were in the view at the start have not all fitted, so some had no place before
	established    []uint64 // the keys of the large queries in that class
	short          bool     // the last plan left some query without room
}

// A Decision changes how a query is served.
type Decision struct {
	Query    *query.State
	Service  answer.Service
	Shortage answer.Shortage
}

// New returns a scheduler for so many cores, and so many bytes for queries.
func New(cores float64, bytes int) *Scheduler {
	onAllCores := func(span time.Duration) time.Duration { return time.Duration(cores * float64(span)) }
	s := &Scheduler{workers: int(cores), capacity: load{onAllCores(allSpan), sevenEighths(bytes)}, promptWork: onAllCores(promptSpan), promptUpTo: limits.HeavyWork}
	s.unreserved.Store(int64(bytes))
	s.unreserved.Floor = int64(bytes-sevenEighths(bytes)) / 2
	return s
}

// Admit decides which new queries fit in the room that is left. They must all start out suspended, and each gets a decision.
func (s *Scheduler) Admit(queries []*query.State) (decisions []Decision) {
	before := s.used.bytes
	for _, q := range queries {
		s.used.bytes += q.Account.Fixed
		q.Account.Room = &s.unreserved
	}
	for _, r := range s.ranked(queries, 0) {
		d := Decision{Query: r.query, Shortage: s.place(r.query, newcomer)}
		if d.Shortage != answer.NoShortage {
			d.Service = answer.Suspended
		} else if a := &r.query.Account; a.Large() { // it would overrun until its indexes are built
			d.Service, a.Doubtful = answer.Deferred, true
		}
		decisions = append(decisions, d)
	}
	s.unreserved.Add(int64(before - s.used.bytes))
	return decisions
}

// Plan decides afresh how every query is served. It is called once a second.
func (s *Scheduler) Plan(second reading.Second, queries []*query.State) (decisions []Decision) {
	var fixed, served load
	var unsure, kept []*query.State
	accounts := parallel.Map(s.workers, queries, func(q *query.State) summary { return update(q, second, s.short) })
	s.weighInherited(accounts)
	s.established = nil
	for i, a := range accounts {
		if a.established && !(limits.Small(a.bytes, s.capacity.bytes) && limits.Small(a.work, s.capacity.work)) {
			s.established = append(s.established, queries[i].Key)
		}
		switch fixed.bytes += a.fixed; {
		case a.unsure:
			unsure = append(unsure, queries[i])
		case !a.done:
			served = served.plus(a.load)
			kept = append(kept, queries[i])
		}
	}
	s.used = fixed.plus(served)
	if s.used.work > limits.RoomFor(s.capacity.work, s.capacity.work) || s.used.bytes > limits.RoomFor(s.capacity.bytes, s.capacity.bytes) {
		s.used, unsure, kept = fixed, append(unsure, kept...), nil
	}
	s.short = false
	for _, r := range s.ranked(unsure, second-newcomerSeconds) {
		q, shortage := r.query, s.place(r.query, r.class)
		if shortage == answer.NoShortage {
			kept = append(kept, q)
			continue
		}
		s.short = true
		if !q.Suspended() || shortage != q.Account.Shortage {
			decisions = append(decisions, Decision{q, answer.Suspended, shortage})
		}
	}
	s.unreserved.Store(int64(s.capacity.bytes/7*8 - s.used.bytes))
	s.promptUpTo = s.promptLimit(kept)
	for i, service := range parallel.Map(s.workers, kept, s.serviceOf) {
		if service != unchanged {
			decisions = append(decisions, Decision{Query: kept[i], Service: service})
		}
	}
	return decisions
}

// weighInherited adds up the queries that were in the view at the start.
func (s *Scheduler) weighInherited(accounts []summary) {
	all, some := load{}, false
	s.inheritedSmall = load{}
	for _, a := range accounts {
		if all.bytes += a.fixed; !a.inherited {
			continue
		}
		all, some = all.plus(a.load), true
		if !a.suspended && limits.Small(a.bytes, s.capacity.bytes) {
			s.inheritedSmall.bytes += a.fixed + a.bytes
		}
		if !a.suspended && limits.Small(a.work, s.capacity.work) {
			s.inheritedSmall.work += a.work
		}
	}
	// This is remembered, because the needs of those that are then suspended are soon underestimated.
	s.overflowed = some && (s.overflowed || all.bytes > s.capacity.bytes || all.work > s.capacity.work)
}

// Established returns the keys of the large queries that had been served for a while at the last plan.
func (s *Scheduler) Established() []uint64 { return s.established }

// A summary is what Plan needs of each query's account.
type summary struct {
	load
	fixed        int
	done, unsure bool // an unsure query may get no room even if the merger has some

	inherited, established, suspended bool
}

// update brings a query's account up to date. A suspended query cannot be measured, and the traffic may
// have fallen. So it is taken to need less and less, until it fits and is tried again.
func update(q *query.State, second reading.Second, short bool) summary {
	a := &q.Account
	if q.Suspended() {
		a.Assume(sevenEighths(a.Work))
		a.Reserved = max(a.Needed, sevenEighths(a.Reserved))
	} else {
		a.Sample()
		a.Reserved = max(a.Needed+q.Backlog(second), a.Reserved/2)
	}
	a.NoteGrowth(second)
	// One that grew after it was established does not become so again while others lack room, or it would then take theirs.
	if short && a.Grown && a.Grew > a.Since+newcomerSeconds {
		a.Grew = max(a.Grew, second-newcomerSeconds+1)
	}
	a.Grown = a.Grew > second-newcomerSeconds
	a.Inherited = max(0, a.Inherited-1)
	a.Newcomer = q.Suspended() || a.Since > second-newcomerSeconds
	return summary{
		load: demand(q), fixed: a.Fixed, done: q.Done(), unsure: !q.Done() && (q.Suspended() || a.Work > limits.MaxWork),
		inherited: a.Inherited > 0 && !a.Redundant, established: !a.Newcomer && !q.Done(), suspended: q.Suspended(),
	}
}

// A class says which queries get room first.
type class int

const (
	established class = iota // served for a while, at a steady cost
	grown                    // served for a while, but it has just become more expensive
	returning                // new to a merger that has just started, but established at its partner
	newcomer                 // served for less than newcomerSeconds
	redundant                // an older layout on this merger answers it too
	suspended
)

type ranked struct {
	query *query.State
	class class
	share float64 // of the resource that it takes most of
}

// ranked orders queries by class, and then the cheapest first. Of those that have grown since a second, the oldest come first.
func (s *Scheduler) ranked(queries []*query.State, since reading.Second) []ranked {
	order := make([]ranked, len(queries))
	for i, q := range queries {
		d := demand(q)
		r := ranked{query: q, share: max(float64(d.work)/float64(s.capacity.work), float64(d.bytes)/float64(s.capacity.bytes))}
		switch {
		case q.Account.Newcomer && q.Account.Returning():
			r.class = returning
		case q.Suspended():
			r.class = suspended
		case q.Account.Redundant:
			r.class = redundant
		case q.Account.Newcomer:
			r.class = newcomer
		case q.Account.Grew > since:
			r.class, r.share = grown, float64(q.Key)
		}
		order[i] = r
	}
	slices.SortFunc(order, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.share, b.share)) })
	return order
}

// place adds a query to what is used, or returns what there is too little of.
func (s *Scheduler) place(q *query.State, c class) answer.Shortage {
	d, room, most := demand(q), s.capacity, limits.MaxWork
	if c != established {
		room = load{limits.RoomFor(d.work, room.work), limits.RoomFor(d.bytes, room.bytes)}
	}
	if c == suspended || c == returning && q.Suspended() {
		room, most = load{sevenEighths(room.work), sevenEighths(room.bytes)}, sevenEighths(most)
	}
	switch a := &q.Account; {
	case a.Inherited == 0 || a.Redundant:
	case a.Returning() || a.Old && !s.overflowed: // Before the start it may have grown into the room that is kept for small queries.
		room = s.capacity
	default: // Or it had its place first, and they have then filled that room.
		room = room.plus(s.inheritedSmall)
		room = load{min(room.work, s.capacity.work), min(room.bytes, s.capacity.bytes)}
	}
	switch after := s.used.plus(d); {
	case after.bytes > room.bytes:
		return answer.ShortOfMemory
	case q.Account.Work > most || d.work > 0 && after.work > room.work:
		return answer.ShortOfCPU
	default:
		s.used = after
		return answer.NoShortage
	}
}

// promptLimit returns the most Work that a query may have and still be prompt. The cheapest are chosen until their time is used up.
func (s *Scheduler) promptLimit(served []*query.State) time.Duration {
	if s.used.work <= s.promptWork {
		return limits.HeavyWork
	}
	works := parallel.Map(s.workers, served, func(q *query.State) time.Duration { return demand(q).work })
	slices.Sort(works)
	left := s.promptWork
	for _, work := range works {
		if left -= work; left < 0 {
			return min(max(work-1, smallWork), limits.HeavyWork)
		}
	}
	return limits.HeavyWork
}

// unchanged can borrow the value of Suspended, which serviceOf never chooses.
const unchanged = answer.Suspended

// serviceOf returns the service for a query that there is room for, or unchanged.
func (s *Scheduler) serviceOf(q *query.State) answer.Service {
	a := &q.Account
	service := answer.Deferred
	if a.Work <= sevenEighths(s.promptUpTo) && !a.Doubtful || a.Work <= s.promptUpTo && a.Service == answer.Prompt {
		service = answer.Prompt
	}
	if service == a.Service {
		return unchanged
	}
	return service
}

// Room says what is left for new queries.
func (s *Scheduler) Room() wire.MergerRoom {
	return wire.MergerRoom{Memory: s.capacity.bytes, MemoryUsed: s.used.bytes, ShortOfCPU: s.used.work > sevenEighths(s.capacity.work)}
}

// Cores returns the measured work of the queries that are served, and the capacity for it.
func (s *Scheduler) Cores() (used, capacity float64) {
	return s.used.work.Seconds(), s.capacity.work.Seconds()
}
