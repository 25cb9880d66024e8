package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A savedBlock is the saved readings of one second and one block, duplicates included.
type savedBlock struct {
	block         packed.Block
	count         int
	hasAttributes bool
	batches       []savedBatch

	index    *recordSet     // only while readings are being looked up
	lastUsed reading.Second // the ledger's sealed second at the last lookup
}

// A savedBatch is a batch that still lies in the memory of its entry.
type savedBatch struct {
	batch    packed.Batch
	statuses []reading.Status // nil if all were saved
}

// accept saves those readings of a batch whose slots the group owns. Its second is open.
func (l *Ledger) accept(b packed.Batch) []reading.Status {
	var statuses []reading.Status
	second := b.Second()
	places := l.holdings.in(b.Block())
	saved := b.Len()
	for i := range b.Len() {
		r := b.At(i)
		if h := places[r.Place()]; l.owned(h, second)&reading.SlotOf(r.Vehicle) == 0 || !r.Valid() {
			if statuses == nil {
				statuses = make([]reading.Status, b.Len())
			}
			statuses[i] = l.refusal(h, second, r)
			saved--
		}
	}
	if saved > 0 {
		l.accepted = max(l.accepted, second)
		if second == l.intent {
			l.speculative = nil
		}
		s := l.findBlock(second, b.Block())
		if s == nil {
			s = &savedBlock{block: b.Block()}
			l.saved[second] = append(l.saved[second], s)
		}
		s.batches = append(s.batches, savedBatch{b, statuses})
		s.count += saved
		s.hasAttributes = s.hasAttributes || b.HasAttributes()
	}
	return statuses
}

// refusal says why a reading is not one that the group could ever save.
func (l *Ledger) refusal(h *holding, second reading.Second, r packed.Record) reading.Status {
	switch {
	case !r.Valid():
		return reading.Invalid
	case h != nil && h.home && second < l.begun && l.begun != ownership.Forever:
		return reading.Expired // it belonged to a lost epoch, or to a group that had slots from it
	}
	return ownership.NotOwner
}

func (l *Ledger) findBlock(second reading.Second, block packed.Block) *savedBlock {
	for _, s := range l.saved[second] {
		if s.block == block {
			return s
		}
	}
	return nil
}

// Lookup returns the status of each reading in a batch whose second is sealed.
//
// Late is final: the group owned the slot when it sealed the second, and a
// slot is only ever transferred from a second that is not yet sealed.
func (l *Ledger) Lookup(b packed.Batch) []reading.Status {
	second := b.Second()
	switch {
	case second < l.ClusterStart:
		return slices.Repeat([]reading.Status{reading.Late}, b.Len())
	case second < l.Self.First && l.Self.Epoch == 0:
		return slices.Repeat([]reading.Status{ownership.NotOwner}, b.Len()) // the group was added later, so another knows
	case second < max(l.known, l.Horizon()):
		return slices.Repeat([]reading.Status{reading.Expired}, b.Len())
	}
	statuses := make([]reading.Status, b.Len())
	places := l.holdings.in(b.Block())
	saved := l.indexOf(l.findBlock(second, b.Block()))
	for i := range statuses {
		r := b.At(i)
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
	// dropped after indexIdle seals without a lookup, or to stay under maxIndexed readings.
	indexIdle  = 2
	maxIndexed = 1 << 22
)

func (l *Ledger) indexOf(s *savedBlock) *recordSet {
	if s == nil {
		return &recordSet{}
	}
	if s.index == nil {
		total := s.count
		for _, other := range l.indexed {
			total += other.count
		}
		if total > maxIndexed {
			l.dropIndexes(ownership.Forever)
		}
		s.index = &recordSet{}
		s.index.fill(s, l.Salt)
		l.indexed = append(l.indexed, s)
	}
	s.lastUsed = l.sealed
	return s.index
}

// dropIndexes drops those that were last used before a second.
func (l *Ledger) dropIndexes(before reading.Second) {
	l.indexed = slices.DeleteFunc(l.indexed, func(s *savedBlock) bool {
		if s.lastUsed < before {
			s.index = nil
		}
		return s.index == nil
	})
}
