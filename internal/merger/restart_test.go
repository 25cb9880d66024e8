package merger

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// outage stops a merger for some seconds, and returns the second in which it starts again.
func (w *harness) outage(name string, seconds int) int {
	w.kill(name)
	w.run(float64(seconds))
	w.start(name)
	return int(w.second() - origin)
}

func TestARestartPromptlyAnswersEveryWindowWhosePatienceHasNotEnded(t *testing.T) {
	t.Parallel()
	for _, outage := range []int{10, 75, 330} {
		t.Run(fmt.Sprint(outage, " s"), func(t *testing.T) {
			w := newHarness(t, options{history: 100_000})
			var records []*record
			for _, patience := range []int64{5, 70, 240, 3600} {
				for _, shape := range [][2]int{{1, 1}, {30, 7}, {2, 45}} {
					records = append(records, w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: shape[0], Refresh: shape[1], Patience: 1000 * patience}}))
				}
			}
			w.run(20)
			back := w.outage("a", outage)
			w.run(5)
			for _, r := range records {
				w.wantComplete(r, back-int(r.Patience/1000)-10, back+3, forever)
				w.wantInOrder(r)
			}
		})
	}
}

func TestARestartedTerritoryStillSendsThePanesThatAPatientOwnerWaitsFor(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a", "b"} {
		w := newHarness(t, options{history: 100_000})
		w.start("b")
		w.putLayout(1, []string{"a"}, []string{"b"})
		r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Patience: 240_000}})
		w.run(20)
		back := w.outage(name, 75)
		w.run(5)
		w.wantComplete(r, 0, back+3, forever)
	}
}

func TestAfterARestartWindowsThatHaveExpiredHoldUpNoLaterOnes(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{retention: 60, history: 100_000})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: 30, Patience: 240_000}})
	w.run(100)
	back := w.outage("a", 10)
	w.run(15)
	w.wantComplete(r, 0, back+13, forever)
}

func TestARestartDoesNotResetALongPatience(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Patience: 40_000}})
	w.run(10)
	w.silent[0] = true
	w.outage("a", 38)
	w.run(20)
	if h := r.best(origin + 20); h == nil || h.Status != answer.Incomplete || h.late > 41*time.Second {
		t.Errorf("got %+v, want an incomplete answer when the patience ends", h)
	}
}

// Stations that restart deliver the frames of their outage first, so the merger's estimate of the time begins behind and then races ahead.
func TestTheFramesOfAnOutageDoNotCutShortTheWaitAfterARestart(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
	w.kill("a")
	w.run(30)
	for _, s := range w.view.City.Stations {
		w.silent[s.ID] = true
	}
	h, back := w.start("a"), w.second()
	for second := back - 12; second < back-1; second++ {
		for _, s := range w.view.City.Stations {
			for _, encoded := range w.archives[s.ID][second] {
				h.call(func(now node.Now) { h.merger.Receive(now, s.ID.Name(), &wire.Delivery{Frame: encoded}) })
			}
		}
		w.run(0.02)
	}
	w.run(1)
	clear(w.silent[:])
	w.run(6)
	w.wantComplete(r, 5, int(back-origin), forever)
}

func TestAQuestionThatIsAnsweredButNotDeletedDoesNotKeepARestartedMergerCatchingUp(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.run(10)
	w.addQuery(view.Query{FirstEnd: origin + 8, Spec: view.Spec{Area: everywhere, Window: 5, Once: true}})
	w.run(2)
	w.outage("a", 1)
	w.run(5)
	if progress := w.hosts["a"].load()[0]; progress.Backfilling > 0 {
		t.Errorf("its progress is %+v", progress)
	}
}

func TestSecondsThatAreMaskedAreNoLongerCounted(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	standing := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 20, Patience: 1000}})
	w.run(20)
	g := w.view.Groups[0]
	g.Masks = g.Masks.With(view.SecondRange{From: origin + 12, Through: origin + 15}, true)
	w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: g}}})
	question := w.addQuery(view.Query{FirstEnd: origin + 16, Spec: view.Spec{Area: everywhere, Once: true, Patience: 1000}})
	w.run(25)
	for r, end := range map[*record]reading.Second{standing: origin + 25, question: origin + 16} {
		if h := r.best(end); h == nil || h.Status != answer.Incomplete {
			t.Errorf("a window of %d s with masked seconds is answered with %+v", r.Window, h)
		}
	}
	w.wantComplete(standing, 37, 43, forever)
}

func TestARestartedMergerIsNotReadyWhileARunningGroupStillOwesItsWindows(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(w *harness){
		"the frames come": func(w *harness) { w.slowFetches[0] = false },
		"the group lacks them": func(w *harness) {
			w.slowFetches[0] = false
			clear(w.archives[0])
		},
		"the group falls silent": func(w *harness) { w.silent[0] = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := newHarness(t, options{history: 100_000})
			w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: 120, Refresh: 1}})
			w.run(20)
			w.slowFetches[0] = true
			w.outage("a", 5)
			ready := func() error { return w.hosts["a"].merger.Ready(w.hosts["a"].clock()) }
			w.run(20)
			if ready() == nil {
				t.Error("it is ready, and its window lacks a group's frames")
			}
			end(w)
			w.run(20)
			if err := ready(); err != nil {
				t.Error(err)
			}
		})
	}
}

// A merger subscribes only to its homes and to those that borrow from them now, so a former borrower is never silent.
func TestARestartedMergerGetsReadyWithOrWithoutAFormerBorrower(t *testing.T) {
	t.Parallel()
	const borrower = 8
	for _, isGone := range []bool{false, true} {
		w := threeTerritories(t, options{history: 100_000})
		w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: 600, Refresh: 1}})
		w.run(20)
		w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xff, To: borrower}
		w.run(10)
		clear(w.transfers)
		w.run(40)
		w.silent[borrower] = isGone
		w.outage("a", 5)
		w.run(40)
		if err := w.hosts["a"].merger.Ready(w.hosts["a"].clock()); err != nil {
			t.Errorf("the borrower is gone: %v; %v", isGone, err)
		}
	}
}

func TestARestartedMergerTakesANetworksWindowsFromItsPartner(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-restarted-merger-counts-a-network-again")
	fetchedAfterARestart := func(add func(*harness, *tableAudit)) int {
		w, a := newNetworkHarness(t, options{seed: 1}, 0)
		w.start("b")
		w.putLayout(1, []string{"a", "b"})
		add(w, a)
		w.run(130)
		w.fetchedFrames = 0
		w.outage("a", 1)
		w.run(20)
		if err := w.hosts["a"].merger.Ready(w.hosts["a"].clock()); err != nil {
			t.Fatal(err)
		}
		return w.fetchedFrames
	}
	spec := view.Spec{Area: everywhere, Window: 120, Refresh: 10, NoHistory: true}
	forArea := fetchedAfterARestart(func(w *harness, _ *tableAudit) { w.addQuery(view.Query{Spec: spec}) })
	forNetwork := fetchedAfterARestart(func(_ *harness, a *tableAudit) { a.addQuery(spec) })
	if forNetwork > 2*forArea {
		t.Errorf("it fetched %d frames for a network, and %d for an area with the same window", forNetwork, forArea)
	}
}
