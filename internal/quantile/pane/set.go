package pane

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Set is the standing queries of a merger. It is not safe for concurrent use.
type Set struct {
	workers  int
	pairs    int // the tiles and border cells of all subjects together: a measure of the work
	members  map[uint64]*Result
	subjects subjects
	pyramid  *pyramid
	results  []Result

	backgroundReadings int // in the last call of PanesInBackground

	// Thousands of queries may come or go at once, so this list is put in order only when it is used.
	byKey       []*Result // those without a query have been removed
	unsorted    bool
	greatestKey uint64
}

// A Result is one query's pane of some shares.
type Result struct {
	Query *Query
	Pane  sketch.Pane
}

// NewSet returns an empty set whose Panes uses up to the given number of goroutines.
func NewSet(g *grid.Grid, workers int) *Set {
	return &Set{workers: workers, members: map[uint64]*Result{}, subjects: newSubjects(g), pyramid: newPyramid(g)}
}

// Reserve allocates and faults in the memory for so many readings now, so that the first call of Panes need not.
func (s *Set) Reserve(readings int) {
	s.pyramid.grow(readings, 1)
	clear(s.pyramid.buffer)
	clear(s.pyramid.subsamples)
}

// Add adds a query, in place of any with the same key.
func (s *Set) Add(q *Query) {
	s.Remove(q.Key)
	r := &Result{Query: q}
	s.members[q.Key] = r
	s.unsorted = s.unsorted || q.Key < s.greatestKey
	s.greatestKey = max(s.greatestKey, q.Key)
	s.byKey = append(s.byKey, r)
	if s.subjects.add(r) {
		s.pairs += len(q.tiles) + len(q.border)
	}
	s.pyramid.addUser(q, 1)
}

// Remove removes the query with this key, if there is one.
func (s *Set) Remove(key uint64) {
	r := s.members[key]
	if r == nil {
		return
	}
	q := r.Query
	if s.subjects.remove(r) {
		s.pairs -= len(q.tiles) + len(q.border)
	}
	s.pyramid.addUser(q, -1)
	delete(s.members, key)
	r.Query = nil
	if len(s.byKey) > 2*len(s.members) {
		s.dropRemoved()
	}
}

func (s *Set) dropRemoved() {
	s.byKey = slices.DeleteFunc(s.byKey, func(r *Result) bool { return r.Query == nil })
}

// inOrder returns byKey, after sorting it if that is needed.
func (s *Set) inOrder() []*Result {
	if s.unsorted {
		s.dropRemoved()
		slices.SortFunc(s.byKey, func(a, b *Result) int { return cmp.Compare(a.Query.Key, b.Query.Key) })
		s.unsorted = false
	}
	return s.byKey
}

func (s *Set) tileOf(cell grid.Cell) tile {
	col, row := s.pyramid.grid.ColRow(cell)
	return tile{col: col, row: row, cols: 1, rows: 1}
}

// Panes returns, in order of key, a Result for every query that has readings in the given shares.
// The shares may be a whole second or a few late ones, in any order, several to a cell; the cost is
// in proportion to them. They are not kept. The returned slice is valid until the next call, and the panes for ever.
func (s *Set) Panes(shares []frame.Share) []Result {
	return s.panes(shares, s.workers)
}

// PanesInBackground is Panes on as few goroutines as will take some tens of milliseconds. That
// costs less in all, because each core that takes part has to fetch most of the readings for itself.
// Counted is the sum of the queries' Cost, which also allows for intricate clips.
// It was counted for an earlier second, so it says nothing when traffic has surged, and all goroutines are used then.
func (s *Set) PanesInBackground(shares []frame.Share, counted time.Duration) []Result {
	const (
		readingsPerPair = 150        // visiting a tile or border cell costs as much as this many readings
		workerReadings  = 50_000_000 // the work for one goroutine, in readings
		workerCounted   = 80 * time.Millisecond
	)
	work := s.pairs * readingsPerPair
	readings := 0
	for i := range shares {
		work += s.pyramid.pointTests(&shares[i])
		readings += len(shares[i].Speeds)
	}
	surged := readings > 2*s.backgroundReadings
	if s.backgroundReadings = readings; surged {
		return s.Panes(shares)
	}
	return s.panes(shares, min(s.workers, max(1+work/workerReadings, min(int(counted/workerCounted), s.workers/2))))
}

func (s *Set) panes(shares []frame.Share, workers int) []Result {
	p := s.pyramid
	roots := p.load(shares)
	defer p.unload(roots)
	// Waking a goroutine costs about as much as this many readings do.
	const readingsPerWorker = 10_000
	workers = min(workers, 1+p.starts[len(p.shares)]/readingsPerWorker)

	call := call{pyramid: p}
	for i := range p.shares {
		call.extent = call.extent.around(s.tileOf(p.shares[i].Cell))
	}
	build := func(l *layer, subjects [][]*Result) {
		const neighbours = 16
		call.layer = l
		inParallel(workers, len(roots), 1, func(_ *Collector, i int) { p.build(l, roots[i], 0, false) })
		inParallel(workers, len(subjects), neighbours, func(g *Collector, i int) { call.makePanes(g, subjects[i]) })
	}
	rest, byFilter := s.subjects.byLayer()
	build(&p.unfiltered, rest)
	for filter, subjects := range byFilter {
		p.filtered.filter = filter
		clear(p.filtered.users)
		for _, results := range subjects {
			for _, t := range results[0].Query.tiles {
				p.filtered.users[t]++
			}
		}
		build(&p.filtered, subjects)
	}

	clear(s.results)
	s.results = s.results[:0]
	for _, r := range s.inOrder() {
		if r.Pane != (sketch.Pane{}) {
			s.results = append(s.results, *r)
			*r = Result{Query: r.Query}
		}
	}
	return s.results
}

// A call is what all queries read during one call of Panes.
type call struct {
	*pyramid
	layer  *layer // that the tiles hold now
	extent tile   // around the shares
}

// makePanes makes the panes of queries that have the same subject, and are in order of bound. Only the first reads
// the readings. Each of the others gets the same pane, or that pane rounded further if its bound allows more.
func (c *call) makePanes(g *Collector, results []*Result) {
	first := results[0]
	c.makePane(g, first)
	for i, r := range results[1:] {
		switch before := results[i]; {
		case r.Query.Epsilon == before.Query.Epsilon:
			r.Pane = before.Pane
		default:
			r.Pane = sketch.Merge(r.Query.Epsilon, first.Pane)
		}
	}
}

func (c *call) makePane(g *Collector, r *Result) {
	q := r.Query
	if q.extent.overlaps(c.extent) {
		c.collectInner(g, q)
		c.collectBorder(g, q)
	}
	r.Pane = g.Pane(q.Epsilon, q.Filter.Weight)
}

func (c *call) collectInner(g *Collector, q *Query) {
	shared, histograms := q.Filter.OfAttributes() == c.layer.filter, q.usesHistograms()
	for _, number := range q.tiles {
		switch t := &c.tiles[number]; {
		case !shared:
			for i := c.tileShares[number].first; i < c.tileShares[number].last; i++ {
				g.Add(&c.shares[i], q.Filter)
			}
		case q.Filter.MinSpeed > 0:
			fast := t.From(below(t.Moving(), q.Filter.MinSpeed))
			g.builder.AddRun(&fast)
		case histograms && t.WorthCounting():
			g.builder.AddHistogram(c.histograms[number])
		default:
			g.builder.AddRun(t)
		}
	}
}

func (c *call) collectBorder(g *Collector, q *Query) {
	for _, b := range q.border {
		shares := c.tileShares[b.tile]
		for i := shares.first; i < shares.last; i++ {
			if s := &c.shares[i]; q.course == nil {
				g.AddClipped(s, q.Cover.Clip(int(b.clip)), q.Filter)
			} else {
				g.AddCovered(s, s.Cell, q.Cover, q.course, q.Filter)
			}
		}
	}
}

// inParallel calls do for each number below n. A worker takes a chunk of numbers at a time, and has its own collector.
func inParallel(workers, n, chunk int, do func(*Collector, int)) {
	chunks := (n + chunk - 1) / chunk
	var taken atomic.Int64
	var left sync.WaitGroup // chunks and not goroutines, of which a busy machine may start some only after all is done
	left.Add(chunks)
	work := func() {
		g := GetCollector()
		defer g.Release()
		done := 0
		for c := int(taken.Add(1)) - 1; c < chunks; c = int(taken.Add(1)) - 1 {
			for i := c * chunk; i < min((c+1)*chunk, n); i++ {
				do(g, i)
			}
			done++
		}
		if done > 0 {
			left.Add(-done)
		}
	}
	for range min(workers, chunks) - 1 {
		go work()
	}
	work()
	left.Wait()
}
