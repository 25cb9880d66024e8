package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Search looks in the log for the readings of some batches whose seconds have been evicted.
//
// An entry can be decoded only after all those that share its dictionary, which span several seconds. So one search serves
// any number of batches and seconds in a single pass, and keeps only the readings of the vehicles that were asked about.
type Search struct {
	grid    *grid.Grid
	indexes []uint64
	seconds map[reading.Second]*searchedSecond
}

type searchedSecond struct {
	lastIndex uint64 // batches in later entries saved nothing
	refusals  map[batchID][]reading.Status
	asked     vehicleFilter
	found     savedSecond
}

// A vehicleFilter is a Bloom filter with one hash.
type vehicleFilter [64]uint64

func (f *vehicleFilter) bit(vehicle uint64) (*uint64, uint64) {
	hash := (vehicle ^ vehicle>>32) * 0xd6e8feb86659fd93
	return &f[hash>>58], 1 << (hash >> 52 % 64)
}

// NewSearch returns a search for nothing.
func (l *Ledger) NewSearch() *Search {
	return &Search{grid: &l.City.Grid, seconds: map[reading.Second]*searchedSecond{}}
}

// Evicted reports whether a second's readings are only in the log, so that a lookup needs a Search.
func (l *Ledger) Evicted(second reading.Second) bool {
	s := l.saved[second]
	return s != nil && s.evicted
}

// Include adds a batch of an evicted second to a search. It reports false if the search would then read over so many entries,
// unless the batch is its first.
func (l *Ledger) Include(search *Search, b packed.Batch, maxEntries int) bool {
	searched := search.seconds[b.Second()]
	if searched == nil {
		s := l.saved[b.Second()]
		indexes := slices.Concat(search.indexes, s.entries)
		slices.Sort(indexes)
		if indexes = slices.Compact(indexes); len(indexes) > max(maxEntries, len(search.indexes)) && len(search.indexes) > 0 {
			return false
		}
		search.indexes = indexes
		searched = &searchedSecond{lastIndex: s.entries[len(s.entries)-1], refusals: s.refusals}
		search.seconds[b.Second()] = searched
	}
	for i := range b.Len() {
		word, bit := searched.asked.bit(b.At(i).Vehicle)
		*word |= bit
	}
	return true
}

// Indexes returns the log indexes of the entries that Run needs.
func (s *Search) Indexes() []uint64 { return s.indexes }

// Run decodes the entries. An error means that they are not those at Indexes. It can run in the background.
func (s *Search) Run(entries [][]byte) error {
	decoder := packed.NewDecoder(s.grid)
	var batches []byte
	for i, entry := range entries {
		var err error
		if batches, err = decoder.Append(batches[:0], entry[1:]); err != nil {
			return err
		}
		if err := eachBatch(s.indexes[i], batches, s.scan); err != nil {
			return err
		}
	}
	return nil
}

func (s *Search) scan(id batchID, b packed.Batch) {
	searched := s.seconds[b.Second()]
	if searched == nil || id.index > searched.lastIndex {
		return
	}
	statuses := searched.refusals[id]
	found := packed.NewBatch(nil, b.Second(), b.Block())
	for i := range b.Len() {
		r := b.At(i)
		if word, bit := searched.asked.bit(r.Vehicle); *word&bit != 0 && (statuses == nil || statuses[i] == reading.Saved) {
			found = found.Append(r)
		}
	}
	searched.found.keep(found, nil)
}
