package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Nodes and gateways' calls that cannot reach the leader keep trying the other coordinators, which turn them away and tell the
// leader. From those reports the leader can tell a partition from an outage, although some nodes still reach it.

// strayFor is how long such a report counts. It outlasts a node's attempt to reach a leader that does not answer.
const strayFor = 2*limits.CoordinatorTimeout + time.Second

// strays records, for the nodes and for the calls that other coordinators have turned away, until when each report counts.
type strays struct {
	nodes map[string]time.Duration
	calls time.Duration

	called   bool // a call has reached the leader itself since it last advanced
	calledAt time.Duration
}

// note takes the report in a coordinator's heartbeat. A call that was turned away normally goes on to reach the leader before
// that report does. So the report counts only if no call has lately come.
func (s *strays) note(now node.Now, registry *nodes.Registry, turned wire.TurnedAway) {
	for _, name := range turned.Nodes {
		if registry.ByName[name] != nil {
			s.nodes[name] = now.Mono + strayFor
		}
	}
	if turned.Calls && now.Mono-s.calledAt > 2*limits.HeartbeatInterval {
		s.calls = now.Mono + strayFor
	}
}

func (s *strays) advance(now node.Now) {
	if s.called {
		s.called, s.calledAt, s.calls = false, now.Mono, 0
	}
}

// CutOff reports whether this coordinator leads but is unreachable: for all calls, or for most of the nodes of some role that are looking for it.
func (c *Coordinator) CutOff(now node.Now) bool {
	l := c.leader
	if l == nil {
		return false
	}
	// If no other coordinator is heard, there are no reports, and any silent node may be looking for the leader.
	peers := slices.DeleteFunc(slices.Clone(l.registry.Central), func(m *nodes.Member) bool {
		return m.Role != view.Coordinator || m.Name == c.config.Self.Name
	})
	untold := len(peers) > 0 && !slices.ContainsFunc(peers, func(m *nodes.Member) bool { return m.Alive(now) })
	missed := map[view.Role]int{} // by role: the nodes that miss the leader, minus the nodes that it hears
	for _, m := range l.registry.All {
		switch {
		case m.Alive(now):
			missed[m.Role]--
		case untold || now.Mono < l.strays.nodes[m.Name]:
			missed[m.Role]++
		}
	}
	return now.Mono < l.strays.calls || max(missed[view.Station], missed[view.Merger], missed[view.Gateway]) > 0
}

// turnAway tells a node who leads, and notes the node for this coordinator's next report to the leader.
func (c *Coordinator) turnAway(name string) {
	c.env.Send(name, &wire.ViewUpdate{Leader: c.following, Coordinators: c.config.addresses(), Replaced: c.config.isReplaced()})
	if c.following != "" && !slices.Contains(c.turnedAway.Nodes, name) {
		c.turnedAway.Nodes = append(c.turnedAway.Nodes, name)
	}
}
