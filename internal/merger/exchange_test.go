package merger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// threeTerritories has the mergers a, b and c, each with a row of three stations.
func threeTerritories(t testing.TB, o options) *harness {
	w := newHarness(t, o)
	w.putLayout(1, []string{"a"}, []string{"b"}, []string{"c"})
	w.start("b")
	w.start("c")
	w.run(0.2)
	return w
}

func TestEachQueryHasOneOwnerAndTheLargestAreSpread(t *testing.T) {
	t.Parallel()
	w := threeTerritories(t, options{})
	records := []*record{w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(20, 20, 30, 30)}}), w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(1, 3.5, 5, 7)}})}
	for range 12 {
		records = append(records, w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.05}}))
	}
	w.run(11)
	owners := map[string]int{}
	for _, r := range records {
		w.wantComplete(r, 2, 10, prompt)
		if len(r.received) != 10 {
			t.Errorf("%s has %d answers for 10 windows", r.ID, len(r.received))
		}
		owners[r.received[0].from.name]++
	}
	if len(owners) != 3 || records[1].received[0].from.name != "b" {
		t.Errorf("owners are %v, and that of a query mostly in b is %s", owners, records[1].received[0].from.name)
	}
}

func TestAMergerTalksOnlyToItsOwnGroupsAndTheirTransferDestinations(t *testing.T) {
	t.Parallel()
	w := threeTerritories(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
	clear(w.contacts)
	w.run(15)
	if w.contacts[[2]string{"a", "station-8"}] || w.contacts[[2]string{"a", "b"}] {
		t.Errorf("contacts: %v", w.contacts)
	}
	w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xff, To: 8} // of which the plan says nothing
	w.run(6)
	w.wantComplete(r, 0, 20, normal)
	w.wantComplete(r, 17, 20, prompt)
}

func TestAnOwnerKnowsWhatOtherTerritoriesAreMissing(t *testing.T) {
	t.Parallel()
	w := threeTerritories(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(1, 1, 3, 4.8)}}) // mostly station 0's, and the rest station 3's
	w.silent[3] = true
	w.run(20)
	edge := float64(w.view.City.Grid.Bounds(w.view.City.Grid.At(0, 4)).Min.Y) / 1e4
	if h := r.best(origin + 10); math.Abs(h.Covered-(edge-1)/3.8) > 0.001 || !slices.Equal(h.Missing, []city.StationID{3}) {
		t.Errorf("got %+v", h.Answer)
	}
	w.silent[3] = false
	w.run(6)
	w.wantComplete(r, 21, 25, normal)
}

func TestPanesAreAskedForAgainAfterARestart(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a", "b", "c"} {
		w := threeTerritories(t, options{})
		r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 30, Epsilon: 0.01}})
		w.run(40)
		w.kill(name)
		w.run(2)
		w.start(name)
		w.run(9)
		w.wantComplete(r, 0, 50, 5*time.Second)
	}
}

func TestANewLayoutTakesOverWithoutLosingAWindow(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	var records []*record
	for range 10 {
		records = append(records, w.addQuery(view.Query{Spec: view.Spec{Area: w.randomArea(), Window: 50, Epsilon: 0.02}}))
	}
	w.run(60)
	w.putLayout(2, []string{"a"}, []string{"b"}, []string{"a"})
	w.start("b")
	caughtUp := func(name string) bool {
		load := w.hosts[name].load()
		p := load[len(load)-1]
		return p.Layout == 2 && p.Backfilling == 0 && p.Newest >= w.second()-2
	}
	for !caughtUp("a") || !caughtUp("b") {
		w.run(0.1)
		if w.now > 70*time.Second {
			t.Fatalf("still %+v and %+v", w.hosts["a"].load(), w.hosts["b"].load())
		}
	}
	w.dropLayout(1)
	w.run(15)
	for _, r := range records {
		w.wantComplete(r, 3, 74, prompt)
	}
}

func TestALayoutThatLeavesOutAStationGivesNoAnswers(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	short := view.Layout{Territories: []view.Territory{{Homes: []city.StationID{0, 1}, Mergers: []string{"a"}}}}
	w.change(&view.Update{Layouts: view.Changes[int64, view.Layout]{Put: map[int64]view.Layout{1: short}}})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(10)
	if len(r.received) > 0 {
		t.Errorf("got %+v", r.received)
	}
}

func FuzzPanesFromAnotherTerritory(f *testing.F) {
	f.Add(1, int64(2), 1, sketch.Pane{}.Append(nil), 0.0, false)
	f.Add(2, int64(-9), math.MaxInt, []byte{}, 1.5, true)
	f.Fuzz(func(t *testing.T, from int, first int64, count int, panes []byte, missingArea float64, missing bool) {
		w := threeTerritories(t, options{})
		r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
		w.run(4)
		seconds := wire.QueryRange{Query: r.Key, First: origin + reading.Second(first), Count: count}
		part := wire.PaneRange{Seconds: seconds, Panes: panes, MissingArea: missingArea}
		if missing {
			part.Missing = []city.StationID{1}
		}
		for to, name := range []string{"a", "b", "c"} {
			m := w.hosts[name].merger
			now := w.hosts[name].clock()
			m.Receive(now, "x", &wire.Panes{Layout: 1, From: from, To: to, Parts: []wire.PaneRange{part}})
			m.Receive(now, "x", &wire.PanesRequest{Layout: 1, From: from, To: to, Wanted: []wire.QueryRange{seconds}})
		}
	})
}

func TestATransfersDestinationIsSubscribedToBeforeItsFirstSeal(t *testing.T) {
	t.Parallel()
	w := threeTerritories(t, options{})
	w.speculating = true
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
	w.run(15 - w.now.Seconds()) // to before a speculative frame
	w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xff, To: 8}
	w.run(0.49)
	if len(w.subscriptions[subscriber{"a", 8}].groups) == 0 {
		t.Error("the first second will have to be fetched")
	}
	w.run(6)
	w.wantComplete(r, 10, 20, normal)
}
