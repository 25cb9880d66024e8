package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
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
		Station: &wire.StationLoad{CPULimit: 1, Groups: []wire.GroupLoad{{Group: foreign, Leading: true, Sealed: w.Second() + 100, Committed: 1 << 40}}},
	}
	w.forge(5, lie)
	w.leader.Do(func(now node.Now) {
		registry := w.leader.coordinator.leader.registry
		if leader, _ := registry.GroupLeader(now, foreign); leader == 5 || registry.ByID[5].History != "" {
			t.Errorf("station %d leads, and the stolen one's history is %q", leader, registry.ByID[5].History)
		}
	})
	q := testQuery("q")
	if q.Kept = 1000; w.put(q)[0].Failure != nil {
		t.Error("a query is refused")
	}
	// A member that could not find this index would give up the log as lost.
	if w.Run(12 * time.Second); w.view().Groups[foreign].Committed == 1<<40 {
		t.Error("its commit index was stored")
	}
}

// claimSlots has a station report that its group owns a cell of another's, and returns that one's destinations.
func (w *simCluster) claimSlots(station, home city.StationID) []city.StationID {
	cells := wire.CellLoads{{Cell: w.view().City.CellsOf(home)[0], Slots: reading.AllSlots}}
	for range 30 {
		load := wire.GroupLoad{Group: station, Leading: true, Sealed: w.Second() + 1, Cells: cells}
		w.forge(station, wire.Heartbeat{Station: &wire.StationLoad{CPULimit: 1, Groups: []wire.GroupLoad{load}}})
	}
	return w.view().Groups[home].Destinations
}

// claimSlotsOfAStoppingLog is claimSlots while the home's members say that its log has stopped.
func claimSlotsOfAStoppingLog(t *testing.T) []city.StationID {
	w, foreign := stolenStation(t, 5)
	for _, id := range w.view().Groups[foreign].Members {
		w.hosts[id.Name()].role.editLoad = func(load *wire.GroupLoad) {
			if load.Group == foreign && load.Epoch == 0 {
				*load = wire.GroupLoad{Group: foreign, Stopped: true}
			}
		}
	}
	return w.claimSlots(5, foreign)
}

func TestAGroupsClaimToTheSlotsOfOneThatWorksDoesNotCount(t *testing.T) {
	w, foreign := stolenStation(t, 5)
	if got := w.claimSlots(5, foreign); len(got) > 0 {
		t.Errorf("a group that works has the destinations %v", got)
	}
}

func TestOneStationCannotNameItsGroupAsAnothersDestination(t *testing.T) {
	if got := claimSlotsOfAStoppingLog(t); len(got) > 0 {
		t.Errorf("a group that never transferred a slot has the destinations %v", got)
	}
}

func TestARowNamesTheStationsThatHaveLeftItsGroup(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	stranger := city.StationID(0)
	for slices.Contains(w.view().Groups[5].Stations(), stranger) {
		stranger++
	}
	before := w.view().Groups[5]
	row := view.Group{Members: []city.StationID{5, before.Members[1], stranger}, Epoch: 5, First: w.view().Cluster.First + 5}
	row.InitialMembers = row.Members
	w.writeRow(5, row)
	if got := w.view().Groups[5].Formers; !slices.Equal(got, before.Members[2:]) {
		t.Errorf("after %v were followed by %v, the former members are %v", before.Members, row.Members, got)
	}
}
