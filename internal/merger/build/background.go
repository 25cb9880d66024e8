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
	separately  method = iota // a few queries, one by one
	together                  // many queries, from tiles that they share
	deferred                  // the same, for the new seconds of the deferred queries
	alone                     // a new second of one heavy query
	pastAlone                 // a past second of one heavy query
	stepped                   // a new span of small queries, a neighbourhood at a time
	pastStepped               // the same, for a past span
	methods
)

// With more than maxSeparateQueries queries, it is cheaper to build tiles that they share.
const maxSeparateQueries = 4

// Background builds all but the live seconds: spans of many seconds, backfill, data that came late, and the seconds of deferred queries.
// They wait in one queue, in the order of their deadlines.
type Background struct {
	Backwards bool // the queries of a span are taken from the last to the first
	Shared    bool // the partner is alive, and takes a span's queries from the other end

	env    node.Env
	config Config
	stock  func(*pending.Data) *stock

	rebuilding bool
	queue      []piece
	changed    bool         // a job may be able to start
	busy       [methods]int // jobs that have not been counted
	spare      [methods][]*workbench
	built      []*job    // whose increments have yet to be counted
	gathered   Increment // results that have yet to be counted, of jobs that have ended; see gather
}

// A piece is an Increment in the queue: one span's new data, and the queries that are to be built from it.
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
	return cmp.Or(cmp.Compare(a.To(), b.To()), cmp.Compare(p.work, other.work))
}

// A job is some pieces of one method, which one goroutine builds in turn.
type job struct {
	method method
	pieces []piece
	*workbench
}

// A workbench is the memory that a job needs, and the next one uses again.
type workbench struct {
	builder *sharedBuilder // nil until it is needed
	results []Result
}

// NewBackground returns an idle builder.
func NewBackground(env node.Env, c Config, live *Live) *Background {
	return &Background{env: env, config: c, stock: live.builder.stockOf}
}

// SetRebuilding says whether few answers wait for the cores, so that the past may have them all.
func (b *Background) SetRebuilding(rebuilding bool) {
	if b.rebuilding && !rebuilding {
		b.spare[together], b.spare[pastStepped] = nil, nil
	}
	b.rebuilding = rebuilding
}

// limit is how many jobs of a method may be under way. Work that no answer waits for
// gets few goroutines, since a live second would have to wait for its turn on their cores.
func (b *Background) limit(m method) int {
	share := func(part int) int { return (b.config.Workers + part - 1) / part }
	switch {
	case m == together && b.rebuilding:
		return min(4, b.config.Workers) // each has a quarter of the workers
	case m == pastStepped && b.rebuilding:
		return b.config.Workers
	case m == stepped && b.isQueued(b.isAwaited):
		return max(share(2), min(4, b.config.Workers))
	case m == stepped && b.isQueued(func(p piece) bool { return p.Pending.Left > 0 && p.Pending.Left <= FinalSeconds }):
		return share(2)
	}
	return [...]int{separately: share(4), together: 1, deferred: 1, alone: share(2), pastAlone: share(8), stepped: share(4), pastStepped: share(4)}[m]
}

// Enqueue queues the data that a span has collected. A heavy query, which takes over limits.HeavyWork,
// gets a piece to itself, so that the others do not wait for it.
func (b *Background) Enqueue(now node.Now, p *pending.Span) {
	p.Building = true
	in := take(p, nil)
	if p.Cadence > 1 && len(in.Queries) > 0 && (p.Priority == fetch.Live || len(in.Queries) > maxSeparateQueries) {
		b.arrange(now, in)
		return
	}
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
			b.insert(piece{heavy, ifHeavy, heavy.Queries[0].Account.Work(), now.Mono})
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
		for b.busy[m] < b.limit(m) && b.startJob(now, m) {
			b.busy[m]++
		}
	}
}

// startJob reports false if no piece waits for the method.
func (b *Background) startJob(now node.Now, m method) bool {
	j := &job{method: m, pieces: b.takePieces(m), workbench: new(workbench)}
	if len(j.pieces) == 0 {
		return false
	}
	if last := len(b.spare[m]) - 1; last >= 0 {
		j.workbench, b.spare[m] = b.spare[m][last], b.spare[m][:last]
	}
	queries := 0
	for _, p := range j.pieces {
		queries += len(p.Queries)
	}
	clear(j.results)
	j.results = slices.Grow(j.results[:0], queries)[:queries]
	results := j.results
	for _, p := range j.pieces {
		p.Results, results = results[:len(p.Queries)], results[len(p.Queries):]
		b.leaveOut(now, p)
	}
	build, clock := b.builderFor(j), b.config.Clocks.Wall
	done := 0
	b.env.Background(func() {
		for began := clock.Now(); done == 0 || done < len(j.pieces) && clock.Now()-began < jobTime; done++ {
			build(j.pieces[done].Increment)
		}
	}, func(now node.Now) {
		for _, p := range slices.Backward(j.pieces[done:]) { // ahead of their equals
			i, _ := slices.BinarySearchFunc(b.queue, p, piece.compare)
			b.queue = slices.Insert(b.queue, i, p)
		}
		j.pieces = j.pieces[:done]
		if !b.gather(j) {
			b.built = append(b.built, j)
			return
		}
		b.end(j)
		b.Start(now)
	})
	return true
}

// takePieces removes the next job's pieces from the queue.
func (b *Background) takePieces(m method) (pieces []piece) {
	queries := 0
	b.queue = slices.DeleteFunc(b.queue, func(p piece) bool {
		if p.method != m || queries >= jobQueries || len(pieces) > 0 && (m == alone || m == pastAlone || m >= stepped && queries+len(p.Queries) > p.atOnce) {
			return false
		}
		rest := len(p.Queries) - p.atOnce
		switch {
		case m < stepped || rest <= 0:
			rest = 0
		case b.Backwards:
			first := p.cut(rest)
			first.Queries, p.Queries = p.Queries, first.Queries
			p.Increment = first
		default:
			p.Increment = p.cut(p.atOnce)
		}
		pieces = append(pieces, p)
		queries += len(p.Queries)
		return rest == 0
	})
	return pieces
}

// leaveOut marks the queries to skip in a piece: queries that no longer need its span or have become heavy, or all queries if the piece has waited too
// long. It does not check the queries of a new span, since answers would wait for the check, and nearly all queries need a new span.
func (b *Background) leaveOut(now node.Now, p piece) {
	patience := maxWait + time.Duration(p.Pending.Cadence-1)*time.Second/2
	expired := (p.Pending.Deferred || p.method == stepped) && now.Mono-p.queued > patience
	if p.method != stepped || expired {
		p.prepare(b.config.Workers, func(q *query.State) bool {
			return expired || !p.Pending.NeededBy(q) || q.Account.Heavy() && p.method != alone && p.method != pastAlone
		})
	}
}

func (b *Background) builderFor(j *job) func(*Increment) {
	c := b.config
	switch j.method {
	case separately:
		return func(in *Increment) { in.buildEach(c, maxShared) }
	case alone, pastAlone:
		return func(in *Increment) { in.buildEach(c, limits.MaxWork) }
	case together:
		c.Workers /= 4
	case deferred:
		c.Workers /= 2
	default:
		c.Workers = 1
	}
	return func(in *Increment) {
		if j.builder == nil {
			c.Workers = max(c.Workers, 1)
			j.builder = newSharedBuilder(c)
			j.builder.Limits, j.builder.Untiled = c.limits(limits.MaxWork, false), j.method >= stepped
		}
		if j.method >= stepped {
			j.builder.prepareSpan(in)
		}
		j.builder.build(in)
	}
}

// sliceQueries is how many queries' results two goroutines count at a time, while live seconds may be waiting.
const sliceQueries = 1024

// Next returns a small part of what has been built, which the caller must count before it calls Start, or nil. The jobs take turns.
func (b *Background) Next() *Increment {
	if in := b.gathered; len(in.Queries) > 0 {
		b.gathered = Increment{Queries: in.Queries[:0], Results: in.Results[:0]}
		if b.busy[stepped] == 0 {
			b.gathered = Increment{}
		}
		return &in
	}
	if len(b.built) == 0 {
		return nil
	}
	j := b.built[0]
	b.built = slices.Delete(b.built, 0, 1)
	in, n := j.pieces[0].Increment, max(sliceQueries, sliceQueries/2*b.config.Workers)
	if len(in.Queries) > n {
		in = in.cut(n)
	} else {
		j.pieces = j.pieces[1:]
	}
	if len(j.pieces) > 0 {
		b.built = append(b.built, j)
	} else {
		b.end(j)
	}
	return in
}

func (b *Background) end(j *job) {
	b.busy[j.method]--
	b.spare[j.method] = append(b.spare[j.method], j.workbench)
	b.changed = true
}
