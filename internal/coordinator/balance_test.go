package coordinator

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// twoTerritories has 40 stations and two pairs of mergers with plenty of room.
func twoTerritories(t *testing.T) *simCluster {
	w := newSimCluster(t, 40)
	w.mergerRoom = &wire.MergerRoom{Memory: 1000, MemoryUsed: 100, SpareWork: 10 * time.Second}
	w.startAll()
	w.start(view.Node{Name: "merger-2", Role: view.Merger}, "")
	w.start(view.Node{Name: "merger-3", Role: view.Merger}, "")
	w.Run(10 * time.Second)
	return w
}

// loadCorner makes the homes in the south-west, or else those in the north-east, some times as expensive as the others.
func (w *simCluster) loadCorner(southWest bool, times float64) {
	w.homeCosts = nil
	for _, s := range w.city.Stations {
		cost := wire.HomeCost{Home: s.ID, Work: 10 * time.Millisecond}
		if s.Lon < 0.1 == southWest && s.Lat < 50.065 == southWest {
			cost.Work = time.Duration(times * float64(cost.Work))
		}
		w.homeCosts = append(w.homeCosts, cost)
	}
}

// countMoves lets time pass, and returns how many layouts were started.
func (w *simCluster) countMoves(span time.Duration) (moves int) {
	newest := func() int64 { return slices.Max(slices.Collect(maps.Keys(w.view().Layouts))) }
	for end := w.Elapsed() + span; w.Elapsed() < end; {
		before := newest()
		if w.Run(time.Second); newest() > before {
			moves++
		}
	}
	return moves
}

func (w *simCluster) expectBalance() {
	w.Helper()
	for _, layout := range w.view().Layouts {
		topology := w.leader.coordinator.leader.topology
		first, second := topology.Work(layout.Territories[0].Homes), topology.Work(layout.Territories[1].Homes)
		if len(w.view().Layouts) != 1 || 4*max(first, second) > 5*min(first, second) {
			w.Errorf("of %d layouts, one has territories of %v and %v", len(w.view().Layouts), first, second)
		}
	}
}

func TestTerritoriesMoveOnceForEachLastingShiftOfLoad(t *testing.T) {
	w := twoTerritories(t)
	for _, southWest := range []bool{true, false} {
		w.loadCorner(southWest, 8)
		if moves := w.countMoves(5 * time.Minute); moves != 1 {
			t.Errorf("%d moves", moves)
		}
		w.expectBalance()
	}
}

func TestASmallOrBriefShiftOfLoadMovesNothing(t *testing.T) {
	w := twoTerritories(t)
	for range 4 {
		w.loadCorner(true, 8)
		moves := w.countMoves(20 * time.Second)
		w.loadCorner(true, 1.3)
		if moves += w.countMoves(time.Minute); moves != 0 {
			t.Fatalf("%d moves", moves)
		}
	}
}

func TestNoBorderIsDrawnThroughQueriesThatWouldCostAsMuchOnEachSide(t *testing.T) {
	w := twoTerritories(t)
	w.loadCorner(true, 8)
	for i, cost := range w.homeCosts {
		if cost.Work > 10*time.Millisecond {
			w.homeCosts[i].Crossing = 500 * time.Millisecond
		}
	}
	if moves := w.countMoves(5 * time.Minute); moves != 0 {
		t.Errorf("%d moves", moves)
	}
}

func TestLoadThatGoesBackAndForthIsSoonLeftAlone(t *testing.T) {
	w := twoTerritories(t)
	moves := 0
	for i := range 14 {
		w.loadCorner(i%2 == 0, 8)
		moves += w.countMoves(90 * time.Second)
	}
	if moves != 2 {
		t.Errorf("%d moves", moves)
	}
}

func TestTerritoriesMoveOnlyWhenEveryMergerCanRunBothLayouts(t *testing.T) {
	for name, obstacle := range map[string]func(*simCluster){
		"no CPU":        func(w *simCluster) { w.mergerRoom.SpareWork = 100 * time.Millisecond },
		"no memory":     func(w *simCluster) { w.mergerRoom.MemoryUsed = 700 },
		"a dead merger": func(w *simCluster) { w.kill("merger-3") },
	} {
		w := twoTerritories(t)
		w.loadCorner(true, 8)
		w.Run(20 * time.Second)
		obstacle(w)
		if moves := w.countMoves(25 * time.Second); moves != 0 {
			t.Errorf("%d moves with %s", moves, name)
		}
	}
}

func TestAMoveIsGivenUpIfItWouldCostAWindow(t *testing.T) {
	w := twoTerritories(t)
	before := maps.Clone(w.view().Layouts)
	w.lacking = 1
	w.loadCorner(true, 8)
	if moves := w.countMoves(time.Minute + giveUpAfter); moves != 1 || !reflect.DeepEqual(w.view().Layouts, before) {
		t.Errorf("after %d moves the layouts are %v", moves, w.view().Layouts)
	}
}

func TestAMoveIsGivenUpAtOnceWhenTheMergersRunOutOfCPU(t *testing.T) {
	w := twoTerritories(t)
	before := maps.Clone(w.view().Layouts)
	w.loadCorner(true, 8)
	for range 60 {
		if w.countMoves(time.Second) > 0 {
			w.mergerRoom.SpareWork = 0
		}
	}
	if w.mergerRoom.SpareWork != 0 || !reflect.DeepEqual(w.view().Layouts, before) {
		t.Errorf("the layouts are %v", w.view().Layouts)
	}
}
