package ask

import (
	"cmp"
	"context"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// A Backfiller makes queries' bins for the time before the queries existed.
//
// Only complete bins are written, and history counts each bin once. So work that is repeated, after a crash or by two gateways, costs only
// time. To save time, a Backfiller leaves a note of its progress in the store, from which the next Backfiller continues.
type Backfiller struct {
	Gateway string

	progress  progress       // nil until the store's notes have been read
	checkedAt reading.Second // when the progress was last compared with the notes
	oldest    reading.Second

	// A query's progress stops at a row that cannot be made yet, but may be later. The rows beyond it are made meanwhile, and passed says
	// up to which second of arrival. When a round comes back to the missing row, it writes only what the store lacks.
	passed progress
	rounds int
	lastIn map[uint64]int // the last round that each query was in
}

const (
	// checkEvery is how many seconds apart a Backfiller checks whether the store has been put back to a backup.
	checkEvery = 30
	// rowsAtOnce bounds the work of one round.
	rowsAtOnce = 100_000

	day = 24 * past.Hour
)

// Advance does one round of what the given queries still need, and reports whether there may be more to do at once.
func (b *Backfiller) Advance(ctx context.Context, s *Source, kept *history.History, queries []*view.Query) (more bool, err error) {
	b.oldest, queries = s.oldestDay(), withBins(queries)
	if b.progress == nil {
		notes, err := readNotes(ctx, s.Archive)
		if err != nil {
			return false, err
		}
		b.progress, b.passed, b.lastIn, b.checkedAt = notes, progress{}, map[uint64]int{}, s.Open
	}
	if s.Open >= b.checkedAt+checkEvery || s.Open < b.checkedAt {
		if _, err := b.followStore(ctx, s, queries); err != nil {
			return false, err
		}
	}
	due := b.due(s, queries)
	if len(due) == 0 {
		return false, nil
	}
	due, from, to := b.nextRound(s, due)
	b.rounds++
	for _, q := range due {
		b.lastIn[q.HistoryKey()] = b.rounds
	}
	again := slices.DeleteFunc(slices.Clone(due), func(q *view.Query) bool { return b.passed[q.HistoryKey()] <= from })
	var ends progress
	err = s.withRaises(func() error {
		absent, err := s.absentRows(ctx, kept, again, from, to, func(*view.Query) (firstBin, end reading.Second) { return 0, to })
		if err != nil {
			return err
		}
		ends, err = s.writeBins(ctx, kept, due, from, to, func(some []*view.Query, bins []history.Bin) []history.Bin {
			stored := func(row history.Bin) bool {
				return absent.Of(row.Generation) != nil && !absent.Of(row.Generation).Take(row.Row())
			}
			return s.oldOnes(some, slices.DeleteFunc(bins, stored))
		})
		return err
	})
	if err != nil {
		return false, err
	}
	if wentBack, err := b.followStore(ctx, s, queries); wentBack || err != nil {
		return wentBack, err
	}
	for _, q := range due {
		more = b.moveOn(q, from, ends[q.HistoryKey()], to) || more
	}
	if !more {
		return false, nil
	}
	note := progress{}
	for _, q := range queries {
		note[q.HistoryKey()] = b.done(q)
	}
	return true, writeNote(ctx, s.Archive, "by-"+b.Gateway, note)
}

// withBins leaves out the queries of road networks. Their history is a table for each bin, which a Binner cannot make.
func withBins(queries []*view.Query) []*view.Query {
	return slices.DeleteFunc(slices.Clone(queries), func(q *view.Query) bool { return q.Network != "" })
}

// followStore forgets the progress that the store has no note of, since it may have been put back from a backup. It reports whether there was any.
func (b *Backfiller) followStore(ctx context.Context, s *Source, queries []*view.Query) (wentBack bool, _ error) {
	notes, err := readNotes(ctx, s.Archive)
	if err != nil {
		return false, err
	}
	for _, q := range queries {
		if key := q.HistoryKey(); notes[key] < b.progress[key] {
			b.progress[key], b.passed[key], wentBack = notes[key], 0, true
		}
	}
	b.checkedAt = s.Open
	return wentBack, nil
}

// moveOn records that a query has had a round over the seconds of arrival [from, to), in which every row before end was made or can
// never be. It reports whether the query has got further.
func (b *Backfiller) moveOn(q *view.Query, from, end, to reading.Second) (moved bool) {
	if done := b.done(q); from <= done && done < end {
		b.progress[q.HistoryKey()], moved = end, true
	}
	return b.passed.merge(progress{q.HistoryKey(): to}) || moved
}

// done returns the second of arrival before which a query needs nothing more.
func (b *Backfiller) done(q *view.Query) reading.Second {
	return max(q.BackfillFrom, b.oldest, b.progress[q.HistoryKey()])
}

func (b *Backfiller) next(s *Source, q *view.Query) reading.Second {
	if passed := b.passed[q.HistoryKey()]; passed < s.ready(q) {
		return max(b.done(q), passed)
	}
	return b.done(q)
}

// ready returns the end of the seconds of arrival in which a query has rows that can be made now.
// Its old bins get additions until late_s has passed.
func (s *Source) ready(q *view.Query) reading.Second {
	c := s.Archive.City
	bin := reading.Second(c.HistoryBinS)
	return min(q.FirstBin(bin)+c.Schedule.Late()+bin-1, s.Open-1) / bin * bin
}

func (b *Backfiller) due(s *Source, queries []*view.Query) []*view.Query {
	return slices.DeleteFunc(slices.Clone(queries), func(q *view.Query) bool { return b.done(q) >= s.ready(q) })
}

// nextRound chooses a range of time, and the queries that share one pass over it.
// Queries take turns, so that a long or waiting backfill holds up no other.
func (b *Backfiller) nextRound(s *Source, due []*view.Query) (queries []*view.Query, from, to reading.Second) {
	lead := slices.MinFunc(due, func(p, q *view.Query) int { return cmp.Compare(b.lastIn[p.HistoryKey()], b.lastIn[q.HistoryKey()]) })
	bin := reading.Second(s.Archive.City.HistoryBinS)
	from = b.next(s, lead)
	for _, q := range due { // Any due query may share the round, and would otherwise lose its turn without getting its last rows.
		to = max(to, s.ready(q))
	}
	to = min(to, from/day*day+day, from+s.spanFor(due), from+max(1, reading.Second(rowsAtOnce/len(due)))*bin)
	if hour := past.HourOf(to); hour > from {
		to = hour // so that no file is read twice
	}
	return slices.DeleteFunc(due, func(q *view.Query) bool { return b.next(s, q) < from || b.next(s, q) >= to }), from, to
}

// bins returns the queries' complete rows that arrived in some whole bins. ends has, for each query, the first of those bins in which
// it lacks readings that may yet be archived, or else to.
func (s *Source) bins(ctx context.Context, queries []*view.Query, from, to reading.Second) (bins []history.Bin, ends progress, err error) {
	s.unmask()
	binner, length := history.NewBinner(s.Archive.City, queries), reading.Second(s.Archive.City.HistoryBinS)
	imported := importedBins{length: length}
	var all *pane.Tally[history.Row]
	err = s.again(func() error {
		all = binner.Tally()
		return scan(ctx, s, &selection[history.Row]{
			survey: binner.Survey, from: from, to: to, batch: to - from, binning: binner.Binning(),
			selectsAny: func(_, _ reading.Second) bool { return true },
			take:       func(_ city.StationID, t *pane.Tally[history.Row]) { all.Merge(t) },
			passed:     func(reading.Second) {},
			imported:   imported.add,
		})
	})
	if err != nil {
		return nil, nil, err
	}
	ends = make(progress, len(queries))
	for i, q := range queries {
		end := to
		for _, row := range all.Bins() {
			if sum := all.Sum(i, row); row.Arrival+length > s.Cluster.Archive.Before && !sum.Complete() {
				end = min(end, row.Arrival)
			}
		}
		ends[q.HistoryKey()] = end
	}
	return imported.withoutAdditions(binner.Bins(all, from, to)), ends, nil
}

// oldOnes returns the bins that the queries' backfills should make: from each query's BackfillFrom up to its first live bin.
func (s *Source) oldOnes(queries []*view.Query, all []history.Bin) (bins []history.Bin) {
	length, byKey := reading.Second(s.Archive.City.HistoryBinS), make(map[uint64]*view.Query, len(queries))
	for _, q := range queries {
		byKey[q.HistoryKey()] = q
	}
	for _, b := range all {
		q, imported := byKey[b.Generation], b.Start()+length <= s.Cluster.First
		if imported {
			b.ImportedMS = history.Backfilled // so that an import can replace it, but not with a guess
			if b.Count > 0 || b.WithoutHeading+b.WithoutClass > 0 {
				b.Manifest = history.FromArchive
			}
		}
		if q.BackfillFrom <= b.Start() && b.Start() < q.FirstBin(length) {
			bins = append(bins, b)
		}
	}
	return bins
}

// oldestDay returns the first midnight that both the archive and history keep. It goes by the archive, and not by a clock.
func (s *Source) oldestDay() reading.Second {
	return (s.Cluster.Archive.Before/day - reading.Second(min(s.Cluster.Archive.Days, s.Archive.City.HistoryDays))) * day
}
