package merger

import (
	"fmt"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// checkNewLayoutOnAFullMerger fills a merger to two thirds with some query, and then has a new layout take over.
func checkNewLayoutOnAFullMerger(t *testing.T, w *harness, atOnce int, q view.Query) {
	var records []*record
	w.run(1)
	for room := w.room(); room.MemoryUsed < room.Memory/3*2; room = w.room() {
		records = append(records, w.addQueries(atOnce, q)...)
		w.run(float64(q.Window))
	}
	w.run(20)
	from, before := int(w.now.Seconds()), w.room().MemoryUsed
	w.putLayout(2, []string{"a"})
	w.run(15)
	if suspended := w.hosts["a"].merger.budget.Queries(answer.Suspended); suspended > 0 {
		t.Errorf("%d are suspended, in the two layouts of %d queries", suspended, len(records))
	}
	w.dropLayout(1)
	w.run(5)
	for _, r := range records {
		w.wantComplete(r, from, from+18, forever)
	}
	if after := w.room().MemoryUsed; after < before/10*9 {
		t.Errorf("the queries took %d bytes, and only %d in the new layout", before, after)
	}
}

func TestANewLayoutSuspendsNoneOfManySmallQueries(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 10 << 20 })
	checkNewLayoutOnAFullMerger(t, w, 20, view.Query{Spec: view.Spec{Area: rectangle(8, 8, 8.1, 8.1), Window: 1, Epsilon: 0.1}})
}

func TestANewLayoutSuspendsNoQueryWithALargeWindow(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 10 << 20 })
	w.hot = 3000
	checkNewLayoutOnAFullMerger(t, w, 1, view.Query{Spec: view.Spec{Area: everywhere, Window: 3}})
}

// fillWithWindows has large queries take as much as they may of a merger's room.
func fillWithWindows(t *testing.T, mergers ...[]string) (*harness, []*record) {
	w := newShortHarness(t, 0, func(c *Config) { c.MemoryLimit = 10 << 20 })
	if len(mergers) > 0 {
		w.putLayout(1, mergers...)
		w.config.MemoryLimit = 1 << 30
		w.start("b")
	}
	w.hot = 3000
	w.run(1)
	var records []*record
	for room := w.room(); room.MemoryUsed < room.Memory/10*7; room = w.room() {
		records = append(records, w.addQueries(2, view.Query{Spec: view.Spec{Area: everywhere, Window: 3}})...)
		w.run(3)
	}
	w.run(20)
	return w, records
}

func TestAChangeOfLayoutOnAFullMergerCostsNoWindowHoweverItEnds(t *testing.T) {
	long.Only(t, "it checks large windows by brute force")
	t.Parallel()
	for _, c := range []struct {
		overlap float64
		dropped int64
	}{{15, 1}, {15, 2}, {2, 1}, {3, 2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w, records := fillWithWindows(t)
			from := int(w.now.Seconds())
			w.putLayout(2, []string{"a"})
			w.run(c.overlap)
			w.dropLayout(c.dropped)
			w.run(15)
			for _, r := range records {
				w.wantComplete(r, from, from+int(c.overlap)+12, forever)
			}
		})
	}
}

func TestANewLayoutCatchesUpOnAFullMergerWhoseQueriesCrossItsBorder(t *testing.T) {
	long.Only(t, "it checks large windows by brute force")
	t.Parallel()
	w, records := fillWithWindows(t, []string{"a"}, []string{"b"})
	from := int(w.now.Seconds())
	w.putLayout(2, []string{"a"}, []string{"b"})
	w.run(30)
	if a, b := w.hosts["a"].load()[1], w.hosts["b"].load()[1]; !a.Cramped || b.Cramped || a.Backfilling > a.ForOthers || b.Backfilling > b.ForOthers {
		t.Errorf("the coordinators would wait for %+v and %+v", a, b)
	}
	w.dropLayout(1)
	w.run(15)
	for _, r := range records {
		w.wantComplete(r, from, from+42, forever)
	}
}

func TestANewQueryReservesWhatItsPartsInOtherTerritoriesWillGrowTo(t *testing.T) {
	t.Parallel()
	w := newShortHarness(t, 0, func(*Config) {})
	w.putLayout(1, []string{"a"}, []string{"b"})
	w.start("b")
	w.hot = 300
	w.run(5)
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 3}})
	used := func() int { return w.hosts["a"].merger.room().MemoryUsed + w.hosts["b"].merger.room().MemoryUsed }
	w.run(10)
	early := used()
	w.run(70)
	if full := used(); full > early/4*5 || full < early/2 {
		t.Errorf("it reserved %d bytes while it was new, and then %d", early, full)
	}
}

func TestAMergerIsNotReadyUntilItHearsEachRunningGroup(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	setDown := func(down bool) {
		for _, id := range w.view.Groups[4].Members {
			w.down[id] = down
		}
	}
	want := func(frozen, ready, hears bool) {
		t.Helper()
		w.changeGroup(4, func(g *view.Group) { g.Epochs = []epoch.Epoch{{First: origin, Frozen: frozen}} })
		w.run(20)
		m := w.hosts["a"].merger
		if err, unheard := m.Ready(node.Now{}), w.hosts["a"].load()[0].Unheard; (err == nil) != ready || (unheard == 0) != hears {
			t.Errorf("it says %v, and does not hear %d groups", err, unheard)
		}
	}
	setDown(true)
	want(false, false, false)
	want(true, true, true) // No merger can hear a group that is down.
	setDown(false)
	want(false, true, true)
	setDown(true)
	want(false, true, false)
}

func TestAMergerIsNotReadyUntilItHearsTheBorrowersOfItsCells(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	const borrower = stationCount - 1
	w.changeGroup(borrower, func(g *view.Group) { g.Epochs = []epoch.Epoch{{First: origin}} })
	lend := &view.Update{}
	lend.Plan.Put = map[grid.Cell]view.CellPlan{w.view.City.CellsOf(0)[0]: {Transfers: []view.Transfer{{To: borrower, Slots: 1}}}}
	w.change(lend)
	w.putLayout(2, []string{"b"}, []string{"a"})
	w.dropLayout(1)
	w.silent[borrower] = true
	w.start("b")
	for _, hears := range []bool{false, true} {
		w.run(20)
		if err, unheard := w.hosts["b"].merger.Ready(node.Now{}), w.hosts["b"].load()[0].Unheard; (err == nil) != hears || (unheard == 0) != hears {
			t.Errorf("it says %v, and does not hear %d groups", err, unheard)
		}
		w.silent[borrower] = false
	}
}
