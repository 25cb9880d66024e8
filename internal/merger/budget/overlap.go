package budget

import (
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// Queries that fit can need more memory for some seconds: after a start they hold the windows that were missed, and while two layouts
// run they are held twice. Neither should cost an answer. So at those times the budget lends extra memory, which only such queries can
// have. If that is not enough, a query's copy in the older layout is emptied once the newer one answers it.

// Lend sets how many bytes beyond their own the queries may take at such times.
func (s *Scheduler) Lend(bytes int) { s.mostLent = bytes }

// updateLoan decides how much is lent now. After a start it lends nothing if the queries would not fit once they had caught up. The
// fixed bytes of a second layout's queries come out of the same spare memory, and so reduce the loan.
func (s *Scheduler) updateLoan(now reading.Second) {
	if s.copies > 0 {
		s.unsettled = now
	}
	s.catchingUp = s.unsettled != 0 && now < s.unsettled+NewcomerSeconds && !s.overflowed
	lent := 0
	if s.copies > 0 || s.catchingUp {
		lent = max(0, s.mostLent-s.fixedOfCopies)
	}
	s.unreserved.Add(int64(lent - s.lent))
	s.lent = lent
}

// Cramped reports whether the last plan had no memory for some query of a newer layout.
func (s *Scheduler) Cramped() bool { return s.cramped }

// HandOver suspends a query's copy in an older layout until it is taken back, and passes its seniority and class to the copy in the newer layout.
func (s *Scheduler) HandOver(older, newer *Account) Decision {
	newer.since, newer.class = min(older.since, newer.since), min(older.class, newer.class)
	s.SetRedundant(newer, false)
	older.redundant, older.handedOver = true, true
	return s.Evict(older)
}

// TakeBack undoes HandOver. The newer copy is nil if it has gone.
func (s *Scheduler) TakeBack(older, newer *Account) {
	older.handedOver, older.origin, older.opened = false, vouched, older.reviewed // it gets its place back as after a start
	s.SetRedundant(older, false)
	if newer != nil {
		s.SetRedundant(newer, true)
	}
}

// HandedOver reports whether a newer layout answers the query in this one's place.
func (a *Account) HandedOver() bool { return a.handedOver }

func (s *Scheduler) mayStandBy(a *Account, shortage answer.Shortage) bool {
	return a.redundant || a.origin != Added && s.catchingUp && shortage == answer.ShortOfMemory
}

// StandsBy reports whether the query is suspended only as the second of two copies, or until others have caught up.
// It may be resumed at any moment, so it gives up no window early.
func (a *Account) StandsBy() bool { return a.standsBy && a.service == answer.Suspended }
