package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// forge sends the leader a heartbeat in the name of a station's present process.
func (w *simCluster) forge(station city.StationID, h wire.Heartbeat) {
	n := w.view().Nodes[station.Name()]
	w.leader.Do(func(now node.Now) {
		h.Run, h.Incarnation, h.Clock = n.Run, n.Incarnation, now.Wall
		w.leader.coordinator.Receive(now, n.Name, &h)
	})
	w.Run(100 * time.Millisecond)
}

// stolenStation stops a station, and returns a group that it has no part in.
func stolenStation(t *testing.T, station city.StationID) (w *simCluster, foreign city.StationID) {
	w = bootstrappedCluster(t, 6)
	w.kill(station.Name())
	for slices.Contains(w.view().Groups[foreign].Stations(), station) {
		foreign++
	}
	return w, foreign
}

func TestNoIncarnationThatAStationClaimsKeepsOtherNodesOut(t *testing.T) {
	for _, claimed := range []int64{1<<32 - 1<<28, 1<<62 - 1} {
		w, _ := stolenStation(t, 5)
		w.heartbeatFrom(view.Node{Name: "station-5", Role: view.Station, Station: 5, Run: 99, Incarnation: claimed}, 0)
		restarted := w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "")
		w.Run(5 * time.Second)
		if given := w.view().Nodes["gateway-0"].Incarnation; restarted.failure != nil || restarted.role.seen == nil || given >= 1<<32 {
			t.Errorf("after %d, a gateway is given %d: %v", claimed, given, restarted.failure)
		}
	}
}

func TestAStationIsNotBelievedAboutOtherRolesOrOthersLogs(t *testing.T) {
	w, foreign := stolenStation(t, 5)
	lie := wire.Heartbeat{
		GatewayMemory: 1, Merger: &wire.MergerLoad{History: "a lie"},
		Station: &wire.StationLoad{CPULimit: 1, Groups: []wire.GroupLoad{{Group: foreign, Leading: true, Sealed: w.Second() + 100}}},
	}
	w.forge(5, lie)
	w.leader.Do(func(now node.Now) {
		registry := w.leader.coordinator.leader.registry
		if leader, _ := registry.GroupLeader(now, foreign); leader == 5 || registry.ByID[5].History != "" {
			t.Errorf("station %d leads, and the stolen one's history is %q", leader, registry.ByID[5].History)
		}
	})
	q := testQuery("q")
	q.Kept = 1000
	if w.put(q)[0].Failure != nil {
		t.Error("a query is refused")
	}
}

func TestAStationCannotNameItsGroupAsAnothersBorrower(t *testing.T) {
	for _, homeIsDown := range []bool{false, true} {
		w, home := stolenStation(t, 5)
		for _, id := range w.view().Groups[home].Members[:2] {
			if homeIsDown {
				w.kill(id.Name())
			}
		}
		cells := wire.CellLoads{{Cell: w.view().City.CellsOf(home)[0], Slots: reading.AllSlots}}
		for range 60 {
			load := wire.GroupLoad{Group: 5, Leading: true, Sealed: w.Second() + 1, Cells: cells}
			w.forge(5, wire.Heartbeat{Station: &wire.StationLoad{CPULimit: 1, Groups: []wire.GroupLoad{load}}})
		}
		if got := w.view().Groups[home].Destinations; len(got) > 0 {
			t.Errorf("a group that never lent a slot has the borrowers %v", got)
		}
	}
}

func TestAStationThatCallsItselfAMergerCannotHoldUpAClose(t *testing.T) {
	w, foreign := stolenStation(t, 5)
	posing := w.view().Nodes["station-5"]
	posing.Role = view.Merger
	for _, id := range w.view().Groups[foreign].Members[:2] {
		w.startStation(id)
	}
	seen := &wire.MergerLoad{Seals: []wire.SeenSeal{{Group: foreign, Stamp: epoch.Stamp{Number: 1, Term: 99}}}}
	for range 100 {
		w.forge(5, wire.Heartbeat{Node: &posing, Merger: seen})
		w.forge(5, wire.Heartbeat{Merger: seen})
	}
	if e := w.view().Groups[foreign].Epochs[1]; !e.Fenced || e.Durable.Term == 99 {
		t.Errorf("the epoch is fenced: %v; its log must reach %v", e.Fenced, e.Durable)
	}
}
