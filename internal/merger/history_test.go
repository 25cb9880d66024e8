package merger

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A historyHarness is a harness whose mergers have a store.
type historyHarness struct {
	*harness
	files *memfiles.Store
}

func newHistoryHarness(t *testing.T, o options) historyHarness {
	files := &memfiles.Store{}
	configure := o.configure
	o.configure = func(w *harness) {
		if w.config.Store = files; configure != nil {
			configure(w)
		}
	}
	return historyHarness{newHarness(t, o), files}
}

// wantBins checks that the store has a query's bins that start between two times, in seconds.
func (w historyHarness) wantBins(key uint64, from, to reading.Second) {
	w.t.Helper()
	found := map[reading.Second]bool{}
	kept := history.History{Store: w.files, Cluster: w.view.Cluster.ID, Log: slog.New(slog.DiscardHandler)}
	err := kept.Recorded(w.t.Context(), origin+from, origin+to, func(b *history.Bin) {
		found[b.Start()-origin] = found[b.Start()-origin] || b.Generation == key
	})
	for start := from; start < to; start += reading.Second(w.view.City.HistoryBinS) {
		if err != nil || !found[start] {
			w.t.Fatalf("the bin that starts at %d s is missing (%v)", start, err)
		}
	}
}

func TestBinsAreWrittenWhileAGroupsSealsAreLate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ patience, retention int }{
		"as soon as the windows are answered": {20_000, 3600},
		"and if no window waits for them":     {1000, 60},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHistoryHarness(t, options{bin: 5, retention: c.retention})
			w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Patience: int64(c.patience)}})
			w.run(5)
			w.sealLag[4] = 8 * time.Second
			w.run(115)
			w.wantBins(w.lastKey, 5, 90)
		})
	}
}

func TestAQueryThatAMergerHearsOfLateGetsItsFirstBins(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 15})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(124)
	late := view.Query{ID: "late", Key: w.lastKey + 1, Spec: view.Spec{Area: everywhere, Window: 5, Refresh: 1, Patience: 1000, Quantiles: []float64{0.5}}}
	late.Created, late.FirstEnd = (origin + 10).Millis(), origin+11
	w.change(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{late.ID: new(late)}}})
	w.watch(late)
	w.run(30)
	w.wantBins(late.Key, 15, 135)
}

func TestBinsThatWaitForTheStoreOutlastTheirLayout(t *testing.T) {
	t.Parallel()
	for _, successor := range []string{"a", "b"} {
		w := newHistoryHarness(t, options{bin: 5, retention: 20})
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
		w.files.Before = func(string, string) error { return errors.New("the store fails") }
		w.start("b")
		w.run(50)
		w.putLayout(2, []string{successor})
		w.run(10)
		w.dropLayout(1)
		w.run(30)
		w.files.Before = nil
		w.run(10)
		w.wantBins(w.lastKey, 5, 90)
		if left := len(w.hosts["a"].merger.draining); left > 0 {
			t.Errorf("%d recorders are left over", left)
		}
	}
}
