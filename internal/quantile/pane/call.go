package pane

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A call is what all queries share during one call of Build.
type call struct {
	*pyramid
	allowance
	sectored *sectored
	roots    []subtree
	workers  int
	seconds  int     // that the shares are of
	share    float64 // of each query's bound
	untiled  bool    // inner cells are read one by one
	extent   tile    // around the shares

	unjudgedBefore map[reading.Speed][]reading.Unjudged // by least speed, and then by share: the layer's unjudged readings in earlier shares
}

// buildLayer fills the tiles that some subjects use with the readings that pass a filter on attributes, and returns the time that it took.
func (c *call) buildLayer(subjects []subject, filter reading.Filter) time.Duration {
	const leastDivided = 20_000
	c.filter, c.mostAlone = filter, math.MaxInt
	if filter == noFilter { // The time for a filtered layer is charged to its queries.
		c.mostAlone = max(leastDivided, c.starts[len(c.shares)]/c.workers)
	}
	c.chooseTiles(subjects)
	var took atomic.Int64
	parallel.For(c.workers, len(c.roots), func(i int) {
		clock := c.Clocks.Stopwatch()
		began := clock.Now()
		c.build(c.roots[i], 0, false)
		took.Add(int64(clock.Now() - began))
	})
	return time.Duration(took.Load())
}

// chooseTiles notes which tiles some subjects use. For a few late readings it is quicker to fill all tiles than to find out which are used.
func (c *call) chooseTiles(subjects []subject) {
	const readingsPerQuery = 40 // putting this many readings in tiles, on all threads, takes as long as visiting one query's tiles on this thread
	users := 0
	for _, s := range subjects {
		if s[0].hasTiles && !c.untiled {
			users++
		}
	}
	if c.starts[len(c.shares)] < readingsPerQuery*users {
		for i := range c.uses {
			c.uses[i] = asHistogram
		}
		return
	}
	clear(c.uses)
	for _, s := range subjects {
		if t := s[0]; t.hasTiles && !c.untiled && t.query.Filter.OfAttributes() == c.filter && t.query.extent.overlaps(c.extent) {
			c.use(t.query)
		}
	}
}

// makeFiltered makes the panes of subjects that have the same filter on attributes, from a layer of their own. The time for the layer
// is divided among the subjects. If all are new and the call's slack is used up, they are given up before the layer is built.
func (c *call) makeFiltered(subjects []subject) {
	isNew := !slices.ContainsFunc(subjects, func(s subject) bool { return !s[0].isNew() })
	if isNew && c.slack.Load() < 0 {
		for _, s := range subjects {
			giveUp(s)
		}
		return
	}
	took := c.buildLayer(subjects, subjects[0][0].query.Filter.OfAttributes())
	clock := c.Clocks.Stopwatch()
	began := clock.Now()
	c.sumUnjudged(subjects)
	took += clock.Now() - began
	if isNew {
		c.slack.Add(-int64(took))
	}
	c.makeAll(subjects)
	for _, s := range subjects {
		s[0].Took += took / time.Duration(len(subjects))
	}
}

func (c *call) makeAll(subjects []subject) {
	const neighbours = 16
	chunk := neighbours * (1 + len(subjects)/(10*manySubjects))
	parallel.For(c.workers, (len(subjects)+chunk-1)/chunk, func(i int) {
		w := &worker{Collector: GetCollector(), clock: c.Clocks.Stopwatch()}
		defer w.Release()
		w.Within(&w.box)
		for some := range slices.Chunk(subjects[i*chunk:min((i+1)*chunk, len(subjects))], neighbours) {
			if len(subjects) > manySubjects {
				prefetchQueries(some)
			}
			for _, s := range some {
				c.makePanes(w, s)
			}
		}
	})
}

// manySubjects are more than the CPU cache holds.
const manySubjects = 1000

// prefetchQueries follows each step from a subject to its clips for all the subjects before the next step, so that their cache misses overlap.
func prefetchQueries(subjects []subject) {
	for _, s := range subjects {
		prefetch.Line(s[0])
	}
	for _, s := range subjects {
		prefetch.At(s[0].query)
	}
	for _, s := range subjects {
		q := s[0].query
		prefetch.At(q.Cover)
		prefetch.Line(q.course)
		prefetch.Line(unsafe.SliceData(q.border))
	}
	for _, s := range subjects {
		q := s[0].query
		q.Cover.Prefetch()
		if q.course != nil {
			prefetch.Start(q.course.Bends())
		}
	}
}

// makePanes makes the panes of one subject. Only its first task reads the readings.
// Each of the others gets the same pane, or that pane rounded further if its bound allows more.
func (c *call) makePanes(w *worker, s subject) {
	first := s[0]
	q := first.query
	if !q.extent.overlaps(c.extent) {
		return
	}
	if !c.begin(w, first) {
		giveUp(s)
		return
	}
	c.collectInner(w.Collector, q)
	c.collectBorder(w.Collector, q)
	first.Pane = c.finish(w.Collector, q, w.quickPane(c.share*q.Epsilon, q.Filter.Weight))
	if !c.end(w, first, first.Pane.Size()) {
		giveUp(s)
		for _, t := range s[1:] {
			t.Took = first.Took // since any of them would have taken as long
		}
		return
	}
	for i, t := range s[1:] {
		switch before := s[i]; {
		case t.query.Epsilon == before.query.Epsilon:
			t.Pane = before.Pane
		case c.begin(w, t):
			t.Pane = sketch.Join(c.share*t.query.Epsilon, first.Pane)
			if c.end(w, t, t.Pane.Size()) {
				continue
			}
			fallthrough
		default:
			giveUp(s[i+1:])
			return
		}
	}
}

func giveUp(tasks []*Task) {
	for _, t := range tasks {
		t.Pane, t.GivenUp = sketch.Pane{}, true
	}
}

// collectInner adds the readings of a query's tiles to a collector: the tiles' merged lists if the layer has the query's filter, and
// otherwise each share in them.
func (c *call) collectInner(g *Collector, q *Query) {
	shared, histograms := q.Filter.OfAttributes() == c.filter && !c.untiled, q.usesHistograms()
	for _, number := range q.tiles {
		prefetch.Line(&c.tiles[number])
	}
	for _, number := range q.tiles {
		switch t := &c.tiles[number]; {
		case !shared:
			for i := c.tileShares[number].first; i < c.tileShares[number].last; i++ {
				g.addWhole(&c.shares[i], &q.Filter)
			}
		case q.Filter.MinSpeed > 0:
			fast := t.From(sketch.Below(t.Moving(), q.Filter.MinSpeed))
			g.builder.AddRun(&fast)
		case histograms && t.WorthCounting():
			g.builder.AddHistogram(c.histograms[number])
		default:
			g.builder.AddRun(t)
		}
	}
	if q.needs != 0 {
		c.collectUnjudgedInner(g, q, shared)
	}
}

func (c *call) readsSectors(q *Query) bool { return len(c.sectored.shares) > 0 && q.readsSectors() }

// collectBorder adds the readings of a query's border cells to a collector, each cell with its clip.
func (c *call) collectBorder(g *Collector, q *Query) {
	bySector := c.readsSectors(q)
	if bySector {
		clear(g.sectors.byCohort[:])
	}
	for n, b := range q.border {
		const ahead = 6
		if n+ahead < len(q.border) && !bySector {
			next := &c.shares[c.tileShares[q.border[n+ahead].tile].first]
			prefetch.Line(&next.Speeds)
			prefetch.Line(&next.Attributes)
		}
		shares := c.tileShares[b.tile]
		if shares.first == shares.last {
			continue
		}
		clip, bend, headings := q.clipOf(b)
		if !bySector {
			for i := shares.first; i < shares.last; i++ {
				g.addMatching(&c.shares[i], clip, &q.Filter, q.course, bend)
			}
			if q.needs != 0 {
				c.collectUnjudged(g, q, shares, clip, bend)
			}
			continue
		}
		s := &c.sectored.shares[c.sectored.index[shares.first]]
		one, other := s.within(headings)
		g.sectors.add(clip, s, one, q, bend)
		g.sectors.add(clip, s, other, q, bend)
		if q.needs&noClass != 0 {
			c.collectUnjudged(g, q, shares, clip, bend)
		} else if headless := int(s.starts[1]); headless > 0 {
			g.unjudged.add(noHeading, clip, &s.Share, 0, headless, &q.Filter, nil, nil)
		}
	}
}
