package coordinator

import (
	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// handleHeartbeat checks a node's heartbeat, passes it to the parts that need it, and replies.
func (l *leader) handleHeartbeat(now node.Now, from string, h *wire.Heartbeat) {
	// A refused node exits. So before refusing one from an unknown cluster, the leader confirms its term: a newer leader may
	// have bootstrapped that cluster.
	if h.Cluster != "" && !l.state.Bootstrapped() && now.Mono-l.confirmed.Mono > nodes.TickInterval*3/2 {
		l.mustConfirm = true
		return
	}
	l.metAnotherCluster = l.metAnotherCluster || h.Cluster != "" && h.Cluster != l.state.View.Cluster.ID
	if refusal := l.registry.Refusal(from, h); refusal != "" {
		if l.state.View.Nodes[from].Banned {
			l.publisher.Disconnect(from)
		}
		l.config.Log.Warn("refused a node", "name", from, "reason", refusal)
		l.env.Send(from, &wire.ViewUpdate{Refusal: refusal})
		return
	}
	if h.Node != nil {
		l.registry.RequestJoin(now, h)
	}
	m := l.registry.ByName[from]
	if m == nil {
		l.env.Send(from, &wire.ViewUpdate{Leader: l.config.Self.Name}) // prompts the node to send its description
		return
	}
	keepToRole(&l.state.View, m, h)
	if l.epochs != nil {
		l.handlePairedHeartbeat(now, m, h)
		return
	}
	if m.Listed && h.Run != m.Run && l.groups.NoteSuperseded(now, m, h) {
		l.groups.NoteOverruns(m.Station, h)
		return
	}
	// The view lists another process under this name, or the sender has not heard that it is the one listed.
	if m.Listed && (h.Run != m.Run || h.Incarnation != m.Incarnation) {
		l.env.Send(from, m.DescribeHolder(now))
	}
	if revision := max(h.Revision, h.SavedRevision); l.state.Bootstrapped() && revision < 1<<62 {
		l.nodeRevision = max(l.nodeRevision, l.claims.believe(m, revision, l.state.View.Revision))
	}
	known := l.state.Knows(h.Revision)
	ready := l.recallGroups(now, m, h)
	l.gatewayRecalled = l.gatewayRecalled || ready && m.Role == view.Gateway
	if m.Role == view.Station {
		l.groups.NoteOverruns(m.Station, h)
	}
	if m.Listed && h.Run != m.Run {
		if h.Waiting && ready && m.Role == view.Gateway {
			l.publisher.SendOnce(now, m, h.Revision)
		}
		return // heartbeats count only from the process that holds the name
	}
	l.registry.Record(now, m, h)
	if m.Role == view.Station || m.Role == view.Merger {
		l.groups.NoteLosses(l.config.Notary, m.Name, h.Losses)
		l.groups.NoteLastSeals(now, l.config.Notary, m.Role, h.LastSeals)
	}
	if m.Role == view.Station {
		l.groups.Record(now, m.Station, h)
		l.groups.NoteDroppedForks(now, m.Station, h.Forks)
		if h.Station != nil {
			l.planner.RecordLoad(now.Mono, m.Station, h.Station)
		}
	}
	if m.Role == view.Coordinator {
		l.strays.note(now, l.registry, h.TurnedAway)
	}
	if h.Merger != nil {
		l.planner.RecordLink(now.Mono, m.Name, h.Merger.Link)
		l.layouts.recordProgress(now, m, h.Merger)
	}
	if !ready || m.Role == view.Station && l.groups.KnowsBetter(m.Station) {
		return
	}
	var lease *wire.Lease
	if m.Role == view.Station {
		l.groups.NoteHeard(m.Station)
		if known && !l.mustConfirm { // Rows that nodes have sent back may not be in the store yet.
			lease = l.groups.RenewLease(now, m.Station, h, l.confirmed)
		}
	}
	l.publisher.Reply(now, m, h, lease)
}

// recallGroups handles a node whose view has changes that etcd has lost, as after a restore from an old copy. That view will be
// replaced. But it may be the only record of a group's newest log, so the node is first asked for its rows about groups.
// A gateway adds its nodes, queries and records.
// It reports whether the node may be sent a view yet.
func (l *leader) recallGroups(now node.Now, m *nodes.Member, h *wire.Heartbeat) bool {
	lost := h.SavedRevision
	if !l.state.Knows(h.Revision) {
		lost, h.Revision = h.Revision, 0
	}
	if l.state.Knows(lost) || l.groups.HasRecalled(m.Name, lost) {
		return true
	}
	l.publisher.Disconnect(m.Name)
	if h.Groups == nil {
		l.env.Send(m.Name, &wire.ViewUpdate{Leading: true, WantGroups: true})
		return false
	}
	if !l.claims.mayRecall(now, m) {
		return false
	}
	l.config.Log.Warn("a node has a view that the store does not know", "name", m.Name, "revision", lost)
	l.groups.NoteRecalledDestinations(h.Groups, l.provesDestinations)
	l.groups.NoteRecalled(now, m, lost, h.Groups, rowProofs{l})
	if m.Role == view.Gateway && h.Catalog != nil && (l.lostView == nil || h.Catalog.Revision > l.lostView.Revision) {
		l.lostView = h.Catalog
	}
	return true
}

// directory replies to a station's lookup. It calls none forgotten until the gateways have had their chance to show that one came back.
func (l *leader) directory(now node.Now, groups []city.StationID) view.Directory {
	if !l.gatewayRecalled || now.Mono-l.registry.Started <= limits.NodeTimeout || l.lostView != nil || l.salvaging && l.committing {
		return l.state.View.LookUpAll(groups)
	}
	return l.state.Directory(groups)
}

// announceHolder tells a process that it now holds a name that another held. What was sent to the old process, or by it,
// no longer counts.
func (l *leader) announceHolder(now node.Now, m *nodes.Member, to view.Node) {
	l.config.Log.Info("a new process holds a name", "name", to.Name, "address", to.Address, "before", m.Address)
	l.publisher.Disconnect(m.Name)
	m.NoteNewHolder(now)
	if to.Name != l.config.Self.Name {
		l.env.Send(to.Name, &wire.ViewUpdate{Leading: true, Holder: &to, HolderAlive: true})
	}
}
