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
	if revision := max(h.Revision, h.SavedRevision); revision > l.state.view.Revision && l.state.bootstrapped() && revision < 1<<62 {
		l.nodeRevision = max(l.nodeRevision, revision)
	}
	if m.listed && h.Run != m.Run {
		return // heartbeats count only from the process that holds the name
	}
	l.registry.markAlive(now, m, h.Clock)
	m.uptimeMS = h.UptimeMS
	if h.Station != nil && m.Role == view.Station {
		l.registry.recordStation(now, m, h.Station)
		l.indexes.record(h.Station)
		l.successorsDue = l.successorsDue || l.groups.awaitsStop(h.Station)
		l.planner.RecordLoad(now.Mono, m.Station, h.Station)
	}
	if m.Role == view.Station {
		l.groups.noteWanted(m.Station, h.Wanted)
	}
	if h.Merger != nil {
		m.room, m.history = h.Merger.Room, h.Merger.History
		l.planner.RecordLink(now.Mono, m.Name, h.Merger.Link)
		l.layouts.recordProgress(now, m, h.Merger)
	}
	l.publisher.reply(now, m, h)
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
