package ask

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A cluster takes over from an older one on Tuesday, and is stopped from that day until Friday. Each day has a few bins, which
// are archived, masked, mended, compacted and expired in any order, in a faultyStore. No station has any of them.
// The older cluster never learns that it has lost its history, and goes on writing and compacting.
func TestACompleteAnswerStaysSoUntilItIsMaskedOrExpires(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(long.Choose(6, 60)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWeek(t, seed, seen)
			for w.steps < 150 && !t.Failed() {
				w.work()
			}
			w.heal()
		})
	}
	if !seen["masked"] || !seen["expired"] {
		t.Errorf("complete answers have only been %v", seen)
	}
}

const (
	daysOfWeek, keptDays = 7, 2
	// Each day's first bins have readings, and two more have their later graces.
	busyBins, dueBins = 5, 7
	tuesday           = monday + day
)

func isStopped(d int) bool               { return d == 2 || d == 3 }
func midnightOf(d int) reading.Second    { return monday + reading.Second(d)*day }
func startOfBin(d, n int) reading.Second { return midnightOf(d) + reading.Second(n)*shortBin }
func pieceOfBin(d, n int) past.Extent {
	return past.Extent{From: startOfBin(d, n), To: startOfBin(d, n+1)}
}

type week struct {
	faultyStore
	old   *world
	sound Source // reads the files without faults
	query view.Query
	steps int

	begun    [daysOfWeek]bool // some of the day may be in the archive
	latest   reading.Second   // that any gateway's clock has shown while it expired days
	moved    reading.Second   // when the senders did
	complete map[auditedBin]bool
	seen     map[string]bool
}

type auditedBin struct {
	of     string
	day, n int
}

func newWeek(t *testing.T, seed uint64, seen map[string]bool) *week {
	w := &week{query: *western, complete: map[auditedBin]bool{}, seen: seen}
	random, end := rand.New(rand.NewPCG(seed, 1)), midnightOf(daysOfWeek)
	first := tuesday + reading.Second(random.IntN(500))
	moved := first + reading.Second(random.IntN(400))
	w.old = newEmptyWorld(t, &memfiles.Store{}, "old", monday, end, 400_500)
	w.faultyStore = faultyStore{world: newEmptyWorld(t, w.old.files, "new", first, end, 20_500, 350_500), random: random, meanwhile: w.work, changed: w.afterChange}
	for _, cluster := range []*world{w.old, w.world} {
		cluster.offline, cluster.Archive.City.Stations = true, cluster.Archive.City.Stations[:1]
	}
	w.Cluster.Succession = view.Succession{Earlier: []view.EarlierFolder{{Cluster: "old", Until: first}}, Move: view.SecondRange{From: first, Through: moved}}
	w.Cluster.UnknownPast = true
	w.Moved = w.Cluster.Succession.Hidden()
	w.Archive.Store = succession.Through(w.files, &w.Cluster)
	w.sound, w.Archive = *w.Source, &archive.Archive{Store: succession.Through(w, &w.Cluster), Cluster: "new", City: w.Archive.City, Log: w.Archive.Log}
	for d := range daysOfWeek {
		if from, to := midnightOf(d), startOfBin(d, busyBins); !isStopped(d) {
			w.old.saveSome(random, from, min(to, moved))
			w.saveSome(random, max(from, moved), to)
		}
	}
	for d := range 2 {
		for n := range dueBins {
			w.must(w.old.Archive.Write(t.Context(), w.old.block(pieceOfBin(d, n))))
		}
		w.must(w.old.mendSpan(t.Context(), w.historyOf("old", w.files), []*view.Query{western}, nil, midnightOf(d), midnightOf(d)+past.Hour))
	}
	w.begun[0], w.begun[1] = true, true
	w.moved, w.query.Created = moved, moved.Millis()
	return w
}

func (w *week) historyOf(cluster string, files store.Store) *history.History {
	return &history.History{Store: succession.Through(files, &w.Cluster), Cluster: cluster, Log: w.Archive.Log, Masked: w.Masks[0].Spans, Moved: w.Moved}
}

// work has some node do one thing. One that fails does not try again, as if it had crashed.
func (w *week) work() {
	w.steps++
	ctx, d := w.t.Context(), w.random.IntN(daysOfWeek)
	switch what := w.random.IntN(24); {
	case what < 2:
		_ = w.Archive.Compact(ctx, w.Open)
	case what == 2:
		now := midnightOf(d) + 400*day*reading.Second(w.random.IntN(4)/3) // The clock may have leapt.
		w.latest = max(w.latest, now)
		_ = w.Archive.Expire(ctx, now, keptDays)
		_ = w.historyOf("new", w).Compact(ctx, time.Unix(int64(now), 0), time.Unix(int64(now-keptDays*day), 0)) // It has too few bins to lose any.
	case what == 3:
		from := midnightOf(d) + reading.Second(w.random.IntN(int(busyBins*shortBin)))
		w.inTurn(func() {
			w.Masks[0] = w.Masks[0].With(view.SecondRange{From: from, Through: from + reading.Second(w.random.IntN(400))}, true)
		})
		w.audit()
	case what == 4:
		w.inTurn(func() { delete(w.Masks, 0) })
		w.audit()
	case what < 8:
		w.runOldCluster(max(d, 1))
	case what < 10:
		w.inTurn(func() { _ = w.mend(d) })
	case what < 12 && len(w.late) > 0:
		w.landOne()
	default:
		for n := w.random.IntN(dueBins); n < dueBins && w.archive(d, n) == nil && w.random.IntN(3) > 0; {
			n++
		}
	}
}

func (w *week) archive(d, n int) error {
	piece := pieceOfBin(d, n)
	piece.From = max(piece.From, w.Cluster.First)
	if !piece.Valid() {
		return nil
	}
	b := w.block(piece)
	w.begun[d] = true
	if isStopped(d) || d == 1 && n >= busyBins { // The stop leaves Tuesday's last graces open.
		b.Notes = past.Unwatched(piece).Notes
	}
	return w.Archive.Write(w.t.Context(), b)
}

func (w *week) mend(d int) error {
	return new(*w.Source).mendSpan(w.t.Context(), w.historyOf("new", w), []*view.Query{&w.query}, nil, midnightOf(d), midnightOf(d)+past.Hour)
}

// runOldCluster has it write a day, from which it lacks the readings since the move, and compact all.
func (w *week) runOldCluster(d int) {
	ctx := w.t.Context()
	for n := range dueBins {
		if piece := pieceOfBin(d, n); piece.From >= w.Cluster.First {
			w.must(w.old.Archive.Write(ctx, w.old.block(piece)))
			empty := history.Row{Start: piece.From, Arrival: piece.From}.Bin(western.ID, western.Key, shortBin, 0)
			w.must(w.historyOf("old", w.files).Write(ctx, []history.Bin{empty}))
		}
	}
	if w.random.IntN(2) == 0 {
		w.must(w.old.Archive.Compact(ctx, w.Open))
		w.must(w.historyOf("old", w.files).Compact(ctx, time.Unix(int64(w.Open), 0), time.Time{}))
	}
	w.audit()
}

// mayHaveExpired goes by the archive's rule: a day is old by some clock, and more than so many later ones were observed.
func (w *week) mayHaveExpired(d int) bool {
	later := 0
	for other := d + 1; other < daysOfWeek; other++ {
		if w.begun[other] && !isStopped(other) {
			later++
		}
	}
	return later > keptDays && midnightOf(d+keptDays+1) <= w.latest
}

// afterChange audits the day of a file that has been written or removed.
func (w *week) afterChange(name string, _ bool) {
	for d := range daysOfWeek {
		var from reading.Second
		_, _ = fmt.Sscanf(name[len("new"):], "/_archive/recent/s%d", &from)
		if from/day*day != midnightOf(d) && !strings.Contains(name, time.Unix(int64(midnightOf(d)), 0).UTC().Format(time.DateOnly)) {
			continue
		}
		w.inTurn(func() { w.auditDay(d) })
	}
}

func (w *week) audit() {
	w.inTurn(func() {
		for d := range daysOfWeek {
			w.auditDay(d)
		}
	})
}

func (w *week) auditDay(d int) {
	p, _ := history.NewPeriod(&api.HistoryRequest{FromMS: midnightOf(d).Millis(), ToMS: startOfBin(d, busyBins).Millis(), StepS: int64(shortBin)}, int(shortBin))
	answers, err := new(w.sound).Answer(w.t.Context(), Question{Query: &w.query, Period: p}, func(float64) {})
	w.must(err)
	for n := range answers {
		w.auditBin(auditedBin{"the archive", d, n}, &answers[n].Answer, w.mayHaveExpired(d))
	}
	p.CutOff(w.Archive.City.Schedule, w.Open.Millis())
	w.must(w.historyOf("new", w.files).Answer(w.t.Context(), []*view.Query{&w.query}, p, func(a *history.Answer) {
		w.auditBin(auditedBin{"history", d, a.Step}, &a.Answer, false)
	}))
}

func (w *week) auditBin(b auditedBin, a *answer.Answer, mayHaveExpired bool) {
	e := pieceOfBin(b.day, b.n)
	overlaps := func(spans []view.SecondRange, end reading.Second) bool {
		return slices.ContainsFunc(spans, func(s view.SecondRange) bool { return s.From < end && e.From <= s.Through })
	}
	arrivedBy := e.To + w.Archive.City.Schedule.LateOf(e.To-1)
	if e.To <= w.Cluster.First {
		arrivedBy = e.To + w.old.Archive.City.Schedule.Late()
	}
	masked := overlaps(w.Moved, e.To) || overlaps(w.Masks[0].Spans, arrivedBy)
	want := w.savedIn(e.From, e.To) + w.old.savedIn(e.From, e.To)
	switch {
	case a.Complete() && (masked || a.Count != want):
		w.t.Errorf("%+v has %d readings for %d; masked: %v", b, a.Count, want, masked)
	case a.Complete():
		w.complete[b] = true
	case !w.complete[b]:
	case masked || b.of == "history" && overlaps(w.Masks[0].Spans, (arrivedBy+shortBin-1)/shortBin*shortBin): // It goes by whole bins of arrival.
		w.seen["masked"] = true
	case mayHaveExpired:
		w.seen["expired"] = true
	default:
		w.t.Errorf("%+v is no longer complete", b)
	}
}

// heal lets all changes land, and has all work done once more. Only the bins of the move may then be missing from history.
func (w *week) heal() {
	w.healed = true
	delete(w.Masks, 0)
	for _, effect := range w.late {
		w.must(effect())
	}
	for d := range daysOfWeek {
		for n := range dueBins {
			w.must(w.archive(d, n))
		}
		w.inTurn(func() { w.must(w.mend(d)) })
	}
	w.must(w.Archive.Compact(w.t.Context(), w.Open))
	clear(w.complete)
	w.audit()
	for i := 0; i < daysOfWeek*busyBins && !w.t.Failed(); i++ {
		d, n := i/busyBins, i%busyBins
		start, end, first := startOfBin(d, n), startOfBin(d, n+1), w.Cluster.First
		if end > first && start <= w.moved {
			continue
		}
		// Nobody writes the older cluster's days again.
		beyondArchive := start < first && (end+w.old.Archive.City.Schedule.Late() > first || w.mayHaveExpired(d))
		if archived, recorded := w.complete[auditedBin{"the archive", d, n}], w.complete[auditedBin{"history", d, n}]; !archived && !beyondArchive || !recorded {
			w.t.Errorf("bin %d of day %d is archived: %v, and in history: %v", n, d, archived, recorded)
		}
	}
}
