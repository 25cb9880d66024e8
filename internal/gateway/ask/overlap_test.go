package ask

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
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

// countingMergers add up the seconds that they are asked for.
type countingMergers struct {
	*world
	seconds atomic.Int64
}

func (m *countingMergers) Block(ctx context.Context, e past.Extent, cells []grid.Cell, bounds past.Bounds, try int) *past.Block {
	b := m.world.Block(ctx, e, cells, bounds, try)
	m.seconds.Add(int64(b.To - b.From))
	return b
}

func TestABusyClusterReadsOneSecondOfEachGraceToSeeThatItIsNotIdle(t *testing.T) {
	w := newEmptyWorld(t, &memfiles.Store{}, "new", monday, monday+5*past.Hour, 3_600_500)
	w.Cluster.Archive = view.Archive{Before: w.Open}
	w.saveSome(rand.New(rand.NewPCG(1, 0)), w.finalBefore()-1, w.finalBefore())
	mergers := &countingMergers{world: w}
	w.Mergers = mergers
	w.must(new(Standby).Note(t.Context(), w.Source))
	if read := mergers.seconds.Load(); read == 0 || read > int64(2*len(stations)) || len(w.files.Files()) > 0 {
		t.Errorf("it has read %d seconds, and made %d notes", read, len(w.files.Files()))
	}
}

// newMove returns two clusters that ran side by side for an hour, of which only the old one has readings, in the first bins.
func newMove(t *testing.T, laterMS ...int) (old, w *world) {
	old = newEmptyWorld(t, &memfiles.Store{}, "old", monday, monday+past.Hour, laterMS...)
	w = newEmptyWorld(t, old.files, "new", monday, monday+past.Hour, laterMS...)
	old.saveSome(rand.New(rand.NewPCG(1, 0)), monday, monday+4*shortBin)
	old.archiveUpTo(old.Open)
	return old, w
}

func (w *world) adoptArchive(old *world) {
	idle := func(from, to reading.Second) ([]past.Extent, error) { return w.Idle(w.t.Context(), from, to) }
	_, err := w.Archive.Adopt(w.t.Context(), archive.Adoption{Other: old.Archive, Midnight: monday, Before: w.Cluster.First, Idle: idle})
	w.must(err)
}

// wantAllOrIncomplete checks the archive's answer against what both clusters have saved.
func (w *world) wantAllOrIncomplete(old *world, from, to reading.Second) {
	a, err := w.Answer(w.t.Context(), Question{Query: western, Period: Window{from, to}}, func(float64) {})
	if want := old.savedIn(from, to) + w.savedIn(from, to); err != nil || a[0].Complete() && a[0].Count != want {
		w.t.Errorf("there are %d readings, and it gives %+v (%v)", want, a, err)
	}
}

func TestAShortPauseOfTheNewClusterIsNotEmptyIfTheOldOneHadReadings(t *testing.T) {
	old, w := newMove(t)
	for _, second := range []reading.Second{monday, monday + shortBin} {
		w.saveSome(rand.New(rand.NewPCG(1, 0)), second, second+1)
	}
	w.archiveUpTo(w.Open)
	w.adoptArchive(old)
	w.wantAllOrIncomplete(old, monday+1, monday+shortBin)
}

func TestALatePieceDoesNotMakeAnExpiredOverlapEmpty(t *testing.T) {
	old, w := newMove(t)
	w.archiveUpTo(w.Open)
	w.adoptArchive(old)
	for later := monday + day; later < monday+4*day; later += day {
		w.write(0, later)
	}
	w.offline = true
	w.must(w.Archive.Compact(t.Context(), monday+4*day))
	w.must(w.Archive.Expire(t.Context(), monday+4*day, 1))
	w.archiveUpTo(monday + shortBin)
	w.wantAllOrIncomplete(old, monday, monday+shortBin)
}

const incomplete = -1

func countOf(a *history.Answer) int {
	if !a.Complete() {
		return incomplete
	}
	return int(a.Count)
}

// Bins have two rows. The old cluster lacks the second bin's addition. In the third, the new one has readings for other queries.
func TestWholeBinsAreAdoptedInPlaceOfThoseThatAnIdleClusterHasRecorded(t *testing.T) {
	const delay = 2 * shortBin
	old, w := newMove(t, int(delay.Millis())+500)
	write := func(to *world, start, due, next reading.Second, count uint64) {
		b := history.Row{Start: start, Due: due}.Bin(western.ID, western.Key, shortBin, next)
		b.Count = count
		w.must(to.kept().Write(t.Context(), []history.Bin{b}))
	}
	for start := monday; start < monday+3*shortBin; start += shortBin {
		write(w, start, start, start+delay, 0)
		write(w, start, start+delay, 0, 0)
		if write(old, start, start, start+delay, 1); start != monday+shortBin {
			write(old, start, start+delay, 0, 2)
		}
	}
	overlap := history.Overlap{Extent: past.Extent{From: monday, To: w.Open}, Idle: []past.Extent{{From: monday, To: monday + 3*shortBin - 1}}}
	p, err := history.NewPeriod(&api.HistoryRequest{FromMS: monday.Millis(), ToMS: (monday + 3*shortBin).Millis(), StepS: int64(shortBin)}, int(shortBin))
	w.must(err)
	p.CutOff(w.Archive.City.Schedule, w.Open.Millis())
	for range 2 {
		done, err := w.kept().AdoptOverlapping(t.Context(), old.kept(), monday, shortBin, map[uint64][]*view.Query{western.Key: {western}}, overlap)
		w.must(err)
		imported := history.Bin{Generation: western.Key, StartMS: monday.Millis(), Seconds: int64(shortBin), ImportedMS: 9, Count: 9}
		_, _, err = w.kept().Import(t.Context(), []history.Bin{imported}, &history.Destination{Queries: []*view.Query{western}, Bin: shortBin, Retained: w.Open})
		w.must(err)
		var counts []int
		w.must(w.kept().Answer(t.Context(), []*view.Query{western}, p, func(a *history.Answer) { counts = append(counts, countOf(a)) }))
		if !slices.Equal(counts, []int{3, incomplete, 3}) || done.Bins != 2 || len(done.LeftOut) != 1 || done.LeftOut[0].Reason != api.OmittedOverlap || done.LeftOut[0].Bins != 1 {
			t.Errorf("the counts are %v after %+v", counts, done)
		}
		w.must(w.kept().Compact(t.Context(), time.Unix(int64(monday+3*day), 0), time.Time{}))
	}
}

// The senders move in the middle of a bin, and both archives show that no second has readings in both clusters.
func TestTheBinOfAMoveHasBothClustersReadingsOrIsIncomplete(t *testing.T) {
	const moved, end = monday + shortBin/2, monday + past.Hour
	old := newEmptyWorld(t, &memfiles.Store{}, "old", monday-past.Hour, end)
	w := newEmptyWorld(t, old.files, "new", monday, end)
	for cluster, second := range map[*world]reading.Second{old: monday, w: moved} {
		cluster.saveSome(rand.New(rand.NewPCG(1, 0)), second, second+1)
		cluster.archiveUpTo(end)
		b := history.Row{Start: monday, Due: monday}.Bin(western.ID, western.Key, shortBin, 0)
		b.Count = 1
		w.must(cluster.kept().Write(t.Context(), []history.Bin{b}))
	}
	w.adoptArchive(old)
	overlap := history.Overlap{Extent: past.Extent{From: monday, To: end}, Idle: []past.Extent{{From: monday, To: moved}, {From: moved + 1, To: end}}}
	_, err := w.kept().AdoptOverlapping(t.Context(), old.kept(), monday, shortBin, map[uint64][]*view.Query{western.Key: {western}}, overlap)
	w.must(err)
	p, err := history.NewPeriod(&api.HistoryRequest{FromMS: monday.Millis(), ToMS: (monday + shortBin).Millis()}, int(shortBin))
	w.must(err)
	w.must(w.kept().Answer(t.Context(), []*view.Query{western}, p, func(a *history.Answer) {
		if count := countOf(a); count != 2 && count != incomplete {
			t.Errorf("history has %d of 2 readings", count)
		}
	}))
}

func TestIdleTimeIsNotedAfterTheGatewaysWereAwayBeyondTheRetention(t *testing.T) {
	const trial, moved, end = monday + 9000, monday + 4*past.Hour + 100, monday + 8*past.Hour
	w := newEmptyWorld(t, &memfiles.Store{}, "new", monday, monday+600)
	random := rand.New(rand.NewPCG(1, 0))
	w.saveSome(random, trial, trial+1)
	w.saveSome(random, moved, end)
	for _, open := range []reading.Second{w.Open, end} {
		var restarted Standby
		w.Open, w.Cluster.Archive = open, view.Archive{}
		w.Cluster.Archive.Before = min(open, w.Cluster.StandbyHold())
		w.must(restarted.Note(t.Context(), w.Source))
		w.Cluster.Standby = restarted.HoldFrom
	}
	w.Cluster.Archive.Before = end
	want := []past.Extent{{From: monday, To: trial}, {From: trial + 1, To: moved}}
	if got, err := w.Idle(t.Context(), monday, end); err != nil || !slices.Equal(got, want) || w.Cluster.Standby != 0 {
		t.Errorf("it was idle in %v, says %v (%v), and holds frames from %d", want, got, err, w.Cluster.Standby)
	}
}

func TestAClusterKnowsThatItStoodByThoughNoGatewayNotedItInTime(t *testing.T) {
	known.Bug(t, "idle-time-that-nobody-noted")
	w := newEmptyWorld(t, &memfiles.Store{}, "new", monday, monday+3*past.Hour)
	w.Cluster.Archive = view.Archive{Before: w.Open}
	w.must(new(Standby).Note(t.Context(), w.Source))
	if idle, err := w.Idle(t.Context(), monday, w.Open); err != nil || !past.Has(idle, monday) {
		t.Errorf("it says that it was idle in %v (%v)", idle, err)
	}
}

func TestADistrictThatMovesLaterIsNotEmptyAndAThirdClusterKnowsThat(t *testing.T) {
	old, w := newMove(t)
	for second := monday; second < monday+4*shortBin; second++ {
		r := westernCar
		r.Time, r.Position.X = second.Millis(), w.Archive.City.Grid.Box.Max.X-1
		w.saved = append(w.saved, saved{r, second})
	}
	w.archiveUpTo(w.Open)
	w.adoptArchive(old)
	third := newEmptyWorld(t, old.files, "third", monday+2*past.Hour, monday+3*past.Hour)
	third.adoptArchive(w)
	for _, cluster := range []*world{w, third} {
		for from, whole := range map[reading.Second]bool{monday: false, monday + 4*shortBin: true} {
			a, err := cluster.Answer(t.Context(), Question{Query: western, Period: Window{from, from + shortBin}}, func(float64) {})
			if err != nil || a[0].Complete() != whole {
				t.Errorf("%s gives %+v (%v) for %d s after the move began", cluster.Cluster.ID, a, err, from-monday)
			}
		}
	}
}
