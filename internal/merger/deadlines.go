package merger

import (
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// Nearly every window is answered long before its deadline, so no query has a timer. Each notes its next deadline in a
// block when it answers, and the blocks are searched now and then. That touches only the queries which may be overdue.

// A block has, for each of a range of keys, a time before which that query has no deadline.
type block struct {
	earliest int64 // no time is before it
	times    [blockKeys]int64
}

const (
	blockKeys = 255
	never     = math.MaxInt64
	// overdueAtOnce is about how many queries one search looks at.
	overdueAtOnce = 8192
	// minDeadlineGap is the least time between two looks at a query.
	minDeadlineGap = 20
)

// enforceDeadlines answers the windows that have waited long enough, and returns when it must next be called.
func (a *answerer) enforceDeadlines(now node.Now, all *query.Table, newest reading.Second) time.Duration {
	millis := a.clock.Millis(now)
	if millis >= a.nextDeadline {
		queries := a.takeOverdue(all, millis)
		a.answerDue(now, queries, newest)
		for _, q := range queries {
			if !q.Behind { // or else catchUp comes to it
				a.lookAt(q, max(a.lastChance(q), millis+minDeadlineGap))
			}
		}
	}
	return now.Mono + time.Duration(min(max(a.nextDeadline, millis)-millis, 1000))*time.Millisecond
}

// takeOverdue returns queries whose deadlines have passed, and clears their deadlines.
func (a *answerer) takeOverdue(all *query.Table, millis int64) (queries []*query.State) {
	var due []uint64
	a.nextDeadline = never
	for number, b := range a.blocks {
		if b.earliest <= millis {
			due = append(due, number)
		} else {
			a.nextDeadline = min(a.nextDeadline, b.earliest)
		}
	}
	slices.Sort(due)
	for _, number := range due {
		b, first := a.blocks[number], number*blockKeys
		for i := 0; i < blockKeys && len(queries) < overdueAtOnce; i++ {
			if b.times[i] > millis {
				continue
			}
			b.times[i] = never
			queries = append(queries, all.Between(first+uint64(i), first+uint64(i)+1)...)
		}
		b.earliest = slices.Min(b.times[:])
		a.nextDeadline = min(a.nextDeadline, b.earliest)
		if len(all.Between(first, first+blockKeys)) == 0 {
			delete(a.blocks, number)
		}
	}
	return queries
}

// watchDeadlines makes sure that some queries are looked at by their deadlines.
func (a *answerer) watchDeadlines(queries []*query.State) {
	for _, q := range queries {
		if !q.Behind && !q.Done() { // A suspension may have given its time to a new State.
			a.lookAt(q, a.deadline(q))
		}
	}
}

// lookAt sets the time at which a query is next looked at. It must also be called for a dropped query, so that the query's block can be freed.
func (a *answerer) lookAt(q *query.State, at int64) {
	b := a.blocks[q.Key/blockKeys]
	if b == nil && at == never {
		return
	}
	if b == nil {
		b = &block{never, [blockKeys]int64(slices.Repeat([]int64{never}, blockKeys))}
		a.blocks[q.Key/blockKeys] = b
	}
	q.Deadline = &b.times[q.Key%blockKeys]
	*q.Deadline, b.earliest, a.nextDeadline = at, min(b.earliest, at), min(a.nextDeadline, at)
}
