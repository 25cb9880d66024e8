package recorder

import (
	"context"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A check finds which of the rows that arrived in a span the store lacks.
type check struct {
	from, to  reading.Second
	arrivals  []reading.Second // the starts of the span's bins whose frames the stations keep
	wholeFrom reading.Second   // the check covers every bin from here on; earlier ones may be in another part of the backlog
	city      *city.City
	queries   []*query.State // in order of key; the check runs in the background, and reads only their fields that never change
	departed  []departed
	succeeded map[uint64]bool // the keys of departed queries that have a later generation
	lacking   []expected
	missing   int // rows
}

// expected is the rows that one query should have.
type expected struct {
	key, firstKey uint64         // a query that is changed gets a new key, but its bins stay under its first
	end           reading.Second // of its last bin
	absent        *history.Absent
}

func isRecorded(q *query.State) bool { return q.Owned && q.KeepsHistory() }

// dueCheck returns a check of the bins that should have been written by a second, or nil if none is due.
func (r *Recorder) dueCheck(due reading.Second) *check {
	if r.compiling > 0 {
		return nil
	}
	to := (due - query.BinPatience) / r.bin * r.bin
	firstNew := min(r.Queries.TakeFirstNewBin(), r.firstDeleted) // A merger may hear of a query late.
	r.checkFrom, r.firstDeleted = min(r.checkFrom, firstNew), query.LastSecond
	r.reopenBacklog(firstNew)
	if !r.Queries.Loaded() || to <= r.checkedTo && (r.checkFrom >= to || r.newest < r.checkedAt+retryAfter) {
		return nil
	}
	r.listKeptBins(to)
	// The check begins one bin early. If that one is gone, the store has lost files.
	c := &check{from: r.checkFrom - r.bin, to: to, city: r.View.City}
	first, _ := slices.BinarySearch(r.keptBins, c.from)
	c.arrivals, c.queries, c.departed = r.keptBins[first:], slices.Clone(r.Queries.All()), r.listDeparted()
	if r.backlog.more || r.backlog.waits.from != 0 {
		c.wholeFrom = c.city.Schedule.Retained(r.newest) + r.bin
	}
	return c
}

// listKeptBins lists the bins before end whose frames the stations keep. Old bins are added when an outage is settled, and have yet to be checked.
func (r *Recorder) listKeptBins(end reading.Second) {
	bins := r.listBacklog(end)
	for _, kept := range r.View.Kept(r.newest) {
		for start := max(kept.From+r.bin, r.View.Cluster.First) / r.bin * r.bin; start+r.bin <= min(kept.Through+1, end); start += r.bin {
			bins = append(bins, start)
		}
	}
	for _, start := range bins {
		if _, known := slices.BinarySearch(r.keptBins, start); !known {
			r.checkFrom = min(r.checkFrom, start)
		}
	}
	slices.Sort(bins)
	r.keptBins = slices.Compact(bins)
}

// run compares the store with the rows that the queries should have, and fills in lacking and missing. It runs in the background.
func (c *check) run(ctx context.Context, h *history.History) error {
	list, length := history.NewChecklist(c.city, c.arrivals), reading.Second(c.city.HistoryBinS)
	all := make([]expected, 0, len(c.queries)+len(c.departed))
	expect := func(q *query.State, end reading.Second) {
		all = append(all, expected{q.Key, q.HistoryKey(), end, list.Expect(q.HistoryKey(), q.FirstBin(length), end)})
	}
	for _, q := range c.queries {
		if isRecorded(q) {
			expect(q, query.LastSecond)
		}
	}
	standing := len(all)
	c.succeeded = map[uint64]bool{}
	for _, d := range c.departed {
		if list.Of(d.HistoryKey()) == nil {
			expect(d.State, d.end)
		} else {
			c.succeeded[d.Key] = true
		}
	}
	if err := h.TickOff(ctx, list); err != nil {
		return err
	}
	if err := spareRemoved(ctx, h, all[standing:]); err != nil {
		return err
	}
	for _, e := range all {
		if rows := e.absent.Count(); rows > 0 {
			c.lacking, c.missing = append(c.lacking, e), c.missing+rows
		}
	}
	return nil
}

// firstAbsent returns the bin of arrival of the first row that the store lacks. There must be one.
func (e *expected) firstAbsent() reading.Second {
	for row := range e.absent.Rows() {
		return row.Arrival
	}
	return query.LastSecond
}
