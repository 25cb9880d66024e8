package merger

import (
	"math"
	"time"

	"github.com/gridline/gridline/internal/merger/outbox"
	"github.com/gridline/gridline/internal/merger/parallel"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

// Unless their type says otherwise, times in this file are milliseconds of cluster time.
const (
	// minWait is the least time that a window waits for its data, once the data can have been sealed and asked for.
	minWait = 500
	// maxCatchUp is how long a window that was missed during a restart or a pause waits for its data, once its
	// patience has ended. If its incomplete answer came much later, the gateways would send a gap instead.
	maxCatchUp = 5000
	// minDeadlineGap is the least time between two checks of the deadlines, since each looks at every query.
	minDeadlineGap = 20
)

// An answerer decides when each window is answered: as soon as it is complete, or else at its deadline.
type answerer struct {
	clock   *clustertime.Merger
	outbox  *outbox.Outbox
	metrics *metrics
	workers int

	resumed      node.Now        // when the merger last started or resumed after a pause
	nextDeadline int64           // when to check the deadlines again
	buffers      []*answerBuffer // one for each chunk of queries
}

// An answerBuffer collects the answers that one goroutine produces.
type answerBuffer struct {
	encoded []byte
	counts  [answer.Statuses]int // by status
	scratch answer.Answer
}

// answerDue answers every window of the queries that is due, up to the one that ends with the newest second. For each
// query it first calls update, if that is not nil, on the same goroutine, so that the window enters the CPU cache only once.
func (a *answerer) answerDue(now node.Now, queries []*query.State, newest reading.Second, update func(i int)) {
	// The gateways can start on the answers of one slice while the next is computed.
	const slice = 8192
	for first := 0; first < len(queries); first += slice {
		a.answerSlice(now, queries[:min(first+slice, len(queries))], first, newest, update)
	}
}

// answerSlice is answerDue for the queries from an index on.
func (a *answerer) answerSlice(now node.Now, queries []*query.State, first int, newest reading.Second, update func(i int)) {
	chunks := parallel.Chunks(len(queries) - first)
	for len(a.buffers) < chunks {
		a.buffers = append(a.buffers, new(answerBuffer))
	}
	millis := a.clock.Millis(now)
	parallel.ForChunked(a.workers, len(queries)-first, func(chunk, n int) {
		i := first + n
		if update != nil {
			update(i)
		}
		q, b := queries[i], a.buffers[chunk]
		for q.Answers() && q.End() <= newest+1 && (q.Complete() || millis >= a.deadline(q) || q.Suspended() && !q.Once) {
			q.Answer(&b.scratch)
			b.encoded = b.scratch.Append(b.encoded)
			b.counts[b.scratch.Status]++
		}
	})
	for _, b := range a.buffers[:chunks] {
		a.outbox.Add(now, b.encoded)
		a.metrics.countAnswers(b.counts)
		*b = answerBuffer{encoded: b.encoded[:0], scratch: b.scratch}
	}
}

// enforceDeadlines answers the windows that have waited long enough, and returns when it must next be called.
func (a *answerer) enforceDeadlines(now node.Now, all []*query.State, newest reading.Second) time.Duration {
	millis := a.clock.Millis(now)
	if millis >= a.nextDeadline {
		a.answerDue(now, all, newest, nil)
		a.nextDeadline = math.MaxInt64
		a.watchDeadlines(all)
		a.nextDeadline = max(a.nextDeadline, millis+minDeadlineGap)
	}
	return now.Mono + time.Duration(min(a.nextDeadline-millis, 1000))*time.Millisecond
}

// watchDeadlines brings the next check forward to the earliest deadline of some queries.
func (a *answerer) watchDeadlines(queries []*query.State) {
	for _, q := range queries {
		a.nextDeadline = min(a.nextDeadline, a.deadline(q))
	}
}

// deadline returns when a query's next window must be answered even if it is incomplete.
// Data is not missing before it can have been sealed, nor before this merger has had time to fetch it.
func (a *answerer) deadline(q *query.State) int64 {
	if !q.Answers() {
		return math.MaxInt64
	}
	catchUp := q.Patience // A one-off query's window is usually long past, and its patience is meant for this wait.
	if !q.Once {
		catchUp = min(catchUp, maxCatchUp)
	}
	grace := a.clock.Grace
	return max(q.End().Millis()+max(q.Wait(grace), grace+minWait), a.fetchingSince(q)+max(catchUp, minWait))
}

// fetchingSince returns when the merger could first fetch the seconds of a query that it had missed. It goes by the
// present estimate of the time, since the first frames after a start may be old, and the estimate was then too low.
func (a *answerer) fetchingSince(q *query.State) int64 {
	return max(q.Admitted, a.clock.Millis(a.resumed))
}

// skipExpired skips the missed windows that need seconds which no station retains any more. They can never be
// complete here and would only hold up later windows, and the gateways may well have their answers already.
func (a *answerer) skipExpired(q *query.State, oldestRetained reading.Second) (skipped bool) {
	if q.Once || !q.Owned {
		return false
	}
	for q.Start() < oldestRetained && q.End().Millis() < a.fetchingSince(q) && !q.CompleteBefore(min(oldestRetained, q.End())) {
		q.SkipTo(q.End() + 1)
		skipped = true
	}
	return skipped
}
