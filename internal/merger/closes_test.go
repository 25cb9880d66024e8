package merger

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (w *harness) changeGroup(id city.StationID, change func(*view.Group)) {
	g := w.view.Groups[id]
	change(&g)
	w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{id: g}}})
}

func (w *harness) wantIncomplete(r *record, from, to int) {
	w.t.Helper()
	for end := from; end <= to; end++ {
		if h := r.best(origin + reading.Second(end)); h == nil || h.Complete() {
			w.t.Fatalf("for the window that ends at %d: %+v", end, h)
		}
	}
}

// withOutage returns a harness in which group 0 has no frames of the seconds 10 to 14, and the epoch that has stopped there.
// Group 1 lends it slots of a cell.
func withOutage(t *testing.T) (*harness, epoch.Epoch, epoch.Epoch) {
	w := newHarness(t, options{})
	lent := w.view.City.CellsOf(1)[0]
	w.transfers[lent] = frame.Transfer{Cell: lent, Slots: 0xff, To: 0}
	w.stamp = func(second reading.Second) epoch.Stamp {
		return epoch.Stamp{Number: 1 + uint32(min(1, (second-origin)/15)), Index: uint64(second - origin)}
	}
	w.deserted = func(cell grid.Cell) bool { return cell == lent || w.view.City.Shard(cell) == 0 }
	w.unsaved = func(f *frame.Frame) ([]grid.Cell, bool) {
		down := f.Group == 0 && f.Second >= origin+10 && f.Second < origin+15
		if down {
			f.Observation = frame.Observation{Unobserved: true}
		}
		return nil, !down
	}
	return w, epoch.Epoch{ID: epoch.ID{Number: 1}, First: origin, End: origin + 15, Fenced: true}, epoch.Epoch{ID: epoch.ID{Number: 2}, First: origin + 15}
}

func TestSecondsInDoubtAreIncompleteUntilARowSaysThatTheyAreEmpty(t *testing.T) {
	t.Parallel()
	w, old, next := withOutage(t)
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 20, Patience: 2000}})
	w.changeGroup(0, func(g *view.Group) { g.Epochs = []epoch.Epoch{{ID: old.ID, First: origin}} })
	w.run(16)
	w.changeGroup(0, func(g *view.Group) { g.Epochs = []epoch.Epoch{old, next} })
	w.run(8)
	w.wantIncomplete(r, 11, 21)

	var h wire.Heartbeat
	w.hosts["a"].merger.FillHeartbeat(w.hosts["a"].clock(), &h)
	if want := []wire.SeenSeal{{Group: 0, Stamp: epoch.Stamp{Number: 1, Index: 9}, Second: origin + 9}}; !slices.Equal(h.Merger.Seals, want) {
		t.Errorf("it reports the seals %v, and should report %v", h.Merger.Seals, want)
	}

	old.Closed, old.Record.Second = true, origin+9
	w.changeGroup(0, func(g *view.Group) { g.Epochs = []epoch.Epoch{old, next} })
	later := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 22}})
	w.run(8)
	w.wantComplete(r, 25, 30, time.Second)
	w.wantComplete(later, 26, 30, forever)
}

func TestFramesThatWereLongInDoubtAreFetchedAsSoonAsTheirEpochIsClosed(t *testing.T) {
	t.Parallel()
	for _, closedAt := range []int{40, 44} { // Retries are 8 s apart by then.
		w, old, next := withOutage(t)
		w.changeGroup(0, func(g *view.Group) { g.Epochs = []epoch.Epoch{old, next} })
		w.run(16)
		last := w.archives[0][origin+9]
		delete(w.archives[0], origin+9)
		w.start("a")
		r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 45, Patience: 500}})
		w.run(float64(closedAt - 16))

		w.archives[0][origin+9] = last
		old.Closed, old.Record.Second = true, origin+9
		w.changeGroup(0, func(g *view.Group) { g.Epochs = []epoch.Epoch{old, next} })
		w.run(4)
		w.wantComplete(r, closedAt+1, closedAt+3, time.Second)
	}
}

func TestNoWindowWaitsForSecondsThatAreKnownToBeEmpty(t *testing.T) {
	t.Parallel()
	w, old, next := withOutage(t)
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	old.Closed, old.Record.Second = true, origin+9
	w.changeGroup(0, func(g *view.Group) { g.Epochs = []epoch.Epoch{old, next} })
	w.run(25)
	w.wantComplete(r, 5, 22, 700*time.Millisecond)
}

func TestLentSlotsThatTheBorrowerHasNotTakenAreEmpty(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xff, To: 4}
	w.deserted = func(cell grid.Cell) bool { return cell == hotCell }
	w.unsaved = func(f *frame.Frame) ([]grid.Cell, bool) {
		if f.Group != 4 || f.Second != origin+10 {
			return nil, true
		}
		f.Observation = frame.Observation{Unobserved: true}
		return []grid.Cell{hotCell}, true
	}
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Patience: 2000}})
	w.run(20)
	w.wantComplete(r, 5, 17, 1200*time.Millisecond)
}

func TestAMaskMakesWindowsIncompleteUntilItIsUndone(t *testing.T) {
	t.Parallel()
	w := threeTerritories(t, options{history: 100_000_000})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 30, Patience: 2000}})
	seconds := view.SecondRange{From: origin + 10, Through: origin + 12}
	w.run(20)
	w.changeGroup(3, func(g *view.Group) { g.Masks = g.Masks.With(seconds, true) })
	w.run(10)
	w.wantIncomplete(r, 21, 27)
	w.changeGroup(3, func(g *view.Group) { g.Masks = g.Masks.With(seconds, false) })
	w.run(10)
	w.wantComplete(r, 32, 38, forever)
}

func TestStampsOutlastARestartUnlessTheirFileIsDamagedOrAnotherClusters(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*harness, *memdisk.Disk){
		"kept":    func(*harness, *memdisk.Disk) {},
		"damaged": func(_ *harness, folder *memdisk.Disk) { folder.FlipBit() },
		"foreign": func(w *harness, _ *memdisk.Disk) { w.view.Cluster.ID += "'" },
	} {
		w, old, next := withOutage(t)
		folder := memdisk.New(1)
		w.config.Folder = folder
		w.start("a")
		w.config.Folder = nil
		w.changeGroup(0, func(g *view.Group) { g.Epochs = []epoch.Epoch{{ID: old.ID, First: origin}} })
		w.run(14)
		w.kill("a")
		folder.PowerLoss()
		meanwhile(w, folder)
		w.changeGroup(0, func(g *view.Group) { g.Epochs = []epoch.Epoch{old, next} })
		w.config.Folder = folder
		seals := w.start("a").merger.reportSeals()
		if want := map[string]uint64{"kept": 9}[name]; len(seals) != 1 || seals[0].Stamp.Index != want {
			t.Errorf("%s: it reports the seals %v", name, seals)
		}
	}
}
