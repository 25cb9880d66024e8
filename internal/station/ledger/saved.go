package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/saved"
)

// A savedSecond is the saved readings of one second, and where the log has them.
type savedSecond struct {
	entries  []uint64                     // the log indexes of the entries that are needed to decode its saved readings, in order
	refusals map[batchID][]reading.Status // of the batches that were not saved in full
	count    int                          // of its saved readings, duplicates included

	readings   saved.Readings // none while it is evicted: see lookup.go
	evicted    bool
	askedAtAge reading.Second // how many later seconds were sealed at its last lookup
}

// A batchID is the log index of a batch's entry, and the batch's number within that entry.
type batchID struct {
	index  uint64
	number int
}

// UsualReadings returns how many readings the group saves in a second with no trouble: the upper quartile of the last minute.
// Seconds that came in a snapshot count as empty.
func (l *Ledger) UsualReadings() int {
	var counts [60]int
	for age := range counts {
		if s := l.saved[l.sealed-reading.Second(age)]; s != nil {
			counts[age] = s.count
		}
	}
	slices.Sort(counts[:])
	return counts[len(counts)*3/4]
}

// accept saves those readings of a batch whose slots the group owns. Its second is open.
func (l *Ledger) accept(id batchID, b packed.Batch) []reading.Status {
	var statuses []reading.Status
	second := b.Second()
	if second >= l.end {
		return slices.Repeat([]reading.Status{ownership.NotOwner}, b.Len())
	}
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
	}
	if l.saved[second] == nil {
		l.saved[second] = &savedSecond{}
	}
	s := l.saved[second]
	s.noteRefusals(id, statuses)
	if saved > 0 {
		s.needs(l.dictionaryEntries)
	}
	s.keep(b, statuses)
	return statuses
}

// needs adds the entries that the second does not have yet.
func (s *savedSecond) needs(entries []uint64) {
	if n := len(s.entries); n > 0 {
		first, _ := slices.BinarySearch(entries, s.entries[n-1]+1)
		entries = entries[first:]
	}
	s.entries = append(s.entries, entries...)
}

func (s *savedSecond) noteRefusals(id batchID, statuses []reading.Status) {
	if statuses != nil {
		if s.refusals == nil {
			s.refusals = map[batchID][]reading.Status{}
		}
		s.refusals[id] = statuses
	}
}

// keep holds on to a batch.
func (s *savedSecond) keep(b packed.Batch, statuses []reading.Status) {
	s.count += s.readings.Add(b, statuses)
}

// inMemory returns the readings of a second that is not evicted. The second may be nil.
func (s *savedSecond) inMemory() saved.Readings {
	if s == nil {
		return saved.Readings{}
	}
	return s.readings
}

// refusal says why a reading is not one that the group could ever save.
func (l *Ledger) refusal(h *holding, second reading.Second, r packed.Record) reading.Status {
	switch {
	case !r.Valid():
		return reading.Invalid
	case h != nil && h.home && second < l.begun && l.begun != ownership.Forever:
		return reading.Expired // it belonged to an earlier epoch, or to a group that had slots from it
	}
	return ownership.NotOwner
}

// A buffer is one entry's batches, decoded. Those are most of what a station would allocate, so buffers are used again.
type buffer struct {
	bytes  []byte
	newest reading.Second // of its batches
}

// spareBuffer returns a buffer whose seconds have all been evicted, or nil. It frees the spares beyond a second's needs.
func (l *Ledger) spareBuffer() []byte {
	const maxSpares, maxBuffers = 4, 64
	if len(l.buffers) >= maxBuffers { // the oldest may be of a second that is far ahead
		l.buffers = slices.Delete(l.buffers, 0, 1)
	}
	spares := 0
	for spares < len(l.buffers) && l.buffers[spares].newest < l.evictedBefore {
		spares++
	}
	if spares == 0 {
		return nil
	}
	taken := max(0, spares-maxSpares)
	b := l.buffers[taken].bytes
	l.buffers = slices.Delete(l.buffers, 0, taken+1)
	return b[:0]
}
