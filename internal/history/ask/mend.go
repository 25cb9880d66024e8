package ask

import (
	"cmp"
	"context"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Mend makes, from the archive, the bins that history still lacks when mergers have stopped trying, which is after the retention.
// It goes through each hour once, and notes in the store how far it has got. An hour that fails holds up only that note.
func (s *Source) Mend(ctx context.Context, kept *history.History, queries []*view.Query) error {
	const name = "mended"
	end := past.HourOf(min(s.Cluster.Archive.Before, s.Open-reading.Second(s.Archive.City.RetentionS)))
	notes, err := readNotes(ctx, s.Archive)
	if err != nil {
		return err
	}
	from := max(s.oldestDay(), past.HourOf(s.Cluster.First))
	if notes[0] <= s.Open { // Otherwise the clocks were ahead when it was written.
		from = max(from, notes[0])
	}
	for hour := from; hour < end && ctx.Err() == nil; hour += past.Hour {
		if err = cmp.Or(err, s.mendHour(ctx, kept, queries, nil, hour), s.mendDeleted(ctx, kept, queries, hour)); err == nil {
			err = writeNote(ctx, s.Archive, name, progress{0: hour + past.Hour})
		}
	}
	return cmp.Or(err, ctx.Err())
}

// mendDeleted mends an hour of the deleted queries, up to their ends, from their definitions in the store.
func (s *Source) mendDeleted(ctx context.Context, kept *history.History, standing []*view.Query, hour reading.Second) error {
	stands := make(map[uint64]bool, len(standing))
	for _, q := range standing {
		stands[q.HistoryKey()] = true
	}
	return kept.EachDeleted(ctx, hour.Millis(), s.room(), func(deleted []view.Deleted) error {
		var queries []*view.Query
		ends := progress{}
		for _, d := range deleted {
			if !stands[d.HistoryKey()] {
				queries, ends[d.HistoryKey()] = append(queries, d.Query), d.End(s.Archive.City)
			}
		}
		return s.mendHour(ctx, kept, queries, ends, hour)
	})
}

func (s *Source) mendHour(ctx context.Context, kept *history.History, queries []*view.Query, ends progress, hour reading.Second) error {
	c := s.Archive.City
	length := reading.Second(c.HistoryBinS)
	var arrivals []reading.Second
	for arrival := hour; arrival < hour+past.Hour; arrival += length {
		arrivals = append(arrivals, arrival)
	}
	list := history.NewChecklist(c, arrivals)
	for _, q := range queries {
		list.Expect(q.HistoryKey(), q.FirstBin(length), cmp.Or(ends[q.HistoryKey()], hour+past.Hour))
	}
	if err := kept.TickOff(ctx, list); err != nil {
		return err
	}
	lacking := slices.DeleteFunc(slices.Clone(queries), func(q *view.Query) bool { return list.Of(q.HistoryKey()).Count() == 0 })
	for some := range slices.Chunk(lacking, max(1, rowsAtOnce/len(arrivals)/history.RowsOfBin(c))) {
		_, err := s.writeBins(ctx, kept, some, hour, hour+past.Hour, func(_ []*view.Query, bins []history.Bin, _ progress) []history.Bin {
			return slices.DeleteFunc(bins, func(b history.Bin) bool { return !list.Of(b.Generation).Take(b.Row()) })
		})
		if err != nil {
			return err
		}
	}
	written := map[uint64][]reading.Second{}
	for _, q := range lacking {
		if ends[q.HistoryKey()] != 0 {
			written[q.HistoryKey()] = []reading.Second{hour - c.Schedule.Late() - length, hour}
		}
	}
	if len(written) == 0 {
		return nil
	}
	return kept.PurgeWritten(ctx, written)
}
