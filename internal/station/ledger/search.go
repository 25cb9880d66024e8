package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Search finds the readings of some evicted seconds in the log, so that Load can bring them back into memory.
//
// An entry can be decoded only after all those that share its dictionary, which span several seconds.
// So one search serves all the seconds that begin in one dictionary, in a single pass.
type Search struct {
	grid    *grid.Grid
	indexes []uint64
	seconds map[reading.Second]*searchedSecond
	count   int // of their readings
}

type searchedSecond struct {
	lastIndex uint64 // batches in later entries saved nothing
	refusals  map[batchID][]reading.Status
	found     savedSecond
}

// Evicted reports whether a second's readings are only in the log, so that a lookup needs a Search.
func (l *Ledger) Evicted(second reading.Second) bool {
	s := l.saved[second]
	return s != nil && s.evicted
}

// NewSearch returns a search for an evicted second, and for as many of the others that begin in its dictionary as fit in memory.
func (l *Ledger) NewSearch(wanted reading.Second) *Search {
	search := &Search{grid: &l.City.Grid, seconds: map[reading.Second]*searchedSecond{}}
	search.include(wanted, l.saved[wanted])
	dictionary := search.indexes[0]
	for second := l.sealed; second >= l.Horizon(); second-- {
		if s := l.saved[second]; second != wanted && l.Evicted(second) && s.entries[0] == dictionary && search.count+s.count <= maxCached {
			search.include(second, s)
		}
	}
	slices.Sort(search.indexes)
	search.indexes = slices.Compact(search.indexes)
	return search
}

func (s *Search) include(second reading.Second, saved *savedSecond) {
	s.indexes = append(s.indexes, saved.entries...)
	s.seconds[second] = &searchedSecond{lastIndex: saved.entries[len(saved.entries)-1], refusals: saved.refusals}
	s.count += saved.count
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
	if searched := s.seconds[b.Second()]; searched != nil && id.index <= searched.lastIndex {
		searched.found.keep(slices.Clone(b), searched.refusals[id])
	}
}

// Load brings the seconds of a search that has run back into memory. They stay at least until the next seal or Load.
func (l *Ledger) Load(search *Search) {
	l.makeRoom(search.count)
	for second, searched := range search.seconds {
		if l.Evicted(second) {
			l.saved[second].readings, l.saved[second].evicted = searched.found.readings, false
		}
	}
}
