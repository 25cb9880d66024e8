package recorder

import (
	"context"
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
	offsets       []reading.Second
	times         schedule.Schedule
	queries       []*query.State // in order of key; it reads only what never changes
	lacking       []expected
	missing       int // rows
}

// expected is the bins that one query should have.
type expected struct {
	key, firstKey uint64 // a query that is changed gets a new key, but its bins stay under its first
	from          reading.Second
	firstBin      reading.Second
	absent        []uint16 // for each bin from then on, a bit for each of the offsets
}

// dueCheck returns a check of the bins that should have been written by a second, or nil if none is due.
func (r *Recorder) dueCheck(due reading.Second) *check {
	to := (due - query.BinPatience) / r.bin * r.bin
	r.checkFrom = min(r.checkFrom, r.Queries.TakeFirstNewBin()) // A merger may hear of a query late.
	if !r.Queries.Loaded() || to <= r.checkedTo && (r.checkFrom >= to || r.newest < r.checkedAt+retryAfter) {
		return nil
	}
	// The check begins one bin early. If that one is gone, the store has lost files.
	retained := (r.oldestRetained() + r.bin) / r.bin * r.bin
	c := &check{from: max(r.checkFrom-r.bin, retained, r.View.Cluster.First/r.bin*r.bin), to: to, bin: r.bin, offsets: r.offsets, times: r.View.City.Schedule}
	c.queries = slices.Clone(r.Queries.All())
	return c
}

func (c *check) run(ctx context.Context, h *history.History) error {
	all := make([]expected, 0, len(c.queries))
	for _, q := range c.queries {
		if from := max(c.from, q.FirstBin(c.bin)); q.Owned && q.KeepsHistory() && from < c.to {
			all = append(all, expected{key: q.Key, firstKey: q.FirstKey(), from: from, firstBin: q.FirstBin(c.bin)})
		}
	}
	byFirstKey := make(map[uint64]*expected, len(all))
	for i := range all {
		e := &all[i]
		e.absent = make([]uint16, (c.to-e.from)/c.bin)
		for i := range e.absent {
			for bit, offset := range c.offsets {
				if due := e.from + reading.Second(i)*c.bin; due-offset >= e.firstBin && c.times.AnyDueIn(due-offset, due, c.bin) {
					e.absent[i] |= 1 << bit
				}
			}
		}
		byFirstKey[e.firstKey] = e
	}
	for bit, offset := range c.offsets {
		err := h.Recorded(ctx, c.from-offset, c.to-offset, func(b *history.Bin) {
			if e := byFirstKey[b.Generation]; e != nil && b.Due() == b.Start()+offset && b.Due() >= e.from {
				e.absent[(b.Due()-e.from)/c.bin] &^= 1 << bit
			}
		})
		if err != nil {
			return err
		}
	}
	for _, e := range all {
		for len(e.absent) > 0 && e.absent[0] == 0 {
			e.from, e.absent = e.from+c.bin, e.absent[1:]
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

// absentRows returns those of one query, in order of due time.
func (c *check) absentRows(e *expected) (rows []history.Row) {
	for i, absent := range e.absent {
		for bit, offset := range c.offsets {
			if due := e.from + reading.Second(i)*c.bin; absent&(1<<bit) != 0 {
				rows = append(rows, history.Row{Start: due - offset, Due: due})
			}
		}
	}
	return rows
}

// oldestRetained returns the oldest due second of which the stations keep the frames of every grace.
func (r *Recorder) oldestRetained() reading.Second {
	return r.newest - reading.Second(r.View.City.RetentionS)
}
