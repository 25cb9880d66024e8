package recorder

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A newRow is one row of a bin that a query has finished.
type newRow struct {
	*query.Bin
	part *query.BinPart
}

// write writes the job's rows that the store lacks, after their queries' definitions. Files are read and compacted by the time that
// their bins span, so the rows of different hours go to different files.
func (j *job) write(ctx context.Context, h *history.History, c *city.City) error {
	byHour, queries, err := j.unwritten(ctx, h, c)
	if err != nil {
		return err
	}
	if err := h.Define(ctx, append(queries, j.remadeOf...)); err != nil {
		return err
	}
	const mostRows = 1 << 14 // at a time on each goroutine, since a row takes several times the memory of its pane
	var chunks [][]newRow
	for _, hour := range slices.Sorted(maps.Keys(byHour)) {
		chunks = slices.AppendSeq(chunks, slices.Chunk(byHour[hour], mostRows))
	}
	failures, length := make([]error, len(chunks)), reading.Second(c.HistoryBinS)
	parallel.For(j.workers, len(chunks), func(i int) {
		rows := make([]history.Bin, len(chunks[i]))
		for n, r := range chunks[i] {
			rows[n] = history.Row{Start: r.part.Start, Arrival: r.Start}.Bin(r.Query.ID, r.Key, length, c.Schedule.NextArrivalBin(r.part.Start, r.Start, length))
			rows[n].Observe(r.part.Facts)
			rows[n].Fill(r.part.Sum(r.Bound))
		}
		failures[i] = h.Write(ctx, rows)
	})
	if err := cmp.Or(failures...); err != nil {
		return err
	}
	return h.Write(ctx, j.remade)
}

// unwritten returns the rows of the job's batches that the store lacks, by the hour of their own bins, and their queries.
// They include the rows without readings, which queries leave out.
func (j *job) unwritten(ctx context.Context, h *history.History, c *city.City) (byHour map[reading.Second][]newRow, queries []*view.Query, _ error) {
	length := reading.Second(c.HistoryBinS)
	emptyParts := map[reading.Second][]query.BinPart{} // by the bin of arrival, and then from the oldest bin on
	for b := range j.bins {
		if emptyParts[b.Start] == nil {
			for start := c.Schedule.OldestBinTaken(b.Start, length); start <= b.Start; start += length {
				emptyParts[b.Start] = append(emptyParts[b.Start], query.BinPart{Start: start})
			}
		}
	}
	list := history.NewChecklist(c, slices.Sorted(maps.Keys(emptyParts)))
	for b := range j.bins {
		if list.Of(b.Key) == nil {
			list.Expect(b.Key, b.Query.FirstBin(length), query.LastSecond)
		}
	}
	if err := h.TickOff(ctx, list); err != nil {
		return nil, nil, err
	}
	byHour = map[reading.Second][]newRow{}
	for b := range j.bins {
		absent, added := list.Of(b.Key), false
		for _, parts := range [...][]query.BinPart{b.Parts, emptyParts[b.Start]} {
			for i := range parts {
				if absent.Take(history.Row{Start: parts[i].Start, Arrival: b.Start}) {
					hour := past.HourOf(parts[i].Start)
					byHour[hour], added = append(byHour[hour], newRow{b, &parts[i]}), true
				}
			}
		}
		if added {
			queries = append(queries, b.Query)
		}
	}
	return byHour, queries, nil
}

func (j *job) bins(yield func(*query.Bin) bool) {
	for _, batch := range j.batches {
		for i := range batch.bins {
			if !yield(&batch.bins[i]) {
				return
			}
		}
	}
}
