package network

import (
	"context"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads/tally"
)

// In seconds, after a bin's end.
const (
	binPatience = 10  // for missing readings, before the other segments are written
	binLinger   = 180 // after which a standing query leaves the bin to a remake, so that its lots are freed
)

// A remake makes some bins of arrival that no standing query has written. It counts masked seconds too, since history applies masks when it is read.
type remake struct {
	until   reading.Second
	binsEnd reading.Second           // of the query's last bin, when the remake began
	near    []city.ShardID           // if set, only the segments near these shards are made
	regions map[string]*tally.Region // the regions near those shards, by version of the network
}

// passBin moves on to the next bin.
func (t *Territory) passBin(q *query) {
	q.bin, q.binning = q.bin+t.binLength(), nil
	q.forget()
}

// binIfDue begins to write a query's next bin of arrival, if the store lacks it, and it has its readings or has waited for them.
func (t *Territory) binIfDue(now node.Now, q *query) {
	l, end := t.ledgers[q.HistoryKey()], q.bin+t.binLength()
	switch {
	case q.remake == nil && q.bin != 0 && end <= t.newest && t.storeIsAway(): // Its lots count against the query, and a remake can write it later.
		t.passBin(q)
	case l == nil || q.bin == 0 || q.binning != nil || end > t.newest+1 || q.isOver():
	case q.bin < t.firstBin(l) || l.checkedTo >= end && t.stored.Has(q.HistoryKey(), q.bin, t.Place):
		t.passBin(q)
	case q.remake != nil && q.remake.binsEnd != l.end(t.View.City): // The query has been deleted or restored since.
		t.passBin(q)
	case q.remake == nil && (q.suspended() || t.newest >= end+binLinger):
		t.passBin(q)
	case q.remake != nil && t.cannotRemake(q):
		l.tried(q.bin, t.newest, q.suspended() && t.SpareRoom()).cramped = q.suspended()
		t.passBin(q)
	case q.remake != nil || l.checkedTo >= end && t.failure == nil && t.checkedAt+1 >= end+t.lead(now):
		t.binIfCounted(q, l)
	}
}

// binIfCounted begins to write a query's next bin, unless some of its reads have not been tried, or it is still waiting for missing
// readings. If some shards stay missing, it writes the segments that are not near them, and the ledger remembers to make the rest
// later.
func (t *Territory) binIfCounted(q *query, l *ledger) {
	c, bin, end := t.View.City, q.bin, q.bin+t.binLength()
	var spans []history.CountedSpan
	var lacking, needs []city.ShardID
	var one *series
	mayCome := false
	for _, span := range history.SpansBefore(history.VersionsIn(c, t.View.Networks[q.Network], q.Query, bin), l.end(c), t.binLength()) {
		one = q.seriesOf(span.Version)
		if one == nil {
			return
		}
		var holes []hole
		for h := range t.holes(one, bin, end, end) {
			if h.groups == nil || q.remake == nil && t.newest < end+binPatience {
				return
			}
			holes, lacking, mayCome = append(holes, h), city.Union(lacking, []city.ShardID{h.shard}), mayCome || h.mayCome || h.masked
		}
		unobserved, homes := float64(max(0, min(t.View.Cluster.First, end)-bin)), t.View.Homes
		lots := one.lotsOf(func(k tally.Key) bool { return k.Arrival == bin })
		spans = append(spans, history.CountedSpan{VersionSpan: span, Region: one.region, Lots: lots, Missing: func() *tally.Conditions {
			conditions := new(tally.Conditions)
			conditions.Everywhere.Unobserved = unobserved
			addHoles(conditions, c, homes, holes, 1)
			return conditions
		}})
	}
	extent, useful := q.extent(lacking)
	onlyAdditions := bin >= l.end(c)
	if onlyAdditions {
		extent = history.SomeSegments
	}
	if !useful || len(spans) == 0 {
		l.tried(bin, t.newest, mayCome)
		t.passBin(q)
		return
	}
	binner := history.NewSegmentBinner(c, q.Query, bin, 0, spans)
	k := &task{series: one, sources: binner.Sources, pieces: binner.Pieces(), work: binner.Make}
	k.done = func(node.Now) {
		h, row, deleted := t.History, l.row, l.deleted
		k.sources = nil // The store may take long, and these lots are being replaced by rounded ones.
		for i := range spans {
			spans[i].Lots = nil
		}
		t.writes = append(t.writes, func() {
			t.inBackground(func(ctx context.Context) error {
				for i := 0; lacking != nil && i < len(spans); i++ {
					needs = city.Union(needs, spans[i].Region.Near(lacking).Shards)
				}
				file, err := binner.File(t.Place, extent)
				if err != nil {
					return err
				}
				return write(ctx, h, row, deleted, file, bin)
			}, func(err error) {
				t.stale = true
				if err == nil && lacking != nil {
					a := l.tried(bin, t.newest, mayCome)
					a.lacking, a.needs = lacking, needs
				} else if err == nil && onlyAdditions {
					l.tried(bin, t.newest, false).done = true
				}
				if q.binning == k {
					t.passBin(q)
				}
			})
		})
	}
	q.binning = k
}

// extent returns which segments a bin's file will have, given the shards whose readings it lacks. useful is false if the file would
// add nothing to what an earlier try has stored.
func (q *query) extent(lacking []city.ShardID) (_ history.Extent, useful bool) {
	switch whole := q.remake == nil || q.remake.near == nil; {
	case whole && lacking == nil:
		return history.AllSegments, true
	case lacking == nil:
		return history.RestSegments, true
	default:
		return history.SomeSegments, whole || len(lacking) < len(q.remake.near) && slices.Equal(city.Union(q.remake.near, lacking), q.remake.near)
	}
}

// write stores a query's definition, and then a file of its bins. If the query was deleted and a user has removed its history
// meanwhile, the file is taken back.
func write(ctx context.Context, h *history.History, row *view.Query, deleted *view.Deleted, file *history.SegmentFile, bin reading.Second) (err error) {
	if deleted == nil {
		err = h.Define(ctx, []*view.Query{row})
	} else {
		err = h.DefineDeleted(ctx, []view.Deleted{*deleted})
	}
	if err == nil {
		err = h.WriteSegments(ctx, file)
	}
	if err != nil || deleted == nil {
		return err
	}
	return h.PurgeWritten(ctx, map[uint64][]reading.Second{row.HistoryKey(): {bin}})
}
