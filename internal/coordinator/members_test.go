package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (w *simCluster) memberships(id city.StationID) (n int) {
	for _, g := range w.view().Groups {
		if slices.Contains(g.Members, id) {
			n++
		}
	}
	return n
}

func (w *simCluster) expectGroups(want map[city.StationID]view.Group) {
	w.Helper()
	for id, g := range w.view().Groups {
		if !slices.Equal(slices.Sorted(slices.Values(g.Members)), slices.Sorted(slices.Values(want[id].Members))) || g.Members[0] != id {
			w.Fatalf("group %d is %v, not %v", id, g.Members, want[id].Members)
		}
	}
}

func (w *simCluster) drained(name string) bool {
	nodes := w.expect(nil, control.Request{Status: true}).Status.Nodes
	return slices.ContainsFunc(nodes, func(n api.NodeStatus) bool { return n.Name == name && n.Drained })
}

func TestTheClusterIsBootstrappedWithoutAStationThatIsLate(t *testing.T) {
	w := newSimCluster(t, 7)
	w.startAll()
	w.kill("station-3")
	w.Run(50 * time.Second)
	if w.view().City != nil {
		t.Fatal("bootstrapped too soon")
	}
	w.Run(15 * time.Second)
	if len(w.view().Groups) != 7 || w.memberships(3) != 0 {
		t.Fatal(w.view().Groups)
	}
	w.startStation(3)
	w.Run(20 * time.Second)
	if w.view().Groups[3].Members[0] != 3 {
		t.Fatal(w.view().Groups[3])
	}
}

// interruptBootstrap returns a cluster whose store has only some of the rows that its bootstrap wrote.
func interruptBootstrap(t *testing.T) *simCluster {
	w := newSimCluster(t, 9)
	w.startAll()
	for len(w.view().Nodes) < 15 {
		w.Run(time.Millisecond)
	}
	w.term.Tear(11)
	w.Run(3 * time.Second)
	return w
}

func TestAnInterruptedBootstrapIsRepeated(t *testing.T) {
	w := interruptBootstrap(t)
	w.elect("coordinator-1")
	w.expectViewsInSync()
	if v := w.view(); v.Cluster.ID != "bootstrapped by coordinator-1" || len(v.Layouts) != 1 || v.Groups[0].First != v.Cluster.First {
		t.Fatalf("%+v", v)
	}
}

func TestAStationMayJoinAfterAnInterruptedBootstrap(t *testing.T) {
	w := interruptBootstrap(t)
	w.kill("coordinator-0")
	w.kill("station-0")
	w.elect("coordinator-1")
	w.startStation(9)
	w.Run(3 * time.Second)
	w.startStation(0)
	w.Run(3 * time.Second)
	if v := w.view(); v.City == nil || v.Nodes["station-9"].Role != view.Station {
		t.Fatalf("%+v", v)
	}
}

func TestNodesOfAnotherClusterOrCityAreRefused(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	foreign := w.start(view.Node{Name: "merger-9", Role: view.Merger}, "another cluster")
	w.startCoordinator("coordinator-2", testCity(t, 7))
	w.elect("coordinator-0")
	w.Run(3 * time.Second)
	w.startCoordinator("coordinator-1", testCity(t, 7))
	w.elect("coordinator-1")
	for h, want := range map[*host]string{foreign: "another cluster", w.hosts["coordinator-1"]: "--city", w.hosts["coordinator-2"]: "--city"} {
		if !strings.Contains(fmt.Sprint(h.failure), want) {
			t.Errorf("%s: %v", h.Name, h.failure)
		}
	}
}

func TestACoordinatorIsAcceptedWithLateReadingsAddedToAShortGrace(t *testing.T) {
	w := newSimCluster(t, 3)
	file := func(lateS int) *city.City {
		c, err := city.New(city.File{BBox: w.city.BBox, Stations: w.city.Stations, GraceMS: 150, LateS: lateS})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	restart := func(name string, lateS int) {
		w.kill(name)
		w.startCoordinator(name, file(lateS))
	}
	for _, name := range []string{"coordinator-0", "coordinator-1", "coordinator-2"} {
		restart(name, 0)
	}
	w.elect("coordinator-0")
	for id := range city.StationID(3) {
		w.startStation(id)
	}
	w.Run(2 * time.Minute)
	restart("coordinator-1", 120)
	for _, leader := range []string{"coordinator-0", "coordinator-1"} {
		w.elect(leader)
		w.Run(5 * time.Second)
		if err := errors.Join(w.hosts["coordinator-1"].failure, w.hosts["coordinator-2"].failure); err != nil || w.view().City == nil {
			t.Fatalf("under %s: %v", leader, err)
		}
	}
}

func TestCoordinatorsThatHaveLostEverythingDoNotBootstrapAClusterOnOldDisks(t *testing.T) {
	w := newSimCluster(t, 3)
	w.Run(10 * time.Second)
	var old []*host
	for id := range city.StationID(3) {
		old = append(old, w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id}, "an older cluster"))
	}
	w.Run(5 * time.Minute)
	if old[0].failure != nil || w.view().City != nil || len(w.view().Nodes) != 3 {
		t.Fatal(old[0].failure, w.view().Nodes)
	}
}

func TestThePastIsUnknownUntilAnyCoordinatorIsToldThatTheClusterIsTheFirst(t *testing.T) {
	for _, strangerCalls := range []bool{false, true} {
		w := newSimCluster(t, 3)
		w.firstCluster = false
		for _, name := range coordinatorNames {
			w.startCoordinator(name, w.city)
		}
		w.elect("coordinator-0")
		w.startAll()
		w.Run(10 * time.Second)
		if !w.view().Cluster.UnknownPast {
			t.Fatalf("the cluster is %+v", w.view().Cluster)
		}
		const earlier = 1 << 48 // about what 0.7.0 reached in 40,000 terms
		if key := w.put(testQuery("a"))[0].Key; key < earlier || key >= 1<<53 {
			t.Errorf("the first key is %d", key)
		}
		if strangerCalls {
			w.start(view.Node{Name: "merger-9", Role: view.Merger}, "an older cluster")
			w.Run(5 * time.Second)
		}
		w.firstCluster = true
		w.startCoordinator("coordinator-2", w.city)
		w.elect("coordinator-0")
		w.Run(5 * time.Second)
		if w.hosts["merger-0"].role.seen.Cluster.UnknownPast != strangerCalls {
			t.Errorf("a stranger has called: %v, and the cluster is %+v", strangerCalls, w.view().Cluster)
		}
	}
}

func TestAStationThatStaysDownLeavesItsGroupsAndRejoinsThem(t *testing.T) {
	w := bootstrappedCluster(t, 13)
	initial := maps.Clone(w.view().Groups)
	w.kill("station-4")
	w.Run(25 * time.Second)
	w.expectGroups(initial)
	w.Run(10 * time.Second)
	if w.memberships(4) != 0 {
		t.Fatal(w.view().Groups)
	}
	w.startStation(4)
	w.Run(30 * time.Second)
	w.expectGroups(initial)
}

func TestEveryGroupHasItsSeatsAgainAfterTheLeaderHasHeardFewStations(t *testing.T) {
	w := bootstrappedCluster(t, 13)
	initial := maps.Clone(w.view().Groups)
	reachable := initial[0].Members[:2]
	heal := w.cut(func(from, _ string) bool {
		return strings.HasPrefix(from, "station") && from != reachable[0].Name() && from != reachable[1].Name()
	})
	w.Run(5 * time.Minute)
	heal()
	w.Run(time.Minute)
	w.expectGroups(initial)
}

func TestAStationIsNotDrainedWhileOthersMayLackItsFrames(t *testing.T) {
	w := bootstrappedCluster(t, 7)
	w.hosts["station-2"].role.pendingHandoffs = 1
	w.expect(nil, control.Request{Drain: new("station-2")})
	w.Run(time.Minute)
	if w.memberships(2) > 0 || w.drained("station-2") {
		t.Fatal(w.view().Groups)
	}
}

func TestAStationThatFallsSilentDuringItsHandOffIsNeitherDrainedNorForgotten(t *testing.T) {
	w := bootstrappedCluster(t, 7)
	w.hosts["station-2"].role.pendingHandoffs = 1
	w.expect(nil, control.Request{Drain: new("station-2")})
	w.Run(time.Minute)
	w.kill("station-2")
	w.Run(time.Minute)
	if w.drained("station-2") {
		t.Error("its silence is taken for the end of its hand-off")
	}
	w.expect(control.ErrConflict, control.Request{Forget: new("station-2")})
	w.expect(nil, control.Request{Undrain: new("station-2")})
	w.expect(nil, control.Request{Forget: new("station-2")})
}

func TestTheStatusNamesAMemberThatIsStillCopyingFrames(t *testing.T) {
	w := bootstrappedCluster(t, 7)
	w.hosts["station-2"].role.editLoad = func(load *wire.GroupLoad) { load.Copying = load.Group == 2 }
	w.Run(5 * time.Second)
	for _, g := range w.expect(nil, control.Request{Status: true}).Status.Groups {
		if copying := slices.Equal(g.Copying, []int32{2}); copying != (g.Group == 2) {
			t.Errorf("group %d: %v are copying", g.Group, g.Copying)
		}
	}
}

func TestADrainedStationCanBeForgotten(t *testing.T) {
	w := bootstrappedCluster(t, 7)
	w.expect(nil, control.Request{Drain: new("station-2")})
	for w.memberships(2) > 0 {
		if w.drained("station-2") || w.Elapsed() > time.Minute {
			t.Fatal(w.view().Groups)
		}
	}
	if w.drained("station-2") {
		t.Fatal("drained before its successors have caught up")
	}
	w.Run(10 * time.Second)
	if !w.drained("station-2") {
		t.Fatal("not drained")
	}
	w.expect(control.ErrConflict, control.Request{Forget: new("station-2")})
	w.kill("station-2")
	w.Run(5 * time.Second)
	w.expect(nil, control.Request{Forget: new("station-2")})
	w.expectViewsInSync()
	if _, listed := w.view().Nodes["station-2"]; listed || len(w.view().Groups) != 7 {
		t.Fatal(w.view())
	}
}

func TestNoCoordinatorCanBeDrainedOrForgotten(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.leader.coordinator.config.Addresses = map[string]string{"coordinator-9": "lost:1"}
	w.expect(control.ErrConflict, control.Request{Drain: new("coordinator-1")})
	w.expect(control.ErrConflict, control.Request{Forget: new("coordinator-9")})
}

func TestTheLastGatewayCannotBeDrained(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.expect(control.ErrConflict, control.Request{Drain: new("gateway-0")})
}

func TestTheLastStationsAndMergerCannotBeDrained(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.expect(control.ErrConflict, control.Request{Drain: new("station-0")})
	w.expect(nil, control.Request{Drain: new("merger-0")})
	w.expect(control.ErrConflict, control.Request{Drain: new("merger-1")})
}

func TestAnAddedStationGetsAGroup(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.startStation(77)
	w.Run(10 * time.Second)
	if !slices.Contains(w.view().Groups[77].Members, 77) {
		t.Fatal(w.view().Groups)
	}
}

func TestAnOldLayoutStaysUntilTheNewHasCaughtUp(t *testing.T) {
	w := bootstrappedCluster(t, 8)
	territories := func() (n []int) {
		for _, id := range slices.Sorted(maps.Keys(w.view().Layouts)) {
			n = append(n, len(w.view().Layouts[id].Territories))
		}
		return n
	}
	expect := func(after time.Duration, want ...int) {
		t.Helper()
		w.Run(after)
		if !slices.Equal(territories(), want) {
			t.Fatalf("the layouts have %v territories, not %v", territories(), want)
		}
	}
	w.start(view.Node{Name: "merger-2", Role: view.Merger}, "")
	expect(20*time.Second, 1)
	slow := w.start(view.Node{Name: "merger-3", Role: view.Merger}, "")
	slow.role.stuck = true
	expect(time.Minute, 1, 2)
	slow.role.stuck = false
	expect(15*time.Second, 2)

	w.expect(nil, control.Request{Drain: new("merger-0")})
	expect(3*time.Second, 2, 1)
	expect(20*time.Second, 1)
	if !w.drained("merger-0") {
		t.Error("merger-0 is not drained")
	}
}

func TestANewLayoutDoesNotWaitForPartsThatHaveNoRoomUntilTheOldHasGone(t *testing.T) {
	w := bootstrappedCluster(t, 8)
	var added []*role
	for _, name := range []string{"merger-2", "merger-3"} {
		added = append(added, w.start(view.Node{Name: name, Role: view.Merger}, "").role)
	}
	added[0].waitsForOthers = true
	expect := func(layouts int) {
		t.Helper()
		w.Run(time.Minute)
		if len(w.view().Layouts) != layouts {
			t.Fatalf("the layouts are %v", w.view().Layouts)
		}
	}
	expect(2)
	added[1].stuck = true
	for _, name := range []string{"merger-0", "merger-1", "merger-2", "merger-3"} {
		w.hosts[name].role.cramped = true
	}
	expect(2)
	added[1].stuck = false
	expect(1)
}

// drainOntoANewPair has merger-2 and merger-3 take over from the first two.
func (w *simCluster) drainOntoANewPair(prepare func(*role)) {
	for _, name := range []string{"merger-2", "merger-3"} {
		prepare(w.start(view.Node{Name: name, Role: view.Merger}, "").role)
	}
	w.Run(2 * time.Second)
	w.expect(nil, control.Request{Drain: new("merger-0")})
	w.expect(nil, control.Request{Drain: new("merger-1")})
	w.Run(time.Minute)
}

func TestMergersThatDoNotHearARunningGroupDoNotTakeOver(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	var pair []*role
	w.drainOntoANewPair(func(r *role) { r.unheard, pair = 1, append(pair, r) })
	if w.drained("merger-0") {
		t.Fatal("the old pair is drained")
	}
	pair[0].unheard, pair[1].unheard = 0, 0
	w.Run(15 * time.Second)
	if !w.drained("merger-0") {
		t.Error("the old pair is not drained")
	}
}

func TestAThirdLayoutTakesThePlaceOfOneWhoseMergersAreDead(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.drainOntoANewPair(func(r *role) { r.stuck = true })
	second := slices.Max(slices.Collect(maps.Keys(w.view().Layouts)))
	w.kill("merger-0")
	w.kill("merger-1")
	w.Run(10 * time.Second)
	w.expect(nil, control.Request{Drain: new("merger-2")})
	w.Run(5 * time.Second)
	if all := slices.Sorted(maps.Keys(w.view().Layouts)); len(all) != 2 || all[0] != second {
		t.Errorf("layout %d was answering, and there are %v", second, all)
	}
}

func TestALayoutIsCancelledWhenItsReasonHasGone(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	before := maps.Clone(w.view().Layouts)
	w.expect(nil, control.Request{Drain: new("merger-1")})
	w.Run(6 * time.Second)
	w.expect(nil, control.Request{Undrain: new("merger-1")})
	w.Run(2 * time.Second)
	if !reflect.DeepEqual(w.view().Layouts, before) {
		t.Fatal(w.view().Layouts)
	}
}

func TestTheOnlyPairIsNotRearrangedWhenOneMergerIsDown(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	before := maps.Clone(w.view().Layouts)
	w.kill("merger-1")
	w.Run(2 * time.Minute)
	if !reflect.DeepEqual(w.view().Layouts, before) {
		t.Fatal(w.view().Layouts)
	}
}

func TestANewLeaderDoesNotCallStationsDownThatAreAboutToCall(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.elect("coordinator-1")
	var status *api.ClusterStatus
	w.leader.Do(func(node.Now) {
		w.leader.coordinator.Handle(&control.Request{Status: true}, func(r *control.Reply) { status = r.Status })
	})
	w.Run(3 * time.Second)
	for _, n := range status.Nodes {
		if view.Role(n.Role) == view.Station && !n.Alive {
			t.Errorf("%s is called down", n.Name)
		}
	}
}

// After some seconds without a leader, nodes try only two coordinators a second.
func TestALeaderThatFollowsAnOutageCallsNoRunningNodeDown(t *testing.T) {
	known.Bug(t, "a-late-leader-calls-running-nodes-down")
	for outage := 4 * time.Second; outage < 6*time.Second; outage += 100 * time.Millisecond {
		w := bootstrappedCluster(t, 6)
		w.kill("coordinator-0")
		w.Run(outage)
		w.elect("coordinator-2")
		for _, n := range w.expect(nil, control.Request{Status: true}).Status.Nodes {
			if view.Role(n.Role) != view.Coordinator && !n.Alive {
				t.Errorf("after %v, %s is called down", outage, n.Name)
			}
		}
	}
}
