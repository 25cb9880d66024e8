package ledger

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Few readings are sent again after their seal, and the log has all of them on disk until the resend horizon.
// So a second is evicted from memory at the next seal, and loaded from the log if a lookup needs it.

const (
	// A second that has been looked up stays until this many seals pass without a lookup.
	// A steady trickle of late readings therefore costs few reads.
	lookupIdle = 3
	// maxCached bounds the readings of sealed seconds in memory, unless one second alone has more.
	maxCached = 1 << 21
)

// Lookup returns the status of each reading in a batch whose second is sealed.
// It reports false if that second must first be given to Load.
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
		if s.evicted {
			return nil, false
		}
		s.lastUsed = l.sealed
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

// Evicted returns the log indexes of the entries that ReadExcerpt needs for a second, or nil if it needs none.
func (l *Ledger) Evicted(second reading.Second) []uint64 {
	if s := l.saved[second]; s != nil && s.evicted {
		return s.entries
	}
	return nil
}

// An Excerpt is the batches of one second, as they were read back from the log.
type Excerpt struct {
	second  reading.Second
	ids     []batchID
	batches []packed.Batch
}

// ReadExcerpt decodes the entries at the indexes that Evicted has named. An error means that they are not those.
// They can span several seconds of a busy group, so this is apart from Load, and can be done in the background.
func ReadExcerpt(g *grid.Grid, second reading.Second, indexes []uint64, entries [][]byte) (*Excerpt, error) {
	x := &Excerpt{second: second}
	decoder := packed.NewDecoder(g)
	var batches []byte
	for i, entry := range entries {
		var err error
		if batches, err = decoder.Append(batches[:0], entry[1:]); err != nil {
			return nil, err
		}
		err = eachBatch(indexes[i], batches, func(id batchID, b packed.Batch) {
			if b.Second() == second {
				x.ids = append(x.ids, id)
				x.batches = append(x.batches, slices.Clone(b))
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return x, nil
}

// Load brings an evicted second back into memory.
func (l *Ledger) Load(x *Excerpt) {
	s := l.saved[x.second]
	if s == nil || !s.evicted {
		return
	}
	l.makeRoom(s.count)
	for i, b := range x.batches {
		s.keep(b, s.refusals[x.ids[i]])
	}
	s.evicted = false
	s.lastUsed = l.sealed
}

// evictIdle is called after a seal. The newest sealed second stays, since most late readings are of that one. So do all that
// follow one that is being looked up: senders that have fallen behind will ask for those next, just when CPU is short.
func (l *Ledger) evictIdle() {
	horizon := l.Horizon()
	maps.DeleteFunc(l.saved, func(second reading.Second, _ *savedSecond) bool { return second < horizon })
	keepFrom := l.sealed
	for second, s := range l.saved {
		if s.lastUsed >= l.sealed-lookupIdle {
			keepFrom = min(keepFrom, second)
		}
	}
	for second, s := range l.saved {
		if second < keepFrom {
			s.evict()
		}
	}
	l.makeRoom(0)
}

// makeRoom evicts the oldest seconds, until so many more readings fit.
func (l *Ledger) makeRoom(readings int) {
	var cached []reading.Second
	for second, s := range l.saved {
		if second < l.sealed && s.blocks != nil {
			cached = append(cached, second)
			readings += s.count
		}
	}
	slices.Sort(cached)
	for ; readings > maxCached && len(cached) > 0; cached = cached[1:] {
		readings -= l.saved[cached[0]].count
		l.saved[cached[0]].evict()
	}
}

func (s *savedSecond) evict() {
	s.blocks = nil
	s.evicted = len(s.entries) > 0
}
