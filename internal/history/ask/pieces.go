package ask

import (
	"cmp"
	"context"
	"maps"
	"math"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// room returns the bytes allowed for rows that are being counted. Rows that wait to be written are allowed the same again.
func (s *Source) room() int { return cmp.Or(s.Memory, math.MaxInt) / 2 }

// bytesToCount returns the most that a query's rows of one bin of arrival take while they are counted.
func (s *Source) bytesToCount(q *view.Query) int {
	const copies = 3 // the row, and its panes in the tallies of a home and of all
	return copies * history.BytesOfBin(history.MostSpeeds(q.Epsilon)) * history.RowsOfBin(s.Archive.City)
}

// spanFor returns how long a span some queries have room for. Under an hour would save no reading, so it is better to divide the queries.
func (s *Source) spanFor(queries []*view.Query) reading.Second {
	bytes := 0
	for _, q := range queries {
		bytes += s.bytesToCount(q)
	}
	return max(past.Hour, reading.Second(min(s.room()/bytes, rowsAtOnce)*s.Archive.City.HistoryBinS))
}

// writeBins makes the same rows as bins, for as many queries at a time as there is room for, and writes the rows that choose returns.
func (s *Source) writeBins(ctx context.Context, kept *history.History, queries []*view.Query, from, to reading.Second,
	choose func(some []*view.Query, bins []history.Bin) []history.Bin,
) (progress, error) {
	if err := kept.Define(ctx, queries); err != nil {
		return nil, err
	}
	var waiting []history.Bin
	allEnds, waitingBytes, arrivalBins := progress{}, 0, int(to-from)/s.Archive.City.HistoryBinS
	for len(queries) > 0 {
		n := 0
		for bytes := 0; n < len(queries); n++ {
			bytes += arrivalBins * s.bytesToCount(queries[n])
			if n > 0 && bytes > s.room() {
				break
			}
		}
		bins, ends, err := s.bins(ctx, queries[:n], from, to)
		if err != nil {
			return nil, err
		}
		maps.Copy(allEnds, ends)
		for _, b := range choose(queries[:n], bins) { // Most rows are far smaller than they might be, so many pieces share a file.
			waiting, waitingBytes = append(waiting, b), waitingBytes+b.Bytes()
		}
		queries = queries[n:]
		if len(queries) == 0 || waitingBytes > s.room() {
			if err := kept.Write(ctx, waiting); err != nil {
				return nil, err
			}
			waiting, waitingBytes = nil, 0
		}
	}
	return allEnds, nil
}

// absentRows returns the queries' rows, arriving between from and to, that the store lacks. limits gives a query's arguments for Checklist.Expect.
func (s *Source) absentRows(ctx context.Context, kept *history.History, queries []*view.Query, from, to reading.Second,
	limits func(*view.Query) (firstBin, end reading.Second),
) (*history.Checklist, error) {
	var arrivals []reading.Second
	for arrival := from; arrival < to; arrival += reading.Second(s.Archive.City.HistoryBinS) {
		arrivals = append(arrivals, arrival)
	}
	list := history.NewChecklist(s.Archive.City, arrivals)
	for _, q := range queries {
		firstBin, end := limits(q)
		list.Expect(q.HistoryKey(), firstBin, end)
	}
	return list, kept.TickOff(ctx, list)
}
