package groups

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// Before a log can be stopped, the leader must know every process that may vote in it. The members are not always all of them.
// A former member may still be in the log's actual membership (Leaving), and a station that was started
// somewhere else may have an earlier process that is still running (Unfenced). So may one whose machine seems to have
// booted again, since that may be a copy (Rebooted). This file keeps those lists.

// moved reports whether a node's new row adds a station, or puts it in another place. A zero row removes it, which counts too.
func (gm *Manager) moved(name string, n view.Node) bool {
	listed := gm.View.Nodes[name]
	return (n.Role == view.Station || listed.Role == view.Station) && (n.Role != listed.Role || n.Place() != listed.Place())
}

// NoteRelocations marks the members that b admits in another place, and the members and grantors that it admits after a boot.
func (gm *Manager) NoteRelocations(b *state.Batch) {
	for _, name := range slices.Sorted(maps.Keys(b.Nodes.Put)) {
		n := b.Nodes.Put[name]
		moved := gm.moved(name, n)
		if !moved && (n.Role != view.Station || !n.MayRunBeside(gm.View.Nodes[name])) {
			continue
		}
		for id := range gm.View.Groups {
			if g := gm.row(b, id); g.MayVote(n.Station) {
				if moved {
					g.Unfenced = with(g.Unfenced, n.Station)
					if n.HasLeftSiteOf(gm.View.Nodes[name]) {
						g.Moved = with(g.Moved, n.Station)
					}
				} else {
					g.Rebooted = with(g.Rebooted, n.Station)
				}
				state.Put(&b.Groups, id, g)
			} else if !moved && slices.Contains(gm.View.SampleFor(id), n.Station) {
				g.RebootedGrantors = with(g.RebootedGrantors, n.Station)
				state.Put(&b.Groups, id, g)
			}
		}
	}
}

// AdmitEmpty decides whether a process with an empty folder may take a name now.
//
// Two such members in new places would be a majority that knows nothing of the log, while their earlier processes may be
// another that still adds to it. So the second waits until the first has voted, or until the log is given up.
func (gm *Manager) AdmitEmpty(b *state.Batch, n view.Node) bool {
	if !gm.moved(n.Name, n) {
		return true
	}
	rows := map[city.StationID]view.Group{}
	for id := range gm.View.Groups {
		if g := gm.row(b, id); g.MayVote(n.Station) && !g.GivenUp {
			if g.Emptied = with(g.Emptied, n.Station); len(g.Emptied) > 1 {
				return false
			}
			rows[id] = g
		}
	}
	for id, g := range rows {
		state.Put(&b.Groups, id, g)
	}
	return true
}

// trackVoters takes stations off the lists of those that are leaving, unfenced or rebooted, once heartbeats show that they no longer are.
func (gm *Manager) trackVoters(now node.Now, b *state.Batch) {
	for id := range gm.View.Groups {
		g := gm.row(b, id)
		before := len(g.Leaving) + len(g.Unfenced) + len(g.Rebooted)
		if before == 0 {
			continue
		}
		// A leader that has missed a heartbeat may have reported before the members changed, and then changed back.
		station, leader := gm.Registry.GroupLeader(now, id)
		current := leader != nil && now.Mono-gm.Registry.ByID[station].LastSeen <= limits.MaxHeartbeatInterval
		if current && !slices.ContainsFunc(g.Members, func(s city.StationID) bool { return !slices.Contains(leader.Involved, s) }) {
			g.Leaving = slices.DeleteFunc(slices.Clone(g.Leaving), func(s city.StationID) bool { return !slices.Contains(leader.Involved, s) })
		}
		fenced := func(s city.StationID) bool {
			_, registering := b.Nodes.Put[s.Name()] // Its last heartbeat is then from the earlier process.
			r := gm.Registry.Report(now, s, id)
			return !g.MayVote(s) || !registering && r != nil && r.Voting
		}
		g.Unfenced = slices.DeleteFunc(slices.Clone(g.Unfenced), fenced)
		g.Rebooted = without(g.Rebooted, fenced)
		if len(g.Leaving)+len(g.Unfenced)+len(g.Rebooted) < before {
			settled := func(s city.StationID) bool { return !slices.Contains(g.Unfenced, s) }
			g.Emptied, g.Moved = without(g.Emptied, settled), without(g.Moved, settled)
			state.Put(&b.Groups, id, g)
		}
	}
}
