package build

import (
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/pending"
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

// Background builds the seconds that are not live: backfill, and data that came late.
type Background struct {
	env     node.Env
	grid    *grid.Grid
	workers int
	built   func(node.Now, *Increment)

	separate, together queue
	set                *sharedSet // for the one job of together that may run; nil until it is needed
}

type queue struct {
	waiting []*pending.Second
	running int // jobs
}

// NewBackground returns an idle builder. It calls built, on the node's goroutine, for each increment that it has built.
func NewBackground(env node.Env, g *grid.Grid, workers int, built func(node.Now, *Increment)) *Background {
	return &Background{env: env, grid: g, workers: workers, built: built}
}

// Enqueue queues a pending second. Its data is taken only when its job starts, so it includes what arrives meanwhile.
func (b *Background) Enqueue(p *pending.Second) {
	q := &b.together
	if len(p.Queries) <= maxSeparateQueries && p.Priority != fetch.Live {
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
	if len(b.together.waiting) > 0 && b.together.running == 0 {
		if b.set == nil {
			b.set = &sharedSet{set: pane.NewSet(b.grid, max(1, b.workers/4))}
		}
		b.startJob(&b.together, b.set.build)
	}
}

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
	members []*pane.Query // in order of key
	scratch []frame.Share
}

func (s *sharedSet) build(in *Increment) {
	if len(in.Shares)+len(in.Thinned) == 0 {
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
