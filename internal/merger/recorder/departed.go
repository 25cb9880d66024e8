package recorder

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A departed query has left the table, and its last bins, or the late readings of those, may not be in the store yet. They are checked
// and remade like any other.
type departed struct {
	*query.State                // only its outline, and not compiled
	end          reading.Second // of its last bin
	costly       bool           // the merger had no room for it, or may not have had, so the slow lane remakes its rows
	bytes        int            // that it takes once it is compiled
}

// departedOf returns a query as a departed one. It drops the compiled form, which for a long road takes a thousand times the memory of
// the query's definition. Each remake compiles the query again.
func departedOf(q *query.State, row *view.Query, end reading.Second, costly bool) departed {
	d := departed{q.Outline(), end, costly, compiledBytes(q)}
	d.Query, d.Compiled = row, nil
	return d
}

func compiledBytes(q *query.State) int { return q.Compiled.Size() + q.Compiled.Cover.IndexSize() }

// Leave is called for a query that is about to be dropped from the table, with the newest sealed second. It queues the query's
// finished bins, and keeps the query as departed if some of its bins have not been checked.
func (r *Recorder) Leave(q *query.State, newest reading.Second) {
	if r.History == nil || !isRecorded(q) {
		return
	}
	if !q.Suspended() {
		r.lastBins = append(r.lastBins, q.TakeBins(min(newest, r.newest))...)
	}
	verified := min(r.checkFrom, r.Queries.FirstNewBin())
	if end := (newest + 1) / r.bin * r.bin; end > q.FirstBin(r.bin) && r.arrivalsEnd(end) > verified {
		r.keepDeparted(departedOf(q, q.Query, end, q.Suspended()))
	}
}

// arrivalsEnd returns the second of arrival from which the bins before end get no more rows.
func (r *Recorder) arrivalsEnd(end reading.Second) reading.Second {
	return r.View.City.Schedule.ArrivalsEnd(end, r.bin)
}

func (r *Recorder) keepDeparted(d departed) {
	if known, ok := r.departed[d.Key]; ok { // The known query may share its row with the view.
		d.Query, d.end = known.Query, max(d.end, known.end)
	}
	r.departed[d.Key] = d
}

// NoteDeleted keeps as departed those of the view's deleted queries that are still owed bins. It must be called before the table hears
// of the deletions. The table may never have had such a query, as when this merger was down for all of the query's life.
func (r *Recorder) NoteDeleted(deleted map[string]view.Deleted) {
	if r.History == nil {
		return
	}
	var rows []*view.Query
	var ends []reading.Second
	for _, id := range slices.Sorted(maps.Keys(deleted)) {
		d := deleted[id]
		switch q, end := r.Queries.Find(d.Key), d.End(r.View.City); {
		case !r.View.AwaitsBins(d):
		case q != nil && q.Key <= r.Counted(): // The checks have covered it so far.
			if isRecorded(q) && r.arrivalsEnd(end) > r.Before() {
				r.keepDeparted(departedOf(q, d.Query, end, q.Suspended()))
			}
		case r.departed[d.Key].end < end && r.Queries.MayOwn(d.Query):
			rows, ends = append(rows, d.Query), append(ends, end)
		}
	}
	if len(rows) > 0 {
		r.compileDeleted(rows, ends)
	}
}

// compileDeleted compiles deleted queries in the background, and keeps as departed those that this territory owns. No check starts
// meanwhile: it would not know these queries, would find none of their rows missing, and would let their frames go.
func (r *Recorder) compileDeleted(rows []*view.Query, ends []reading.Second) {
	table, workers, owned := r.Queries, max(1, r.Workers/4), make([]departed, len(rows))
	r.compiling++
	r.Env.Background(func() {
		parallel.For(workers, len(rows), func(i int) {
			if q := table.OutlineOf(rows[i]); q != nil {
				owned[i] = departedOf(q, rows[i], ends[i], q.Compiled.Cover.IndexSize() > 0)
			}
		})
	}, func(node.Now) {
		r.compiling--
		for _, d := range owned {
			if d.State != nil && !r.retired {
				r.keepDeparted(d)
				r.firstDeleted = min(r.firstDeleted, d.FirstBin(r.bin))
			}
		}
	})
}

// listDeparted returns the departed queries, newest first. Generations of one query share their rows, and a check expects them of the
// first generation that it meets.
func (r *Recorder) listDeparted() []departed {
	return slices.SortedFunc(maps.Values(r.departed), func(a, b departed) int { return cmp.Compare(b.Key, a.Key) })
}

// spareRemoved expects no rows of a departed query whose history a user has removed, so that they are not made again. It must be
// called after the store's rows have been listed: a removal writes its tombstone before it deletes rows, so in this order rows that
// were found gone always have their tombstone seen.
func spareRemoved(ctx context.Context, h *history.History, departed []expected) error {
	if len(departed) == 0 {
		return nil
	}
	removed, err := h.Tombstones(ctx)
	slices.Sort(removed)
	for _, e := range departed {
		if _, gone := slices.BinarySearch(removed, e.firstKey); gone {
			e.absent.Clear()
		}
	}
	return err
}

// binsOfDeleted returns, by first key, the starts of the job's bins whose queries are no longer in the view. purgeRemoved needs them.
func (r *Recorder) binsOfDeleted(j *job) map[uint64][]reading.Second {
	starts := map[uint64][]reading.Second{}
	add := func(id string, firstKey uint64, start reading.Second) {
		if q := r.View.Queries[id]; q == nil || q.HistoryKey() != firstKey {
			starts[firstKey] = append(starts[firstKey], start)
		}
	}
	for b := range j.bins {
		add(b.Query.ID, b.Key, r.View.City.Schedule.OldestBinTaken(b.Start, r.bin))
		add(b.Query.ID, b.Key, b.Start)
	}
	for i := range j.remade {
		add(j.remade[i].Query, j.remade[i].Generation, j.remade[i].Start())
	}
	return starts
}

// purgeRemoved takes back the bins that a job has written after a user removed their history. A failure holds up no other bins.
func (j *job) purgeRemoved(ctx context.Context, h *history.History) {
	if len(j.deleted) == 0 || j.err != nil {
		return
	}
	if err := h.PurgeWritten(ctx, j.deleted); err != nil {
		h.Log.Warn("late bins of a history that was removed may stay until its tombstone expires", "error", err)
	}
}

// forgetDeparted drops the departed queries for which a check found no row missing. If the
// check has not seen all of a query's bins, the backlog must have passed them too.
func (r *Recorder) forgetDeparted(c *check) {
	lacking := map[uint64]bool{}
	for _, e := range c.lacking {
		if e.end != query.LastSecond {
			lacking[e.key] = true
		}
	}
	for _, d := range c.departed {
		until := r.arrivalsEnd(d.end)
		if c.succeeded[d.Key] { // The later generation gets the late readings.
			until = d.end
		}
		seen := c.wholeFrom <= d.FirstBin(r.bin) || until <= r.Before() || c.succeeded[d.Key]
		if seen && until <= c.to && !lacking[d.Key] && d.end == r.departed[d.Key].end {
			delete(r.departed, d.Key)
		}
	}
}
