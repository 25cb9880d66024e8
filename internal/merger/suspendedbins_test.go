package merger

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestBinsOutlastASuspensionBeyondTheRetention(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20, configure: func(w *harness) { w.short, w.config.MemoryLimit = true, 30<<20 }})
	w.run(3)
	r := w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(3000)}})
	w.commitRecorded()
	w.run(120) // The query's index does not fit.
	w.kill("a")
	w.config.MemoryLimit = 1 << 30
	w.start("a")
	w.run(60)
	w.wantBins(r.Key, 5, 140)
}

// suspendSome returns a harness whose merger has no room for some queries, and those.
func suspendSome(t *testing.T, n int) (historyHarness, []*record) {
	w := newHistoryHarness(t, options{bin: 5, retention: 20, configure: func(w *harness) { w.short, w.config.MemoryLimit = true, (25+5*n)<<20 }})
	w.run(3)
	w.commitRecorded()
	return w, w.addQueries(n, view.Query{Spec: view.Spec{Area: w.intricate(3000)}})
}

func (w *harness) isSuspended(r *record) bool {
	return w.hosts["a"].merger.engines[0].queries.Find(r.Key).Suspended()
}

func TestAQueryThatIsNeverResumedHasItsBinsUpToItsDeletion(t *testing.T) {
	t.Parallel()
	w, queries := suspendSome(t, 1)
	r := queries[0]
	w.run(119)
	if !w.isSuspended(r) {
		t.Fatal("the query is served")
	}
	w.drop(r.ID)
	w.run(30)
	got, err := w.historyOf(r, 5, 120)
	if want := len(w.exactSpeeds(r, origin+5, origin+120, w.second().Millis())); err != nil || !got.Complete() || got.Count != uint64(want) || want == 0 {
		t.Errorf("%d readings were saved, and history has %+v (%v)", want, got, err)
	}
}

// overrun suspends so many queries that their bins take longer to make than they span.
func overrun(t *testing.T) (historyHarness, []*record) {
	w, queries := suspendSome(t, 16)
	w.backgroundLag = 2 * time.Second
	return w, queries
}

func TestSuspendedQueriesWhoseBinsTakeTooLongHoldUpNoOthersAndFillNoDisk(t *testing.T) {
	t.Parallel()
	w, _ := overrun(t)
	plain := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(0, 0, 1, 1)}})
	for range 20 {
		w.run(100)
		if w.second()-w.view.Cluster.Recorded > 500 {
			t.Fatalf("the frames of %d s are held", w.second()-w.view.Cluster.Recorded)
		}
	}
	if w.isSuspended(plain) {
		t.Fatal("the areas leave no room for a plain query")
	}
	w.wantBins(plain.Key, 5, 1900)
}

// Work that comes faster than the cores do it must be dropped or fill the disks. So this demands the announcements, and their order.
func TestEachBinThatASuspensionCostsIsAnnouncedBeforeItsFramesAreReleased(t *testing.T) {
	t.Parallel()
	w, queries := overrun(t)
	kept := history.History{Store: w.files, Cluster: w.view.Cluster.ID, Log: slog.New(slog.DiscardHandler)}
	warned, reported := false, map[reading.Second]bool{}
	for second := range 900 {
		if second == 800 {
			w.backgroundLag = 0
		}
		w.run(1)
		var h wire.Heartbeat
		w.hosts["a"].merger.FillHeartbeat(w.hosts["a"].clock(), &h)
		for _, g := range h.Merger.Layouts[0].GivenUp {
			if !warned || !g.Suspended || len(g.IDs) == 0 {
				t.Fatalf("it has given up %+v, and its warning before that was: %v", g, warned)
			}
			for due := g.From; due < g.To; due += 5 {
				reported[due] = true
			}
		}
		warned = warned || strings.Contains(h.Merger.History, "turn the archive on")
	}
	period, err := history.NewPeriod(&api.HistoryRequest{FromMS: (origin + 5).Millis(), ToMS: (origin + 800).Millis(), StepS: 5}, 5)
	if err != nil {
		t.Fatal(err)
	}
	period.CutOff(w.view.City.Schedule, w.second().Millis())
	var lost, made atomic.Int64
	for _, r := range queries {
		err := kept.Answer(t.Context(), []*view.Query{w.view.Queries[r.ID]}, period, func(a *history.Answer) {
			switch start, _ := period.Span(a.Step); {
			case a.Complete() && !a.Suspended:
				made.Add(1)
			case !a.Complete() && a.Suspended && reported[start]:
				lost.Add(1)
			default:
				t.Errorf("the bin of %s at %d s has status %d, and the hold is at %d s. Noted in the store: %v; for the audit log: %v", r.ID, start-origin, a.Status, w.view.Cluster.Recorded-origin, a.Suspended, reported[start])
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Logf("%d bins were given up, and %d made", lost.Load(), made.Load())
	if lost.Load() == 0 || made.Load() == 0 {
		t.Error("the queries were to lose only some of their bins")
	}
}

func TestFramesAreHeldForSuspendedQueriesUntilADiskIsShort(t *testing.T) {
	t.Parallel()
	for _, getsShort := range []bool{false, true} {
		w, queries := overrun(t)
		w.spareRoom = true
		w.run(800)
		if given := w.hosts["a"].load()[0].GivenUp; len(given) > 0 || w.second()-w.view.Cluster.Recorded < 100 {
			t.Fatalf("the frames of %d s are held, and it has given up %+v", w.second()-w.view.Cluster.Recorded, given)
		}
		if getsShort {
			w.spareRoom = false
			w.run(100)
			if w.view.Cluster.Recorded < origin+800 {
				t.Errorf("the frames of %d s are still held", w.second()-w.view.Cluster.Recorded)
			}
			continue
		}
		w.backgroundLag = 0
		w.run(100)
		for _, r := range queries {
			w.wantBins(r.Key, 5, 800)
		}
	}
}

func TestFramesAreHeldForASuspendedNetworkQueryWhileTheDisksHaveRoom(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 11, bin: 60, retention: 20}, 0)
	w.short, w.spareRoom, w.hot, w.config.MemoryLimit = true, true, 1500, 1<<20
	w.backgroundLag = 300 * time.Millisecond
	w.start("a")
	historyHarness{harness: w}.commitRecorded()
	r := a.addQuery(view.Spec{Window: 60, Refresh: 60})
	w.run(190)
	var h wire.Heartbeat
	w.hosts["a"].merger.FillHeartbeat(w.hosts["a"].clock(), &h)
	if !strings.Contains(h.Merger.History, "no room") {
		t.Errorf("the merger reports %q", h.Merger.History)
	}
	w.config.MemoryLimit = 1 << 30
	w.start("a")
	w.run(30)
	a.wantHistory(r, 120)
}
