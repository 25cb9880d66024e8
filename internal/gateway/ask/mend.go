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
// It goes through each hour once, and notes in the store how far it has got.
func (s *Source) Mend(ctx context.Context, kept *history.History, queries []*view.Query) error {
	const name = "mended"
	end := past.HourOf(min(s.Cluster.Archive.Before, s.Open-reading.Second(s.Archive.City.RetentionS)))
	notes, err := readNotes(ctx, s.Archive)
	if err != nil || notes[0] >= end {
		return err
	}
	for hour := max(cmp.Or(notes[0], end), s.oldestDay()); hour < end; hour += past.Hour {
		if err := s.mendHour(ctx, kept, queries, hour); err != nil {
			return err
		}
	}
	return writeNote(ctx, s.Archive, name, progress{0: end})
}

func (s *Source) mendHour(ctx context.Context, kept *history.History, queries []*view.Query, hour reading.Second) error {
	c := s.Archive.City
	length, rows := reading.Second(c.HistoryBinS), history.NewBinner(c, nil).Rows(hour, hour+past.Hour)
	place := make(map[history.Row]int, len(rows))
	for i, row := range rows {
		place[row] = i
	}
	absent := make(map[uint64][]bool, len(queries)) // by a query's first key, and a row's place
	for _, q := range queries {
		for _, row := range rows {
			absent[q.FirstKey()] = append(absent[q.FirstKey()], row.Start >= q.FirstBin(length))
		}
	}
	flagOf := func(b *history.Bin) *bool {
		if i, due := place[history.Row{Start: b.Start(), Due: b.Due()}]; due && absent[b.Generation] != nil {
			return &absent[b.Generation][i]
		}
		return new(false)
	}
	for _, offset := range c.Schedule.BinOffsets(length) {
		if err := kept.Recorded(ctx, hour-offset, hour+past.Hour-offset, func(b *history.Bin) { *flagOf(b) = false }); err != nil {
			return err
		}
	}
	lacking := slices.DeleteFunc(slices.Clone(queries), func(q *view.Query) bool { return !slices.Contains(absent[q.FirstKey()], true) })
	for some := range slices.Chunk(lacking, max(1, rowsAtOnce/len(rows))) {
		bins, _, err := s.bins(ctx, some, hour, hour+past.Hour)
		if err == nil {
			err = kept.Write(ctx, slices.DeleteFunc(bins, func(b history.Bin) bool { return !*flagOf(&b) }))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
