package ask

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// record gives a cluster's history some bins from the start of the day on, with those counts.
func (w *world) record(counts ...int) {
	for i, count := range counts {
		start := monday + reading.Second(i)*shortBin
		b := history.Row{Start: start, Due: start}.Bin(western.ID, western.Key, shortBin, 0)
		b.Count = uint64(count)
		w.must(w.kept().Write(w.t.Context(), []history.Bin{b}))
	}
}

// adoptBins adopts those of that day, in which the city was never idle.
func (w *world) adoptBins(old *world) {
	end, err := old.kept().End(w.t.Context(), monday)
	w.must(err)
	foreign := NewForeignCells(w.t.Context(), w.Archive)
	overlap := history.Overlap{Extent: past.Extent{From: monday, To: end}, OnlyOthers: foreign.Touch}
	_, err = w.kept().AdoptOverlapping(w.t.Context(), old.kept(), monday, shortBin, map[uint64][]*view.Query{western.Key: {western}}, overlap)
	w.must(err)
	w.must(foreign.Err())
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

func newOverlap(t *testing.T) (old, w *world) {
	old = newEmptyWorld(t, &memfiles.Store{}, "old", monday, monday+past.Hour)
	return old, newEmptyWorld(t, old.files, "new", monday, monday+past.Hour)
}

func TestABinThatLacksTheOldClustersReadingsIsIncompleteAndNoOther(t *testing.T) {
	for name, c := range map[string]struct{ old, own, want []int }{
		"a district moves":               {[]int{9, 2, 0}, []int{0, 7, 9}, []int{9, incomplete, 9}},
		"and the old cluster stops":      {[]int{9}, []int{0, 7, 9}, []int{9, incomplete, 9}},
		"it stops before the senders":    {[]int{9}, []int{0, 0, 9}, []int{9, incomplete, 9}},
		"it has more":                    {[]int{8, 0}, []int{1, 9}, []int{incomplete, 9}},
		"both are fed, and then the new": {[]int{9, 9, 4}, []int{9, 9, 9, 9}, []int{9, 9, 9, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			old, w := newOverlap(t)
			old.record(c.old...)
			w.record(c.own...)
			for range 3 {
				w.adoptBins(old)
				w.wantCounts(c.want...)
				w.must(w.kept().Compact(t.Context(), time.Unix(int64(monday+3*day), 0), time.Time{}))
			}
		})
	}
}

func TestTheOldClustersBinIsStillAdoptedIfItComesAfterARestore(t *testing.T) {
	old, w := newOverlap(t)
	old.record(9)
	w.record(0, 0)
	w.adoptBins(old)
	old.record(9, 8)
	w.adoptBins(old)
	w.wantCounts(9, 8)
}

// The old cluster may have died during that bin, or be running.
func TestABinThatWasOpenAtARestoreIsIncompleteOnlyUntilBothClustersHaveRecordedIt(t *testing.T) {
	for name, c := range map[string]struct{ old, own, want int }{
		"the senders had moved": {0, 7, 7},
		"they had not":          {8, 0, 8},
		"there were none":       {0, 0, 0},
		"they moved during it":  {2, 7, incomplete},
	} {
		t.Run(name, func(t *testing.T) {
			old, w := newOverlap(t)
			compact := func() { w.must(w.kept().Compact(t.Context(), time.Unix(int64(monday+3*day), 0), time.Time{})) }
			old.record(9)
			w.record(0)
			w.adoptBins(old)
			w.must(w.kept().Recorded(t.Context(), monday+shortBin, monday+2*shortBin, func(*history.Bin) { t.Error("the mergers would not record it") }))
			w.record(0, c.own)
			for range 2 {
				compact()
				w.wantCounts(9, incomplete)
				w.adoptBins(old)
				w.wantCounts(9, incomplete)
			}
			old.record(9, c.old)
			for range 2 {
				w.adoptBins(old)
				w.wantCounts(9, c.want)
				compact()
				w.wantCounts(9, c.want)
			}
		})
	}
}

func TestTheArchivesTellAGradualMoveFromSendersThatFeedBoth(t *testing.T) {
	old, w := newOverlap(t)
	for cluster, seconds := range map[*world][]reading.Second{old: {1, shortBin + 1}, w: {0, 2, shortBin + 1, shortBin + 2}} {
		for _, second := range seconds {
			cluster.saveSome(rand.New(rand.NewPCG(1, 0)), monday+second, monday+second+1)
		}
		cluster.archiveUpTo(cluster.Open)
	}
	old.record(1, 1)
	w.record(2, 2)
	w.adoptArchive(old)
	w.adoptBins(old)
	w.wantCounts(incomplete, 2)
}

func TestTheBinOfAMoveIsIncompleteThoughItIsStoredAfterTheRestore(t *testing.T) {
	known.Bug(t, "the-bin-of-a-move-lacks-the-old-readings")
	old, w := newOverlap(t)
	old.record(9, 2)
	w.record(0)
	w.adoptBins(old)
	w.record(0, 7)
	w.wantCounts(9, incomplete)
}

// adoptAs gives a query that began after the day's first hour the bins of an earlier one, and returns what was left out.
func (w *world) adoptAs(heir *view.Query, from *world) api.Omissions {
	done, err := w.kept().Adopt(w.t.Context(), from.kept(), monday, shortBin, map[uint64][]*view.Query{western.Key: {heir}})
	w.must(err)
	return done.LeftOut
}

func lateHeir(key uint64) *view.Query {
	heir := *western
	heir.Key, heir.Created = key, (monday + past.Hour).Millis()
	return &heir
}

func TestTwoClustersThatOverlappedAreAdoptedIntoAThirdInEitherOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 0, 1}, {1, 0, 1, 0}} {
		old, next := newOverlap(t)
		old.record(9, 8, 2, 0, 0)
		next.record(0, 0, 7, 6, 5)
		w := newEmptyWorld(t, old.files, "third", monday+past.Hour, monday+2*past.Hour)
		for i, from := range order {
			leftOut := w.adoptAs(lateHeir(western.Key), []*world{old, next}[from])
			if i == 1 && len(leftOut) != 1 {
				t.Errorf("it left out %v", leftOut)
			}
			if i > 0 {
				w.wantCounts(9, 8, incomplete, 6, 5)
				w.must(w.kept().Compact(t.Context(), time.Unix(int64(monday+3*day), 0), time.Time{}))
			}
		}
	}
}

// recordInTwoRows writes the first bin of the day, and its addition if there is a second count.
func (w *world) recordInTwoRows(counts ...uint64) {
	for i, count := range counts {
		b := history.Row{Start: monday, Due: monday + reading.Second(i)*shortBin}.Bin(western.ID, western.Key, shortBin, reading.Second(1-i)*(monday+shortBin))
		b.Count = count
		w.must(w.kept().Write(w.t.Context(), []history.Bin{b}))
	}
}

func TestAdoptedBinsTakeThePlaceOfThoseThatWereBackfilledFromAnIdleArchive(t *testing.T) {
	old, w := newMove(t, int(shortBin.Millis())+500)
	w.recordInTwoRows(0, 0)
	old.recordInTwoRows(4)
	w.adoptAs(lateHeir(western.Key), old)
	w.wantCounts(incomplete)
	old.recordInTwoRows(4, 5)
	w.adoptAs(lateHeir(western.Key), old)
	w.wantCounts(9)
}

func TestOfTwoRecordedRowsThatDifferTheOneWithReadingsCounts(t *testing.T) {
	_, w := newOverlap(t)
	w.record(0, 8, 0, 6)
	w.record(9, 0, 7, 0)
	w.wantCounts(9, 8, 7, 6)
}

func TestAdoptedAndBackfilledBinsAreNotLeftToTheMergersToFinishWhenTheirQueryIsRenamed(t *testing.T) {
	old, w := newMove(t, int(shortBin.Millis())+500)
	old.recordInTwoRows(4)
	w.adoptAs(lateHeir(western.Key), old)
	next := history.Row{Start: monday + shortBin, Due: monday + shortBin}.Bin(western.ID, western.Key, shortBin, 0)
	w.must(w.kept().Write(t.Context(), w.oldOnes([]*view.Query{lateHeir(western.Key)}, []history.Bin{next})))
	w.adoptAs(lateHeir(western.Key+1), w)
	rows := 0
	w.must(w.kept().RecordedOf(t.Context(), western.Key+1, western.Key+1, monday, monday+2*shortBin, func(b *history.Bin) {
		if rows++; b.Manifest == history.Moved {
			t.Error("the mergers would make its addition from their own stations")
		}
	}))
	if rows != 2 {
		t.Errorf("it has %d rows", rows)
	}
}

// Version 0.8.0 gave no manifest to the rows that it adopted.
func TestBinsThatAnEarlierVersionAdoptedAreNotLeftToTheMergersToFinish(t *testing.T) {
	known.Bug(t, "a-standbys-idle-time-can-pass-for-empty")
	_, w := newMove(t, int(shortBin.Millis())+500)
	w.recordInTwoRows(4)
	w.adoptAs(lateHeir(western.Key+1), w)
	w.must(w.kept().RecordedOf(t.Context(), western.Key+1, western.Key+1, monday, monday+shortBin, func(b *history.Bin) {
		if b.Manifest == history.Moved {
			t.Error("the mergers would make its addition from their own stations")
		}
	}))
}

func TestWhatADeadClusterHadNotArchivedIsNotEmptyInOneThatStoodBy(t *testing.T) {
	const died, moved = monday + 2*shortBin, monday + 3*shortBin + 7
	old, w := newOverlap(t)
	random := rand.New(rand.NewPCG(1, 0))
	old.saveSome(random, monday, died+shortBin/2)
	old.archiveUpTo(died)
	w.saveSome(random, moved, w.Open)
	w.archiveUpTo(w.Open)
	isComplete := func(from, to reading.Second) bool {
		a, err := w.Answer(t.Context(), Question{Query: western, Period: Window{from, to}}, func(float64) {})
		w.must(err)
		return a[0].Complete()
	}
	for range 2 {
		w.adoptArchive(old)
		if w.wantAllOrIncomplete(old, died, died+shortBin); !isComplete(monday, died) || !isComplete(moved, w.Open) {
			t.Error("the time before the death or after the move is incomplete")
		}
	}
	old.archiveUpTo(w.Open) // It has come back.
	w.adoptArchive(old)
	if w.wantAllOrIncomplete(old, monday, w.Open); !isComplete(monday, w.Open) {
		t.Error("its last seconds stay incomplete")
	}
}

func TestAMoveThereAndBackLeavesEachArchiveItsOwnReadings(t *testing.T) {
	const moved = monday + 3*shortBin
	old, w := newOverlap(t)
	random := rand.New(rand.NewPCG(1, 0))
	old.saveSome(random, monday, moved)
	w.saveSome(random, moved, w.Open)
	old.archiveUpTo(w.Open)
	w.archiveUpTo(w.Open)
	for _, move := range [][2]*world{{old, w}, {w, old}, {old, w}} {
		from, to := move[0], move[1]
		to.adoptArchive(from)
		a, err := to.Answer(t.Context(), Question{Query: western, Period: Window{monday, w.Open}}, func(float64) {})
		if w.must(err); !a[0].Complete() {
			t.Errorf("the archive of the %s cluster has %+v", to.Archive.Cluster, a[0])
		}
		to.wantAllOrIncomplete(from, monday, w.Open)
	}
}

func TestNoBinIsBackfilledOfATimeThatWasAdoptedAsBinsAlone(t *testing.T) {
	_, w := newOverlap(t)
	w.archiveUpTo(w.Open)
	w.Cluster.Adopted.Foreign = []view.Span{{From: monday + shortBin, Through: monday + 2*shortBin - 1}}
	bins, _, err := w.bins(t.Context(), []*view.Query{western}, monday, monday+3*shortBin)
	if w.must(err); len(bins) != 2 || bins[0].Start() != monday || bins[1].Start() != monday+2*shortBin {
		t.Errorf("it makes %+v", bins)
	}
}

// Both clusters ran, and the senders were with the one that died without having stored its last bin.
func TestADeadClustersLastBinIsIncompleteInAThirdThatAdoptsItsStandbyAfterIt(t *testing.T) {
	known.Bug(t, "a-standbys-idle-time-can-pass-for-empty")
	old, next := newOverlap(t)
	old.record(9)
	next.record(0, 0)
	w := newEmptyWorld(t, old.files, "third", monday+past.Hour, monday+2*past.Hour)
	w.adoptAs(lateHeir(western.Key), old)
	w.adoptAs(lateHeir(western.Key), next)
	w.wantCounts(9, incomplete)
}
