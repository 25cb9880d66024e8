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
	length, rows := reading.Second(c.HistoryBinS), history.NewBinner(c, nil).Rows(hour, hour+past.Hour)
	place := make(map[history.Row]int, len(rows))
	for i, row := range rows {
		place[row] = i
	}
	absent := make(map[uint64][]bool, len(queries)) // by a query's first key, and a row's place
	firstBin := make(map[uint64]reading.Second, len(queries))
	for _, q := range queries {
		absent[q.HistoryKey()], firstBin[q.HistoryKey()] = slices.Repeat([]bool{true}, len(rows)), q.FirstBin(length)
	}
	flagOf := func(b *history.Bin) *bool {
		if i, due := place[history.Row{Start: b.Start(), Due: b.Due()}]; due && absent[b.Generation] != nil {
			return &absent[b.Generation][i]
		}
		return new(false)
	}
	found := func(b *history.Bin) { *flagOf(b) = false }
	for _, offset := range c.Schedule.BinOffsets(length) {
		if err := kept.Recorded(ctx, hour-offset, hour+past.Hour-offset, found); err != nil {
			return err
		}
	}
	for key, flags := range absent {
		for i, row := range rows {
			flags[i] = flags[i] && row.Start >= firstBin[key] && (ends[key] == 0 || row.Due < ends[key])
		}
	}
	lacking := slices.DeleteFunc(slices.Clone(queries), func(q *view.Query) bool { return !slices.Contains(absent[q.HistoryKey()], true) })
	for some := range slices.Chunk(lacking, max(1, rowsAtOnce/len(rows))) {
		_, err := s.writeBins(ctx, kept, some, hour, hour+past.Hour, func(_ []*view.Query, bins []history.Bin, _ progress) []history.Bin {
			return slices.DeleteFunc(bins, func(b history.Bin) bool { return !*flagOf(&b) })
		})
		if err != nil {
			return err
		}
	}
	written := map[uint64][]reading.Second{}
	for _, q := range lacking {
		if ends[q.HistoryKey()] != 0 {
			written[q.HistoryKey()] = []reading.Second{hour - c.Schedule.Last().Delay - length, hour}
		}
	}
	if len(written) == 0 {
		return nil
	}
	return kept.PurgeWritten(ctx, written)
}
