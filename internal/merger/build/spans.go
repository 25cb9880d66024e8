package build

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// A span of many seconds may have a million queries and half a gigabyte of readings. It is divided by place, so that many jobs share the work, and each copies little.

// FinalSeconds is how many seconds of a busy step are left to be built when its answers are due. The earlier seconds are built before
// then, as a span of their own.
const FinalSeconds = 4

const (
	// A span is built for between fewNeighbours and neighbours neighbouring queries at a
	// time, with about neighbourBytes of its readings, which the job copies.
	fewNeighbours, neighbours, neighbourBytes = 32, jobQueries, 8 << 20
	// usualSpan is taken as what a span of a small query needs, so that no job has to look at the query's account.
	usualSpan = time.Millisecond
	// partShare is how much of its bound a query spends on a part of a step. The rest is for rounding the step's one pane.
	partShare = 1.0 / 3
	// gatheredPerWorker results take some 15 ms to count, for which a live second may have to wait.
	gatheredPerWorker = 1536
)

// A stock is the shares of a span, in order of place.
type stock struct{ punctual, delayed *pane.Stock }

// stockOf may be called on any goroutine.
func (b *sharedBuilder) stockOf(data *pending.Data) *stock {
	s := &stock{punctual: b.Stock(data.Shares)}
	if len(data.Delayed) > 0 {
		s.delayed = b.StockDelayed(data.Delayed)
	}
	return s
}

// arrange queues the increment of a span once its shares and its queries are in order of place.
func (b *Background) arrange(now node.Now, in *Increment) {
	m := pastStepped
	in.Timed = in.Pending.Priority == fetch.Live
	if in.Timed {
		m = stepped
	}
	in.atOnce = min(neighbours, fewNeighbours+len(in.Queries)*neighbourBytes/(1+in.Bytes))
	if len(in.Queries) <= in.atOnce { // a single job does the sorting itself
		b.insert(piece{in, m, 0, now.Mono})
		return
	}
	b.env.Background(func() {
		in.stock = b.stock(&in.Data)
		if m == pastStepped {
			in.Queries = query.ByNeighbourhood(in.Queries)
		}
	}, func(now node.Now) { b.insert(piece{in, m, 0, now.Mono}) })
}

func (b *sharedBuilder) prepareSpan(in *Increment) {
	if in.stock == nil {
		in.stock = b.stockOf(&in.Data)
	}
	b.Share = 1
	if !in.Pending.Whole() {
		b.Share = partShare
	}
	for i, q := range in.Queries {
		in.prefetchAfter(i)
		in.Results[i].Assign(q.Compiled, usualSpan)
	}
}

// isQueued reports whether a new span with some property is queued.
func (b *Background) isQueued(has func(piece) bool) bool {
	return slices.ContainsFunc(b.queue, func(p piece) bool { return p.method == stepped && has(p) })
}

// isAwaited reports whether answers wait for the rest of a piece. The partner builds a large span from the other end. So once this
// merger is well past the middle, the partner has given the remaining answers, and the cores are better left to the gateways.
func (b *Background) isAwaited(p piece) bool {
	all := len(p.Pending.Queries)
	return p.Pending.Left == 0 && (!b.Shared || all <= jobQueries*b.config.Workers || 3*len(p.Queries) > all)
}

// gather takes the results of a job that has built a part of a new span, so that the next job can start, and reports whether it could.
// All that is gathered is counted at once: on busy cores it takes milliseconds to wake the workers for that.
func (b *Background) gather(j *job) bool {
	in, all := j.pieces[0].Increment, &b.gathered
	if j.method != stepped || len(j.pieces) > 1 || len(all.Queries) > 0 && all.whole != in.whole || len(all.Queries)+len(in.Queries) > gatheredPerWorker*b.config.Workers {
		return false
	}
	queries, results := append(all.Queries, in.Queries...), append(all.Results, in.Results...)
	*all = *in
	all.Queries, all.Results = queries, results
	return true
}
