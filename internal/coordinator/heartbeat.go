package coordinator

import (
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// handleHeartbeat checks a node's heartbeat, passes it to the parts that need it, and replies.
func (l *leader) handleHeartbeat(now node.Now, from string, h *wire.Heartbeat) {
	// A refused node exits. So before refusing one from an unknown cluster, the leader confirms its term: a newer leader may
	// have bootstrapped that cluster.
	if h.Cluster != "" && !l.state.bootstrapped() && now.Mono-l.confirmedAt > tickInterval*3/2 {
		l.mustConfirm = true
		return
	}
	if refusal := l.registry.refusal(from, h); refusal != "" {
		l.config.Log.Warn("refused a node", "name", from, "reason", refusal)
		l.env.Send(from, &wire.ViewUpdate{Refusal: refusal})
		return
	}
	if h.Node != nil {
		l.registry.requestJoin(now, joinRequest{*h.Node, h.Replaces})
	}
	m := l.registry.members[from]
	if m == nil {
		l.env.Send(from, &wire.ViewUpdate{Leader: l.config.Self.Name}) // prompts the node to send its description
		return
	}
	if m.listed && (h.Run != m.Run || h.Incarnation != m.Incarnation) {
		l.env.Send(from, m.describeHolder(now))
	}
	if revision := max(h.Revision, h.SavedRevision); l.state.bootstrapped() && revision < 1<<62 {
		l.nodeRevision = max(l.nodeRevision, revision)
	}
	known := l.state.knows(h.Revision)
	ready := l.recallGroups(m, h)
	if m.listed && h.Run != m.Run {
		return // heartbeats count only from the process that holds the name
	}
	l.registry.markAlive(now, m, h.Clock)
	m.uptimeMS = h.UptimeMS
	m.revision = h.Revision
	m.leased = h.Leased
	if h.Station != nil && m.Role == view.Station {
		l.registry.recordStation(now, m, h.Station)
		l.indexes.record(h.Station)
		l.successorsDue = l.successorsDue || l.groups.awaitsStop(h.Station)
		l.planner.RecordLoad(now.Mono, m.Station, h.Station)
	}
	if m.Role == view.Station {
		l.groups.noteWanted(m.Station, h.Wanted)
	}
	m.memory = h.GatewayMemory
	if h.Merger != nil {
		m.room, m.history = h.Merger.Room, h.Merger.History
		l.planner.RecordLink(now.Mono, m.Name, h.Merger.Link)
		l.layouts.recordProgress(now, m, h.Merger)
	}
	if ready && known {
		l.renewLease(now, m, h)
	}
	if ready {
		l.publisher.reply(now, m, h)
	}
}

// recallGroups deals with a node whose view has changes that the store has lost. That view is replaced, but only after the node
// has sent its groups, since the logs that they describe still exist. It reports whether the node may be sent a view.
func (l *leader) recallGroups(m *member, h *wire.Heartbeat) bool {
	lost := h.SavedRevision
	if !l.state.knows(h.Revision) {
		lost, h.Revision = h.Revision, 0
	}
	if l.state.knows(lost) || lost == m.recalled {
		return true
	}
	m.delivery.connected = false
	if h.Groups == nil {
		l.env.Send(m.Name, &wire.ViewUpdate{Leading: true, WantGroups: true})
		return false
	}
	l.config.Log.Warn("a node has a view that the store does not know", "name", m.Name, "revision", lost)
	l.groups.noteRecalled(m, h.Groups)
	m.recalled = lost
	return true
}

// renewLease lets a station go on adding to its logs, in reply to every other heartbeat. A leader that may be deposed does not.
func (l *leader) renewLease(now node.Now, m *member, h *wire.Heartbeat) {
	due := !m.delivery.connected || now.Mono-m.leasedAt > tickInterval*3/2
	if m.Role != view.Station || !due || now.Mono-l.confirmedAt > confirmedFor {
		return
	}
	lease := &wire.Lease{From: wire.Stamp{Mono: h.UptimeMS, Wall: h.Clock}, Revision: l.groups.fence}
	l.env.Send(m.Name, &wire.ViewUpdate{Leading: true, Lease: lease})
	m.leasedAt = now.Mono
	m.delivery.lastSent = now.Mono
}

// describeHolder says which process holds the member's name. One that has just been given it has had no time to report.
func (m *member) describeHolder(now node.Now) *wire.ViewUpdate {
	reply := &wire.ViewUpdate{Leading: true, Holder: new(m.Node), HolderAlive: now.Mono-max(m.lastSeen, m.namedAt) <= limits.NodeTimeout}
	if m.uptimeMS > 0 {
		reply.HolderUptimeMS = m.uptimeMS + (now.Mono - m.lastSeen).Milliseconds()
	}
	return reply
}

// announceHolder tells a process that it now holds a name that another held. What was sent to the old process, or by it,
// no longer counts.
func (l *leader) announceHolder(now node.Now, m *member, to view.Node) {
	l.config.Log.Info("a new process holds a name", "name", to.Name, "address", to.Address, "before", m.Address)
	m.delivery.connected = false
	m.station = nil
	m.namedAt = now.Mono
	m.uptimeMS = 0
	m.troubles.noteRestart()
	if to.Name != l.config.Self.Name {
		l.env.Send(to.Name, &wire.ViewUpdate{Leading: true, Holder: &to, HolderAlive: true})
	}
}
