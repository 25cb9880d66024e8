package merger

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// sealAhead has group 0 do what two clocks that are an hour fast would make it do.
func (w *harness) sealAhead() {
	w.silent[0] = true
	w.after(time.Second, w.sealAhead)
	f := frame.Frame{Group: 0, Second: w.second() + 3600}
	w.send("station-0", "a", &wire.Delivery{Frame: f.Encode()})
}

func TestAGroupThatSealsAnHourAheadHarmsNoQueryThatDoesNotNeedIt(t *testing.T) {
	t.Parallel()
	for _, from := range []float64{0, 5} {
		w := newHarness(t, options{})
		elsewhere := w.addQuery(view.Query{Spec: view.Spec{Area: northEast}})
		w.run(from)
		w.sealAhead()
		w.run(15)
		w.wantComplete(elsewhere, 3, 13, prompt)
		if newest := w.hosts["a"].merger.clock.Newest(w.hosts["a"].clock()); newest > w.second() {
			t.Errorf("the merger's clock is %d s ahead", newest-w.second())
		}
	}
}

func TestAGroupThatSealsTwoSecondsEarlyMakesNoImpatientQueryIncomplete(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	elsewhere := w.addQuery(view.Query{Spec: view.Spec{Area: northEast, Patience: 1000}})
	w.run(5.6)
	w.silent[0] = true
	for range 10 {
		f := frame.Frame{Group: 0, Second: w.second() + 1}
		w.send("station-0", "a", &wire.Delivery{Frame: f.Encode()})
		w.run(1)
	}
	w.wantComplete(elsewhere, 3, 13, normal)
}

func TestAGroupThatSealsHalfAMinuteEarlyDelaysNoQueryThatDoesNotNeedIt(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	elsewhere := w.addQuery(view.Query{Spec: view.Spec{Area: northEast}})
	w.run(5.6)
	w.silent[0] = true
	for range 40 {
		f := frame.Frame{Group: 0, Second: w.second() + 30}
		w.send("station-0", "a", &wire.Delivery{Frame: f.Encode()})
		w.run(1)
	}
	w.wantComplete(elsewhere, 3, 43, prompt)
}

func TestAQueryThatNeedsOnlyQuickGroupsDoesNotWaitForMostOthers(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	for _, slow := range []city.StationID{0, 1, 2, 3, 6} {
		w.lag[slow] = 1500 * time.Millisecond
	}
	quick := w.addQuery(view.Query{Spec: view.Spec{Area: northEast}})
	w.run(15)
	w.wantComplete(quick, 8, 13, prompt)
}

func TestAQueryThatNeedsOnlyQuickGroupsDoesNotWaitWhenMostOthersBecomeSteadilyLate(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	quick, slow := w.addQuery(view.Query{Spec: view.Spec{Area: northEast}}), w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Patience: 3000}})
	w.run(5)
	const lag = 20 * time.Second
	for _, group := range []city.StationID{0, 1, 2, 3, 6} {
		w.sealLag[group] = lag
	}
	w.run(120)
	w.wantComplete(quick, 3, 120, normal)
	w.wantComplete(slow, 70, 100, lag+normal)
	w.wantInOrder(quick)
	w.wantInOrder(slow)
}

func TestAQueryThatNeedsOnlyQuickGroupsDoesNotWaitAtAMergerThatStartsWhileMostOthersAreLate(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	quick, slow := w.addQuery(view.Query{Spec: view.Spec{Area: northEast}}), w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	const lag = 20 * time.Second
	for _, group := range []city.StationID{0, 1, 2, 3, 6} {
		w.sealLag[group] = lag
	}
	w.run(40)
	w.kill("a")
	w.start("a").skew = 0
	w.run(60)
	w.wantComplete(quick, 45, 98, normal)
	w.wantComplete(slow, 45, 75, lag+normal)
	w.wantInOrder(quick)
	w.wantInOrder(slow)
}

func TestQuickGroupsDoNotWaitAtAMergerThatStartsWithAWrongClockWhileMostOthersAreLate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lag, heartbeatLag, centresSkew time.Duration }{
		"frames are late":                     {lag: 20 * time.Second},
		"by over a minute":                    {lag: 90 * time.Second},
		"so are heartbeats":                   {lag: 20 * time.Second, heartbeatLag: 20 * time.Second},
		"the whole centre's clocks are wrong": {lag: 20 * time.Second, centresSkew: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHarness(t, options{})
			quick := w.addQuery(view.Query{Spec: view.Spec{Area: northEast}})
			for _, group := range []city.StationID{0, 1, 2, 3, 6} {
				w.sealLag[group] = c.lag
			}
			w.heartbeatLag, w.centresSkew = c.heartbeatLag, c.centresSkew
			w.run(40)
			w.kill("a")
			w.start("a").skew = time.Hour.Milliseconds()
			w.run(160)
			w.wantComplete(quick, 45, 198, normal)
		})
	}
}

func TestFramesFarAheadOfMostGroupsExpireNoSecondOfTheOthers(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{retention: 10})
	slow := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(5)
	const lag = 30 * time.Second
	for _, group := range []city.StationID{0, 1, 2, 3, 6} {
		w.sealLag[group] = lag
	}
	w.run(130)
	w.wantComplete(slow, 80, 100, lag+normal)
}
