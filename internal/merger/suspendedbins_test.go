package merger

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/view"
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
		if w.run(100); w.second()-w.view.Cluster.Recorded > 500 {
			t.Fatalf("the frames of %d s are held", w.second()-w.view.Cluster.Recorded)
		}
	}
	if w.isSuspended(plain) {
		t.Fatal("the areas leave no room for a plain query")
	}
	w.wantBins(plain.Key, 5, 1900)
}

func TestSuspendedQueriesWhoseBinsTakeTooLongHaveThemInTheEnd(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-long-suspension-loses-bins")
	w, queries := overrun(t)
	w.run(800)
	w.backgroundLag = 0
	w.run(100)
	for _, r := range queries {
		w.wantBins(r.Key, 5, 800)
	}
}
