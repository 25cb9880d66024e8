package merger

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// The same promises as in TestRandomFaultsWithLateReadings, for small areas that are refreshed seldom.
func TestRandomFaultsWithLongRefreshes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(cmp.Or(*seeds, long.Choose(1, 40))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaultsWithLateReadings(t, seed, []int{10, 20, 30}[seed%3], func(w *harness) {
				w.varyQuery = w.makeRoad
				if seed/2%2 == 0 {
					w.holdLittle()
				}
				if seed%5 == 1 {
					w.keepChangingServices()
					w.keepQuickening()
				}
			})
		})
	}
}

// keepQuickening has queries overrun now and then.
func (w *harness) keepQuickening() {
	for range 20 {
		w.after(w.upTo(time.Minute), func() {
			if h := w.hosts[oneOf(w, allMergers...)]; h != nil && len(h.merger.engines) > 0 {
				e := oneOf(w, h.merger.engines...)
				if served := e.served[oneOf(w, view.Steps[:]...)].All(); len(served) > 0 {
					e.overran(oneOf(w, served...), 0)
				}
			}
		})
	}
}

// makeRoad gives most queries a small area and a long refresh.
func (w *harness) makeRoad(q *view.Query) {
	if q.Once || w.rand.IntN(8) == 0 {
		return
	}
	x, y := oneOf(w, 1, 10.0)*w.rand.Float64(), oneOf(w, 1, 1, 10.0)*w.rand.Float64()
	q.Area = rectangle(x, y, x+3*w.rand.Float64(), y+3*w.rand.Float64())
	q.Window, q.Refresh = oneOf(w, 5, 10, 20, 30, 60), oneOf(w, 5, 10, 20, 30)
	q.Weight = oneOf(w, 0, reading.ByDistance)
}

func TestARestartedMergerTakesItsWindowsFromItsPartner(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{late: 3})
	w.hot = 200
	w.putLayout(1, []string{"a", "b"})
	w.start("b")
	var records []*record
	for _, spec := range []view.Spec{
		{Area: everywhere, Window: 60, Epsilon: 0.05},
		{Area: southWest, Window: 60, Delay: 3, Filter: reading.Filter{Weight: reading.ByDistance}},
		{Area: southWest, Window: 60, Refresh: 10, Epsilon: 0.05},
	} {
		records = append(records, w.addQuery(view.Query{Spec: spec}))
	}
	w.run(83)
	for s := origin + 35; s < origin+70; s++ {
		for _, archive := range w.archives {
			delete(archive, s)
		}
	}
	w.outage("a", 1)
	w.run(3)
	w.kill("b")
	w.run(40)
	for _, r := range records {
		w.wantComplete(r, 2, 120, normal)
		if !slices.ContainsFunc(r.received, func(h received) bool { return h.from == w.hosts["a"] && h.End == origin+40 && h.Complete() }) {
			t.Errorf("it did not answer the last minute of %s again", r.ID)
		}
	}
}

func TestAQueryWithALongRefreshIsNotTouchedBetweenItsSteps(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: 120, Refresh: 60}})
	w.run(20)
	e := w.hosts["a"].merger.engines[0]
	e.overran(e.queries.Find(r.Key), 0) // as if its thread had stalled once
	w.run(42)
	builds := w.hosts["a"].merger.metrics.builds
	count := func() float64 {
		return testutil.ToFloat64(builds.WithLabelValues("live")) + testutil.ToFloat64(builds.WithLabelValues("background"))
	}
	before := count()
	w.run(120)
	if count()-before != 2 {
		t.Errorf("two minutes took %v builds", count()-before)
	}
	w.wantComplete(r, 2, 180, prompt)
}

func TestAWindowThatWaitsOnlyForCoresIsLateAndNotIncomplete(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: 60, Refresh: 60, Patience: 2000}})
	w.run(30)
	w.backgroundLag = 6 * time.Second
	w.run(100)
	w.wantComplete(r, 2, 120, 7*time.Second)
}

// There are enough to form crowds, to be divided among jobs and to be visited in turn, and too little memory to hold a whole step's frames.
func TestVeryManyQueriesAreAllAnsweredAndRecorded(t *testing.T) {
	t.Parallel()
	long.Only(t, "it checks 10,000 queries by brute force")
	w := newHistoryHarness(t, options{bin: 20})
	w.hot = 30
	w.putLayout(1, []string{"a", "b"})
	w.start("b")
	w.run(13)
	rows := map[string]*view.Query{}
	var records []*record
	for range 10_000 {
		x, y := 11*w.rand.Float64(), 11*w.rand.Float64()
		q := w.withDefaults(view.Query{Spec: view.Spec{Area: rectangle(x, y, x+0.9, y+0.9), Window: oneOf(w.harness, 20, 40), Refresh: 20, Epsilon: 0.05}})
		rows[q.ID], records = &q, append(records, w.watch(q))
	}
	w.change(&view.Update{Queries: view.Changes[string, *view.Query]{Put: rows}})
	w.holdLittle()
	w.run(47)
	if missing := w.hosts["a"].merger.historyStatus().Missing; missing > 0 {
		t.Errorf("%v bins were found missing", missing)
	}
	w.wantBins(records[9999].Key, 20, 40)
	w.run(8)
	w.outage("a", 1)
	w.run(15)
	w.kill("b")
	w.outage("a", 1)
	w.start("b")
	w.run(30)
	for _, r := range records {
		w.wantComplete(r, 0, 100, normal)
	}
	for _, r := range []*record{records[0], records[9999]} {
		w.wantBins(r.Key, 20, 100)
	}
}

// holdLittle makes the mergers build the parts of a step as they come, as if their frames were large.
func (w *harness) holdLittle() {
	w.aroundAdvance = func(advance func()) {
		for _, h := range w.hosts {
			for _, e := range h.merger.engines {
				e.maxHeld = 30_000
			}
		}
		advance()
	}
}
