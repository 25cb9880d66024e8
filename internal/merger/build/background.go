package build

import (
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
)

const (
	// A second with at most this many queries is built for each query separately.
	maxSeparateQueries = 4
	maxSeparateJobs    = 3

	jobBytes   = 16 << 20
	jobQueries = 20_000 // a job's results are applied in one step, which holds up live seconds
)

// Background builds the seconds that are not live: backfill, data that came late, and the seconds of deferred queries.
type Background struct {
	env     node.Env
	grid    *grid.Grid
	workers int
	built   func(node.Now, *Increment)

	separate, together  queue // past seconds of a few queries, and of many
	deferred, expensive queue // new and past seconds of expensive queries, for which no other query must wait
}

type queue struct {
	waiting []*pending.Second
	running int        // jobs
	set     *sharedSet // if the queue runs one job at a time, for many queries; nil until it is needed
}

// NewBackground returns an idle builder. It calls built, on the node's goroutine, for each increment that it has built.
func NewBackground(env node.Env, g *grid.Grid, workers int, built func(node.Now, *Increment)) *Background {
	return &Background{env: env, grid: g, workers: workers, built: built}
}

// Enqueue queues a pending second. Its data is taken only when its job starts, so it includes what arrives meanwhile.
func (b *Background) Enqueue(p *pending.Second) {
	q := &b.together
	switch {
	case p.Deferred:
		q = &b.deferred
	case p.Priority == fetch.Live || len(p.Queries) > maxSeparateQueries:
	case len(p.Queries) > 0 && p.Queries[0].Account.Service != answer.Prompt:
		q = &b.expensive
	default:
		q = &b.separate
	}
	q.waiting = append(q.waiting, p)
	p.Building = true
}

// Start starts as many jobs as may run.
func (b *Background) Start() {
	for len(b.separate.waiting) > 0 && b.separate.running < maxSeparateJobs {
		b.startJob(&b.separate, (*Increment).buildEach)
	}
	if len(b.expensive.waiting) > 0 && b.expensive.running == 0 {
		b.startJob(&b.expensive, (*Increment).buildEach)
	}
	b.startShared(&b.together, b.workers/4)
	b.startShared(&b.deferred, b.workers/2)
}

func (b *Background) startShared(q *queue, workers int) {
	if len(q.waiting) > 0 && q.running == 0 {
		if q.set == nil {
			q.set = &sharedSet{set: pane.NewSet(b.grid, max(1, workers)), workers: max(1, workers)}
		}
		b.startJob(q, q.set.build)
	}
}

// DeferredWaiting is the number of deferred queries' seconds that wait for an earlier one to be built.
func (b *Background) DeferredWaiting() int { return len(b.deferred.waiting) }

func (b *Background) startJob(q *queue, build func(*Increment)) {
	var job []*Increment
	var bytes, queries int
	for len(q.waiting) > 0 && bytes < jobBytes && queries < jobQueries {
		in := Take(q.waiting[0], b.workers)
		q.waiting[0] = nil
		q.waiting = q.waiting[1:]
		job = append(job, in)
		bytes += in.Bytes
		queries += len(in.Queries)
	}
	q.running++
	b.env.Background(func() {
		for _, in := range job {
			build(in)
		}
	}, func(now node.Now) {
		q.running--
		for _, in := range job {
			in.Pending.Building = false
			b.built(now, in)
		}
	})
}

// A sharedSet is a pane.Set that keeps the queries of the last increment, since the next one usually has nearly the same.
type sharedSet struct {
	set     *pane.Set
	workers int
	members []*pane.Query // in order of key
	scratch []frame.Share
}

func (s *sharedSet) build(in *Increment) {
	in.useReduced(s.workers)
	if len(in.Shares) == 0 {
		return
	}
	old := s.members
	s.members = make([]*pane.Query, len(in.Queries))
	for i, q := range in.Queries {
		s.members[i] = q.Compiled
		for ; len(old) > 0 && old[0].Key <= q.Key && old[0] != q.Compiled; old = old[1:] {
			s.set.Remove(old[0].Key)
		}
		if len(old) > 0 && old[0] == q.Compiled {
			old = old[1:]
		} else {
			s.set.Add(q.Compiled)
		}
	}
	for _, q := range old {
		s.set.Remove(q.Key)
	}
	s.scratch = in.buildTogether(s.set.Panes, s.scratch)
}
