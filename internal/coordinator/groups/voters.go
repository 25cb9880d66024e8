package groups

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// Before a log can be stopped, the leader must know every process that may vote in it. The members are not always all of them.
// A former member may still be in the log's actual membership (Leaving), and a station that was started
// somewhere else may have an earlier process that is still running (Unfenced). This file keeps those two lists.

// NoteRelocations marks the stations in b that were started at another address or on another machine.
// Two processes cannot listen at one address on one machine, so after any other start the earlier process has ended.
func (gm *Manager) NoteRelocations(b *state.Batch) {
	for _, name := range slices.Sorted(maps.Keys(b.Nodes.Put)) {
		n := b.Nodes.Put[name]
		old, listed := gm.View.Nodes[name]
		if n.Role != view.Station || !listed || n.Address == old.Address && n.Machine == old.Machine {
			continue
		}
		for id := range gm.View.Groups {
			if g := gm.row(b, id); g.MayVote(n.Station) && !slices.Contains(g.Unfenced, n.Station) {
				g.Unfenced = append(slices.Clone(g.Unfenced), n.Station)
				state.Put(&b.Groups, id, g)
			}
		}
	}
}

// trackVoters takes stations off the lists of those that are leaving or unfenced, once heartbeats show that they no longer are.
func (gm *Manager) trackVoters(now node.Now, b *state.Batch) {
	for id := range gm.View.Groups {
		g := gm.row(b, id)
		before := len(g.Leaving) + len(g.Unfenced)
		if before == 0 {
			continue
		}
		_, leader := gm.Registry.GroupLeader(now, id)
		if leader != nil && !slices.ContainsFunc(g.Members, func(s city.StationID) bool { return !slices.Contains(leader.Involved, s) }) {
			g.Leaving = slices.DeleteFunc(slices.Clone(g.Leaving), func(s city.StationID) bool { return !slices.Contains(leader.Involved, s) })
		}
		g.Unfenced = slices.DeleteFunc(slices.Clone(g.Unfenced), func(s city.StationID) bool {
			_, registering := b.Nodes.Put[s.Name()] // Its last heartbeat is then from the earlier process.
			r := gm.Registry.Report(now, s, id)
			return !g.MayVote(s) || !registering && r != nil && r.Voting
		})
		if len(g.Leaving)+len(g.Unfenced) < before {
			state.Put(&b.Groups, id, g)
		}
	}
}
