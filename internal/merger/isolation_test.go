package merger

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// slowMachine makes the harness's little traffic cost about as much as a city's.
const slowMachine = 1000

func newShortHarness(t *testing.T, configure func(*Config)) *harness {
	w := newHarness(t, options{configure: func(w *harness) { configure(&w.config) }})
	w.short = true
	return w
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
	w := newShortHarness(t, func(c *Config) { c.WorkScale, c.Cores = slowMachine, 0.3 })
	exact := w.addQuery(view.Query{Area: everywhere, Window: 3})
	loose := w.addQuery(view.Query{Area: everywhere, Window: 3, Epsilon: 0.1})
	for _, step := range []struct {
		hot  int
		want answer.Service
	}{{0, answer.Prompt}, {3000, answer.Deferred}, {30_000, answer.Suspended}, {0, answer.Prompt}} {
		w.hot = step.hot
		if w.run(8); exact.usage.Service != step.want || loose.usage.Service != answer.Prompt {
			t.Fatalf("with %d readings in a cell, the usages are %+v and %+v", step.hot, exact.usage, loose.usage)
		}
	}
	w.wantComplete(loose, 2, 31, prompt)
	w.wantComplete(exact, 2, 16, normal)
	w.wantComplete(exact, 30, 31, prompt)
	w.wantInOrder(exact)
	if skipped([]*record{exact}, 22, answer.ShortOfCPU) != 1 {
		t.Error("its windows were not skipped with the reason")
	}
}

func TestATwofoldOverloadHurtsOnlyNewcomersOfWhichTheCheapestAreServed(t *testing.T) {
	w := newShortHarness(t, func(c *Config) { c.Cores = 0.001 })
	w.hot = 2000
	old := w.addQueries(50, view.Query{Area: everywhere, Epsilon: 0.01})
	w.run(20)
	dear := w.addQueries(100, view.Query{Area: everywhere})
	cheap := w.addQueries(10, view.Query{Area: southWest, Epsilon: 0.1})
	w.run(10)
	if n := skipped(dear, 28, answer.ShortOfCPU); n < 30 || n == len(dear) {
		t.Errorf("%d of the dear queries were skipped", n)
	}
	for _, r := range old {
		w.wantComplete(r, 2, 29, prompt)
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
		w.wantComplete(r, 35, 40, prompt)
	}
}

func TestAMergerThatIsReallyBehindSuspendsQueriesUntilItKeepsUp(t *testing.T) {
	var w *harness
	var busy, sampled time.Duration
	slowdown := 10.0 // of the real machine, against the counts
	w = newShortHarness(t, func(c *Config) {
		c.WorkScale = slowMachine
		c.Busy = func() time.Duration {
			cores, _ := w.hosts["a"].merger.budget.Cores()
			busy += time.Duration(min(1, slowdown*cores/4) * float64(w.now-sampled))
			sampled = w.now
			return busy
		}
	})
	records := w.addQueries(200, view.Query{Area: everywhere, Epsilon: 0.01})
	w.run(15)
	if cores, _ := w.hosts["a"].merger.budget.Cores(); slowdown*cores/4 > 0.85 || slowdown*cores/4 < 0.4 || !w.room().ShortOfCPU {
		t.Errorf("it serves %v cores of work, and its room is %+v", cores, w.room())
	}
	slowdown = 1
	w.run(12)
	for _, r := range records {
		w.wantComplete(r, 25, 26, prompt)
	}
}

func TestAMergerThatFallsBehindInCompilingHasNoRoom(t *testing.T) {
	w := newShortHarness(t, func(*Config) {})
	w.run(5)
	w.addQuery(view.Query{Area: everywhere})
	for !w.hosts["a"].merger.engines[0].queries.Compiling() {
		w.run(0.0001)
	}
	if w.room().ShortOfCPU {
		t.Error("it is short of CPU as soon as it compiles")
	}
	w.hosts["a"].pause(3 * time.Second)
	if w.run(2); !w.room().ShortOfCPU {
		t.Error("it has room, though it has been compiling for 2 s")
	}
}

func TestTheBackfillOfAFloodOfQueriesHoldsUpNoLaterOneAndEndsWithIt(t *testing.T) {
	w := newShortHarness(t, func(c *Config) { c.WorkScale, c.Cores = 100, 0.1 })
	w.run(50)
	flood := w.addQueries(250, view.Query{Area: everywhere, Window: 50})
	w.run(3)
	during := w.addQuery(view.Query{Area: southWest, Window: 5})
	w.run(5)
	for _, r := range flood {
		w.drop(r.ID)
	}
	w.run(10)
	after := w.addQueries(40, view.Query{Area: everywhere, Window: 3})
	w.run(5)
	w.wantComplete(during, 0, 72, normal)
	w.wantComplete(after[0], 0, 72, normal)
}

func TestLongExactWindowsStayWithinTheMemoryAndHurtNobodyElse(t *testing.T) {
	w := newShortHarness(t, func(c *Config) { c.MemoryLimit = 100 << 20 })
	small := w.addQuery(view.Query{Area: everywhere, Epsilon: 0.01})
	hours := w.addQueries(20, view.Query{Area: everywhere, Window: 3600})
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

func TestAnExpensiveQuestionIsPacedAndDelaysNoNewQuery(t *testing.T) {
	w := newShortHarness(t, func(c *Config) { c.WorkScale, c.Cores, c.HistoryBytes = slowMachine, 1, 50_000 })
	w.hot = 5000
	w.run(41)
	question := w.addQuery(view.Query{Area: everywhere, Window: 40, Once: true, FirstEnd: origin + 40, Patience: 60_000})
	w.run(1)
	newcomer := w.addQuery(view.Query{Area: northEast, Window: 30, Epsilon: 0.05})
	w.run(30)
	w.wantComplete(newcomer, 0, 70, normal)
	w.wantComplete(question, 40, 40, forever)
	if took := question.best(origin + 40).late; took < 40*question.usage.Work {
		t.Errorf("40 seconds of %v each took only %v", question.usage.Work, took)
	}
}

// For the first minute the machine keeps seeming behind or full, so queries change their service amid all the other faults.
func TestChangesOfServiceUnderRandomFaultsCostTimeButNeverARightAnswer(t *testing.T) {
	for seed := range max(*seeds/2, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, uint64(seed), seed%2 == 0, func(w *harness) {
				w.short = true
				w.config.WorkScale = 3 * slowMachine
				w.config.MemoryLimit = 1 << 30
				w.config.Busy = func() time.Duration { // busy for four seconds in eight
					const phase = 4 * time.Second
					now := min(w.now, time.Minute)
					return now/(2*phase)*phase + min(now%(2*phase), phase)
				}
				w.config.Heap = func() int {
					if w.now < time.Minute && w.rand.IntN(12) == 0 {
						return 1<<30 + w.rand.IntN(1000)
					}
					return 0
				}
			})
		})
	}
}

func TestANewerLayoutThatDoesNotFitTakesNoRoomFromTheOlder(t *testing.T) {
	w := newShortHarness(t, func(c *Config) { c.Cores = 0.001 })
	w.hot = 2000
	old := w.addQueries(80, view.Query{Area: everywhere, Epsilon: 0.01})
	w.run(20)
	w.putLayout(2, []string{"a"}, []string{"a"}, []string{"a"})
	w.run(18)
	w.addQueries(20, view.Query{Area: everywhere, Epsilon: 0.009})
	w.run(12)
	m := w.hosts["a"].merger
	if m.services[answer.Suspended] == 0 {
		t.Fatal("both layouts fit")
	}
	for _, q := range m.engines[0].queries.All() {
		if q.Suspended() {
			t.Errorf("the older layout has suspended %s", q.ID)
		}
	}
	for _, r := range old {
		w.wantComplete(r, 2, 49, prompt)
	}
}
