package coordinator

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (w *simCluster) expectAlarm() {
	w.Helper()
	var err error
	w.leader.Do(func(now node.Now) { err = w.leader.coordinator.Ready(now) })
	if err == nil || !strings.Contains(err.Error(), "has gone back") {
		w.Fatalf("the leader says: %v", err)
	}
	commits, updates := w.store.Commits, w.hosts["merger-0"].updates
	if reply := w.leader.ask(control.Request{PutQueries: testQueries("later", 1)}); reply != nil {
		w.Fatalf("a query gets %+v", reply)
	}
	w.Run(10 * time.Second)
	if w.store.Commits != commits || w.hosts["merger-0"].updates != updates {
		w.Fatal("the leader goes on")
	}
}

func TestAStoreThatHasGoneBackStopsEveryLeaderUntilItIsPutRight(t *testing.T) {
	for _, overtakes := range []bool{false, true} {
		w := bootstrappedCluster(t, 6)
		backup := maps.Clone(w.store.Rows)
		w.put(testQuery("lost"))
		w.Run(time.Second)
		right := w.store.Rows
		w.store.Rows = backup
		heal := w.cut(sim.Around("gateway-0", "merger-0", "merger-1"))
		w.elect("coordinator-1")
		if overtakes {
			for _, q := range testQueries("new", 30) {
				w.put(q)
			}
		}
		heal()
		w.Run(10 * time.Second)
		w.expectAlarm()
		if _, kept := w.hosts["gateway-0"].role.seen.Queries["lost"]; !kept {
			t.Error("the gateway has lost its query")
		}

		for _, name := range []string{"gateway-0", "merger-0", "merger-1"} { // and with them all who knew
			w.kill(name)
		}
		w.elect("coordinator-2")
		restarted := w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "")
		w.expectAlarm()

		w.store.Rows = right
		w.elect("coordinator-0")
		w.Run(10 * time.Second)
		if restarted.role.seen == nil || restarted.role.seen.Queries["lost"] == nil {
			t.Error("a gateway does not get the query from the right store")
		}
	}
}

// Only the gateway has seen the lost change, and it is slow to find the leader.
func TestAStoreThatHasGoneBackMakesNoRevisionBeforeTheWitnessesHaveCalled(t *testing.T) {
	for _, leaders := range [][]string{{"coordinator-1"}, {"coordinator-1", "coordinator-2"}} {
		w := bootstrappedCluster(t, 6)
		restartOn := func(rows map[string][]byte) {
			w.store.Rows = rows
			for _, name := range []string{"coordinator-0", "coordinator-1", "coordinator-2"} {
				w.kill(name)
				w.startCoordinator(name, w.city)
			}
		}
		backup := maps.Clone(w.store.Rows)
		healMergers := w.cut(sim.Around("merger-0", "merger-1"))
		w.put(testQuery("lost"))
		w.Run(time.Second)
		right := w.store.Rows
		restartOn(backup)
		healMergers()
		healGateway := w.cut(sim.Around("gateway-0"))
		for _, name := range leaders {
			w.elect(name)
			w.Run(time.Second)
		}
		healGateway()
		w.Run(5 * time.Second)
		w.expectAlarm()

		restartOn(right)
		w.elect("coordinator-0")
		w.Run(10 * time.Second)
		w.put(testQuery("later"))
		w.Run(time.Second)
		if w.hosts["merger-0"].role.seen.Queries["lost"] == nil {
			t.Error("a merger does not get the query from the right store")
		}
	}
}

func TestALeaderThatIsOnlyDeposedRaisesNoAlarm(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	deposed := w.leader
	deposed.Pause()
	w.elect("coordinator-1", deposed.Name)
	w.put(testQuery("a"))
	holder := w.view().Nodes["gateway-0"]
	deposed.Resume()
	deposed.Do(func(now node.Now) {
		deposed.coordinator.Receive(now, holder.Name, &wire.Heartbeat{Run: holder.Run, Incarnation: holder.Incarnation, Revision: w.view().Revision})
	})
	w.Run(5 * time.Second)
	w.elect(deposed.Name)
	w.put(testQuery("b"))
}

func (h *host) hasBlamedAStation() bool {
	return strings.Contains(h.warnings.String(), "ignoring a station")
}

func TestALeaderThatIsOnlyDeposedBlamesNoStation(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	deposed := w.leader
	deposed.Pause()
	w.elect("coordinator-1", deposed.Name)
	w.put(testQuery("a"))
	holder := w.view().Nodes["station-0"]
	deposed.Resume()
	deposed.Do(func(now node.Now) {
		for range 2 {
			deposed.coordinator.Receive(now, holder.Name, &wire.Heartbeat{Run: holder.Run, Incarnation: holder.Incarnation, Revision: w.view().Revision})
		}
	})
	w.Run(5 * time.Second)
	if deposed.hasBlamedAStation() {
		t.Errorf("it says: %s", &deposed.warnings)
	}
}

func TestAStationsRevisionRaisesNoAlarm(t *testing.T) {
	w, _ := stolenStation(t, 5)
	before := w.view().Revision
	w.forge(5, wire.Heartbeat{Revision: 1<<62 - 1})
	w.put(testQuery("a"))
	if w.view().Revision > before+10 {
		t.Errorf("the revision has gone from %d to %d", before, w.view().Revision)
	}
}

func TestAStoreThatHasGoneBackIsNoticedAfterARestartOfTheWholeCentre(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	backup := maps.Clone(w.store.Rows)
	w.put(testQuery("lost"))
	w.Run(time.Second)
	w.store.Rows = backup
	for _, name := range []string{"gateway-0", "merger-0", "merger-1"} {
		w.kill(name)
	}
	w.elect("coordinator-1")
	gateway := w.restartOnItsFolder("gateway-0")
	w.Run(10 * time.Second)
	if gateway.role.seen != nil && gateway.role.seen.Queries["lost"] == nil {
		t.Error("the cluster goes on without a query that it has acknowledged")
	}
	w.expectAlarm()
}

func (w *simCluster) restartOnItsFolder(name string) *host {
	w.kill(name)
	before := w.hosts[name]
	before.disk.PowerLoss()
	return w.start(before.role.self, before.role.seen.Cluster.ID)
}

func TestALateWitnessShowsAnOldStoreThatHasUsedItsRevisionAgain(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	backup := maps.Clone(w.store.Rows)
	w.kill("merger-0")
	w.kill("merger-1")
	w.put(testQuery("lost"))
	w.Run(time.Second)
	w.kill("gateway-0")
	w.store.Rows = backup
	w.elect("coordinator-1")
	for _, q := range testQueries("new", 30) {
		w.put(q)
	}
	w.elect("coordinator-2")
	gateway := w.restartOnItsFolder("gateway-0")
	w.Run(5 * time.Second)
	if gateway.role.seen != nil {
		t.Error("the gateway serves")
	}
	w.expectAlarm()
}

// restartCoordinatorsBesideANewGateway has the coordinators start on some rows, while all the witnesses that they list stay down.
func (w *simCluster) restartCoordinatorsBesideANewGateway(rows map[string][]byte) (gateway *host) {
	for _, name := range []string{"gateway-0", "merger-0", "merger-1"} {
		w.kill(name)
	}
	w.store.Rows = rows
	for _, name := range coordinatorNames {
		w.kill(name)
		w.startCoordinator(name, w.city)
	}
	w.elect("coordinator-1")
	gateway = w.start(view.Node{Name: "gateway-1", Role: view.Gateway}, "")
	w.Run(30 * time.Second)
	return gateway
}

func TestTheStatusNamesTheWitnessesThatCouldShowAnOldStoreAndTheFirstToReturnDoes(t *testing.T) {
	t.Parallel()
	w := bootstrappedCluster(t, 6)
	backup := maps.Clone(w.store.Rows)
	w.put(testQuery("lost"))
	w.Run(time.Second)
	w.restartCoordinatorsBesideANewGateway(backup)
	var named []string
	for _, n := range w.expect(nil, control.Request{Status: true}).Status.Nodes {
		if strings.Contains(n.Repair, "old copies") {
			named = append(named, n.Name)
		}
	}
	slices.Sort(named)
	if !slices.Equal(named, []string{"gateway-0", "merger-0", "merger-1"}) {
		t.Errorf("the status names %v", named)
	}
	w.restartOnItsFolder("gateway-0")
	w.Run(5 * time.Second)
	w.expectAlarm()
}

// All that run here have the same disks as in the last test, and hear the same.
func TestTheRightStoreIsServedWhileItsWitnessesAreDown(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	if w.restartCoordinatorsBesideANewGateway(w.store.Rows).role.seen == nil {
		t.Error("a gateway does not start")
	}
}

func TestAWitnessThatIsLateOrDamagedRaisesNoAlarmAgainstTheRightStore(t *testing.T) {
	for _, terms := range []int{1, 10, 70} {
		w := bootstrappedCluster(t, 3)
		w.kill("gateway-0")
		w.kill("merger-0")
		w.hosts["merger-0"].disk.FlipBit()
		for i, q := range testQueries("q", terms) {
			w.term.Tear(1)
			w.leader.ask(control.Request{PutQueries: testQueries("torn", 1)})
			w.elect(coordinatorNames[i%3])
			w.put(q)
		}
		gateway, merger := w.restartOnItsFolder("gateway-0"), w.restartOnItsFolder("merger-0")
		w.Run(5 * time.Second)
		if gateway.role.seen == nil || merger.role.seen == nil {
			t.Errorf("after %d terms, a node does not start", terms)
		}
	}
}

// The whole centre is put back from a snapshot, so only the stations' disks know of the lost change.
func TestMostStationsShowAnOldStoreAndFewerCountAsAbsent(t *testing.T) {
	for _, stations := range []int{3, 4} {
		w := bootstrappedCluster(t, 6)
		backup := maps.Clone(w.store.Rows)
		for _, name := range []string{"gateway-0", "merger-0", "merger-1"} {
			w.kill(name)
		}
		w.expect(nil, control.Request{Drain: new("station-5")})
		w.Run(30 * time.Second)
		for _, s := range w.city.Stations {
			w.kill(s.ID.Name())
		}
		w.store.Rows = backup
		w.elect("coordinator-1")
		for _, s := range w.city.Stations[:stations] {
			w.restartOnItsFolder(s.ID.Name())
		}
		w.Run(10 * time.Second)
		if w.hosts["station-0"].role.seen != nil {
			t.Errorf("one of %d stations starts under the old store", stations)
		}
		if stations == 4 {
			w.expectAlarm()
		} else {
			w.expect(nil, control.Request{Status: true})
			if !w.leader.hasBlamedAStation() {
				t.Error("the leader does not say that it ignores them")
			}
		}
	}
}

// The whole centre is put back from a snapshot, and only two of six stations run.
func TestAnOldStoreIsNotServedWhileTheStationsThatCallKnowBetter(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	backup := maps.Clone(w.store.Rows)
	for _, name := range []string{"gateway-0", "merger-0", "merger-1"} {
		w.kill(name)
	}
	w.expect(nil, control.Request{Drain: new("station-5")})
	w.Run(30 * time.Second)
	for _, s := range w.city.Stations[2:] {
		w.kill(s.ID.Name())
	}
	right := w.store.Rows
	restartOn := func(rows map[string][]byte) {
		w.store.Rows = rows
		w.kill("coordinator-1")
		w.startCoordinator("coordinator-1", w.city)
		w.elect("coordinator-1")
	}
	restartOn(backup)
	gateway := w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "")
	w.Run(20 * time.Second)
	if gateway.role.seen != nil {
		t.Error("a gateway starts under the old store")
	}
	w.expect(control.ErrUnavailable, control.Request{PutQueries: testQueries("later", 1)})

	restartOn(right)
	w.Run(20 * time.Second)
	if gateway.role.seen == nil {
		t.Error("the gateway does not start under the right store")
	}
}
