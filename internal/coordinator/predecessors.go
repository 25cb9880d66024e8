package coordinator

import (
	"maps"
	"slices"
	"time"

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
func (gm *groupManager) dropPredecessors(now node.Now, b *batch) {
	settled := map[control.GroupRef]time.Duration{}
	for _, id := range slices.Sorted(maps.Keys(gm.view.Groups)) {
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
			sealed, _ := gm.registry.newestSeconds(id)
			age := int(min(gm.clock.Second(now), sealed) - max(p.End, p.Handover))
			switch since, ok := settled[ref]; {
			case ok && now.Mono-since >= settledAfter && age > gm.city.ResendHorizonS:
				gm.log.Info("a stopped log has settled its last seconds", "group", id, "epoch", p.Epoch)
			case age > max(gm.city.RetentionS, gm.city.ResendHorizonS):
				gm.log.Info("the seconds of a stopped log are beyond the retention", "group", id, "epoch", p.Epoch)
			case gm.registry.mostReport(now, id, p, func(r *wire.GroupLoad) bool { return r.Lost }):
				gm.log.Error("saved readings are lost with a stopped log", "group", id, "epoch", p.Epoch)
				g.LostAt = max(g.LostAt, p.End)
			default:
				kept = append(kept, p)
			}
		}
		if changed || len(kept) < len(g.Predecessors) {
			g.Predecessors = kept
			put(&b.Groups, id, g)
		}
	}
	gm.settled = settled
}

// handover returns the second from which a later log than p owns the group's cells, or 0 if that is not yet known.
func (gm *groupManager) handover(now node.Now, id city.StationID, g, p view.Group) reading.Second {
	next, kept := g.Successor(p)
	if !kept {
		return p.End // The next log is lost, and may have owned them from its start.
	}
	for _, r := range gm.registry.reports(now, id, next) {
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

func (gm *groupManager) hasSettled(now node.Now, id city.StationID, p view.Group) bool {
	leaderHas := slices.ContainsFunc(gm.registry.reports(now, id, p), func(r *wire.GroupLoad) bool { return r.Leading && r.Settled })
	return leaderHas && gm.registry.mostReport(now, id, p, func(r *wire.GroupLoad) bool { return r.Settled })
}

// partnersHaveSettled reports whether the groups that may have exchanged slots with a group have no more to offer it.
func (gm *groupManager) partnersHaveSettled(now node.Now, id city.StationID) bool {
	for other, g := range gm.view.Groups {
		if !slices.Contains(g.Destinations, id) && !slices.Contains(gm.view.Groups[id].Destinations, other) {
			continue
		}
		if _, leader := gm.registry.groupLeader(now, other); leader == nil || leader.Offering {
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
func (gm *groupManager) notePlannedDestinations(b *batch) {
	for _, cell := range slices.Sorted(maps.Keys(b.Plan.Put)) {
		for _, t := range b.Plan.Put[cell].Transfers {
			gm.noteDestination(b, cell, t.To)
		}
	}
}

// noteReportedDestinations does the same for the slots that leaders say they own, in case the store was restored from a backup.
func (gm *groupManager) noteReportedDestinations(now node.Now, b *batch) {
	for _, id := range slices.Sorted(maps.Keys(gm.view.Groups)) {
		if _, leader := gm.registry.groupLeader(now, id); leader != nil {
			for _, c := range leader.Cells {
				if int(c.Cell) < gm.city.Grid.Cells() {
					gm.noteDestination(b, c.Cell, id)
				}
			}
		}
	}
}

func (gm *groupManager) noteDestination(b *batch, cell grid.Cell, to city.StationID) {
	home := gm.city.Home(cell)
	if g := gm.row(b, home); home != to && len(g.Members) > 0 && !slices.Contains(g.Destinations, to) {
		g.Destinations = append(slices.Clone(g.Destinations), to)
		put(&b.Groups, home, g)
	}
}
