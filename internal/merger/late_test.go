package merger

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Under any faults every answer is exact for its cut-off, at the mergers, through a gateway and in history.
// Soon after the faults end, every query is complete and on time again, and history has everything.
func TestRandomFaultsWithLateReadings(t *testing.T) {
	t.Parallel()
	for seed := range uint64(cmp.Or(*seeds, long.Choose(1, 40))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaultsWithLateReadings(t, seed, []int{5, 10, 15}[seed%3], nil)
		})
		t.Run(fmt.Sprint(seed, " with open readings"), func(t *testing.T) {
			t.Parallel()
			runFaultsWithLateReadings(t, seed, []int{5, 10, 15}[seed%3], func(w *harness) {
				w.config.OpenRate = []int{1, 3, 40}[seed/4%3]
				w.giveCohorts()
			})
		})
	}
}

func runFaultsWithLateReadings(t *testing.T, seed uint64, bin int, configure func(*harness)) {
	w := newHistoryHarness(t, options{seed: seed, history: 50_000 << (seed % 5), late: []int{33, 20, 0, 30}[seed%4], bin: bin, configure: configure})
	w.hot, w.speculating, w.misspeculation = 150, seed%8 < 5, 0.1
	w.shedEvery = []int{41, 97, 0}[seed%3] // A window that has any is not copied.
	for _, name := range allMergers[1:] {
		w.start(name)
	}
	w.randomLayout(1)
	l := w.newListener()
	for range 5 + 8*(seed%5) {
		w.randomQuery()
	}
	if seed%4 >= 2 {
		w.after(w.upTo(20*time.Second), func() { w.raiseLate(int(w.longestLate()) + 3) })
		w.after(20*time.Second+w.upTo(20*time.Second), func() { w.raiseLate(int(w.longestLate()) + 9) })
	}
	for layout := int64(1); w.now < time.Minute; w.run(w.upTo(1500 * time.Millisecond).Seconds()) {
		switch w.rand.IntN(30) {
		case 0:
			w.dropLayout(layout - 1)
			layout++
			w.randomLayout(layout)
		case 1:
			w.restartGateway(l)
		case 2, 3:
			w.doubt(city.StationID(w.rand.IntN(stationCount)), w.second()+1, w.upTo(15*time.Second))
		case 4, 5:
			w.checkHistory(false)
		default:
			w.randomFault()
		}
	}
	w.heal()
	w.run(75)
	end := int(w.second()-origin) - 1
	for _, q := range w.view.Queries {
		if r := w.records[q.Key]; q.Once && len(r.received) == 0 {
			t.Errorf("%s was never answered", q.ID)
		} else if !q.Once {
			w.wantComplete(r, end-int(q.Delay)-10, end-int(q.Delay), prompt)
			if a := l.last[q.Key]; a.CutoffMS < (w.second() - reading.Second(q.Refresh+1)).Millis() {
				t.Errorf("the subscriber's last answer is %+v", a)
			}
		}
	}
	w.checkHistory(true)
	w.wantNothingLeftOver()
	if len(w.late) == 0 {
		t.Error("no reading was late")
	}
}

// askHistory answers for a query's bins from its first up to a time, as a gateway would now.
func (w historyHarness) askHistory(r *record, to reading.Second, stepS int) (period *history.Period, answers []history.Answer) {
	from := r.FirstBin(reading.Second(w.view.City.HistoryBinS))
	period, err := history.NewPeriod(&api.HistoryRequest{FromMS: from.Millis(), ToMS: to.Millis(), StepS: int64(stepS)}, w.view.City.HistoryBinS)
	if err != nil {
		return nil, nil // it has no bin yet
	}
	period.CutOff(w.view.City.Schedule, origin.Millis()+w.now.Milliseconds())
	answers = make([]history.Answer, period.Steps())
	var mu sync.Mutex
	kept := history.History{Store: w.files, Cluster: w.view.Cluster.ID, Log: slog.New(slog.DiscardHandler)}
	if err := kept.Answer(w.t.Context(), []*view.Query{&r.Query}, period, func(a *history.Answer) { mu.Lock(); answers[a.Step] = *a; mu.Unlock() }); err != nil {
		w.t.Fatal(err)
	}
	return period, answers
}

// checkHistory checks every query's bins, one by one and added up. It can demand all that ended 30 s ago.
func (w historyHarness) checkHistory(whole bool) {
	bin := reading.Second(w.view.City.HistoryBinS)
	to := w.second() / bin * bin
	if whole {
		to = (w.second() - 30) / bin * bin
	}
	for _, id := range slices.Sorted(maps.Keys(w.view.Queries)) {
		for _, stepS := range []int{int(bin), 0} {
			r := w.records[w.view.Queries[id].Key]
			if !r.KeepsHistory() {
				continue
			}
			period, answers := w.askHistory(r, to, stepS)
			for _, a := range answers {
				start, end := period.Span(a.Step)
				fail := func(why string, args ...any) {
					w.t.Fatalf("at %v, the history of %+v from %d to %d is %+v: "+why, append([]any{w.now, r.Spec, start - origin, end - origin, a}, args...)...)
				}
				switch {
				case !a.Complete() && whole:
					fail("it should be whole")
				case !a.Complete():
				case len(w.raises) > 0 && a.CutoffMS < (w.second()-31-bin).Millis(), a.CutoffMS < end.Millis(), a.CutoffMS > origin.Millis()+w.now.Milliseconds(), a.CutoffMS%bin.Millis() != 500:
					fail("that is no recent cut-off at the end of a bin")
				case a.MayGrow != w.mayGrow(end, a.CutoffMS):
					fail("it is wrong about being final")
				default:
					speeds := w.exactSpeeds(r, start, end, a.CutoffMS)
					checkComplete(r, &a.Answer, speeds, fail)
					if w.cohortsBySpeed && a.Count > 0 && a.Flow.Fleet != w.fleet(r, &a.Answer, speeds, start, end, a.CutoffMS) {
						fail("its cohorts are wrong")
					}
					if want, _, _ := w.observed(r, start, end, a.CutoffMS, uint64(len(speeds))); math.Abs(a.Observed-want) > 2e-6 {
						fail("%v was observed", want)
					}
				}
			}
		}
	}
}

func TestAWindowThatDoesNotWaitGainsTheLateReadingsOfItsOlderSeconds(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{late: 3600})
	w.drawAges = func(reading.Second) []int { return []int{2, 2, 6, 6, 12} }
	quick := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 10, Epsilon: 0.05}})
	waiting := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 10, Delay: 6}})
	w.run(40)
	w.wantComplete(quick, 2, 38, prompt)
	w.wantComplete(waiting, 2, 32, prompt)
	const onTime = 10 * 60
	if quick, waiting := quick.best(origin+30), waiting.best(origin+30); quick.Count <= onTime || waiting.Count <= quick.Count {
		t.Errorf("the window has %d readings at once, and %d after the wait", quick.Count, waiting.Count)
	}
	if w.fetchedFrames > 3*stationCount {
		t.Errorf("%d frames were fetched", w.fetchedFrames)
	}
}

func TestAMissingFrameMakesIncompleteOnlyTheWindowsThatItCanAddTo(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{late: 20})
	add := func(spec view.Spec) *record {
		spec.Patience = 1000
		return w.addQuery(view.Query{Spec: spec})
	}
	needy, waiting := add(view.Spec{Area: everywhere, Window: 3}), add(view.Spec{Area: everywhere, Window: 2, Delay: 3})
	small, elsewhere := add(view.Spec{Area: southWest, Window: 2, Delay: 1}), add(view.Spec{Area: northEast, Window: 6})
	w.doubts[groupSecond{0, origin + 13}] = true
	w.run(30)
	w.wantComplete(elsewhere, 2, 28, prompt)
	for r, want := range map[*record][]reading.Second{needy: {14, 15, 16}, waiting: {11, 12, 13, 14, 15}, small: {13, 14, 15}} {
		var got []reading.Second
		for _, h := range r.received {
			if h.Status == answer.Incomplete && slices.Equal(h.Missing, []city.StationID{0}) && h.late >= 1500*time.Millisecond {
				got = append(got, h.End-origin)
			} else if !h.Complete() {
				t.Errorf("%+v after %v", h.Answer, h.late)
			}
		}
		w.wantInOrder(r)
		if !slices.Equal(got, want) {
			t.Errorf("with a window of %d s, the incomplete ones end at %v", r.Window, got)
		}
	}
}

func TestAMergerWhoseViewLacksARaiseOfLateCallsNoWindowFinalTooSoon(t *testing.T) {
	t.Parallel()
	for name, layout := range map[string][][]string{"alone": {{"a"}}, "among territories": {{"b"}, {"b"}, {"a"}}} {
		t.Run(name, func(t *testing.T) {
			w := newHarness(t, options{})
			w.start("b")
			w.putLayout(1, layout...)
			var records []*record
			for range 8 {
				records = append(records, w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Patience: 1000}}))
			}
			w.run(5)
			w.hosts["a"].stale = true
			w.raiseLate(1)
			w.run(15)
			w.hosts["a"].stale = false
			w.hosts["a"].call(w.hosts["a"].applyUpdates)
			w.run(10)
			for _, r := range records {
				w.wantComplete(r, 24, 28, prompt)
			}
		})
	}
}

func TestAMergerWhoseViewLacksARaiseOfLateWritesNoBinWithoutIt(t *testing.T) {
	t.Parallel()
	for _, speculating := range []bool{false, true} { // The confirmations of speculative frames state no late_s.
		w := newHistoryHarness(t, options{bin: 5, late: 7})
		w.speculating, w.misspeculation = speculating, 0.3
		r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
		w.run(12)
		w.hosts["a"].stale = true
		w.raiseLate(14)
		w.run(40)
		if h := r.received[len(r.received)-1]; h.Complete() {
			t.Errorf("it lacks the raise, but has answered %+v", h.Answer)
		}
		w.hosts["a"].stale = false
		w.hosts["a"].call(w.hosts["a"].applyUpdates)
		w.run(60)
		w.checkHistory(false)
		w.wantFinal(r, 10, 60)
	}
}

func TestLateIsRaisedInARunningClusterWithoutLosingAWindow(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5})
	l := w.newListener()
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 20}})
	w.run(22)
	w.raiseLate(8)
	w.run(60)
	w.wantComplete(r, 2, 80, time.Second)
	w.checkHistory(true)
	if a := l.last[r.Key]; l.gaps > 0 || a.Final || r.best(origin+24).MayGrow {
		t.Errorf("%d gaps, and the last answer is %+v", l.gaps, a)
	}
}

func TestHistoryGrowsUntilItIsFinalAndAMissingAdditionIsMadeAgain(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 10, late: 60})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	firstBin := func() history.Answer {
		w.checkHistory(false)
		_, answers := w.askHistory(r, origin+20, 0)
		return answers[0]
	}
	w.doubts[groupSecond{4, origin + 75}] = true
	w.drawAges = func(reading.Second) []int { return []int{4, 30, 60, 60} }
	w.run(25)
	early := firstBin()
	w.run(40)
	grown := firstBin()
	w.run(50)
	if a := firstBin(); a.Status != answer.Incomplete {
		t.Errorf("without an addition it is %+v", a)
	}
	clear(w.doubts)
	w.run(15)
	if last := firstBin(); !early.MayGrow || !grown.MayGrow || last.MayGrow || early.Count == 0 || grown.Count <= early.Count || last.Count <= grown.Count {
		t.Errorf("it went from %+v over %+v to %+v", early, grown, last)
	}
	w.checkHistory(true)
}

func TestAQueryThatWaitsTakesNoOtherBackWhenItsSubscriberResumes(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{late: 400})
	l := w.newListener()
	w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
	waiting := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Delay: 400}})
	w.run(420)
	w.restartGateway(l)
	w.run(10)
	if a := l.last[waiting.Key]; l.gaps > 0 || l.repeats > 4 || !a.Final || a.EndMS < (origin+28).Millis() {
		t.Errorf("%d gaps and %d repeats, and the last answer is %+v", l.gaps, l.repeats, a)
	}
}

func TestAQuerysMemoryDoesNotGrowWithLate(t *testing.T) {
	t.Parallel()
	held := func(late int) int {
		w := newHistoryHarness(t, options{late: late, bin: 60})
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 10}})
		w.run(float64(late))
		e, most := w.hosts["a"].merger.engines[0], 0
		for range 100 {
			w.run(1)
			most = max(most, e.queries.All()[0].Account.Held())
		}
		w.wantNothingLeftOver()
		return most
	}
	if short, long := held(30), held(400); long > short*3/2 {
		t.Errorf("it holds %d bytes with a late_s of 30, and %d with one of 400", short, long)
	}
}

func TestALateThatNoReadingUsesTakesNoBuild(t *testing.T) {
	t.Parallel()
	builds := func(late int) float64 {
		w := newHistoryHarness(t, options{late: late, bin: 5})
		w.noneLate = true
		r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 10}})
		w.run(60)
		w.wantComplete(r, 2, 58, prompt)
		w.checkHistory(true)
		counted := w.hosts["a"].merger.metrics.builds
		return testutil.ToFloat64(counted.WithLabelValues("live")) + testutil.ToFloat64(counted.WithLabelValues("background"))
	}
	if plain, quiet := builds(0), builds(30); quiet > plain+6 {
		t.Errorf("%v builds without late_s, and %v with it", plain, quiet)
	}
}

func TestAQueryThatBeginsWhileFramesAreOnTheirWayCountsThemOnce(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{late: 2})
	w.lag[4] = 200 * time.Millisecond
	w.run(3.55)
	var records []*record
	for range 20 {
		records = append(records, w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 8}}))
		w.run(1)
	}
	w.run(3)
	for _, r := range records {
		w.wantComplete(r, 0, 25, time.Second)
	}
}

// A query that the stations do not know yet cannot use their packed frames. It discards what it has built of them, and fetches those seconds again.
func TestADiscardedSecondsDelayedReadingsCountOnce(t *testing.T) {
	t.Parallel()
	t.Run("0", func(t *testing.T) {
		w := newHarness(t, options{late: 10})
		w.hot, w.lag[0] = 300, 2500*time.Millisecond
		w.drawAges = func(reading.Second) []int { return slices.Repeat([]int{1, 3}, 100) }
		w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Epsilon: 0.05}})
		w.change(&view.Update{Deliveries: view.Changes[city.StationID, view.Delivery]{Put: map[city.StationID]view.Delivery{0: {Form: view.Panes, ErrorBudget: 1}}}})
		w.run(10)
		w.slowFetches[0], w.ignoreRequests = true, true
		r := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(0.6, 0.6, 11, 11), Window: 10, Epsilon: 0.05, Patience: 20_000}})
		w.run(4)
		w.slowFetches[0], w.ignoreRequests = false, false
		w.run(25)
		w.wantComplete(r, 11, 30, forever)
		if testutil.ToFloat64(w.hosts["a"].merger.metrics.unusable) == 0 {
			t.Error("no second was discarded")
		}
	})
}
