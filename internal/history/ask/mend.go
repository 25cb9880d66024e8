package ask

import (
	"cmp"
	"context"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Mend makes from the archive the bins that history still lacks once mergers have stopped trying, which is after the retention. It
// goes through time once, a span at a time, and notes in the store how far it has got. span must divide an hour. A span that fails
// keeps the note from advancing, so that the next call tries it again.
func (s *Source) Mend(ctx context.Context, kept *history.History, queries []*view.Query, span reading.Second) error {
	const name = "mended"
	end := min(s.Cluster.Archive.Before, s.Open-reading.Second(s.Archive.City.RetentionS)) / span * span
	notes, err := readNotes(ctx, s.Archive)
	if err != nil {
		return err
	}
	from := max(s.oldestDay(), s.Cluster.First/span*span)
	if notes[0] <= s.Open { // Otherwise the clocks were ahead when it was written.
		from = max(from, notes[0])
	}
	for ; from < end && ctx.Err() == nil; from += span {
		s.unmade = wire.GivenUp{}
		err = cmp.Or(err, s.mendSpan(ctx, kept, queries, nil, from, from+span), s.mendDeleted(ctx, kept, queries, from, from+span))
		if err == nil && s.unmade.To != 0 && s.GiveUp != nil {
			err = s.GiveUp(ctx, s.unmade)
		}
		if err == nil {
			err = writeNote(ctx, s.Archive, name, progress{0: from + span})
		}
	}
	return cmp.Or(err, ctx.Err())
}

// noteUnmade notes a bin of arrival that a query still lacks. Mergers announce those that they did not leave to the archive.
func (s *Source) noteUnmade(q *view.Query, arrival reading.Second) {
	if s.Cluster.Archives(arrival) && arrival >= s.Cluster.First {
		s.unmade.Add(q.ID, arrival, arrival+reading.Second(s.Archive.City.HistoryBinS))
	}
}

// mendDeleted mends a span of the deleted queries, as far as it adds to their bins, from their definitions in the store.
func (s *Source) mendDeleted(ctx context.Context, kept *history.History, standing []*view.Query, from, to reading.Second) error {
	stands := make(map[uint64]bool, len(standing))
	for _, q := range standing {
		stands[q.HistoryKey()] = true
	}
	return kept.EachDeleted(ctx, s.Archive.City.Schedule.OldestBinTaken(from, reading.Second(s.Archive.City.HistoryBinS)).Millis(), s.room(), func(deleted []view.Deleted) error {
		var queries []*view.Query
		ends := progress{}
		for _, d := range deleted {
			if !stands[d.HistoryKey()] {
				queries, ends[d.HistoryKey()] = append(queries, d.Query), d.End(s.Archive.City)
			}
		}
		return s.mendSpan(ctx, kept, queries, ends, from, to)
	})
}

func (s *Source) mendSpan(ctx context.Context, kept *history.History, queries []*view.Query, ends progress, from, to reading.Second) error {
	return s.withRaises(func() error {
		if err := s.mendSegments(ctx, kept, queries, ends, from, to); err != nil {
			return err
		}
		return s.mendRows(ctx, kept, withBins(queries), ends, from, to)
	})
}

// mendRows is mendSegments for the other queries.
func (s *Source) mendRows(ctx context.Context, kept *history.History, queries []*view.Query, ends progress, from, to reading.Second) error {
	c := s.Archive.City
	length := reading.Second(c.HistoryBinS)
	list, err := s.absentRows(ctx, kept, queries, from, to, func(q *view.Query) (firstBin, end reading.Second) {
		return q.FirstBin(length), cmp.Or(ends[q.HistoryKey()], to)
	})
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(slices.Clone(queries), func(q *view.Query) bool { return list.Of(q.HistoryKey()).Count() == 0 })
	for some := range slices.Chunk(lacking, max(1, rowsAtOnce/int((to-from)/length)/history.RowsOfBin(c))) {
		_, err := s.writeBins(ctx, kept, some, from, to, func(_ []*view.Query, bins []history.Bin) []history.Bin {
			return slices.DeleteFunc(bins, func(b history.Bin) bool { return !list.Of(b.Generation).Take(b.Row()) })
		})
		if err != nil {
			return err
		}
	}
	written := map[uint64][]reading.Second{}
	for _, q := range lacking {
		for row := range list.Of(q.HistoryKey()).Rows() {
			s.noteUnmade(q, row.Arrival)
		}
		if ends[q.HistoryKey()] != 0 {
			written[q.HistoryKey()] = []reading.Second{from - c.Schedule.Late() - length, from}
		}
	}
	if len(written) == 0 {
		return nil
	}
	return kept.PurgeWritten(ctx, written)
}

// MendBetween is Mend for some bins of arrival, without waiting for their span to end. It leaves no note, so Mend looks at them again.
func (s *Source) MendBetween(ctx context.Context, kept *history.History, queries []*view.Query, from, to, span reading.Second) (err error) {
	for from = max(from, s.oldestDay()); from < to && err == nil; from = from/span*span + span {
		end := min(to, from/span*span+span)
		err = cmp.Or(s.mendSpan(ctx, kept, queries, nil, from, end), s.mendDeleted(ctx, kept, queries, from, end))
	}
	return err
}
