package ledger

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/saved"
)

// Few readings are sent again after their seal, and the log has all of them on disk until the resend horizon.
// So a second is soon evicted from memory, and is loaded from the log if a lookup needs it (search.go).
// Senders that have asked about old seconds go on doing so. Seconds therefore stay until they are older than
// any that was lately asked about, and a stream of resends has the log searched only at its start.

const (
	// They stay until they are so much older, which is more than a sender pauses before it asks about the same second again.
	askedAgainWithin = 10
	// maxCached bounds the readings that stay in memory for that reason, unless one second alone has more.
	maxCached = 1 << 21
)

// Lookup returns the status of each reading in a batch whose second is sealed.
// It reports false if that second is evicted.
//
// Late is final: the group owned the slot when it sealed the second, and a
// slot is only ever transferred from a second that is not yet sealed.
func (l *Ledger) Lookup(b packed.Batch) ([]reading.Status, bool) {
	second := b.Second()
	switch {
	case second < l.ClusterStart:
		return slices.Repeat([]reading.Status{reading.Late}, b.Len()), true
	case second < l.Self.First && l.Self.Epoch == 0:
		return slices.Repeat([]reading.Status{ownership.NotOwner}, b.Len()), true // the group was added later, so another knows
	case second < max(l.known, l.Horizon()):
		return slices.Repeat([]reading.Status{reading.Expired}, b.Len()), true
	}
	s := l.saved[second]
	if s != nil {
		if s.askedAtAge = l.sealed - second; s.evicted {
			return nil, false
		}
	}
	statuses := make([]reading.Status, b.Len())
	places := l.holdings.in(b.Block())
	isSaved := s.inMemory().In(b.Block(), l.Salt)
	for i := range statuses {
		r := b.At(i)
		if h := places[r.Place()]; l.owned(h, second)&reading.SlotOf(r.Vehicle) == 0 {
			statuses[i] = l.refusal(h, second, r)
		} else if !isSaved(r) {
			statuses[i] = reading.Late
		}
	}
	return statuses, true
}

// evictOld is called after a seal. The newest sealed second stays, since most late readings are of that one.
func (l *Ledger) evictOld() {
	maps.DeleteFunc(l.saved, func(second reading.Second, _ *savedSecond) bool { return second < l.Horizon() })
	keep := l.OlderInMemory
	for _, s := range l.saved {
		if s.askedAtAge > l.OlderInMemory {
			keep = max(keep, s.askedAtAge+askedAgainWithin)
		}
	}
	l.evictedBefore = l.sealed - keep
	for second, s := range l.saved {
		if second < l.evictedBefore {
			s.evict()
		}
	}
	l.makeRoom(0)
}

// makeRoom evicts the oldest seconds, until so many more readings fit in maxCached.
func (l *Ledger) makeRoom(readings int) {
	for second := l.sealed - l.OlderInMemory - 1; second >= l.Horizon(); second-- {
		if s := l.saved[second]; s.inMemory().Len() > 0 {
			if readings += s.count; readings > maxCached {
				s.evict()
			}
		}
	}
}

func (s *savedSecond) evict() {
	s.readings = saved.Readings{}
	s.evicted = len(s.entries) > 0
}
