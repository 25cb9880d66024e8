package coordinator

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const nextVersion = version.First + 1

var nextProgram = version.Range{Oldest: version.First, Newest: nextVersion}

func (w *simCluster) restartWith(program version.Range, names ...string) {
	w.versions = program
	for _, name := range names {
		w.kill(name)
		if n := w.view().Nodes[name]; n.Role == view.Coordinator {
			w.startCoordinator(name, w.city)
			if leader := w.leader.coordinator.config.Self.Name; name != leader {
				w.hosts[name].Do(func(now node.Now) { w.hosts[name].coordinator.Follow(now, leader) })
			}
		} else {
			w.start(view.Node{Name: name, Role: n.Role, Station: n.Station}, w.view().Cluster.ID)
		}
	}
}

// upgradedBut returns a cluster in which all nodes but one run the next program.
func upgradedBut(t *testing.T, old string) *simCluster {
	w := bootstrappedCluster(t, 6)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(w.view().Nodes)), func(name string) bool { return name == old })
	slices.Reverse(names) // The leader's view is needed until the last.
	leader := w.leader.coordinator.config.Self.Name
	w.restartWith(nextProgram, append(slices.DeleteFunc(names, func(name string) bool { return name == leader }), leader)...)
	w.elect(leader)
	w.Run(5 * time.Second)
	return w
}

func TestAnUpgradeIsFinalizedOnlyOnceEveryNodeKnowsTheVersion(t *testing.T) {
	for _, old := range []string{"station-3", "merger-1", "gateway-0", "coordinator-2"} {
		w := upgradedBut(t, old)
		for range 2 {
			if reply := w.expect(control.ErrConflict, control.Request{Finalize: nextVersion}); !strings.HasSuffix(reply.Failure.Error(), "first: "+old) {
				t.Errorf("it is refused with %q, while only %s is old", reply.Failure, old)
			}
			w.kill(old) // A node that is down counts too.
			w.Run(10 * time.Second)
		}
		w.restartWith(nextProgram, old)
		w.Run(5 * time.Second)
		w.expect(control.ErrConflict, control.Request{Finalize: nextVersion + 1})
		w.expect(nil, control.Request{Finalize: nextVersion})
		w.expect(nil, control.Request{Finalize: version.First})
		w.Run(3 * time.Second)
		for name, h := range w.hosts {
			if h.attached != nil && h.attached.View().Cluster.Version != nextVersion {
				t.Errorf("%s has version %d", name, h.attached.View().Cluster.Version)
			}
		}
	}
}

func TestAnOldProgramStopsAfterAnUpgradeIsFinalizedAndDoesNotTakeItsName(t *testing.T) {
	for _, name := range []string{"station-3", "merger-1", "coordinator-2"} {
		w := upgradedBut(t, "")
		w.expect(nil, control.Request{Finalize: nextVersion})
		listed := w.view().Nodes[name]
		w.restartWith(version.Range{}, name)
		w.Run(5 * time.Second)
		if err := w.hosts[name].failure; err == nil || !strings.Contains(err.Error(), "run the newer program") || w.view().Nodes[name].Run != listed.Run {
			t.Errorf("%s stops with %v, and is listed as %+v", name, err, w.view().Nodes[name])
		}
	}
}
