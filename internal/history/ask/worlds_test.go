package ask

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// newEmptyWorld returns a cluster that began at one second, and has sealed those before another.
func newEmptyWorld(t *testing.T, files *memfiles.Store, id string, first, open reading.Second, laterMS ...int) *world {
	w := &world{t: t, files: files}
	file := city.File{BBox: []float64{0, 0, 0.02, 0.01}, CellM: 500, HistoryBinS: int(shortBin), LaterGracesMS: laterMS, Stations: stations}
	var v view.View
	w.must(v.Apply(&view.Update{Cluster: &view.Cluster{ID: id, City: file, First: first, Archive: view.Archive{Days: 30, Before: open}}}))
	w.Source = SourceOf(&v, files, slog.New(slog.DiscardHandler), v.City.Schedule.Cutoff(open, 0), w)
	return w
}

// saveSome saves a reading every few seconds of a span, at any age.
func (w *world) saveSome(random *rand.Rand, from, to reading.Second) {
	for second := from; second < to; second += 1 + reading.Second(random.IntN(30)) {
		r := westernCar
		r.Time = second.Millis()
		w.saved = append(w.saved, saved{r, second + w.drawAge(random)})
	}
}

func (w *world) archiveUpTo(end reading.Second) {
	for from := w.Cluster.First; from < end; from = from/shortBin*shortBin + shortBin {
		for _, s := range w.Archive.City.Stations {
			w.must(w.Archive.Write(w.t.Context(), w.block(past.Extent{Home: s.ID, From: from, To: from/shortBin*shortBin + shortBin})))
		}
	}
}

func (w *world) savedIn(from, to reading.Second) (count uint64) {
	for _, r := range w.saved {
		if from <= r.Second() && r.Second() < to {
			count++
		}
	}
	return count
}

const incomplete = -1

func countOf(a *history.Answer) int {
	if !a.Complete() {
		return incomplete
	}
	return int(a.Count)
}

// record gives a cluster's history some bins from the start of the day on, with those counts.
func (w *world) record(counts ...int) {
	for i, count := range counts {
		start := monday + reading.Second(i)*shortBin
		b := history.Row{Start: start, Arrival: start}.Bin(western.ID, western.Key, shortBin, 0)
		b.Count = uint64(count)
		w.must(w.kept().Write(w.t.Context(), []history.Bin{b}))
	}
}

func (w *world) wantCounts(want ...int) {
	w.t.Helper()
	end := monday + reading.Second(len(want))*shortBin
	p, err := history.NewPeriod(&api.HistoryRequest{FromMS: monday.Millis(), ToMS: end.Millis(), StepS: int64(shortBin)}, int(shortBin))
	w.must(err)
	p.CutOff(w.Archive.City.Schedule, w.Open.Millis())
	counts := make([]int, len(want))
	w.must(w.kept().Answer(w.t.Context(), []*view.Query{western}, p, func(a *history.Answer) { counts[a.Step] = countOf(a) }))
	if !slices.Equal(counts, want) {
		w.t.Errorf("the counts are %v, and not %v", counts, want)
	}
}

func TestOfTwoRecordedRowsThatDifferTheOneWithReadingsCounts(t *testing.T) {
	w := newEmptyWorld(t, &memfiles.Store{}, "new", monday, monday+past.Hour)
	w.record(0, 8, 0, 6)
	w.record(9, 0, 7, 0)
	w.wantCounts(9, 8, 7, 6)
}
