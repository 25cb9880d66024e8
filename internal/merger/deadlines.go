package merger

import (
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// Nearly every window is answered long before its deadline, so no query has a timer. The answerer keeps a time for each
// block of queries before which none of them has a deadline, and looks at the whole block when that has come.

// A block is the queries with a range of keys that are built every second, or those that are not. The lowest bit says which.
type block uint64

const (
	blockKeys    = 1024
	blocksAtOnce = 4
	// minDeadlineGap is the least time between two looks at a block.
	minDeadlineGap = 20
)

func blockOf(q *query.State) block {
	b := block(q.Key / blockKeys * blockKeys)
	if q.StepLength() > 1 {
		b++
	}
	return b
}

// enforceDeadlines answers the windows that have waited long enough, and returns when it must next be called.
func (a *answerer) enforceDeadlines(now node.Now, all *query.Table, newest reading.Second) time.Duration {
	millis := a.clock.Millis(now)
	if millis >= a.nextDeadline {
		var due []block
		for b, deadline := range a.deadlines {
			if deadline <= millis {
				due = append(due, b)
			}
		}
		slices.Sort(due)
		var queries []*query.State
		for _, b := range due[:min(len(due), blocksAtOnce)] {
			delete(a.deadlines, b)
			for _, q := range all.Between(uint64(b&^1), uint64(b&^1)+blockKeys) {
				if blockOf(q) == b {
					queries = append(queries, q)
				}
			}
		}
		a.answerDue(now, slices.DeleteFunc(slices.Clone(queries), func(q *query.State) bool { return q.End()+q.Delay > newest+1 }), newest)
		a.watch(queries, millis+minDeadlineGap)
		a.nextDeadline = math.MaxInt64
		for _, deadline := range a.deadlines {
			a.nextDeadline = min(a.nextDeadline, deadline)
		}
	}
	return now.Mono + time.Duration(min(max(a.nextDeadline, millis)-millis, 1000))*time.Millisecond
}

// checkWithin has the queries without steps looked at within some milliseconds, since some may have become complete.
func (a *answerer) checkWithin(now node.Now, millis int64) {
	at := a.clock.Millis(now) + millis
	for b := range a.deadlines {
		if b&1 == 0 {
			a.checkBy(b, at)
		}
	}
}

// watchDeadlines makes sure that some queries are looked at by their deadlines.
func (a *answerer) watchDeadlines(queries []*query.State) { a.watch(queries, math.MinInt64) }

func (a *answerer) watch(queries []*query.State, notBefore int64) {
	earliest := int64(math.MaxInt64)
	for i, q := range queries {
		if !q.Behind {
			earliest = min(earliest, max(a.deadline(q), notBefore))
		}
		if earliest < math.MaxInt64 && (i+1 == len(queries) || blockOf(queries[i+1]) != blockOf(q)) {
			a.checkBy(blockOf(q), earliest)
			earliest = math.MaxInt64
		}
	}
}

func (a *answerer) checkBy(b block, at int64) {
	if deadline, watched := a.deadlines[b]; !watched || at < deadline {
		a.deadlines[b], a.nextDeadline = at, min(a.nextDeadline, at)
	}
}
