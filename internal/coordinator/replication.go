package coordinator

import (
	"github.com/gridline/gridline/internal/coordinator/epochs"
	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file has the steps of the leader that depend on how the city's groups replicate: package groups serves Raft, and package epochs pairs.

func (l *leader) firstGroups(present []city.StationID, first reading.Second) map[city.StationID]view.Group {
	if l.epochs == nil {
		return l.topology.Place(present, first)
	}
	groups := map[city.StationID]view.Group{}
	for id, seats := range l.topology.FirstSeats(present) {
		groups[id] = epochs.NewGroup(id, seats, first)
	}
	return groups
}

func (l *leader) admit(now node.Now, b *state.Batch) {
	if l.epochs != nil { // A process has no vote in earlier epochs, whatever its folder holds.
		l.registry.Admit(now, b, func(*state.Batch, view.Node) bool { return true })
		return
	}
	l.registry.Admit(now, b, l.groups.AdmitEmpty)
	l.groups.NoteRelocations(b)
}

func (l *leader) groupsDue() bool {
	if l.epochs != nil {
		return l.epochs.Due()
	}
	return l.groups.Due()
}

func (l *leader) decideGroups(now node.Now, b *state.Batch, informed bool) {
	if l.epochs != nil {
		return
	}
	if informed {
		l.groups.Repair(now, b)
	}
	l.groups.Decide(now, b)
}

// finishGroups is the last to change a batch.
func (l *leader) finishGroups(now node.Now, b *state.Batch, tick bool) {
	if l.epochs == nil {
		l.groups.Finish(now, b, l.clockKnown(now))
	} else if l.state.Bootstrapped() {
		l.epochs.Decide(now, b, tick)
	}
}

// A describer tells an operator what is being done about a station or a group.
type describer interface {
	DescribeStation(node.Now, *nodes.Member) string
	DescribeGroup(node.Now, city.StationID) string
}

func (l *leader) describer() describer {
	if l.epochs != nil {
		return l.epochs
	}
	return l.groups
}

// handlePairedHeartbeat is the rest of handleHeartbeat, for a known node.
func (l *leader) handlePairedHeartbeat(now node.Now, m *nodes.Member, h *wire.Heartbeat) {
	if m.Listed && (h.Run != m.Run || h.Incarnation != m.Incarnation) {
		l.env.Send(m.Name, &wire.ViewUpdate{Leading: true, Holder: new(m.Node)})
	}
	if m.Listed && h.Run != m.Run {
		return // heartbeats count only from the process that holds the name
	}
	l.registry.Record(now, m, h)
	switch {
	case m.Role == view.Station:
		l.epochs.RecordStation(m.Station, m.Run, h.Epochs)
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
		l.planner.RecordLink(now.Mono, m.Name, h.Merger.Link)
		l.layouts.recordProgress(now, m, h.Merger)
	}
	l.publisher.Reply(now, m, h, nil)
}
