package pane

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A call is what all queries share during one call of Panes.
type call struct {
	*pyramid
	allowance
	roots   []subtree
	workers int
	layer   *layer // that the tiles hold now
	extent  tile   // around the shares
}

func (c *call) buildLayer(l *layer) {
	c.layer = l
	inParallel(c.workers, len(c.roots), 1, func(_ *worker, i int) { c.build(l, c.roots[i], 0, false) })
}

// makeFiltered makes the panes of some subjects that have the same filter on attributes, from tiles of their own.
// They share the time that those take.
func (c *call) makeFiltered(subjects [][]*member) {
	isNew := !slices.ContainsFunc(subjects, func(members []*member) bool { return !members[0].isNew() })
	if isNew && c.slack.Load() < 0 {
		for _, members := range subjects {
			giveUp(members, 0)
		}
		return
	}
	began := c.Clock.Now()
	c.filtered.filter = subjects[0][0].Query.Filter.OfAttributes()
	clear(c.filtered.users)
	for _, members := range subjects {
		for _, t := range members[0].Query.tiles {
			c.filtered.users[t]++
		}
	}
	c.buildLayer(&c.filtered)
	took := (c.Clock.Now() - began) * time.Duration(min(c.workers, len(c.roots)))
	for _, members := range subjects {
		members[0].spent += took / time.Duration(len(subjects))
	}
	if isNew {
		c.slack.Add(-int64(took))
	}
	c.makeAll(subjects)
}

func (c *call) makeAll(subjects [][]*member) {
	const neighbours = 16
	inParallel(c.workers, len(subjects), neighbours, func(w *worker, i int) {
		if i%neighbours == 0 && len(subjects) > manySubjects {
			prefetchQueries(subjects[i:min(i+neighbours, len(subjects))])
		}
		c.makePanes(w, subjects[i])
	})
}

// manySubjects are more than the CPU cache holds.
const manySubjects = 1000

// prefetchQueries follows each step from a subject to its clips for all the subjects before the next step, so that their cache misses overlap.
func prefetchQueries(subjects [][]*member) {
	for _, members := range subjects {
		prefetch.Line(members[0])
	}
	for _, members := range subjects {
		prefetch.At(members[0].Query)
	}
	for _, members := range subjects {
		q := members[0].Query
		prefetch.At(q.Cover)
		prefetch.Line(q.course)
		prefetch.Line(unsafe.SliceData(q.border))
	}
	for _, members := range subjects {
		q := members[0].Query
		if q.Cover.Prefetch(); q.course != nil {
			prefetch.Start(q.course.Bends())
		}
	}
}

// makePanes makes the panes of queries that have the same subject, and are in order of bound. Only the first reads
// the readings. Each of the others gets the same pane, or that pane rounded further if its bound allows more.
func (c *call) makePanes(w *worker, members []*member) {
	first := members[0]
	q := first.Query
	if !q.extent.overlaps(c.extent) {
		return
	}
	if !c.begin(w, first) {
		giveUp(members, 0)
		return
	}
	c.collectInner(w.Collector, q)
	c.collectBorder(w.Collector, q)
	first.Pane = w.Pane(q.Epsilon, q.Filter.Weight)
	if took, ok := c.end(w, &first.Meter, first.Pane); !ok {
		giveUp(members, took)
		return
	}
	for i, m := range members[1:] {
		switch before := members[i]; {
		case m.Query.Epsilon == before.Query.Epsilon:
			m.Pane = before.Pane
		case c.begin(w, m):
			m.Pane = sketch.Merge(m.Query.Epsilon, first.Pane)
			if _, ok := c.end(w, &m.Meter, m.Pane); ok {
				continue
			}
			fallthrough
		default:
			giveUp(members[i+1:], 0)
			return
		}
	}
}

func giveUp(members []*member, after time.Duration) {
	for _, m := range members {
		m.Result = Result{Query: m.Query, GivenUp: max(after, 1)}
	}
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
				g.addOnCourse(s, q.course, &q.course.Bends()[b.clip], q.Filter)
			}
		}
	}
}

// inParallel calls do for each number below n. A worker takes a chunk of numbers at a time, and has its own collector.
func inParallel(workers, n, chunk int, do func(*worker, int)) {
	chunks := (n + chunk - 1) / chunk
	var taken atomic.Int64
	var left sync.WaitGroup // chunks and not goroutines, of which a busy machine may start some only after all is done
	left.Add(chunks)
	work := func() {
		w := &worker{Collector: GetCollector()}
		defer w.Release()
		w.Within(&w.box)
		done := 0
		for c := int(taken.Add(1)) - 1; c < chunks; c = int(taken.Add(1)) - 1 {
			for i := c * chunk; i < min((c+1)*chunk, n); i++ {
				do(w, i)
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
