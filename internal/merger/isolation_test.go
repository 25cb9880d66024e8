package merger

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// newShortHarness has a merger whose clock goes on by w.tick each time that it is read. So a plain query takes two ticks
// each second, and an intricate one takes another for each timebox.Stride of its steps.
func newShortHarness(t *testing.T, tick time.Duration, configure func(*Config)) *harness {
	return newHarness(t, options{configure: func(w *harness) {
		w.tick = tick
		w.useClock(func() time.Duration { return w.tick })
		configure(&w.config)
	}})
}

func (w *harness) useClock(tick func() time.Duration) {
	var elapsed time.Duration
	w.short = true
	w.config.Workers = 1
	w.config.Clock = func() time.Duration {
		elapsed += tick()
		return elapsed
	}
}

// intricate is a triangle that cuts the hot cell, so many times over.
func (w *harness) intricate(times int) [][][]grid.Point {
	box := w.view.City.Grid.Bounds(hotCell)
	triangle := []grid.Point{{X: box.Min.X + 1, Y: box.Min.Y + 1}, {X: box.Max.X - 1, Y: box.Min.Y + 1}, {X: box.Min.X + 1, Y: box.Max.Y - 1}}
	return slices.Repeat([][][]grid.Point{{triangle}}, times)
}

func (w *harness) addQueries(n int, q view.Query) (records []*record) {
	for i := range n {
		q.MinSpeed = reading.Speed(i) // or they would share their work
		records = append(records, w.addQuery(q))
	}
	return records
}

func (w *harness) room() *wire.MergerRoom {
	var h wire.Heartbeat
	w.hosts["a"].merger.FillHeartbeat(w.hosts["a"].clock(), &h)
	return h.Merger.Room
}

// skipped counts the queries whose window that ends at a time was skipped for a shortage.
func skipped(records []*record, end int, shortage answer.Shortage) (n int) {
	for _, r := range records {
		if h := r.best(origin + reading.Second(end)); h != nil && h.Status == answer.Skipped && h.Shortage == shortage {
			n++
		}
	}
	return n
}

func TestAQueryThatTrafficMakesExpensiveIsDeferredThenSuspendedAloneAndRecovers(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, time.Millisecond, func(c *Config) { c.Cores = 0.05 })
	exact := w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(32), Window: 3}})
	loose := w.addQuery(view.Query{Spec: view.Spec{Area: northEast, Window: 3, Epsilon: 0.1}})
	for _, step := range []struct {
		hot  int
		want answer.Service
	}{{0, answer.Prompt}, {15_000, answer.Deferred}, {90_000, answer.Suspended}, {0, answer.Prompt}} {
		w.hot = step.hot
		var got []answer.Service
		for range 8 {
			w.run(1)
			if loose.usage.Service != answer.Prompt {
				t.Fatalf("the other query's usage is %+v", loose.usage)
			}
			got = append(got, exact.usage.Service)
		}
		if !slices.Contains(got[3:], step.want) {
			t.Fatalf("with %d readings in a cell, the services are %v", step.hot, got)
		}
	}
	w.run(4)
	w.wantComplete(loose, 2, 35, prompt)
	w.wantComplete(exact, 2, 16, normal)
	w.wantComplete(exact, 34, 35, prompt)
	w.wantInOrder(exact)
	if skipped([]*record{exact}, 21, answer.ShortOfCPU) != 1 {
		t.Error("its windows were not skipped with the reason")
	}
}

func TestQueriesThatOverrunTogetherTakeOnlyTheSlackFromTheOthers(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, time.Millisecond, func(c *Config) { c.Cores = 16 })
	victim := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.01}})
	w.hot = 40_000
	w.run(3)
	hostile := w.addQueries(12, view.Query{Spec: view.Spec{Area: w.intricate(32), Window: 1}})
	m := w.hosts["a"].merger
	var longest time.Duration
	w.aroundAdvance = func(advance func()) {
		began := m.config.Clock()
		advance()
		longest = max(longest, m.config.Clock()-began)
	}
	// Together they take over 200 ms.
	w.run(7)
	if longest > 100*time.Millisecond {
		t.Errorf("the merger was busy for %v at once", longest)
	}
	w.wantComplete(victim, 2, 9, prompt)
	for _, r := range hostile {
		w.wantComplete(r, 5, 9, normal)
		if r.usage.Service != answer.Deferred {
			t.Errorf("the usage is %+v", r.usage)
		}
	}
}

func TestAQueryThatOneCoreCannotKeepUpWithIsSuspendedAndHoldsNoPanes(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 3*time.Millisecond, func(c *Config) { c.Cores = 16 })
	r := w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(4000), Window: 30}})
	w.hot = 4000
	w.run(9)
	if q := w.hosts["a"].merger.engines[0].queries.Find(r.Key); !q.Suspended() || q.Account.Shortage() != answer.ShortOfCPU || q.Account.Held() > 0 {
		t.Errorf("its account is %+v", q.Account)
	}
}

func TestAPauseInTheMiddleOfAQueryDoesNotSuspendIt(t *testing.T) {
	t.Parallel()
	var pause time.Duration
	w := newHarness(t, options{configure: func(w *harness) {
		w.useClock(func() time.Duration { return pause })
	}})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(32), Window: 3}})
	w.hot = 6000
	w.run(5)
	overruns := w.hosts["a"].merger.metrics.overruns
	w.aroundAdvance = func(advance func()) {
		pause = 3 * time.Second * time.Duration(1-min(testutil.ToFloat64(overruns), 1))
		advance()
		pause = 0
	}
	w.run(8)
	if testutil.ToFloat64(overruns) != 1 || r.usage.Service != answer.Prompt {
		t.Errorf("it overran %v times, and its usage is %+v", testutil.ToFloat64(overruns), r.usage)
	}
	w.wantComplete(r, 2, 12, normal)
}

func TestAMergerThatWaitsForACoreDefersNoQuery(t *testing.T) {
	t.Parallel()
	var used time.Duration
	w := newHarness(t, options{configure: func(w *harness) {
		w.useClock(func() time.Duration { return 50 * time.Millisecond })
		w.config.ThreadClock = func() time.Duration { used += 100 * time.Microsecond; return used }
	}})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(32), Window: 3}})
	w.hot = 6000
	w.run(8)
	if overruns := testutil.ToFloat64(w.hosts["a"].merger.metrics.overruns); overruns > 0 || r.usage.Service != answer.Prompt {
		t.Errorf("it overran %v times, and its usage is %+v", overruns, r.usage)
	}
	w.wantComplete(r, 2, 7, prompt)
}

func TestAQueryTakesNoLongerWhenItsFramesTrickleIn(t *testing.T) {
	t.Parallel()
	work := func(apart time.Duration) time.Duration {
		w := newShortHarness(t, time.Microsecond, func(*Config) {})
		for station := range city.StationID(stationCount) {
			w.lag[station] = time.Duration(station) * apart
		}
		r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
		w.run(10)
		w.wantComplete(r, 2, 8, normal)
		return r.usage.Work
	}
	if together, trickling := work(0), work(40*time.Millisecond); trickling != together {
		t.Errorf("a second takes %v, and %v when its frames come together", trickling, together)
	}
}

func TestATwofoldOverloadHurtsOnlyNewcomersOfWhichTheCheapestAreServed(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 100*time.Microsecond, func(c *Config) { c.Cores = 0.05 })
	w.hot = 6000
	old := w.addQueries(12, view.Query{Spec: view.Spec{Area: w.intricate(32), Window: 2, Epsilon: 0.01}})
	w.run(20)
	dear := w.addQueries(100, view.Query{Spec: view.Spec{Area: w.intricate(32), Window: 2}})
	cheap := w.addQueries(10, view.Query{Spec: view.Spec{Area: southWest, Epsilon: 0.1}})
	w.run(10)
	if n := skipped(dear, 28, answer.ShortOfCPU); n < 30 || n == len(dear) {
		t.Errorf("%d of the dear queries were skipped", n)
	}
	for _, r := range old {
		w.wantComplete(r, 2, 29, normal)
		w.drop(r.ID)
	}
	for _, r := range dear[20:] {
		w.drop(r.ID)
	}
	w.run(11)
	for _, r := range cheap {
		w.wantComplete(r, 24, 40, normal)
	}
	for _, r := range dear[:20] {
		w.wantComplete(r, 35, 40, normal)
	}
}

func TestAMergerThatIsSlowSuspendsQueriesUntilItKeepsUp(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 3*time.Millisecond, func(c *Config) { c.Cores = 1 })
	records := w.addQueries(200, view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.01}})
	w.run(15)
	if n := skipped(records, 14, answer.ShortOfCPU); n < 80 || n > 180 {
		t.Errorf("%d queries were skipped", n)
	}
	w.tick /= 20
	w.run(12)
	for _, r := range records {
		w.wantComplete(r, 25, 26, prompt)
	}
}

func TestTheBackfillOfAFloodOfQueriesHoldsUpNoLaterOneAndEndsWithIt(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 50*time.Microsecond, func(c *Config) { c.Cores = 0.1 })
	w.run(50)
	flood := w.addQueries(250, view.Query{Spec: view.Spec{Area: everywhere, Window: 50}})
	w.run(3)
	during := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: 5}})
	w.run(5)
	for _, r := range flood {
		w.drop(r.ID)
	}
	w.run(10)
	after := w.addQueries(40, view.Query{Spec: view.Spec{Area: everywhere, Window: 3}})
	w.run(5)
	w.wantComplete(during, 0, 72, normal)
	w.wantComplete(after[0], 0, 72, normal)
}

func TestLongExactWindowsStayWithinTheMemoryAndHurtNobodyElse(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 100 << 20 })
	small := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.01}})
	hours := w.addQueries(20, view.Query{Spec: view.Spec{Area: everywhere, Window: 3600}})
	w.run(5)
	w.hot = 2000
	w.run(10)
	if room := w.room(); room.MemoryUsed > room.Memory || skipped(hours, 13, answer.ShortOfMemory) < 10 {
		t.Errorf("the room is %+v, and %d were skipped", room, skipped(hours, 13, answer.ShortOfMemory))
	}
	for _, r := range hours {
		if r.usage.Service == answer.Suspended && r.usage.Bytes > 50_000 {
			t.Errorf("a suspended query holds %d bytes", r.usage.Bytes)
		}
	}
	w.hot = 0
	for _, r := range hours[2:] {
		w.drop(r.ID)
	}
	w.run(11)
	w.wantComplete(small, 2, 25, prompt)
	w.wantComplete(hours[0], 24, 25, prompt)
	w.wantComplete(hours[1], 24, 25, prompt)
}

// Each of these queries holds a few hundred bytes on a quiet road, and 30 kB as soon as one second has many different speeds.
func TestQueriesThatAllGrowInOneSecondNeverExceedTheMemory(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 10 << 20 })
	growing := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 2, Epsilon: 0.01}})
	w.addQueries(200, view.Query{Spec: view.Spec{Area: w.intricate(1), Window: 1}})
	steady := w.addQuery(view.Query{Spec: view.Spec{Area: northEast, Window: 600}})
	w.run(20)
	m := w.hosts["a"].merger
	w.aroundAdvance = func(advance func()) {
		advance()
		held := 0
		for _, q := range m.engines[0].queries.All() {
			held += q.Account.Usage().Bytes
		}
		if held > m.memory.queries {
			t.Fatalf("the queries hold %d bytes of %d", held, m.memory.queries)
		}
	}
	if m.budget.Queries(answer.Suspended) > 0 {
		t.Fatal("they do not fit on a quiet road")
	}
	w.hot = 3000
	w.run(6)
	if m.budget.Queries(answer.Suspended) == 0 {
		t.Fatal("they fit on a busy road")
	}
	w.wantComplete(growing, 2, 25, prompt)
	w.wantComplete(steady, 2, 25, prompt)
}

func TestQueriesWhoseWindowsGrowAreAnsweredAfterTheOthers(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	growing := w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(1), Window: 1}})
	steady := w.addQuery(view.Query{Spec: view.Spec{Area: northEast, Window: 1}})
	w.run(5)
	w.hot = 3000
	w.run(4)
	end := origin + 2
	for growing.best(end).Count < 1000 {
		end++
	}
	if growing.best(end).turn < steady.best(end).turn {
		t.Error("the steady query waited for the other's memory")
	}
	w.wantComplete(growing, 2, 8, prompt)
}

func TestAQueryThatIsSuspendedReservesNothingForItsIndexes(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 30 << 20 })
	victim := w.addQuery(view.Query{Spec: view.Spec{Area: northEast, Epsilon: 0.01}})
	w.run(3)
	huge := w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(3000)}})
	w.run(5)
	later := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Epsilon: 0.01}})
	w.run(3)
	if huge.usage.Service != answer.Suspended || w.room().MemoryUsed > w.room().Memory/3 {
		t.Errorf("its usage is %+v, and the room %+v", huge.usage, w.room())
	}
	w.wantComplete(victim, 2, 10, prompt)
	w.wantComplete(later, 9, 10, normal)
}

func TestAHeavyQueryWhoseOnlyGroupIsLostIsIncomplete(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, time.Millisecond, func(c *Config) { c.Cores = 16 })
	heavy := w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(32), Window: 3}})
	w.hot = 40_000
	w.run(10)
	if heavy.usage.Service != answer.Deferred {
		t.Fatalf("its usage is %+v", heavy.usage)
	}
	w.silent[0] = true
	w.run(15)
	if h := heavy.best(origin + 16); h == nil || h.Status != answer.Incomplete || !slices.Contains(h.Missing, 0) {
		t.Errorf("the answer is %+v", h)
	}
}

func TestAHeavyQuestionDelaysNoNewQuery(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 4*time.Millisecond, func(c *Config) { c.Cores, c.HistoryBytes = 1, 50_000 })
	w.hot = 5000
	w.run(41)
	question := w.addQuery(view.Query{FirstEnd: origin + 40, Spec: view.Spec{Area: w.intricate(100), Window: 40, Once: true, Patience: 60_000}})
	w.run(1)
	newcomer := w.addQuery(view.Query{Spec: view.Spec{Area: northEast, Window: 30, Epsilon: 0.05}})
	w.run(30)
	w.wantComplete(newcomer, 0, 70, normal)
	w.wantComplete(question, 40, 40, forever)
}

// For the first minute the clock keeps jumping and the memory runs out, so queries change their service amid all the other faults.
func TestChangesOfServiceUnderRandomFaultsCostTimeButNeverARightAnswer(t *testing.T) {
	t.Parallel()
	for seed := range cmp.Or(*seeds, long.Choose(1, 8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, uint64(seed), seed%2 == 0, (*harness).keepChangingServices)
		})
	}
}

func TestASeedReplaysWithChangesOfService(t *testing.T) {
	t.Parallel()
	long.Only(t, "it runs the random faults twice")
	if first, second := runRandomFaults(t, 2, true, (*harness).keepChangingServices), runRandomFaults(t, 2, true, (*harness).keepChangingServices); first != second {
		t.Error("two runs of one seed sent different messages")
	}
}

func (w *harness) keepChangingServices() {
	w.useClock(func() time.Duration {
		if w.now < time.Minute && w.rand.IntN(6) == 0 {
			return w.upTo(oneOf(w, 10*time.Millisecond, 50*time.Millisecond, time.Second))
		}
		return time.Microsecond
	})
	for range 100 {
		w.after(w.upTo(time.Minute), w.evictOne)
	}
	for range 6 {
		w.after(w.upTo(time.Minute), func() { w.addQuery(view.Query{Spec: view.Spec{Area: w.intricate(300), Window: 13}}) })
	}
}

// evictOne suspends a query as if it had outgrown the memory.
func (w *harness) evictOne() {
	if h := w.hosts[oneOf(w, allMergers...)]; h != nil {
		h.call(func(node.Now) {
			for _, e := range h.merger.engines {
				if all := e.queries.All(); len(all) > 0 {
					if q := oneOf(w, all...); !q.Done() {
						e.answers.evict(q)
					}
				}
			}
		})
	}
}

func TestANewerLayoutThatDoesNotFitTakesNoRoomFromTheOlder(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 100*time.Microsecond, func(c *Config) { c.Cores = 0.08 })
	old := w.addQueries(80, view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.01}})
	w.run(20)
	w.putLayout(2, []string{"a"}, []string{"a"}, []string{"a"})
	w.run(18)
	w.addQueries(20, view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.009}})
	w.run(12)
	m := w.hosts["a"].merger
	if m.budget.Queries(answer.Suspended) == 0 {
		t.Fatal("both layouts fit")
	}
	for _, q := range m.engines[0].queries.All() {
		if q.Suspended() {
			t.Errorf("the older layout has suspended %s", q.ID)
		}
	}
	for _, r := range old {
		w.wantComplete(r, 2, 49, normal)
	}
}
