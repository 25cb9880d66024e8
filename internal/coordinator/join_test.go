package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// heartbeatFrom hands the leader a heartbeat from a process that the simulation does not run.
func (w *simCluster) heartbeatFrom(n view.Node, replaces int64) {
	w.leader.Do(func(now node.Now) {
		w.leader.coordinator.Receive(now, n.Name, &wire.Heartbeat{Node: &n, Run: n.Run, Incarnation: n.Incarnation, Replaces: replaces, Clock: now.Wall})
	})
	w.Run(time.Second)
}

func TestAProcessStopsWhenAnotherIsGivenItsName(t *testing.T) {
	for _, name := range []string{"station-2", "merger-1", "gateway-0", "coordinator-2"} {
		w := bootstrappedCluster(t, 4)
		old := w.view().Nodes[name]
		successor := view.Node{Name: name, Role: old.Role, Station: old.Station, Address: "elsewhere", Run: 99}
		w.hosts[name].Pause()
		w.heartbeatFrom(successor, old.Incarnation)
		w.elect("coordinator-1")
		w.hosts[name].Resume()
		w.Run(5 * time.Second)
		if failure := fmt.Sprint(w.hosts[name].failure); !strings.Contains(failure, "superseded") || w.view().Nodes[name].Run != 99 {
			t.Errorf("%s is %+v, and the old process says %s", name, w.view().Nodes[name], failure)
		}
	}
}

func TestASupersededCoordinatorThatIsElectedDoesNotLead(t *testing.T) {
	w := bootstrappedCluster(t, 4)
	old := w.hosts["coordinator-1"]
	w.cut(func(from, to string) bool { return to == old.Name })
	w.heartbeatFrom(view.Node{Name: old.Name, Role: view.Coordinator, Run: 99}, w.view().Nodes[old.Name].Incarnation)
	w.elect(old.Name)
	if old.failure == nil || old.coordinator.leader != nil {
		t.Fatal("it leads")
	}
}

func TestNoHeartbeatOfAnEarlierProcessTakesTheNameBack(t *testing.T) {
	w := bootstrappedCluster(t, 4)
	first := w.view().Nodes["merger-0"]
	restarted := w.start(view.Node{Name: "merger-0", Role: view.Merger}, "")
	w.Run(2 * time.Second)
	holder := w.view().Nodes["merger-0"]

	neverAdmitted := view.Node{Name: "merger-0", Role: view.Merger, Run: 99}
	w.heartbeatFrom(first, 0)
	w.heartbeatFrom(neverAdmitted, 0)
	w.heartbeatFrom(neverAdmitted, first.Incarnation)
	if holder.Incarnation <= first.Incarnation || w.view().Nodes["merger-0"] != holder || restarted.failure != nil || restarted.role.seen == nil {
		t.Fatalf("%+v became %+v and then %+v: %v", first, holder, w.view().Nodes["merger-0"], restarted.failure)
	}
}

func TestAForgottenProcessCannotDisplaceOneThatJoinedSince(t *testing.T) {
	w := bootstrappedCluster(t, 4)
	first := w.view().Nodes["gateway-0"]
	w.kill("gateway-0")
	w.Run(5 * time.Second)
	w.expect(nil, control.Request{Forget: new("gateway-0")})
	second := w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "")
	w.Run(2 * time.Second)
	w.heartbeatFrom(first, 0)
	if w.view().Nodes["gateway-0"].Run == first.Run || second.failure != nil {
		t.Fatal(w.view().Nodes["gateway-0"], second.failure)
	}
}
