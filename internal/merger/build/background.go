package build

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A job that has run for this long starts no further piece, and returns the rest to the queue.
	jobTime = 20 * time.Millisecond
	// A job takes pieces until they have this many queries. The goroutine is idle between two jobs, for as long as the merger is busy
	// with a live second. So with much less, a burst of new queries would wait mostly for that.
	jobQueries = 8192
	// A new second of deferred queries that has waited this long is left to backfill, so that its frames are freed.
	maxWait = 5 * time.Second
)

// A method is how an increment is built. Each has goroutines of its own, so that the heavy queries cannot take them all.
type method int

const (
	separately method = iota // a few queries, one by one
	together                 // many queries, from tiles that they share
	deferred                 // likewise, for the new seconds of the deferred queries
	alone                    // a new second of one heavy query
	pastAlone                // a past second of one
	methods
)

// With more queries than this, it is cheaper to build tiles that they share.
const maxSeparateQueries = 4

// Background builds the seconds that are not live: backfill, data that came late, and the seconds of deferred queries.
// They wait in one queue, in the order of their deadlines.
type Background struct {
	env    node.Env
	config Config

	queue   []piece
	changed bool // a job may be able to start
	idle    [methods]int
	shared  [methods]*sharedBuilder // nil until they are needed
	built   []*job                  // whose increments have yet to be counted
}

// A piece is an Increment in the queue: one second's new data, and the queries that are to be built from it.
type piece struct {
	*Increment
	method method
	work   time.Duration // of its query, if that is built alone
	queued time.Duration
}

// compare puts the seconds that answers are waiting for first: the oldest, and in one second the
// cheapest. The past comes last, in the order in which backfill asked for it.
func (p piece) compare(other piece) int {
	a, b := p.Pending, other.Pending
	if a.Priority != fetch.Live || b.Priority != fetch.Live {
		return cmp.Compare(a.Priority, b.Priority)
	}
	return cmp.Or(cmp.Compare(a.Second(), b.Second()), cmp.Compare(p.work, other.work))
}

// A job is some pieces of one method, which one goroutine builds in turn.
type job struct {
	method method
	pieces []piece
}

// NewBackground returns an idle builder. Work on the past gets few goroutines, since a live second would have to wait for its turn on their cores.
func NewBackground(env node.Env, c Config) *Background {
	share := func(part int) int { return (c.Workers + part - 1) / part }
	return &Background{env: env, config: c, idle: [...]int{separately: share(4), together: 1, deferred: 1, alone: share(2), pastAlone: share(8)}}
}

// Enqueue queues the data that a pending second has collected. A heavy query, which takes over limits.HeavyWork,
// gets a piece to itself, so that the others do not wait for it.
func (b *Background) Enqueue(now node.Now, p *pending.Second) {
	p.Building = true
	in := take(p, b.config.Workers, make([]Result, len(p.Queries)))
	in.Timed = p.Deferred
	m, ifHeavy := separately, pastAlone
	switch {
	case p.Deferred:
		m, ifHeavy = deferred, alone
	case p.Priority == fetch.Live || len(in.Queries) > maxSeparateQueries:
		m = together
	}
	if p.Deferred || len(in.Queries) == 1 {
		for _, heavy := range in.extract(func(q *query.State) bool { return q.Account.Heavy() }) {
			heavy.Timed = true
			b.insert(piece{heavy, ifHeavy, heavy.Queries[0].Account.Work, now.Mono})
		}
	}
	if len(in.Queries) > 0 || in.whole.uncounted == 0 {
		b.insert(piece{in, m, 0, now.Mono})
	}
}

func (b *Background) insert(p piece) {
	i := len(b.queue)
	for i > 0 && b.queue[i-1].compare(p) > 0 {
		i--
	}
	b.queue = slices.Insert(b.queue, i, p)
	b.changed = true
}

// Start starts as many jobs as may run.
func (b *Background) Start(now node.Now) {
	if !b.changed {
		return
	}
	b.changed = false
	for m := range methods {
		for b.idle[m] > 0 && b.startJob(now, m) {
			b.idle[m]--
		}
	}
}

// startJob reports false if no piece waits for the method.
func (b *Background) startJob(now node.Now, m method) bool {
	j := &job{method: m}
	queries := 0
	b.queue = slices.DeleteFunc(b.queue, func(p piece) bool {
		if p.method != m || queries >= jobQueries || m >= alone && len(j.pieces) > 0 {
			return false
		}
		b.leaveOut(now, p)
		j.pieces = append(j.pieces, p)
		queries += len(p.Queries)
		return true
	})
	if len(j.pieces) == 0 {
		return false
	}
	build, clock := b.builderFor(m), b.config.Clocks.Wall
	done := 0
	b.env.Background(func() {
		for began := clock.Now(); done == 0 || done < len(j.pieces) && clock.Now()-began < jobTime; done++ {
			build(j.pieces[done].Increment)
		}
	}, func(node.Now) {
		for _, p := range slices.Backward(j.pieces[done:]) { // ahead of their equals
			i, _ := slices.BinarySearchFunc(b.queue, p, piece.compare)
			b.queue = slices.Insert(b.queue, i, p)
		}
		j.pieces = j.pieces[:done]
		b.built = append(b.built, j)
	})
	return true
}

// leaveOut marks the queries to skip in a piece: those that no longer need its second or have become heavy, or all if it has waited too long.
func (b *Background) leaveOut(now node.Now, p piece) {
	expired := p.Pending.Deferred && now.Mono-p.queued > maxWait
	p.prepare(b.config.Workers, func(q *query.State) bool {
		return expired || !p.Pending.NeededBy(q) || q.Account.Heavy() && p.method < alone
	})
}

func (b *Background) builderFor(m method) func(*Increment) {
	c := b.config
	switch m {
	case separately:
		return func(in *Increment) { in.buildEach(c.Clocks, maxShared) }
	case alone, pastAlone:
		return func(in *Increment) { in.buildEach(c.Clocks, limits.MaxWork) }
	case together:
		c.Workers /= 4
	default:
		c.Workers /= 2
	}
	if b.shared[m] == nil {
		c.Workers = max(c.Workers, 1)
		b.shared[m] = newSharedBuilder(c)
		b.shared[m].Limits = c.limits(limits.MaxWork, false)
	}
	return b.shared[m].build
}

// sliceQueries is how many queries' results are counted at a time, while live seconds may be waiting.
const sliceQueries = 1024

// Next returns a small part of what has been built, which the caller must count, or nil. The jobs take turns.
func (b *Background) Next() *Increment {
	if len(b.built) == 0 {
		return nil
	}
	j := b.built[0]
	b.built = slices.Delete(b.built, 0, 1)
	in := j.pieces[0].Increment
	if len(in.Queries) > sliceQueries {
		in = in.cut(sliceQueries)
	} else {
		j.pieces = j.pieces[1:]
	}
	if len(j.pieces) > 0 {
		b.built = append(b.built, j)
	} else {
		b.idle[j.method]++
		b.changed = true
	}
	return in
}
