package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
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
	if q.Kept = 1000; w.put(q)[0].Failure != nil {
		t.Error("a query is refused")
	}
}
