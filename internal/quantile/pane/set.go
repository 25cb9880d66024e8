package pane

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Set is the standing queries of a merger. It is not safe for concurrent use.
type Set struct {
	workers int
	pairs   int // of a query and one of its tiles or border cells
	byKey   []*Result
	byPlace []*Result // so that one query finds in the cache what the one before it read
	pyramid *pyramid
	results []Result
}

// A Result is one query's part of some shares.
type Result struct {
	Query *Query
	Pane  sketch.Pane
	Unmet []int // indexes of thinned shares that it touches but cannot use; Pane leaves them out
}

// NewSet returns an empty set whose Panes uses up to the given number of goroutines.
func NewSet(g *grid.Grid, workers int) *Set { return &Set{workers: workers, pyramid: newPyramid(g)} }

// Reserve takes the memory for so many readings now, and faults it in, to spare the first call of Panes.
func (s *Set) Reserve(readings int) {
	s.pyramid.makeRoom(readings, 1)
	clear(s.pyramid.room)
	clear(s.pyramid.digests)
}

func compareKey(r *Result, key uint64) int { return cmp.Compare(r.Query.Key, key) }

func comparePlace(r *Result, q *Query) int {
	return cmp.Or(cmp.Compare(r.Query.extent.number, q.extent.number), compareKey(r, q.Key))
}

// Add adds a query, in place of any with the same key.
func (s *Set) Add(q *Query) {
	s.Remove(q.Key)
	r := &Result{Query: q}
	i, _ := slices.BinarySearchFunc(s.byKey, q.Key, compareKey)
	j, _ := slices.BinarySearchFunc(s.byPlace, q, comparePlace)
	s.byKey, s.byPlace = slices.Insert(s.byKey, i, r), slices.Insert(s.byPlace, j, r)
	s.pairs += len(q.tiles) + len(q.border)
	for _, t := range q.tiles {
		s.pyramid.users[t]++
	}
}

// Remove removes the query with this key, if there is one.
func (s *Set) Remove(key uint64) {
	i, found := slices.BinarySearchFunc(s.byKey, key, compareKey)
	if !found {
		return
	}
	q := s.byKey[i].Query
	j, _ := slices.BinarySearchFunc(s.byPlace, q, comparePlace)
	s.byKey, s.byPlace = slices.Delete(s.byKey, i, i+1), slices.Delete(s.byPlace, j, j+1)
	s.pairs -= len(q.tiles) + len(q.border)
	for _, t := range q.tiles {
		s.pyramid.users[t]--
	}
}

// Touching returns the queries that touch a cell, in order of key. It looks at every query.
func (s *Set) Touching(cell grid.Cell) []*Query {
	var touching []*Query
	place := s.placeOf(cell)
	for _, r := range s.byKey {
		if r.Query.extent.overlaps(place) && r.Query.Cover.Touches(cell) {
			touching = append(touching, r.Query)
		}
	}
	return touching
}

func (s *Set) placeOf(cell grid.Cell) tile {
	col, row := s.pyramid.grid.ColRow(cell)
	return tile{col: col, row: row, cols: 1, rows: 1}
}

// Panes returns the pane of every query that has readings, or an unmet need, in the given shares, in order of key.
// The shares may be a whole second or a few late ones, in any order, several to a cell: the cost follows them.
// They are not kept. The slice returned is good until the next call, and the panes for ever.
func (s *Set) Panes(shares []frame.Share, thinned []Thinned) []Result {
	return s.panes(shares, thinned, s.workers)
}

// PanesInBackground is Panes on as few goroutines as will take some tens of milliseconds. That
// costs less in all, because each core that takes part has to fetch most of the readings for itself.
func (s *Set) PanesInBackground(shares []frame.Share, thinned []Thinned) []Result {
	const (
		readingsPerPair = 150        // that cost as much as the pair itself
		workerReadings  = 50_000_000 // and their like
	)
	readings := 0
	for i := range shares {
		readings += len(shares[i].Speeds)
	}
	work := s.pairs * (readingsPerPair + readings/max(1, len(shares)))
	return s.panes(shares, thinned, min(s.workers, 1+work/workerReadings))
}

func (s *Set) panes(shares []frame.Share, thinned []Thinned, workers int) []Result {
	p := s.pyramid
	roots := p.load(shares)
	defer p.unload(roots)
	// Waking a goroutine costs about as much as this many readings do.
	const readingsPerWorker = 10_000
	workers = min(workers, 1+p.starts[len(p.shares)]/readingsPerWorker+len(thinned)/4)
	inParallel(workers, len(roots), 1, func(_ *Collector, i int) { p.build(roots[i], 0, false) })

	call := call{pyramid: p, thinned: thinned}
	for i := range p.shares {
		call.extent = call.extent.around(s.placeOf(p.shares[i].Cell))
	}
	for i := range thinned {
		call.thinnedAt = append(call.thinnedAt, s.placeOf(thinned[i].Cell))
		call.thinnedExtent = call.thinnedExtent.around(call.thinnedAt[i])
	}
	const neighbours = 16
	inParallel(workers, len(s.byPlace), neighbours, func(g *Collector, i int) { call.answer(g, s.byPlace[i]) })

	clear(s.results)
	s.results = s.results[:0]
	for _, r := range s.byKey {
		if r.Pane != (sketch.Pane{}) || r.Unmet != nil {
			s.results = append(s.results, *r)
			*r = Result{Query: r.Query}
		}
	}
	return s.results
}

// A call is what all queries read during one call of Panes.
type call struct {
	*pyramid
	extent        tile // around the shares
	thinned       []Thinned
	thinnedAt     []tile
	thinnedExtent tile
}

func (c *call) answer(g *Collector, r *Result) {
	q := r.Query
	if q.extent.overlaps(c.extent) {
		c.gatherInner(g, q)
		c.gatherBorder(g, q)
	}
	if q.extent.overlaps(c.thinnedExtent) {
		r.Unmet = c.gatherThinned(g, q)
	}
	r.Pane = g.Pane(q.Epsilon)
}

func (c *call) gatherInner(g *Collector, q *Query) {
	for _, number := range q.tiles {
		if t := &c.tiles[number]; q.Filter.KeepsAll() {
			g.builder.AddRun(t)
		} else {
			g.addSpeeds(t.Moving(), q.Filter.MinSpeed)
		}
	}
}

func (c *call) gatherBorder(g *Collector, q *Query) {
	for _, b := range q.border {
		held := c.held[b.tile]
		for i := held.first; i < held.last; i++ {
			g.AddClipped(&c.shares[i], q.Cover.Clip(int(b.clip)), q.Filter)
		}
	}
}

func (c *call) gatherThinned(g *Collector, q *Query) (unmet []int) {
	for i, place := range c.thinnedAt {
		if !q.extent.overlaps(place) {
			continue
		}
		if p, ok := q.Use(&c.thinned[i]); ok {
			g.builder.AddPane(p)
		} else {
			unmet = append(unmet, i)
		}
	}
	return unmet
}

// inParallel calls do for each number below n. A worker takes a stretch of them at a time, and has a gatherer to itself.
func inParallel(workers, n, stretch int, do func(*Collector, int)) {
	var taken atomic.Int64
	work := func() {
		g := GetCollector()
		defer g.Release()
		for {
			first := int(taken.Add(int64(stretch))) - stretch
			if first >= n {
				return
			}
			for i := first; i < min(first+stretch, n); i++ {
				do(g, i)
			}
		}
	}
	var others sync.WaitGroup
	for range min(workers, (n+stretch-1)/stretch) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}
