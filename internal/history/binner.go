package history

import (
	"unsafe"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// smallPane is the size in bytes below which rounding a pane again takes time, and saves next to nothing.
const smallPane = 160

// A Row names the readings of one bin that arrived in another, or in the same. Both are given by their starts.
type Row struct{ Start, Arrival reading.Second }

// A Binner makes the bins that no live query has summed: lost bins, bins from before a query existed, and
// imported bins. It is immutable, so several goroutines can use it, each with a tally of its own.
type Binner struct {
	*pane.Survey
	queries []*view.Query
	times   schedule.Schedule
	length  reading.Second
}

// NewBinner compiles some queries.
func NewBinner(c *city.City, queries []*view.Query) *Binner {
	compiled := make([]*pane.Query, len(queries))
	for i, q := range queries {
		compiled[i] = pane.Compile(&c.Grid, q, nil)
		compiled[i].Epsilon /= 2 // The rest is left for rounding each bin.
	}
	return BinnerOf(c, queries, compiled)
}

// BinnerOf is NewBinner for queries that have been compiled.
func BinnerOf(c *city.City, queries []*view.Query, compiled []*pane.Query) *Binner {
	return &Binner{pane.NewSurvey(c, compiled), queries, c.Schedule, reading.Second(c.HistoryBinS)}
}

// Tally returns an empty tally, which is to be given the blocks of all the Homes.
func (b *Binner) Tally() *pane.Tally[Row] { return pane.NewTally(b.Survey, b.Binning()) }

// Binning gives each reading its row.
func (b *Binner) Binning() pane.Binning[Row] { return RowBinning(b.length) }

// RowBinning is Binner.Binning for a city whose bins have some length.
func RowBinning(length reading.Second) pane.Binning[Row] {
	b := &Binner{length: length}
	return pane.Binning[Row]{Of: b.RowOf, SameUntil: func(arrival reading.Second) reading.Second { return arrival/length*length + length }}
}

// RowOf returns the row for readings that were taken in one second and arrived in another. Every such row is selected.
func (b *Binner) RowOf(second, arrival reading.Second) (_ Row, selected bool) {
	return Row{second / b.length * b.length, arrival / b.length * b.length}, true
}

// Bins returns the complete rows that arrived in some whole bins, of which the tally has had all blocks.
func (b *Binner) Bins(t *pane.Tally[Row], from, to reading.Second) (bins []Bin) {
	rows := b.Rows(from, to)
	for i := range b.queries {
		bins = b.AppendBins(bins, t, i, rows)
	}
	return bins
}

// AppendBins appends a bin for each of one query's given rows that is complete.
func (b *Binner) AppendBins(bins []Bin, t *pane.Tally[Row], query int, rows []Row) []Bin {
	q := b.queries[query]
	for _, row := range rows {
		sum := t.Sum(query, row)
		if !sum.Complete() {
			continue
		}
		bin := row.Bin(q.ID, q.HistoryKey(), b.length, b.times.NextArrivalBin(row.Start, row.Arrival, b.length))
		bin.Observe(sum.Facts)
		if len(sum.Panes) == 1 && sum.Panes[0].Size() < smallPane {
			bin.Fill(sum.Panes[0])
		} else {
			bin.Fill(sketch.Merge(q.Epsilon, sum.Panes...))
		}
		bins = append(bins, bin)
	}
	return bins
}

// Rows returns the rows that arrive in some whole bins.
func (b *Binner) Rows(from, to reading.Second) (rows []Row) {
	for arrival := from; arrival < to; arrival += b.length {
		for start := b.times.OldestBinTaken(arrival, b.length); start <= arrival; start += b.length {
			rows = append(rows, Row{start, arrival})
		}
	}
	return rows
}

// Bin returns the row of a query, without readings or facts.
func (r Row) Bin(query string, generation uint64, length, nextArrival reading.Second) Bin {
	b := Bin{Query: query, Generation: generation, StartMS: r.Start.Millis(), Seconds: int64(length), NextArrivalMS: nextArrival.Millis()}
	if r.Arrival != r.Start {
		b.ArrivalMS = r.Arrival.Millis()
	}
	return b
}

// RowsOfBin returns the most rows that arrive in one of a city's bins.
func RowsOfBin(c *city.City) int { return 1 + (int(c.Schedule.Late())+c.HistoryBinS-1)/c.HistoryBinS }

// MostSpeeds returns about how many speeds a bin can have, whatever its readings.
func MostSpeeds(epsilon float64) int { return int(min(1/epsilon, float64(reading.MaxSpeed))) + 1 }

// BytesOfBin returns the memory of a Bin with the given number of speeds, and no parts.
func BytesOfBin(speeds int) int { return int(unsafe.Sizeof(Bin{})) + 12*speeds }

// Bytes returns the memory that the bin takes.
func (b *Bin) Bytes() int { return BytesOfBin(len(b.Speeds)) + len(b.Parts) }
