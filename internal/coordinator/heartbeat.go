package coordinator

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/catalog"
	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// handleHeartbeat checks a node's heartbeat, passes it to the parts that need it, and replies.
func (l *leader) handleHeartbeat(now node.Now, from string, h *wire.Heartbeat) {
	if l.alarm.raised() {
		return
	}
	// The node is ignored and not refused, which would stop it: the coordinators' own folders may yet be put back.
	if h.Cluster != "" && !l.state.Bootstrapped() {
		l.metAnotherCluster = true
		return
	}
	l.metAnotherCluster = l.metAnotherCluster || h.Cluster != "" && h.Cluster != l.state.View.Cluster.ID
	if refusal := cmp.Or(l.registry.Refusal(from, h), l.memoryRefusal(from, h)); refusal != "" {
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
	if l.knowsBetter(now, m, h) {
		return
	}
	l.firstCluster = l.firstCluster || h.FirstCluster && m.Role == view.Coordinator
	keepToRole(&l.state.View, m, h)
	if h.WantsTime {
		l.env.Send(from, l.timeFor(now, m))
	}
	// The view lists another process under this name, or the sender has not heard that it is the one listed.
	if m.Listed && (h.Run != m.Run || h.Incarnation != m.Incarnation) {
		l.env.Send(from, &wire.ViewUpdate{Leading: true, Holder: new(m.Node)})
	}
	if m.Listed && h.Run != m.Run {
		return // heartbeats count only from the process that holds the name
	}
	l.registry.Record(now, m, h)
	l.takeReport(now, m, h)
	l.publisher.Reply(now, m, h)
}

// memoryRefusal returns why a coordinator that has just started has too little memory for the queries, or "". It would otherwise
// find that out only when it has to take over.
func (l *leader) memoryRefusal(from string, h *wire.Heartbeat) string {
	if err := catalog.CheckFit(l.state.Queries, h.CoordinatorMemory); err != nil && h.Run != l.state.View.Nodes[from].Run {
		return err.Error()
	}
	return ""
}

// takeReport passes on the part of a heartbeat that depends on its sender's role.
func (l *leader) takeReport(now node.Now, m *nodes.Member, h *wire.Heartbeat) {
	switch {
	case m.Role == view.Station:
		l.epochs.RecordStation(now, m.Station, m.Run, h.Revision, h.Epochs)
		l.epochs.Upgrade.Record(m.Station, h.OldLogs)
		l.renewLeases(now, h.Renewals)
		if h.Station != nil {
			l.planner.RecordLoad(now.Mono, m.Station, h.Station)
		}
		if grant := l.epochs.Grant(now, m.Station); grant != nil {
			l.env.Send(m.Name, grant)
		}
	case m.Role == view.Coordinator:
		l.strays.note(now, l.registry, h.TurnedAway)
	case h.Merger != nil:
		l.epochs.RecordMerger(m.Name, h.Merger.Seals)
		l.epochs.RecordDisproofs(h.Merger.Disproofs)
		l.planner.RecordLink(now.Mono, m.Name, h.Merger.Link)
		l.layouts.recordProgress(now, m, h.Merger)
	}
}

// timeFor returns the reply to a node that asks for the time: that of the centre's clocks, and for a merger the stations' time
// too, and whether their disks have room to spare.
func (l *leader) timeFor(now node.Now, m *nodes.Member) *wire.CentreTime {
	reply := &wire.CentreTime{Millis: l.registry.CentreTime(now)}
	if m.Role == view.Merger {
		if millis, known := l.catalog.StationTime(now); known {
			reply.Stations = millis
		}
		reply.SpareRoom = !slices.ContainsFunc(l.registry.Present(now, view.Station), func(s *nodes.Member) bool {
			return s.Load != nil && !s.Load.Starting && !s.Load.SpareRoom
		})
	}
	return reply
}

// announceHolder tells a process that it now holds a name that another held. What was sent to the old process, or by it,
// no longer counts.
func (l *leader) announceHolder(m *nodes.Member, to view.Node) {
	l.config.Log.Info("a new process holds a name", "name", to.Name, "address", to.Address, "before", m.Address)
	l.publisher.Disconnect(m.Name)
	m.NoteNewHolder()
	if to.Name != l.config.Self.Name {
		l.env.Send(to.Name, &wire.ViewUpdate{Leading: true, Holder: &to})
	}
}
