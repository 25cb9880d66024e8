package merger

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/build"
	"github.com/gridline/gridline/internal/merger/outbox"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// Unless their type says otherwise, times in this file are milliseconds of cluster time.
const (
	// minWait is the least time that a window waits for its data, once the data can have been sealed and asked for.
	minWait = 500
	// maxCatchUp is how long a window that was missed during a restart or a pause waits for its data, once its
	// patience has ended. If its incomplete answer came much later, the gateways would send a gap instead.
	maxCatchUp = 5000
	// maxBehind is how long after its patience a window waits for a merger that is short of cores. That too is less than the gateways wait.
	maxBehind = 7000
	// windowsAtOnce is how many of one query's windows are answered before the other queries have had their turn. smallWindowsAtOnce is
	// the same for a query with a small area.
	windowsAtOnce, smallWindowsAtOnce = 2, 8
)

// An answerer decides when each window is answered: as soon as it is complete, or else at its deadline.
type answerer struct {
	clock   *clustertime.Merger
	cluster *view.Cluster
	outbox  *outbox.Outbox
	metrics *metrics
	workers int
	evict   func(*query.State) // suspends a query that has outgrown the memory

	// The second merger of a pair takes many queries from the last to the first, so that between them they answer all in half the time.
	backwards bool

	resumed      node.Now          // when the merger last started or resumed after a pause
	blocks       map[uint64]*block // by key, divided by blockKeys
	nextDeadline int64             // the earliest deadline of any block
	behind       []*query.State    // queries that have used up their turn with further windows due
	buffers      []*answerBuffer   // one for each chunk of queries
}

// An answerBuffer collects the answers that one goroutine produces.
type answerBuffer struct {
	encoded []byte
	counts  [answer.Statuses]int // by status
	scratch answer.Answer

	behind, evicted []*query.State
	skipped         []int
	clock           timebox.Clock
	time            time.Duration // when it finished the last query
}

// answerDue answers the windows of the queries that are due, up to the one whose cut-off is the newest second's seal.
func (a *answerer) answerDue(now node.Now, queries []*query.State, newest reading.Second) {
	a.pass(now, queries, newest, nil, nil, timebox.Clocks{})
}

// updateAndAnswer is answerDue, but for each query it first calls update, on the same goroutine, so that the
// window enters the CPU cache only once. Each query is charged the time that this takes.
func (a *answerer) updateAndAnswer(now node.Now, queries []*query.State, newest reading.Second, update func(i int), clocks timebox.Clocks) {
	a.pass(now, queries, newest, update, nil, clocks)
}

// count adds an increment's panes to its queries, and answers the windows that this completes. Queries whose windows need more memory
// come last: thousands may grow in one second, and the kernel is slow to supply fresh memory.
func (a *answerer) count(now node.Now, in *build.Increment, newest reading.Second, clocks timebox.Clocks) {
	growing := a.pass(now, in.Queries, newest, in.Apply, in.Grows, clocks)
	if len(growing) == 0 {
		return
	}
	a.outbox.Flush(now)
	slices.SortFunc(growing, func(i, j int) int { return query.ByKey(in.Queries[i], in.Queries[j]) }) // the oldest get the room
	queries := make([]*query.State, len(growing))
	for j, i := range growing {
		queries[j] = in.Queries[i]
	}
	a.updateAndAnswer(now, queries, newest, func(j int) { in.Apply(growing[j]) }, clocks)
}

// pass updates and answers the queries, except the ones that skip chooses, whose indexes it returns. update and skip may be nil.
func (a *answerer) pass(now node.Now, queries []*query.State, newest reading.Second, update func(i int), skip func(i int) bool, clocks timebox.Clocks) (skipped []int) {
	const chunkQueries, prefetched = 64, 16
	chunks := (len(queries) + chunkQueries - 1) / chunkQueries
	for len(a.buffers) < chunks {
		a.buffers = append(a.buffers, new(answerBuffer))
	}
	many := len(queries) > 256*a.workers
	var evicted []*query.State
	millis := a.clock.Millis(now)
	// The gateways can start on the first answers while the others are computed.
	parallel.InOrder(a.workers, chunks, func(chunk int) {
		b := a.buffers[chunk]
		if many && a.backwards {
			chunk = chunks - 1 - chunk
		}
		for i, end := chunk*chunkQueries, min((chunk+1)*chunkQueries, len(queries)); i < end; i++ {
			if update == nil {
				a.answer(queries[i], b, newest, millis)
				continue
			}
			if i%prefetched == 0 && len(queries) > prefetched {
				query.Prefetch(queries[i:min(i+prefetched, end)])
			}
			if skip != nil && skip(i) {
				b.skipped = append(b.skipped, i)
				continue
			}
			if b.clock == nil {
				b.clock = clocks.Stopwatch()
				b.time = b.clock.Now()
			}
			update(i)
			a.answer(queries[i], b, newest, millis)
			b.charge(queries[i])
		}
	}, func(chunk int) {
		b := a.buffers[chunk]
		a.outbox.Add(now, b.encoded)
		a.metrics.countAnswers(b.counts)
		a.behind = append(a.behind, b.behind...)
		evicted = append(evicted, b.evicted...)
		skipped = append(skipped, b.skipped...)
		*b = answerBuffer{encoded: b.encoded[:0], scratch: b.scratch}
	})
	if update != nil && (many || len(evicted) > 0) {
		a.outbox.Flush(now)
	}
	for _, q := range evicted {
		a.evict(q)
	}
	return skipped
}

// charge books the memory that a query now holds, and the time since the last query was charged.
func (b *answerBuffer) charge(q *query.State) {
	if !q.Done() {
		q.Weigh()
		q.Reserve(0)
	}
	if q.Outgrown {
		q.Outgrown = false
		b.evicted = append(b.evicted, q)
	}
	began := b.time
	b.time = b.clock.Now()
	q.Account.Charge(b.time - began)
}

// answer answers the next few windows of a query, if they are due. If more are, it leaves them to catchUp.
func (a *answerer) answer(q *query.State, b *answerBuffer, newest reading.Second, millis int64) {
	for answered := 0; !q.Behind && !q.Done(); answered++ {
		due := q.End()+q.Delay <= newest+1
		if !due && q.SlidesLate() {
			return
		}
		summed := q.Slide() // false while the sum of panes is still on its way to the next window
		if !q.Answers() || !due {
			return
		}
		complete := q.Complete()
		if !complete && millis < a.lastChance(q) && q.Awaits(query.LastSecond) && a.waits(q, millis) {
			return
		}
		if complete && a.cluster.MasksUnsure != 0 && millis < a.lastChance(q) {
			return
		}
		q.Behind = complete && !summed || answered >= windowsAtOnce && (!q.Small || answered == smallWindowsAtOnce)
		if q.Behind {
			b.behind = append(b.behind, q)
			return
		}
		q.Answer(&b.scratch)
		q.MakeIncomplete(&b.scratch, a.sureFrom())
		b.encoded = b.scratch.Append(b.encoded)
		b.counts[b.scratch.Status]++
		if q.Deadline != nil {
			*q.Deadline = a.deadline(q)
		}
	}
}

// sureFrom returns the second before which no answer may be called complete. Before it the stations may lack readings that an earlier
// cluster saved. While it is not known which masks the history store holds, any second may be masked, so it returns LastSecond.
func (a *answerer) sureFrom() reading.Second {
	if a.cluster.MasksUnsure != 0 {
		return query.LastSecond
	}
	return a.cluster.MovedBy()
}

// waits reports whether an incomplete window should wait for its data. A suspended query fetches none, so it waits only if it is a
// one-off or stands by to be resumed. Standing by gives no fresh patience for each try: missed windows that never fit in memory would
// otherwise keep the query from its new windows.
func (a *answerer) waits(q *query.State, millis int64) bool {
	return !q.Suspended() || q.Once || q.Account.StandsBy() && millis < max(a.patienceEnd(q, q.End()+q.Delay), a.clock.Millis(a.resumed)+maxCatchUp)
}

// catchUp gives some of the queries that are behind their next turn. It reports false if there are none.
func (a *answerer) catchUp(now node.Now, newest reading.Second) bool {
	const atOnce = 1024
	queries := a.behind[:min(atOnce, len(a.behind))]
	a.behind = a.behind[len(queries):]
	if len(a.behind) == 0 {
		a.behind = nil
	}
	for _, q := range queries {
		q.Behind = false
	}
	a.updateAndAnswer(now, queries, newest, func(int) {}, timebox.Clocks{})
	a.watchDeadlines(queries)
	return len(queries) > 0
}

// deadline returns when a query's next window must be answered even if it is incomplete.
// Data is not missing before it can have been sealed, nor before this merger has had time to fetch it.
func (a *answerer) deadline(q *query.State) int64 {
	if !q.Answers() {
		return never
	}
	catchUp := q.Patience // A one-off query's window is usually long past, and its patience is meant for this wait.
	if !q.Once {
		catchUp = min(catchUp, maxCatchUp)
	}
	return max(a.patienceEnd(q, q.End()+q.Delay), a.fetchingSince(q)+max(catchUp, minWait))
}

// lastChance returns when a query's next window is answered in any state. That is its deadline, or up to maxBehind later if the window
// waits for this merger to build its last step. Patience is meant for missing data, and a slow build should not make an answer
// incomplete.
func (a *answerer) lastChance(q *query.State) int64 {
	if q.Answers() && q.AwaitsItsStep() {
		return max(a.deadline(q), a.patienceEnd(q, q.End()+q.Delay)+maxBehind)
	}
	return a.deadline(q)
}

// patienceEnd returns until when a query waits for the frames of the seconds before end, at a merger that has been running.
func (a *answerer) patienceEnd(q *query.State, end reading.Second) int64 {
	times := &a.clock.Schedule
	return max(end.Millis()+times.Wait(q.Patience), times.Cutoff(end, 0)+minWait)
}

// fetchingSince returns when the merger could first fetch the seconds that a query had missed: when it was admitted, or the merger
// resumed. The time of resuming is converted anew in each call, since the first frames after a start may be old, and the estimate of
// cluster time was then too low.
func (a *answerer) fetchingSince(q *query.State) int64 {
	return max(q.Admitted, a.clock.Millis(a.resumed))
}

// skipExpired skips the missed windows that need seconds which no station retains any more. They can never be
// complete here and would only hold up later windows, and the gateways may well have their answers already.
func (a *answerer) skipExpired(q *query.State, oldestRetained reading.Second) (skipped bool) {
	if q.Once || !q.Owned {
		return false
	}
	for q.Start() < oldestRetained && (q.End()+q.Delay).Millis() < a.fetchingSince(q) && q.Awaits(oldestRetained) {
		q.SkipTo(q.End() + 1)
		skipped = true
	}
	return skipped
}
