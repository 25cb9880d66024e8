package recorder

import (
	"context"
	"iter"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A check finds which of the rows that were due in a span the store lacks.
type check struct {
	from, to, bin reading.Second
	dues          []reading.Second // the starts of those of the span's bins that the stations keep
	wholeFrom     reading.Second   // no later bin is left to another part of the backlog
	offsets       []reading.Second
	times         schedule.Schedule
	queries       []*query.State // in order of key; it reads only what never changes
	departed      []departed
	succeeded     map[uint64]bool // the keys of those of them for which a later generation stands
	lacking       []expected
	missing       int // rows
}

// expected is the bins that one query should have.
type expected struct {
	key, firstKey uint64         // a query that is changed gets a new key, but its bins stay under its first
	firstBin, end reading.Second // no row is due from the end on
	from          int            // into the check's dues
	absent        []uint16       // for each of those from there on, a bit for each of the offsets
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
	c := &check{from: r.checkFrom - r.bin, to: to, bin: r.bin, offsets: r.offsets, times: r.View.City.Schedule}
	first, _ := slices.BinarySearch(r.keptBins, c.from)
	c.dues, c.queries, c.departed = r.keptBins[first:], slices.Clone(r.Queries.All()), r.listDeparted()
	if r.backlog.more || r.backlog.waits.from != 0 {
		c.wholeFrom = c.times.Retained(r.newest) + r.bin
	}
	return c
}

// listKeptBins lists those before an end. Old ones are added when an outage is settled, and have yet to be checked.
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

func (c *check) run(ctx context.Context, h *history.History) error {
	rows := make([]uint16, len(c.dues))
	for i, due := range c.dues {
		for bit, offset := range c.offsets {
			if c.times.AnyDueIn(due-offset, due, c.bin) {
				rows[i] |= 1 << bit
			}
		}
	}
	all := make([]expected, 0, len(c.queries)+len(c.departed))
	byFirstKey := make(map[uint64]*expected, len(c.queries))
	expect := func(q *query.State, end reading.Second) {
		e := expected{key: q.Key, firstKey: q.HistoryKey(), firstBin: q.FirstBin(c.bin), end: end, absent: slices.Clone(rows)}
		after, _ := slices.BinarySearch(c.dues, end)
		clear(e.absent[after:])
		all = append(all, e)
		byFirstKey[e.firstKey] = &all[len(all)-1]
	}
	for _, q := range c.queries {
		if isRecorded(q) {
			expect(q, query.LastSecond)
		}
	}
	c.succeeded = map[uint64]bool{}
	for _, d := range c.departed {
		if byFirstKey[d.HistoryKey()] == nil {
			expect(d.State, d.end)
		} else {
			c.succeeded[d.Key] = true
		}
	}
	for from, to := range c.spans {
		for bit, offset := range c.offsets {
			err := h.Recorded(ctx, from-offset, to-offset, func(b *history.Bin) {
				e := byFirstKey[b.Generation]
				if e == nil {
					return
				}
				if i, found := slices.BinarySearch(c.dues, b.Due()); found && b.Due() == b.Start()+offset {
					e.absent[i] &^= 1 << bit
				}
			})
			if err != nil {
				return err
			}
		}
	}
	if err := c.spareRemoved(ctx, h, byFirstKey); err != nil {
		return err
	}
	for _, e := range all {
		for bit, offset := range c.offsets {
			for i := 0; i < len(c.dues) && c.dues[i]-offset < e.firstBin; i++ {
				e.absent[i] &^= 1 << bit
			}
		}
		for len(e.absent) > 0 && e.absent[0] == 0 {
			e.from, e.absent = e.from+1, e.absent[1:]
		}
		if len(e.absent) > 0 {
			c.lacking = append(c.lacking, e)
		}
		for _, absent := range e.absent {
			c.missing += bits.OnesCount16(absent)
		}
	}
	return nil
}

// spans yields the start and the end of each run of dues that has no gap.
func (c *check) spans(yield func(from, to reading.Second) bool) {
	first := 0
	for i, due := range c.dues {
		if i+1 == len(c.dues) || c.dues[i+1] != due+c.bin {
			if !yield(c.dues[first], due+c.bin) {
				return
			}
			first = i + 1
		}
	}
}

// absentRows yields those of one query, in order of due time.
func (c *check) absentRows(e *expected) iter.Seq[history.Row] {
	return func(yield func(history.Row) bool) {
		for i, due := range c.dues[e.from:] {
			for bit, offset := range c.offsets {
				if e.absent[i]&(1<<bit) != 0 && !yield(history.Row{Start: due - offset, Due: due}) {
					return
				}
			}
		}
	}
}
