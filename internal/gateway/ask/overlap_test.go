package ask

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/lab/long"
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

// saveSome saves a reading every few seconds of a span, in any grace.
func (w *world) saveSome(random *rand.Rand, from, to reading.Second) {
	graces := w.Archive.City.Schedule.All()
	for second := from; second < to; second += 1 + reading.Second(random.IntN(30)) {
		r := westernCar
		r.Time = second.Millis()
		w.saved = append(w.saved, saved{r, graces[random.IntN(len(graces))].Due(second)})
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

// The new cluster stands by around a midnight, and gets a trial reading and later the senders. Either cluster may have later graces.
func TestAMoveKeepsEachReadingOfBothClustersOnce(t *testing.T) {
	for seed := range uint64(long.Choose(18, 180)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, graces := rand.New(rand.NewPCG(seed, 0)), [][]int{nil, {400_500}, {20_500, 1_000_500}}
			const start, end = monday - 2*past.Hour, monday + 2*past.Hour
			first := monday + 1200 - reading.Second(random.IntN(4000))
			trial := first + reading.Second(random.IntN(1000))
			moved := trial + 1 + shortBin + reading.Second(random.IntN(1000))
			old := newEmptyWorld(t, &memfiles.Store{}, "old", start, end, graces[seed%3]...)
			w := newEmptyWorld(t, old.files, "new", first, end, graces[seed/3%3]...)
			old.saveSome(random, start, trial)
			w.saveSome(random, trial, trial+1)
			old.saveSome(random, trial+1, moved)
			w.saveSome(random, moved, end)
			w.archiveUpTo(end)
			for _, oldEnd := range []reading.Second{trial, end - past.Hour/3, end - past.Hour/3} { // The first comes too early.
				old.archiveUpTo(oldEnd)
				for _, midnight := range []reading.Second{monday - day, monday} {
					idle := func(from, to reading.Second) ([]past.Extent, error) { return w.Idle(t.Context(), from, to) }
					done, err := w.Archive.Adopt(t.Context(), archive.Adoption{Other: old.Archive, Midnight: midnight, Before: first, Idle: idle})
					if w.must(err); len(done.LeftOut) > 0 {
						t.Errorf("it leaves out %+v", done.LeftOut)
					}
				}
				for from := start; from < moved+shortBin; from += 250 {
					a, err := w.Answer(t.Context(), Question{Query: western, Period: Window{from, from + 250}}, func(float64) {})
					w.must(err)
					want := old.savedIn(from, from+250) + w.savedIn(from, from+250)
					if tooEarly := oldEnd == trial && (from+250 > trial || !a[0].Complete()); !tooEarly && (!a[0].Complete() || a[0].Count != want) {
						t.Fatalf("%d s after it began there are %d readings, and it gives %+v", from-first, want, a[0])
					}
				}
				w.must(w.Archive.Compact(t.Context(), end))
			}
		})
	}
}

func TestAClusterWithoutAnArchiveRemembersWhenItStoodBy(t *testing.T) {
	const trial, outage, moved, end = monday + 5000, monday + 7000, monday + 9000, monday + 5*past.Hour
	w := newEmptyWorld(t, &memfiles.Store{}, "new", monday, monday, 400_500)
	random := rand.New(rand.NewPCG(1, 0))
	w.saveSome(random, trial, trial+1)
	w.saveSome(random, moved, end)
	for _, from := range []reading.Second{monday, outage} {
		w.notes = append(w.notes, past.Unwatched(past.Extent{From: from, To: from + 10}).Notes...)
	}
	var standby Standby
	for ; w.Open < end; w.Open += 290 {
		w.Cluster.Archive = view.Archive{Before: w.Open}
		w.must(standby.Note(t.Context(), w.Source))
	}
	want := []past.Extent{{From: monday, To: trial}, {From: trial + 1, To: outage}, {From: outage + 10, To: moved}}
	if got, err := w.Idle(t.Context(), monday, end); err != nil || !slices.Equal(got, want) || len(w.files.Files()) != len(want) {
		t.Errorf("it was idle in %v, and says %v (%v), by %d notes", want, got, err, len(w.files.Files()))
	}
}
