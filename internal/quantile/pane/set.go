package pane

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Set is the standing queries of a merger. It is not safe for concurrent use.
type Set struct {
	Limits Limits

	workers  int
	members  map[uint64]*member
	subjects subjects
	pyramid  *pyramid
	results  []Result

	// In the last call of PanesInBackground.
	backgroundReadings int
	backgroundWork     time.Duration

	// Thousands of queries may come or go at once, so this list is put in order only when it is used.
	byKey       []*member // those without a query have been removed
	unsorted    bool
	greatestKey uint64
}

// A Result is one query's pane of some shares.
type Result struct {
	Query *Query
	Pane  sketch.Pane
	// GivenUp is how long the query had taken when it was given up for exceeding the set's limits. It then has no pane. Otherwise it is 0.
	GivenUp time.Duration
}

// A member is a query of a set, with its result in the present call.
type member struct {
	Result
	Meter
}

// NewSet returns an empty set whose Panes uses up to the given number of goroutines.
func NewSet(g *grid.Grid, workers int) *Set {
	return &Set{workers: workers, members: map[uint64]*member{}, subjects: newSubjects(g), pyramid: newPyramid(g)}
}

// Reserve allocates and faults in the memory for so many readings now, so that the first call of Panes need not.
func (s *Set) Reserve(readings int) {
	s.pyramid.grow(readings, 1)
	clear(s.pyramid.buffer)
	clear(s.pyramid.subsamples)
}

// Add adds a query, in place of any with the same key. The meter may be read between two calls of Panes.
func (s *Set) Add(q *Query) *Meter {
	s.Remove(q.Key)
	r := &member{Result: Result{Query: q}}
	s.members[q.Key] = r
	s.unsorted = s.unsorted || q.Key < s.greatestKey
	s.greatestKey = max(s.greatestKey, q.Key)
	s.byKey = append(s.byKey, r)
	s.subjects.add(r)
	s.pyramid.addUser(q, 1)
	return &r.Meter
}

// Remove removes the query with this key, if there is one.
func (s *Set) Remove(key uint64) {
	r := s.members[key]
	if r == nil {
		return
	}
	q := r.Query
	s.subjects.remove(r)
	s.pyramid.addUser(q, -1)
	delete(s.members, key)
	r.Query = nil
	if len(s.byKey) > 2*len(s.members) {
		s.dropRemoved()
	}
}

func (s *Set) dropRemoved() {
	s.byKey = slices.DeleteFunc(s.byKey, func(r *member) bool { return r.Query == nil })
}

// inOrder returns byKey, after sorting it if that is needed.
func (s *Set) inOrder() []*member {
	if s.unsorted {
		s.dropRemoved()
		slices.SortFunc(s.byKey, func(a, b *member) int { return cmp.Compare(a.Query.Key, b.Query.Key) })
		s.unsorted = false
	}
	return s.byKey
}

func (s *Set) tileOf(cell grid.Cell) tile {
	col, row := s.pyramid.grid.ColRow(cell)
	return tile{col: col, row: row, cols: 1, rows: 1}
}

// Panes returns, in order of key, a Result for every query that has readings in the given shares, or was given up.
// The shares may be a whole second or a few late ones, in any order, several to a cell; the cost is
// in proportion to them. They are not kept. The returned slice is valid until the next call, and the panes for ever.
func (s *Set) Panes(shares []frame.Share) []Result {
	return s.panes(shares, s.workers)
}

// PanesInBackground is Panes on as few goroutines as will take some tens of milliseconds. That
// costs less in all, because each core that takes part has to fetch most of the readings for itself.
// It goes by the time of its last call. That says nothing when traffic has surged, and all goroutines are used then.
func (s *Set) PanesInBackground(shares []frame.Share) []Result {
	const perWorker = 80 * time.Millisecond
	readings := 0
	for i := range shares {
		readings += len(shares[i].Speeds)
	}
	workers := min(s.workers, 1+int(s.backgroundWork/perWorker))
	if readings > 2*s.backgroundReadings {
		workers = s.workers
	}
	began := s.Limits.Clock.Now()
	results := s.panes(shares, workers)
	s.backgroundReadings, s.backgroundWork = readings, (s.Limits.Clock.Now()-began)*time.Duration(workers)
	return results
}

func (s *Set) panes(shares []frame.Share, workers int) []Result {
	p := s.pyramid
	roots := p.load(shares)
	defer p.unload(roots)
	// Waking a goroutine costs about as much as this many readings do, or this many queries.
	const readingsPerWorker, queriesPerWorker = 10_000, 200
	workers = min(workers, 1+p.starts[len(p.shares)]/readingsPerWorker+min(len(s.members), p.starts[len(p.shares)])/queriesPerWorker)

	call := &call{pyramid: p, roots: roots, workers: workers}
	call.open(s.Limits, workers)
	for i := range p.shares {
		call.extent = call.extent.around(s.tileOf(p.shares[i].Cell))
	}
	rest, byFilter := s.subjects.byLayer()
	call.buildLayer(&p.unfiltered)
	call.makeAll(rest)
	for _, subjects := range byFilter {
		call.makeFiltered(subjects)
	}

	clear(s.results)
	s.results = s.results[:0]
	for _, r := range s.inOrder() {
		if r.Pane != (sketch.Pane{}) || r.GivenUp > 0 {
			s.results = append(s.results, r.Result)
			r.Result = Result{Query: r.Query}
		}
	}
	return s.results
}
