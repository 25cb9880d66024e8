package merger

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/merger/build"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestSteadyQueriesKeepTheirRoomWhenOlderOnesOutgrowTheMemory(t *testing.T) {
	long.Waits(t, "it needs many queries with long windows")
	t.Parallel()
	// In the second case, all that grow do so at once.
	for _, c := range []struct {
		alike       bool
		steady, hot int
	}{{false, 200, 3000}, {true, 300, 1000}} {
		w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 100 << 20 })
		var growing []*record
		for q := (view.Query{Spec: view.Spec{Area: w.intricate(1), Window: 1}}); len(growing) < 1500; {
			growing = append(growing, w.addQuery(q))
			if !c.alike {
				q.MinSpeed++
			}
		}
		steady := w.addQueries(c.steady, view.Query{Spec: view.Spec{Area: rectangle(4.5, 0, 12, 12), Window: 30, Epsilon: 0.01}})
		w.run(60)
		w.hot = c.hot
		w.run(40)
		if skipped(growing, 62, answer.ShortOfMemory) == 0 {
			t.Fatal("all fit on a busy road")
		}
		for end := 58; end <= 98; end++ {
			if n := skipped(steady, end, answer.ShortOfMemory); n > 0 {
				t.Fatalf("%+v: %d steady queries were skipped at %d", c, n, end)
			}
		}
	}
}

func TestQueriesThatFilledAMergerAreAllServedAfterItsRestart(t *testing.T) {
	t.Parallel()
	checkRestartOfAFullMerger(t, 85)
}

func TestQueriesThatNearlyFilledAMergerHaveNoGapsWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	checkRestartOfAFullMerger(t, 94)
}

func TestManyLargeQueriesThatFilledAMergerHaveNoGapsWhileItCatchesUp(t *testing.T) {
	long.Only(t, "it checks large windows by brute force")
	t.Parallel()
	for _, away := range []int{1, 11, 50} {
		w, records := fillWithWindows(t)
		back := w.outage("a", away)
		w.run(25)
		for _, r := range records {
			w.wantComplete(r, back-away-1, back+22, forever)
		}
	}
}

var smallQuery = view.Query{Spec: view.Spec{Area: northEast, Window: 1, Refresh: 60, Epsilon: 0.1}}

func TestAMergerThatRestartsWithAFarLowerLimitKeepsWithinItOrStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	const lower = 10 << 20
	for queries, stops := range map[int]bool{2000: false, 6000: true} {
		w := newShortHarness(t, 0, func(*Config) {})
		w.addQueries(queries, smallQuery)
		w.run(3)
		var reason string
		w.config.MemoryLimit, w.onFail = lower, func(err error) { reason = err.Error() }
		w.outage("a", 1)
		w.run(5)
		if w.room().MemoryUsed > lower {
			t.Errorf("%d queries take %d bytes", queries, w.room().MemoryUsed)
		}
		if strings.Contains(reason, "--memory-mb") != stops {
			t.Errorf("with %d queries, its reason to stop is %q", queries, reason)
		}
		if admitted := len(w.hosts["a"].merger.engines[0].queries.All()); stops && admitted > 0 || !stops && admitted != queries {
			t.Errorf("it has admitted %d of %d queries", admitted, queries)
		}
	}
}

// The coordinators go by the room that the smaller merger reports: see TestQueriesAreAdmittedByTheSmallerMergerOfAPairEvenWhileItIsAway.
func TestAMergerWhosePartnerHasFarMoreMemoryKeepsWithinItsOwn(t *testing.T) {
	t.Parallel()
	const small, batch = 10 << 20, 100
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = small })
	w.run(3)
	admitted := 0
	for ; admitted < 6000 && w.admits(batch*query.EmptySize); admitted += batch {
		w.addQueries(batch, smallQuery)
		w.run(2)
	}
	w.run(5)
	if w.room().MemoryUsed > small || admitted == 0 {
		t.Errorf("its %d queries take %d bytes", admitted, w.room().MemoryUsed)
	}
}

func checkRestartOfAFullMerger(t *testing.T, percent int) {
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 30 << 20 })
	w.hot = 3000
	large := w.addQueries(10, view.Query{Spec: view.Spec{Area: everywhere, Window: 3}})
	w.run(25)
	for room := w.room(); room.MemoryUsed < room.Memory/100*percent; room = w.room() {
		w.addQueries(20, view.Query{Spec: view.Spec{Area: northEast, Window: 1, Epsilon: 0.1}})
		w.run(1)
	}
	w.run(2)
	before, back := w.room().MemoryUsed, w.outage("a", 1)
	w.run(25)
	for _, r := range large {
		w.wantComplete(r, back-2, back+22, forever)
	}
	if after := w.room().MemoryUsed; after > before/100*105 {
		t.Errorf("the queries took %d bytes, and %d after the restart", before, after)
	}
}

func TestQueriesThatFilledAMergersCoresAreAllServedAfterItsRestart(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 100*time.Microsecond, func(c *Config) { c.Cores = 0.2 })
	w.hot = 500
	large := w.addQueries(3, view.Query{Spec: view.Spec{Area: w.intricate(400), Window: 1}})
	w.run(20)
	for used := 0.0; used < 0.085; used, _ = w.hosts["a"].merger.budget.Cores() {
		w.addQueries(20, view.Query{Spec: view.Spec{Area: northEast, Window: 1, Epsilon: 0.1}})
		w.run(1)
	}
	w.run(5)
	back := w.outage("a", 1)
	w.run(25)
	for _, r := range large {
		w.wantComplete(r, back-2, back+22, forever)
	}
}

func TestLargeQueriesThatGrewToFillAMergerAreAllServedAfterItsRestart(t *testing.T) {
	t.Parallel()
	long.Only(t, "it checks large windows by brute force")
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 30 << 20 })
	w.hot = 1000
	large := w.addQueries(40, view.Query{Spec: view.Spec{Area: everywhere, Window: 30}})
	w.run(40)
	for room := w.room(); room.MemoryUsed < room.Memory/100*80 && w.hot < 8000; room = w.room() {
		w.hot += w.hot / 25
		w.run(1)
	}
	w.run(20)
	back := w.outage("a", 1)
	w.run(20)
	if before, after := skipped(large, back-3, answer.ShortOfMemory), skipped(large, back+15, answer.ShortOfMemory); after > before {
		t.Errorf("%d were skipped before the restart, and %d after it", before, after)
	}
}

func TestAMergerThatRestartsServesTheLargeQueriesThatItsPartnerDoesAndNoOthers(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, time.Millisecond, func(c *Config) { c.Cores = 1 })
	w.putLayout(1, []string{"a", "b"})
	w.start("b")
	large := w.addQueries(40, view.Query{Spec: view.Spec{Area: everywhere, Window: 1, Epsilon: 0.01}})
	w.run(20)
	for used, capacity := 0.0, 1.0; used < 0.85*capacity; used, capacity = w.hosts["a"].merger.budget.Cores() {
		w.tick += w.tick / 40
		w.run(1)
	}
	refused := w.addQueries(40, view.Query{Spec: view.Spec{Area: rectangle(1, 1, 11, 11), Window: 1, Epsilon: 0.01}})
	w.run(20)
	w.outage("a", 1)
	w.run(20)
	suspended := func(records []*record) (n int) {
		for _, r := range records {
			if w.hosts["a"].merger.engines[0].queries.Find(r.Key).Suspended() {
				n++
			}
		}
		return n
	}
	if suspended(large) > 0 || suspended(refused) < len(refused) {
		t.Errorf("it has suspended %d of those that it served, and %d of the %d that it did not", suspended(large), suspended(refused), len(refused))
	}
}

func TestABuilderOfManyCellsReservesOnlyItsShareOfTheMemory(t *testing.T) {
	const share = 10 << 20
	w := newHarness(t, options{})
	before := heapBytes()
	live := build.NewLive(build.Config{Grid: &w.view.City.Grid, Workers: 1, MaxBytes: share}, 50_000)
	if took := heapBytes() - before; took > 2*share {
		t.Errorf("it took %d MB", took>>20)
	}
	runtime.KeepAlive(live)
	runtime.KeepAlive(w)
}

// A stoppingEnv records why its node was stopped.
type stoppingEnv struct {
	node.Env
	err error
}

func (e *stoppingEnv) Fail(err error) { e.err = err }

func TestAMergerWhoseMemoryCannotHoldTheCitysCellsStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	env := &stoppingEnv{Env: w.hosts["a"]}
	New(env, Config{Name: "a", MemoryLimit: 100 * w.view.City.Grid.Cells()}).ApplyView(node.Now{}, &w.view, w.view.Snapshot())
	if env.err == nil || !strings.Contains(env.err.Error(), "--memory-mb") {
		t.Errorf("it was stopped for %v", env.err)
	}
}

func heapBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func (w *harness) silenceAll() {
	for group := range w.silent {
		w.silent[group] = true
	}
}

func TestInALongOutageOneLongWindowKeepsNoRoomForTheOtherQueries(t *testing.T) {
	const queries, seconds = 4000, 500
	w := newShortHarness(t, 0, func(*Config) {})
	w.addQuery(view.Query{Spec: view.Spec{Area: northEast, Window: 3600, Epsilon: 0.1}})
	w.addQueries(queries, view.Query{Spec: view.Spec{Area: northEast, Window: 1, Refresh: 3600, Epsilon: 0.1, NoHistory: true}})
	w.run(5)
	w.silenceAll()
	before := heapBytes()
	w.run(seconds)
	if grown := heapBytes() - before; grown > queries*seconds*8/2 {
		t.Errorf("the heap grew by %d MB", grown>>20)
	}
	runtime.KeepAlive(w)
}

func TestAPatientQueryIsChargedForTheSecondsThatItWaitsFor(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 0, func(*Config) {})
	w.addQuery(view.Query{Spec: view.Spec{Area: northEast, Window: 1, Patience: 3600_000}})
	w.run(5)
	w.silenceAll()
	w.run(100)
	before := w.room().MemoryUsed
	w.run(200)
	if grown := w.room().MemoryUsed - before; grown < 200*8 {
		t.Errorf("200 seconds added %d bytes", grown)
	}
}
