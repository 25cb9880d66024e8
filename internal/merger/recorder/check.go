package recorder

import (
	"context"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
)

// A check finds which bins of a span the store lacks.
type check struct {
	from, to, bin reading.Second
	queries       []expected // in order of key
	lacking       []expected
}

// expected is the bins that one query should have.
type expected struct {
	key, firstKey uint64 // a query that is changed gets a new key, but its bins stay under its first
	from          reading.Second
	present       []bool // for each bin from then on
}

// dueCheck returns a check of the bins that should have been written by a second, or nil if none is due.
func (r *Recorder) dueCheck(due reading.Second) *check {
	to := (due - query.BinPatience) / r.bin * r.bin
	r.lookBackForNewQueries()
	if !r.Queries.Loaded() || to <= r.checkedTo && (r.checkFrom >= to || r.newest < r.checkedAt+retryAfter) {
		return nil
	}
	// The check begins one bin early. If that one is gone, the store has lost files.
	retained := (r.oldestRetained() + r.bin) / r.bin * r.bin
	c := &check{from: max(r.checkFrom-r.bin, retained, r.View.Cluster.First/r.bin*r.bin), to: to, bin: r.bin}
	for _, q := range r.Queries.All() {
		if from := max(c.from, q.FirstBin(r.bin)); q.Owned && q.KeepsHistory() && from < to {
			c.queries = append(c.queries, expected{key: q.Key, firstKey: q.FirstKey(), from: from})
		}
	}
	return c
}

// lookBackForNewQueries makes the next check begin with the first bin of each query that no check has covered. A merger may hear of one late.
func (r *Recorder) lookBackForNewQueries() {
	if r.Queries.Counted() == r.knownUpTo {
		return
	}
	known := make(map[uint64]bool, len(r.known))
	for _, q := range r.Queries.All() {
		if q.Owned && q.KeepsHistory() {
			if known[q.FirstKey()] = true; !r.known[q.FirstKey()] {
				r.checkFrom = min(r.checkFrom, q.FirstBin(r.bin))
			}
		}
	}
	r.known, r.knownUpTo = known, r.Queries.Counted()
}

func (c *check) run(ctx context.Context, h *history.History) error {
	byFirstKey := make(map[uint64]*expected, len(c.queries))
	for i := range c.queries {
		e := &c.queries[i]
		e.present = make([]bool, (c.to-e.from)/c.bin)
		byFirstKey[e.firstKey] = e
	}
	err := h.Recorded(ctx, c.from, c.to, func(firstKey uint64, start reading.Second) {
		if e := byFirstKey[firstKey]; e != nil && start >= e.from {
			e.present[(start-e.from)/c.bin] = true
		}
	})
	for _, e := range c.queries {
		for len(e.present) > 0 && e.present[0] {
			e.from, e.present = e.from+c.bin, e.present[1:]
		}
		if len(e.present) > 0 {
			c.lacking = append(c.lacking, e)
		}
	}
	return err
}

func (r *Recorder) oldestRetained() reading.Second {
	return r.newest - reading.Second(r.View.City.RetentionS)
}
