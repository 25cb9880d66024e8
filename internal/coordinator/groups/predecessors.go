package groups

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A log that was stopped for a successor stays in the view until it has made the frames of
// its last seconds and no resend can need it, or until those seconds are beyond the retention.

// settledAfter is how long a predecessor must have had nothing to do. Heartbeats from different stations are not of one moment.
const settledAfter = 3 * time.Second

// dropPredecessors tells predecessors how far their frames must go, and drops those that are no longer needed.
func (gm *Manager) dropPredecessors(now node.Now, b *state.Batch) {
	settled := map[control.GroupRef]time.Duration{}
	for _, id := range slices.Sorted(maps.Keys(gm.View.Groups)) {
		g := gm.row(b, id)
		var kept []view.Group
		changed := false
		for i, p := range g.Predecessors {
			if p.Handover == 0 {
				p.Handover = gm.handover(now, id, g, p)
				changed = changed || p.Handover != 0
			}
			ref := control.GroupRef{Group: id, Epoch: p.Epoch}
			// An earlier predecessor may still need to know whether this one had begun.
			if (i == 0 || g.Predecessors[i-1].Handover != 0) && gm.hasSettled(now, id, p) && gm.partnersHaveSettled(now, id) {
				since, known := gm.settled[ref]
				if !known {
					since = now.Mono
				}
				settled[ref] = since
			}
			sealed, _ := gm.Registry.NewestSeconds(id)
			age := int(min(gm.Clock.Second(now), sealed) - max(p.End, p.Handover))
			switch since, ok := settled[ref]; {
			case ok && now.Mono-since >= settledAfter && age > gm.City.ResendHorizonS:
				gm.Log.Info("a stopped log has settled its last seconds", "group", id, "epoch", p.Epoch)
				g.DroppedLogs = gm.withDropped(now, id, g.DroppedLogs, p)
			case age > max(gm.City.RetentionS, gm.City.ResendHorizonS):
				gm.Log.Info("the seconds of a stopped log are beyond the retention", "group", id, "epoch", p.Epoch)
				g.Unsettled = withUnsettled(g.Unsettled, p)
				g.DroppedLogs = gm.withDropped(now, id, g.DroppedLogs, p)
			case gm.isLost(now, id, g, p):
				gm.Log.Error("saved readings are lost with a stopped log", "group", id, "epoch", p.Epoch)
				g.LostAt = max(g.LostAt, p.End)
				g.Unsettled = withUnsettled(g.Unsettled, p)
			default:
				kept = append(kept, p)
			}
		}
		if changed || len(kept) < len(g.Predecessors) {
			g.Predecessors = kept
			state.Put(&b.Groups, id, g)
		}
	}
	gm.settled = settled
}

func withUnsettled(logs []view.VouchedLog, p view.Group) []view.VouchedLog {
	const kept = 4
	return append(slices.Clone(logs[max(0, len(logs)+1-kept):]), p.Ended())
}

// handover returns the second from which a later log than p owns the group's cells, or 0 if that is not yet known.
func (gm *Manager) handover(now node.Now, id city.StationID, g, p view.Group) reading.Second {
	next, kept := g.Successor(p)
	if !kept {
		return p.End // The next log is lost, and may have owned them from its start.
	}
	for _, r := range gm.Registry.Reports(now, id, next) {
		switch {
		case r.Begun != 0 && next.End == 0:
			return r.Begun
		case r.Begun != 0:
			return min(r.Begun, next.Handover)
		case r.Closed:
			return next.Handover
		}
	}
	return 0
}

func (gm *Manager) hasSettled(now node.Now, id city.StationID, p view.Group) bool {
	leaderHas := slices.ContainsFunc(gm.Registry.Reports(now, id, p), func(r *wire.GroupLoad) bool { return r.Leading && r.Settled })
	return leaderHas && gm.Registry.MostReport(now, id, p, func(r *wire.GroupLoad) bool { return r.Settled })
}

// partnersHaveSettled reports whether the groups that may have exchanged slots with a group have no more to offer it.
func (gm *Manager) partnersHaveSettled(now node.Now, id city.StationID) bool {
	for other, g := range gm.View.Groups {
		if !slices.Contains(g.Destinations, id) && !slices.Contains(gm.View.Groups[id].Destinations, other) {
			continue
		}
		if _, leader := gm.Registry.GroupLeader(now, other); leader == nil || leader.Offering {
			return false
		}
		if slices.ContainsFunc(g.Predecessors, func(p view.Group) bool { return !gm.hasSettled(now, other, p) }) {
			return false
		}
	}
	return true
}

// notePlannedDestinations lists the destinations of the transfers in b in the rows of their cells' homes.
// They are written together, so no station knows of a transfer whose destination is not listed.
//
// A group's own claim to slots counts for nothing, since its leader may have been stolen. If the store has lost a transfer, the
// destination comes back from any node's view (recalled.go). And a leader whose view lacks the transfer gives the slots back unasked.
func (gm *Manager) notePlannedDestinations(b *state.Batch) {
	for _, cell := range slices.Sorted(maps.Keys(b.Plan.Put)) {
		for _, t := range b.Plan.Put[cell].Transfers {
			gm.noteDestination(b, cell, t.To)
		}
	}
}

func (gm *Manager) noteDestination(b *state.Batch, cell grid.Cell, to city.StationID) {
	home := gm.City.Home(cell)
	if g := gm.row(b, home); home != to && len(g.Members) > 0 && !slices.Contains(g.Destinations, to) {
		g.Destinations = append(slices.Clone(g.Destinations), to)
		state.Put(&b.Groups, home, g)
	}
}
