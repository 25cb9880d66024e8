package ask

import (
	"errors"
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
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A cluster takes over from an older one on Tuesday, and is stopped from that day until Friday. Each day has a few bins, which
// are archived, adopted, masked, mended, compacted and expired in any order, in a faultyStore. No station has any of them.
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
	adopted  bool             // an adoption of Tuesday has left nothing out
	counts   map[auditedBin]uint64
	complete map[auditedBin]bool
	seen     map[string]bool
}

type auditedBin struct {
	of     string
	day, n int
}

func newWeek(t *testing.T, seed uint64, seen map[string]bool) *week {
	w := &week{query: *western, complete: map[auditedBin]bool{}, counts: map[auditedBin]uint64{}, seen: seen}
	random, end := rand.New(rand.NewPCG(seed, 1)), midnightOf(daysOfWeek)
	first := tuesday + reading.Second(random.IntN(500))
	moved := first + reading.Second(random.IntN(400))
	w.old = newEmptyWorld(t, &memfiles.Store{}, "old", monday, end, 400_500)
	w.faultyStore = faultyStore{world: newEmptyWorld(t, w.old.files, "new", first, end, 20_500, 350_500), random: random, meanwhile: w.work, changed: w.afterChange}
	for _, cluster := range []*world{w.old, w.world} {
		cluster.offline, cluster.Archive.City.Stations = true, cluster.Archive.City.Stations[:1] // An adoption works on several homes at once.
	}
	w.sound, w.Archive = *w.Source, &archive.Archive{Store: w, Cluster: "new", City: w.Archive.City, Log: w.Archive.Log}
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
		w.must(w.old.mendHour(t.Context(), w.historyOf("old", w.files), []*view.Query{western}, nil, midnightOf(d)))
	}
	w.moved, w.query.Created = moved, moved.Millis()
	return w
}

func (w *week) historyOf(cluster string, files store.Store) *history.History {
	return &history.History{Store: files, Cluster: cluster, Log: w.Archive.Log, Masked: w.Masks[0].Spans}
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
			w.Masks[0] = w.Masks[0].With(view.Span{From: from, Through: from + reading.Second(w.random.IntN(400))}, true)
		})
		w.audit()
	case what == 4:
		w.inTurn(func() { clear(w.Masks) })
		w.audit()
	case what < 8:
		_ = w.adopt(d % 2)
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
	if piece.From = max(piece.From, w.Cluster.First); !piece.Valid() {
		return nil
	}
	b := w.block(piece)
	if w.begun[d] = true; isStopped(d) || d == 1 && n >= busyBins { // The stop leaves Tuesday's last graces open.
		b.Notes = past.Unwatched(piece).Notes
	}
	return w.Archive.Write(w.t.Context(), b)
}

func (w *week) mend(d int) error {
	return new(*w.Source).mendHour(w.t.Context(), w.historyOf("new", w), []*view.Query{&w.query}, nil, midnightOf(d))
}

func (w *week) adopt(d int) error {
	ctx, old := w.t.Context(), *w.old.Archive
	old.Store, w.begun[d] = w, true
	findIdle := func(from, to reading.Second) (idle []past.Extent, err error) {
		w.inTurn(func() { idle, err = w.Idle(ctx, from, to) })
		return idle, err
	}
	done, err := w.Archive.Adopt(ctx, archive.Adoption{Other: &old, Midnight: midnightOf(d), Before: w.Cluster.First, Idle: findIdle})
	w.adopted = w.adopted || d == 1 && err == nil && len(done.LeftOut) == 0
	own := past.Extent{From: w.Cluster.First, To: startOfBin(1, dueBins)}
	idle, failure := findIdle(own.From, own.To)
	if err = errors.Join(err, failure); err == nil {
		heirs := map[uint64][]*view.Query{western.Key: {&w.query}}
		_, err = w.historyOf("new", w).AdoptOverlapping(ctx, w.historyOf("old", w), midnightOf(d), shortBin, heirs, history.Overlap{Extent: own, Idle: idle})
	}
	return err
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
		_, _ = fmt.Sscanf(name, "new/_archive/recent/s%d", &from)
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
	masked := slices.ContainsFunc(w.Masks[0].Spans, func(s view.Span) bool { return s.From < e.To && e.From <= s.Through })
	own := w.savedIn(e.From, e.To)
	want := own + w.old.savedIn(e.From, e.To)
	// In its own time the cluster answers for what it has saved, until a restore has added the other's readings.
	least, awaitsRestore := want, b.of == "the archive" && !w.adopted && w.Cluster.First < e.To && e.From < w.moved
	if awaitsRestore {
		least = max(own, w.counts[b])
	}
	switch {
	case a.Complete() && (masked || a.Count < least || a.Count > want):
		w.t.Errorf("%+v has %d readings for %d; masked: %v", b, a.Count, want, masked)
	case a.Complete():
		w.complete[b], w.counts[b] = true, a.Count
	case !w.complete[b] || awaitsRestore && (e.From < w.Cluster.First || w.counts[b] < want):
	case masked:
		w.seen["masked"] = true
	case mayHaveExpired:
		w.seen["expired"] = true
	default:
		w.t.Errorf("%+v is no longer complete", b)
	}
}

// heal lets all changes land, and has all work done once more. Only the bin of the move may then be missing, and only from history.
func (w *week) heal() {
	w.healed = true
	clear(w.Masks)
	for _, effect := range w.late {
		w.must(effect())
	}
	for d := range daysOfWeek {
		for n := range dueBins {
			w.must(w.archive(d, n))
		}
		if d < 2 {
			w.must(w.adopt(d))
		}
		w.inTurn(func() { w.must(w.mend(d)) })
	}
	w.must(w.Archive.Compact(w.t.Context(), w.Open))
	clear(w.complete)
	w.audit()
	for i := 0; i < daysOfWeek*busyBins && !w.t.Failed(); i++ {
		d, n := i/busyBins, i%busyBins
		ofMove := startOfBin(d, n+1) == w.query.FirstBin(shortBin)
		if archived, recorded := w.complete[auditedBin{"the archive", d, n}], w.complete[auditedBin{"history", d, n}]; !archived || !recorded && !ofMove {
			w.t.Errorf("bin %d of day %d is archived: %v, and in history: %v", n, d, archived, recorded)
		}
	}
}
