package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A sheet is the saved readings of one second and one block, repeats included.
type sheet struct {
	block packed.Block
	count int
	pages []page

	index *recordSet     // only while resends are asking
	asked reading.Second // the ledger's sealed second when one last did
}

// A page is a parcel, where it lies in its entry.
type page struct {
	parcel   packed.Batch
	statuses []reading.Status // nil if all were saved
}

// accept saves those readings of a parcel whose slots the group owns. Its second is open.
func (l *Ledger) accept(p packed.Batch) []reading.Status {
	var statuses []reading.Status
	second, places, saved := p.Second(), l.holdings.in(p.Block()), p.Len()
	for i := range p.Len() {
		r := p.At(i)
		if h := places[r.Place()]; l.owned(h, second)&reading.SlotOf(r.Vehicle) == 0 || r.Speed() > reading.MaxSpeed {
			if statuses == nil {
				statuses = make([]reading.Status, p.Len())
			}
			statuses[i] = l.refusal(h, second, r)
			saved--
		}
	}
	if saved > 0 {
		if l.accepted = max(l.accepted, second); second == l.noticed {
			l.draft = nil
		}
		s := l.sheet(second, p.Block())
		if s == nil {
			s = &sheet{block: p.Block()}
			l.sheets[second] = append(l.sheets[second], s)
		}
		s.pages = append(s.pages, page{p, statuses})
		s.count += saved
	}
	return statuses
}

// refusal says why the group has nothing to do with a reading.
func (l *Ledger) refusal(h *holding, second reading.Second, r packed.Record) reading.Status {
	switch {
	case r.Speed() > reading.MaxSpeed:
		return reading.Invalid
	case h != nil && h.home && second < l.begun && l.begun != ownership.Forever:
		return reading.Expired // it was a lost epoch's, or one of its borrowers'
	}
	return ownership.NotOwner
}

func (l *Ledger) sheet(second reading.Second, b packed.Block) *sheet {
	for _, s := range l.sheets[second] {
		if s.block == b {
			return s
		}
	}
	return nil
}

// Lookup returns the fate of each reading in a parcel whose second is sealed.
//
// Late is final: the group owned the slot when it sealed the second, and a
// slot is only ever handed over from a second that is not yet sealed.
func (l *Ledger) Lookup(p packed.Batch) []reading.Status {
	second := p.Second()
	switch {
	case second < l.ClusterStart:
		return slices.Repeat([]reading.Status{reading.Late}, p.Len())
	case second < l.Self.First && l.Self.Epoch == 0:
		return slices.Repeat([]reading.Status{ownership.NotOwner}, p.Len()) // the group was added later, so another knows
	case second < max(l.known, l.Horizon()):
		return slices.Repeat([]reading.Status{reading.Expired}, p.Len())
	}
	statuses := make([]reading.Status, p.Len())
	places, saved := l.holdings.in(p.Block()), l.indexOf(l.sheet(second, p.Block()))
	for i := range statuses {
		r := p.At(i)
		if h := places[r.Place()]; l.owned(h, second)&reading.SlotOf(r.Vehicle) == 0 {
			statuses[i] = l.refusal(h, second, r)
		} else if !saved.has(r) {
			statuses[i] = reading.Late
		}
	}
	return statuses
}

const (
	// An index takes more memory than the readings themselves, so it is
	// dropped after indexIdle seals without a question, or to stay under maxIndexed readings.
	indexIdle  = 2
	maxIndexed = 1 << 22
)

func (l *Ledger) indexOf(s *sheet) *recordSet {
	if s == nil {
		return &recordSet{}
	}
	if s.index == nil {
		indexed := s.count
		for _, other := range l.asked {
			indexed += other.count
		}
		if indexed > maxIndexed {
			l.dropIndexes(ownership.Forever)
		}
		s.index = &recordSet{}
		s.index.fill(s, l.Salt)
		l.asked = append(l.asked, s)
	}
	s.asked = l.sealed
	return s.index
}

// dropIndexes drops those that were last used before a second.
func (l *Ledger) dropIndexes(before reading.Second) {
	l.asked = slices.DeleteFunc(l.asked, func(s *sheet) bool {
		if s.asked < before {
			s.index = nil
		}
		return s.index == nil
	})
}
