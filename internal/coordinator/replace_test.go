package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAGroupIsNotReplacedWhileHalfOfItsGrantorsMayBeWithItsMembers(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.kill("station-0")
	w.kill("station-1")
	w.startStation(3)
	w.startStation(4)
	w.Run(20 * time.Second)
	replace := control.Request{ReplaceGroup: &control.GroupRef{Group: 0}}
	if why := w.expect(control.ErrConflict, replace).Failure.Detail; !strings.Contains(why, "empty folders") {
		t.Error(why)
	}
	w.startStation(0).role.stuck = true
	w.hosts["station-2"].role.stuck = true
	w.Run(30 * time.Second)
	w.expect(nil, replace)
	if w.Run(3 * time.Second); w.view().Groups[0].Epoch == 0 {
		t.Errorf("%+v", w.view().Groups[0])
	}
}

func TestALostLogIsNotReplacedWhileItsMembersEarlierProcessesMayHaveALease(t *testing.T) {
	w := bootstrappedCluster(t, 9)
	for _, id := range w.view().Groups[0].Members {
		w.kill(id.Name())
		w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id, Machine: "another"}, w.view().Cluster.ID).role.editLoad = func(load *wire.GroupLoad) {
			if load.Group == 0 && load.Epoch == 0 {
				*load = wire.GroupLoad{Lost: true}
			}
		}
	}
	leasedUntil := w.Millis() + limits.LogLease.Milliseconds()
	w.Run(15 * time.Second)
	if g := w.view().Groups[0]; g.Epoch == 0 || g.First.Millis() < leasedUntil || g.LostAt != g.First {
		t.Errorf("%+v", g)
	}
}

// Only one empty member is admitted in a new place, so this log waits for the operator too.
func TestALogWhoseMembersAllStartEmptyInNewPlacesIsNotReplacedWhileTheEarlierOnesMayHaveALease(t *testing.T) {
	w := bootstrappedCluster(t, 9)
	for _, id := range w.view().Groups[0].Members {
		w.kill(id.Name())
		w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id, Machine: "another"}, "").role.editLoad = func(load *wire.GroupLoad) {
			if load.Group == 0 && load.Epoch == 0 {
				*load = wire.GroupLoad{Lost: true}
			}
		}
	}
	leasedUntil := w.Millis() + limits.LogLease.Milliseconds()
	replace := control.Request{ReplaceGroup: &control.GroupRef{Group: 0}}
	w.Run(limits.LogLease / 2)
	w.expect(control.ErrConflict, replace)
	if w.Run(limits.LogLease); w.view().Groups[0].Epoch != 0 {
		t.Fatalf("%+v", w.view().Groups[0])
	}
	w.expect(nil, replace)
	w.Run(15 * time.Second)
	if g := w.view().Groups[0]; g.Epoch == 0 || g.First.Millis() < leasedUntil || g.LostAt != g.First {
		t.Errorf("%+v", g)
	}
}

func TestALeaderThatIsElectedAsACutHealsTakesNoTimeFromTheHeartbeatsThatWaitedInIt(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.elect("coordinator-1")
	w.Run(2 * time.Second)
	w.leader.Do(func(now node.Now) {
		store, rows := w.store.Elect()
		stored, _ := state.Load(rows)
		w.leader.coordinator.Lead(now, store, stored)
		for _, n := range stored.View.Nodes {
			if n.Role == view.Station {
				w.leader.coordinator.Receive(now, n.Name, &wire.Heartbeat{Run: n.Run, Incarnation: n.Incarnation, Clock: now.Wall - 3000})
			}
		}
	})
	asked := w.Millis()
	if put := w.put(testQuery("a"))[0]; put.Created < asked-1000 {
		t.Errorf("the query is dated %d ms before it was asked for", asked-put.Created)
	}
}

func TestAGrantorThatHasMovedOrWasForgottenCountsOnlyOnceTheMembersKnow(t *testing.T) {
	changes := map[string]func(*simCluster, city.StationID){
		"moved": func(w *simCluster, id city.StationID) {
			w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id, Machine: "another"}, "")
		},
		"forgotten": func(w *simCluster, id city.StationID) { w.expect(nil, control.Request{Forget: new(id.Name())}) },
	}
	for name, change := range changes {
		for _, membersKnow := range []bool{false, true} {
			w := bootstrappedCluster(t, 6)
			w.expect(nil, control.Request{Drain: new("station-5")})
			w.Run(time.Minute)
			w.kill("station-5")
			if w.Run(5 * time.Second); membersKnow {
				change(w, 5)
				w.Run(5 * time.Second)
			}
			for _, id := range w.view().Groups[0].Members[:2] {
				w.kill(id.Name())
			}
			if !membersKnow {
				change(w, 5)
			}
			w.Run(20 * time.Second)
			t.Logf("%s, and the members know: %v", name, membersKnow)
			w.expect(map[bool]*control.Failure{false: control.ErrConflict}[membersKnow], control.Request{ReplaceGroup: &control.GroupRef{Group: 0}})
		}
	}
}

func TestASecondEmptyMemberInANewPlaceWaitsUntilTheLogIsGivenUp(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.startStation(3)
	for id := range city.StationID(2) {
		w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id, Machine: "another"}, "").role.editLoad = func(load *wire.GroupLoad) {
			load.Voting, load.Leading = load.Epoch > 0, false
		}
	}
	w.hosts["station-2"].role.stuck = true
	if w.Run(time.Minute); w.view().Nodes["station-0"].Machine == w.view().Nodes["station-1"].Machine {
		t.Fatal(w.view().Nodes)
	}
	for id := range city.StationID(3) {
		w.expect(control.ErrConflict, control.Request{ReplaceGroup: &control.GroupRef{Group: id}})
		w.expect(nil, control.Request{ReplaceGroup: &control.GroupRef{Group: id}, EarlierStopped: true})
	}
	if w.Run(15 * time.Second); w.view().Groups[0].Epoch == 0 || w.view().Nodes["station-0"].Machine != w.view().Nodes["station-1"].Machine {
		t.Error(w.view().Groups, w.view().Nodes)
	}
}

func TestAGroupIsReplacedWithoutTheOperatorsWordAfterACoordinatorHasMoved(t *testing.T) {
	w := bootstrappedCluster(t, 9)
	for _, id := range w.view().Groups[0].Members[:2] {
		w.kill(id.Name())
	}
	w.coordinatorsMachine = "another"
	w.startCoordinator("coordinator-2", w.city)
	w.elect("coordinator-2")
	w.Run(20 * time.Second)
	w.expect(nil, control.Request{ReplaceGroup: &control.GroupRef{Group: 0}})
	if w.Run(3 * time.Second); w.view().Groups[0].Epoch == 0 || len(w.view().Groups[0].Unconfirmed) > 0 {
		t.Errorf("%+v", w.view().Groups[0])
	}
}
