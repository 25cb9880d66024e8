package merger

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAStandingQueryForgetsTheSecondsThatAreMasked(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000_000})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 30, Patience: 2000}})
	w.run(20)
	g := w.view.Groups[0]
	g.Masks = g.Masks.With(view.SecondRange{From: origin + 10, Through: origin + 12}, true)
	w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: g}}})
	w.run(35)
	for end := origin + 21; end <= origin+42; end++ {
		if h := r.best(end); h == nil || h.Complete() {
			t.Fatalf("for the window that ends at %d: %+v", end-origin, h)
		}
	}
	w.wantComplete(r, 43, 50, forever)
}

func TestAnOwnerTakesNoMaskedSecondFromATerritoryThatHasNotHeardOfTheMask(t *testing.T) {
	t.Parallel()
	w := threeTerritories(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(1, 1, 3, 4.8), Window: 30, Patience: 2000}}) // mostly station 0's, and the rest station 3's
	w.run(20)
	behind := w.hosts["b"]
	delete(w.hosts, "b")
	g := w.view.Groups[3]
	g.Masks = g.Masks.With(view.SecondRange{From: origin + 10, Through: origin + 12}, true)
	w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{3: g}}})
	w.hosts["b"] = behind
	w.run(35)
	for end := origin + 21; end <= origin+42; end++ {
		if h := r.best(end); h == nil || h.Complete() {
			t.Fatalf("for the window that ends at %d: %+v", end-origin, h)
		}
	}
	w.wantComplete(r, 43, 50, forever)
}

func TestAWindowThatReachesIntoAnUnknownPastDoesNotWaitForIt(t *testing.T) {
	t.Parallel()
	w := threeTerritories(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 20, Patience: 60_000}})
	w.run(5)
	cluster := w.view.Cluster
	cluster.UnknownPast = true
	w.change(&view.Update{Cluster: &cluster})
	w.run(25)
	for end := origin + 8; end < origin+20; end++ {
		if h := r.best(end); h == nil || h.Complete() {
			t.Fatalf("for the window that ends at %d: %+v", end-origin, h)
		}
	}
	w.wantComplete(r, 20, 27, forever)
}

func TestNoWindowIsCompleteWhileTheStoreMayHaveOtherMasksNorOneFromBeforeAMove(t *testing.T) {
	t.Parallel()
	w := threeTerritories(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 3, Patience: 2000}})
	unsure, moved := w.view.Cluster, w.view.Cluster
	unsure.MasksUnsure = origin
	moved.Succession = view.Succession{Earlier: []view.EarlierFolder{{Cluster: "old"}}, Move: view.SecondRange{Through: origin + 16}}
	w.change(&view.Update{Cluster: &unsure})
	w.run(12)
	w.change(&view.Update{Cluster: &moved})
	w.run(18)
	for end := origin + 4; end < origin+20; end++ {
		if h := r.best(end); h == nil || h.Complete() {
			t.Fatalf("for the window that ends at %d: %+v", end-origin, h)
		}
	}
	w.wantComplete(r, 20, 27, forever)
}
