package budget

import (
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
)

// A load is an amount of each resource that queries use.
type load struct {
	work  time.Duration // of one core, each second
	bytes int
}

func (l load) plus(other load) load { return load{l.work + other.work, l.bytes + other.bytes} }
func (l load) times(n int) load     { return load{l.work * time.Duration(n), l.bytes * n} }
func (l load) exceeds(room load) bool {
	return l.work > room.work || l.bytes > room.bytes
}

// roomIn is limits.RoomFor in each resource.
func (l load) roomIn(capacity load) load {
	return load{limits.RoomFor(l.work, capacity.work), limits.RoomFor(l.bytes, capacity.bytes)}
}

// A ledger is the sums over all accounts. Each account remembers its entry, so that a change to it needs no look at the others.
type ledger struct {
	capacity   load
	unreserved room

	fixed    int
	served   [classes]load
	services [answer.Suspended + 1]int

	copies, fixedOfCopies int // of the queries that are redundant

	// Of the queries that were in the view at the start.
	inheritedQueries          int
	inherited, inheritedSmall load
}

// An entry is what one account has added to the ledger. It is kept so that exactly the same can be subtracted later.
type entry struct {
	load
	fixed      int
	lasting    int
	taken      int // from the unreserved bytes
	class      class
	service    answer.Service
	served     bool
	inherited  bool
	copied     int // the fixed bytes of one that is redundant
	handedOver bool
}

// enter adds an account as it is now.
func (l *ledger) enter(a *Account, inherited bool) {
	a.booked = entry{load: a.demand(), lasting: a.lasting, class: a.class, service: a.service, served: a.class != finished && !a.unsure(), inherited: inherited, handedOver: a.handedOver}
	// No suspension frees a second layout's fixed bytes, so counting them would only stop the layout that answers. Part of them
	// is shared with that layout, and the rest comes out of the room for garbage until a layout is retired.
	if !a.redundant {
		a.booked.fixed, a.booked.taken = a.fixed, a.fixed
	} else {
		a.booked.copied = a.fixed
	}
	if a.booked.served {
		a.booked.taken += a.reserved
	}
	l.add(a, 1)
}

// amend replaces an account's entry.
func (l *ledger) amend(a *Account, inherited bool) {
	l.add(a, -1)
	l.enter(a, inherited)
}

func (l *ledger) add(a *Account, sign int) {
	e := &a.booked
	change := e.times(sign)
	l.unreserved.Add(int64(-sign * e.taken))
	l.fixed += sign * e.fixed
	l.copies, l.fixedOfCopies = l.copies+sign*min(e.copied, 1), l.fixedOfCopies+sign*e.copied
	if !e.handedOver {
		l.services[e.service] += sign
	}
	if e.served {
		l.served[e.class] = l.served[e.class].plus(change)
	}
	if !e.inherited {
		return
	}
	l.inheritedQueries += sign
	l.inherited = l.inherited.plus(load{change.work, sign * e.lasting})
	if e.service != answer.Suspended && limits.Small(e.bytes, l.capacity.bytes) {
		l.inheritedSmall.bytes += sign*e.fixed + change.bytes
	}
	if e.service != answer.Suspended && limits.Small(e.work, l.capacity.work) {
		l.inheritedSmall.work += change.work
	}
}

func (l *ledger) used() load {
	used := load{bytes: l.fixed}
	for _, class := range l.served {
		used = used.plus(class)
	}
	return used
}

func (l *ledger) isSmall(d load) bool {
	return limits.Small(d.bytes, l.capacity.bytes) && limits.Small(d.work, l.capacity.work)
}
