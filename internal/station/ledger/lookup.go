package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Few readings are sent again after their seal, and the log has all of them on disk until the resend horizon.
// So a second is soon evicted from memory, and a lookup then searches the log (search.go).

// Lookup returns the status of each reading in a batch whose second is sealed.
// It reports false if that second is evicted, unless it is given a search that has included the batch and has run.
//
// Late is final: the group owned the slot when it sealed the second, and a
// slot is only ever transferred from a second that is not yet sealed.
func (l *Ledger) Lookup(b packed.Batch, search *Search) ([]reading.Status, bool) {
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
	if l.Evicted(second) {
		if search == nil {
			return nil, false
		}
		s = &search.seconds[second].found
	}
	statuses := make([]reading.Status, b.Len())
	places := l.holdings.in(b.Block())
	saved := l.indexOf(s.find(b.Block()))
	for i := range statuses {
		r := b.At(i)
		if h := places[r.Place()]; l.owned(h, second)&reading.SlotOf(r.Vehicle) == 0 {
			statuses[i] = l.refusal(h, second, r)
		} else if !saved.has(r) {
			statuses[i] = reading.Late
		}
	}
	return statuses, true
}

func (l *Ledger) indexOf(s *savedBlock) *recordSet {
	if s == nil {
		return &recordSet{}
	}
	if s.index == nil {
		s.index = &recordSet{}
		s.index.fill(s, l.Salt)
		s.batches = nil
	}
	return s.index
}

// evictOld is called after a seal. The newest sealed second stays, since most late readings are of that one.
func (l *Ledger) evictOld() {
	l.evictedBefore = l.sealed - l.OlderInMemory
	for second, s := range l.saved {
		if second < l.Horizon() {
			delete(l.saved, second)
		} else if second < l.evictedBefore {
			s.blocks = nil
			s.evicted = len(s.entries) > 0
		}
	}
}
