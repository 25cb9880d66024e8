// Package lookups answers the batches that came too late for their second's seal, where there is no late_s.
//
// Such a reading was either saved before or is late, so its status is looked up in the second's ledger. A batch waits until the
// seal is final, or until its second has been read back from the log, which is called a search. Searches are paced, so that a
// backlog costs live readings little.
package lookups

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// maxBytes bounds the batches that wait.
	maxBytes = 16 << 20
	// A search is followed by a pause of entryPause for each entry that it read, so that a minute of the log is searched
	// within a routing timeout. Small entries cost little, so the pause is no longer than reading minRate bytes a second needs.
	entryPause = 10 * time.Millisecond
	minRate    = 4 << 20
	// Resends reach all the stations of a machine at once. So the pause grows fourfold each time that the cores' idle share halves,
	// from ampleIdle down to leastIdle. A machine of the advised size has ampleIdle.
	ampleIdle, leastIdle = 0.5, 0.1
	// For the same reason, the first search after a lull waits for a random part of spread.
	// Routers that are told to shed lookups pause for less than lull, or each such pause would cause the next.
	spread, lull = time.Second, 10 * time.Second
	// After a read that failed, the next waits for retryPause.
	retryPause = 100 * time.Millisecond

	// OlderInMemory is how many sealed seconds before the newest a writer should keep in memory, once any of them is asked about.
	// That covers the resends that follow a routing timeout.
	OlderInMemory = 4
)

// Config is what a Queue needs.
type Config struct {
	Replies *acks.Replies
	Salt    uint64 // differs between stations
	// Answer replies to a batch, or reports false if its statuses cannot be told yet.
	Answer func(node.Now, acks.Origin, packed.Batch) bool
	// Evicted reports whether a second's readings are only in the log.
	Evicted func(reading.Second) bool
	// AtOnce, if set, reports whether a second is searched for without the wait after a lull.
	AtOnce func(node.Now, reading.Second) bool
	// Load brings an evicted second into memory, in the background. done gets the entries that were read, or nil after a failure.
	Load func(second reading.Second, done func(node.Now, [][]byte))
}

// A Queue holds one group's lookups.
type Queue struct {
	config  Config
	waiting []*lookup // oldest first
	bytes   int

	searching bool
	passed    int           // how many of the oldest lookups have been found to need no search, since the last Retry
	resumeAt  time.Duration // no search starts before this time
}

// A lookup is a batch of resent readings that waits for its statuses to be found.
type lookup struct {
	from  acks.Origin
	batch packed.Batch
	since time.Duration
}

// New returns an empty queue.
func New(c Config) *Queue { return &Queue{config: c} }

// Add answers a batch of a closed second, at once if it can.
func (q *Queue) Add(now node.Now, from acks.Origin, b packed.Batch) {
	switch {
	case q.config.Answer(now, from, b):
	case q.bytes+len(b) > maxBytes:
		q.config.Replies.Unknown(from)
	default:
		q.waiting = append(q.waiting, &lookup{from: from, batch: slices.Clone(b), since: now.Mono})
		q.bytes += len(b)
	}
}

// Retry answers the lookups that it can, and drops lookups that their routers have given up on.
func (q *Queue) Retry(now node.Now) {
	q.passed = 0
	q.waiting = slices.DeleteFunc(q.waiting, func(w *lookup) bool {
		if !q.config.Answer(now, w.from, w.batch) {
			if now.Mono-w.since < limits.RoutingTimeout {
				return false
			}
			q.config.Replies.Unknown(w.from)
		}
		q.bytes -= len(w.batch)
		return true
	})
}

// ReturnAll sends every batch back to its router.
func (q *Queue) ReturnAll() {
	for _, w := range q.waiting {
		q.config.Replies.Return(w.from)
	}
	q.waiting, q.bytes, q.passed = nil, 0, 0
}

// Behind reports whether a further lookup would probably time out.
func (q *Queue) Behind(now node.Now) bool {
	return len(q.waiting) > 0 && max(q.resumeAt, now.Mono)-q.waiting[0].since > limits.RoutingTimeout/2
}

// Bytes returns the size of the batches that wait.
func (q *Queue) Bytes() int { return q.bytes }

// Wake returns when a pause between searches ends, if any lookup waits for that.
func (q *Queue) Wake(now node.Now) time.Duration {
	if len(q.waiting) > 0 && q.resumeAt > now.Mono {
		return q.resumeAt
	}
	return rounds.Never
}

// Search starts to search the log for the lookup that has waited longest, if a search is due.
// Idle is the share of the time in which the machine's cores have nothing to do.
func (q *Queue) Search(now node.Now, idle float64) {
	if len(q.waiting) == 0 || q.searching || now.Mono < q.resumeAt {
		return
	}
	for q.passed < len(q.waiting) && !q.config.Evicted(q.waiting[q.passed].batch.Second()) {
		q.passed++
	}
	if q.passed == len(q.waiting) {
		return
	}
	first := q.waiting[q.passed]
	if atOnce := q.config.AtOnce; q.resumeAt < first.since-lull && (atOnce == nil || !atOnce(now, first.batch.Second())) {
		q.resumeAt = now.Mono + time.Duration(q.config.Salt%uint64(spread))
		return
	}
	q.searching = true
	q.config.Load(first.batch.Second(), func(now node.Now, entries [][]byte) {
		q.searching, q.resumeAt = false, now.Mono+retryPause
		if entries != nil {
			q.resumeAt = now.Mono + pauseAfter(entries, idle)
		}
		q.Retry(now)
	})
}

func pauseAfter(entries [][]byte, idle float64) time.Duration {
	bytes := 0
	for _, entry := range entries {
		bytes += len(entry)
	}
	pause := min(time.Duration(len(entries))*entryPause, time.Duration(bytes)*time.Second/minRate)
	ratio := ampleIdle / min(max(idle, leastIdle), ampleIdle)
	return time.Duration(float64(pause) * ratio * ratio)
}
