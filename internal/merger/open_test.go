package merger

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

// The promises of TestRandomFaultsWithLateReadings, for long enough that seconds are settled, and readings are more than two minutes late.
func TestRandomFaultsWithLongWindowsAndVeryLateReadings(t *testing.T) {
	t.Parallel()
	for seed := range uint64(cmp.Or(*seeds, long.Choose(1, 12))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runLongFaults(t, seed)
		})
	}
}

func runLongFaults(t *testing.T, seed uint64) {
	late := []int{200, 120, 60}[seed%3]
	w := newHistoryHarness(t, options{seed: seed, late: late, bin: []int{60, 10, 30}[seed/2%3], configure: func(w *harness) {
		w.config.OpenRate = []int{4, 16, 1, 0}[seed%4]
		w.giveCohorts()
	}})
	w.speculating, w.misspeculation, w.allLate = seed%5 < 3, 0.05, seed%7 == 2
	w.shedEvery = []int{0, 0, 0, 0, 211}[seed%5]
	w.deserted = func(cell grid.Cell) bool { return cell%3 > 0 }
	w.drawAges = func(arrival reading.Second) (ages []int) {
		if seed%2 == 1 && (arrival-origin)%170 > 150 { // The queries are closed, and later opened again.
			return nil
		}
		for range 30 {
			ages = append(ages, oneOf(w.harness, 1+w.rand.IntN(late), 1+w.rand.IntN(10), min(late, 118+w.rand.IntN(5))))
		}
		return ages
	}
	w.varyQuery = func(q *view.Query) {
		q.ID, q.Weight = fmt.Sprint("q", w.rand.IntN(8)), oneOf(w.harness, 0, 0, reading.ByDistance)
		q.Area = oneOf(w.harness, q.Area, everywhere, rectangle(0.5, 1.5, 9.3, 10.3))
		q.Window, q.Refresh = oneOf(w.harness, 3, 60, 120, 121, 122, 150, 180), oneOf(w.harness, 1, 1, 3, 10, 10, 130)
		if !q.Once {
			q.Delay = reading.Second(min(late, oneOf(w.harness, 0, 0, 0, 1, 10, 119, 120, 121, 150)))
		}
	}
	for _, name := range allMergers[1:] {
		w.start(name)
	}
	w.putLayout(1, [][][]string{{{"a", "b"}}, {{"a", "b"}}, {{"a", "b"}, {"c", "d"}}}[seed/3%3]...)
	for range 10 {
		w.randomQuery()
	}
	for ; w.now < 420*time.Second; w.run(w.upTo(12 * time.Second).Seconds()) {
		switch w.rand.IntN(12) {
		case 0:
			w.doubt(city.StationID(w.rand.IntN(stationCount)), w.second()+1, w.upTo(oneOf(w.harness, 15*time.Second, 15*time.Second, 2*time.Minute)))
		case 1:
			w.heal()
		case 2:
			w.heal()
			name := oneOf(w.harness, "a", "b")
			w.kill(name)
			w.start(name)
		default:
			w.randomFault()
		}
	}
	w.heal()
	clear(w.doubts)
	w.run(75)
	end := int(w.second()-origin) - 1
	for _, q := range w.view.Queries {
		if !q.Once {
			w.wantComplete(w.records[q.Key], end-int(q.Delay)-10, end-int(q.Delay), prompt)
		}
	}
	w.checkHistory(true)
	w.wantNothingLeftOver()
}

// newBusyHarness has a pair of mergers, which open any large area.
func newBusyHarness(t *testing.T, late int) historyHarness {
	w := newHistoryHarness(t, options{late: late, bin: 60, configure: func(w *harness) { w.config.OpenRate = 8 }})
	w.giveCohorts()
	w.speculating = true
	w.deserted = func(cell grid.Cell) bool { return cell%3 > 0 }
	w.drawAges = func(reading.Second) []int {
		return []int{1, 2, 2, 5, 9, 17, 30, 30, 45, 59, 60, 61, 90, 119, 120, 121, 135}
	}
	w.putLayout(1, []string{"a", "b"})
	w.start("b")
	return w
}

func (h *host) openQueries() int { return h.merger.engines[0].opening.queries.Len() }

func (h *host) recounts() float64 { return testutil.ToFloat64(h.merger.metrics.recounts) }

func TestARestartedMergerTakesSettledSecondsFromItsPartnerAndOpenOnesFromTheStations(t *testing.T) {
	t.Parallel()
	w := newBusyHarness(t, 140)
	var records []*record
	for _, spec := range []view.Spec{
		{Area: everywhere, Window: 200, Refresh: 2, Epsilon: 0.05},
		{Area: everywhere, Window: 20, Delay: 130, Refresh: 3},
		{Area: southWest, Window: 200, Refresh: 2, Filter: reading.Filter{Weight: reading.ByDistance}},
		{Area: southWest, Window: 200, Refresh: 10, Epsilon: 0.05},
	} {
		records = append(records, w.addQuery(view.Query{Spec: spec}))
	}
	w.run(263)
	for s := origin; s < origin+130; s++ {
		for _, archive := range w.archives {
			delete(archive, s)
		}
	}
	w.outage("a", 1)
	w.run(5)
	w.kill("b")
	w.run(30)
	for _, r := range records {
		w.wantComplete(r, 2, 295-int(r.Delay), normal)
	}
	if n := w.hosts["a"].openQueries(); n < 2 {
		t.Errorf("%d queries are open", n)
	}
}

func TestAnOpenWindowCatchesUpAfterAShortDoubtAndIsCountedAgainAfterALongOne(t *testing.T) {
	t.Parallel()
	for doubt, recounts := range map[int]float64{20: 0, 90: 1} {
		w := newBusyHarness(t, 140)
		w.kill("b")
		short := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 30, Refresh: 2}})
		longer := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 240, Refresh: 5}})
		w.run(140)
		w.doubt(4, w.second()+1, time.Duration(doubt)*time.Second)
		w.run(float64(doubt + 30))
		w.wantComplete(short, 140+min(doubt+10, 33), 140+doubt+28, forever)
		w.wantComplete(longer, 140+doubt+10, 140+doubt+28, normal)
		if got := w.hosts["a"].recounts(); got != recounts {
			t.Errorf("after %d s of doubt, %v windows were counted again", doubt, got)
		}
	}
}

func TestAQueryIsOpenOnlyWhileManyDelayedReadingsArrive(t *testing.T) {
	t.Parallel()
	w := newBusyHarness(t, 140)
	w.kill("b")
	w.noneLate = true
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 20}})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 20, Filter: reading.Filter{MinSpeed: 2600}}}) // which no reading has
	a := w.hosts["a"]
	for _, want := range []int{0, 1, 0, 1} {
		w.noneLate = want == 0
		w.run(40)
		if store := a.merger.engines[0].opening.store; a.openQueries() != want || (store.Size() > 0) != (want > 0) {
			t.Fatalf("at %v, %d queries are open, and the store has %d bytes", w.now, a.openQueries(), store.Size())
		}
	}
	w.wantComplete(r, 2, 158, prompt)
	w.checkHistory(true)
}

// An area that was closed could not be opened again for two minutes, and would file the backlog that follows the gap.
func TestAQueryStaysOpenThroughAGapInItsDelayedReadings(t *testing.T) {
	t.Parallel()
	w := newBusyHarness(t, 140)
	w.config.StayOpen = 0
	w.kill("b")
	w.outage("a", 1)
	records := []*record{
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 20, Refresh: 7}}),
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 130, Refresh: 7}}),
	}
	w.run(120) // No reading is older than the cluster.
	for _, gap := range []float64{3, 30, 200, stayOpen + 20} {
		w.noneLate = false
		w.run(20)
		w.noneLate = true
		w.run(gap)
		for _, r := range records {
			if open := w.hosts["a"].merger.engines[0].queries.Find(r.Key).IsOpen(w.second()); open != (gap < stayOpen) {
				t.Errorf("after a gap of %v s, open is %v for a window of %d s", gap, open, r.Window)
			}
		}
	}
	for _, r := range records {
		w.wantComplete(r, 10, int(w.second()-origin)-2, prompt)
	}
}

func TestAnHoursBacklogInAFewFramesCountsOnceAndDelaysNoAnswer(t *testing.T) {
	t.Parallel()
	const before = 1000 // seconds of the cluster, which is all that a backlog can have
	w := newHistoryHarness(t, options{late: 3600, bin: 60})
	w.speculating, w.noneLate = true, true
	w.deserted = func(cell grid.Cell) bool { return cell%5 > 0 }
	var records []*record
	for _, spec := range []view.Spec{{Window: 10}, {Window: 300, Refresh: 20, Epsilon: 0.01}} {
		for _, spec.Area = range []area.Area{everywhere, southWest} {
			records = append(records, w.addQuery(view.Query{Spec: spec}))
		}
	}
	w.run(before)
	w.noneLate = false
	w.drawAges = func(reading.Second) (ages []int) {
		for i := range 120_000 {
			ages = append(ages, 1+i%(before-10))
		}
		return ages
	}
	w.run(3)
	w.noneLate = true
	if w.hosts["a"].openQueries() < 2 {
		t.Errorf("%d queries are open", w.hosts["a"].openQueries())
	}
	w.run(100)
	for _, r := range records {
		w.wantComplete(r, 2, before+100, time.Second)
	}
	w.checkHistory(true)
}

func TestOpenQueriesRecoverFromALongPause(t *testing.T) {
	t.Parallel()
	w := newBusyHarness(t, 140)
	w.kill("b")
	short := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 30, Refresh: 10}})
	longer := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 200, Refresh: 10}})
	w.run(130)
	w.hosts["a"].pause(300 * time.Second)
	w.run(340)
	w.wantComplete(short, 450, 468, prompt)
	w.wantComplete(longer, 450, 468, prompt)
	w.wantNothingLeftOver()
}

func TestOpenReadingsThatDoNotFitAreFiledInstead(t *testing.T) {
	t.Parallel()
	w := newBusyHarness(t, 140)
	w.kill("b")
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 100, Refresh: 5}})
	opening := w.hosts["a"].merger.engines[0].opening
	opening.room = 40_000
	for range 150 {
		w.run(1)
		if opening.store.Size() > opening.room*11/10 {
			t.Fatalf("the store has %d bytes", opening.store.Size())
		}
	}
	w.wantComplete(r, 2, 148, normal)
	w.checkHistory(true)
	if got := w.hosts["a"].recounts(); got != 1 {
		t.Errorf("it was counted again %v times", got)
	}
}

// The audit compares each answer's cohorts. Without them, one parked vehicle would pass for a standstill.
func TestAWindowHasItsCohortsAsSoonAsAFloodOfDelayedReadingsHasLeftIt(t *testing.T) {
	t.Parallel()
	const floodEnds = origin + 15
	w := newHistoryHarness(t, options{late: 5, bin: 10, configure: (*harness).giveCohorts})
	w.speculating = true
	w.drawAges = func(arrival reading.Second) []int {
		if arrival < floodEnds {
			return slices.Repeat([]int{1, 2}, openRate)
		}
		return []int{1, 1, 2}
	}
	w.putLayout(1, []string{"a"})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 3, Refresh: 1, Epsilon: 0.01}})
	w.run(19)
	if o := w.hosts["a"].merger.engines[0].opening; o.queries.Len() == 0 {
		t.Fatal("the query is not open")
	}
	w.run(15)
	w.wantComplete(r, 16, 32, prompt)
}

func TestASurgeOfDelayedReadingsCostsFewQueriesTheirWindowsAtOnce(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-surge-drops-every-open-window-at-once")
	const queries = 20
	w := newBusyHarness(t, 140)
	for i := range queries {
		w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(-float64(i), 0, 12, 12), Window: 60, Refresh: 10, NoHistory: true}})
	}
	w.run(150)
	for _, h := range w.hosts {
		o := h.merger.engines[0].opening
		o.room = o.store.Size() * 3 / 2
		if h.openQueries() != queries || h.recounts() > 0 {
			t.Fatalf("before the surge %d queries are open, and %v were counted again", h.openQueries(), h.recounts())
		}
	}
	usual := w.drawAges
	w.drawAges = func(arrival reading.Second) []int { return slices.Repeat(usual(arrival), 20) }
	for second := range 100 {
		if second == 40 {
			w.drawAges = usual
		}
		a, b := w.hosts["a"].recounts(), w.hosts["b"].recounts()
		w.run(1)
		a, b = w.hosts["a"].recounts()-a, w.hosts["b"].recounts()-b
		if min(a, b) > queries/4 {
			t.Fatalf("in second %d of the surge, the mergers dropped the windows of %v and %v queries of %d", second, a, b, queries)
		}
	}
}
