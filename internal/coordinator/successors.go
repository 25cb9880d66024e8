package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A log can be held up by one absent station, most often because another member has restarted and may have forgotten what
// the two of them saved. The leader then asks the members to stop the log, and once they have, starts a successor on the
// stations that are running. The old log is kept (predecessors.go). The members' side is in station/replica/stop.go.

// A log is stopped when it has waited this long for one station. That allows for stations that start together.
// One that sends heartbeats is given longer, since it is probably about to answer.
const (
	stalledAfter        = 2 * time.Second
	stalledAfterIfAlive = 4 * time.Second
)

// stopStalledLogs asks the members of each log that is held up to stop it.
func (gm *groupManager) stopStalledLogs(now node.Now, b *batch) {
	if now.Mono > gm.registry.quietFrom {
		gm.stalled = nil
		return
	}
	stalled := map[control.GroupRef]time.Duration{}
	for _, id := range slices.Sorted(maps.Keys(gm.view.Groups)) {
		g := gm.row(b, id)
		reports := gm.registry.reports(now, id, g)
		switch {
		case g.Stopping:
		case slices.ContainsFunc(reports, func(r *wire.GroupLoad) bool { return r.Stopped }): // The store was restored from a backup.
			g.Stopping = true
			put(&b.Groups, id, g)
		default:
			absent, ok := gm.awaitsOne(now, id, g)
			if !ok || !gm.canStopWithout(now, id, g, absent) {
				continue
			}
			ref := control.GroupRef{Group: id, Epoch: g.Epoch}
			since, known := gm.stalled[ref]
			if !known {
				since = now.Mono
			}
			stalled[ref] = since
			if now.Mono-since >= gm.stallLimit(now, g, absent)-tickInterval/2 {
				gm.log.Warn("stopping a log that waits for one station", "group", id, "epoch", g.Epoch, "station", absent)
				g.Stopping = true
				put(&b.Groups, id, g)
			}
		}
	}
	gm.stalled = stalled
}

// awaitsStop reports whether a station's heartbeat may be the news that a successor waits for.
func (gm *groupManager) awaitsStop(load *wire.StationLoad) bool {
	return slices.ContainsFunc(load.Groups, func(r wire.GroupLoad) bool {
		g := gm.view.Groups[r.Group]
		return g.Stopping && g.Epoch == r.Epoch && r.Stopped && len(r.Awaited) <= 1
	})
}

// stallLimit grows with each successor that was stopped before it had a leader, since the stations may only be slow.
func (gm *groupManager) stallLimit(now node.Now, g view.Group, absent city.StationID) time.Duration {
	limit := stalledAfter
	if m := gm.registry.byID[absent]; m != nil && m.reported && now.Mono-m.lastSeen < stalledAfter {
		limit = stalledAfterIfAlive
	}
	for _, p := range slices.Backward(g.Predecessors) {
		if !p.Bootstrapping {
			break
		}
		limit += stalledAfter
	}
	return limit
}

// startSuccessors gives a new log to each group whose log has stopped.
func (gm *groupManager) startSuccessors(now node.Now, b *batch) {
	for _, id := range slices.Sorted(maps.Keys(gm.view.Groups)) {
		if g := gm.row(b, id); g.Stopping && !g.GivenUp {
			if absent, ok := gm.hasStopped(now, id, g); ok {
				put(&b.Groups, id, gm.successor(now, id, g, absent))
			}
		}
	}
}

// awaitsOne returns the one station for which a member of a log without a leader waits.
func (gm *groupManager) awaitsOne(now node.Now, id city.StationID, g view.Group) (absent city.StationID, ok bool) {
	if _, leader := gm.registry.groupLeader(now, id); leader != nil {
		return 0, false
	}
	// A station that is leaving may still be a voter, and the only one that has restarted.
	for _, station := range slices.Concat(g.Members, g.Leaving) {
		if r := gm.registry.progressIn(now, station, id, g.Epoch); r != nil && len(r.Awaited) == 1 {
			return r.Awaited[0], true
		}
	}
	return 0, false
}

// canStopWithout reports whether the other members can promise for their stations. An unfenced one cannot: its earlier
// process and the absent station may be cut off together, and would be a majority.
func (gm *groupManager) canStopWithout(now node.Now, id city.StationID, g view.Group, absent city.StationID) bool {
	return !slices.ContainsFunc(slices.Concat(g.Members, g.Unfenced), func(s city.StationID) bool {
		return s != absent && (gm.registry.progressIn(now, s, id, g.Epoch) == nil || slices.Contains(g.Unfenced, s))
	})
}

// hasStopped reports whether a log can commit nothing more, and which station, if any, has not been heard to stop.
//
// It goes by what one member has heard from the others, since a heartbeat may be from a process that has since restarted and
// forgotten. A member that has not heard from some station is preferred, because the successor needs founders that reach each other.
func (gm *groupManager) hasStopped(now node.Now, id city.StationID, g view.Group) (absent []city.StationID, ok bool) {
	othersSayStopped := func(absent city.StationID) bool { // The member may have heard a process that is not registered.
		return !slices.ContainsFunc(g.Members, func(s city.StationID) bool {
			r := gm.registry.progress(now, s, id)
			return s != absent && (r == nil || !r.Stopped)
		})
	}
	for _, r := range gm.registry.reports(now, id, g) {
		switch {
		case !r.Stopped:
		case len(r.Awaited) == 1 && gm.canStopWithout(now, id, g, r.Awaited[0]) && othersSayStopped(r.Awaited[0]):
			return r.Awaited, true
		case len(r.Awaited) == 0:
			ok = true
		}
	}
	return nil, ok
}

func (gm *groupManager) successor(now node.Now, id city.StationID, g view.Group, absent []city.StationID) view.Group {
	old := view.Group{
		Members: g.Members, InitialMembers: g.InitialMembers, Absent: g.Absent, Leaving: g.Leaving,
		Epoch: g.Epoch, First: g.First, End: gm.firstUnusedSecond(now, id, g, g.Members), Committed: g.Committed, Bootstrapping: g.Bootstrapping,
	}
	for _, r := range gm.registry.reports(now, id, g) {
		old.Committed = max(old.Committed, r.Committed)
		if r.End != 0 { // A member was told the end before, in a commit that the store has lost.
			old.End = r.End
		}
	}
	next := gm.nextEpoch(id, g, g.Members, old.End)
	next.Absent = absent
	next.Predecessors = append(slices.Clone(g.Predecessors), old)
	gm.log.Warn("starting a successor log", "group", id, "epoch", next.Epoch, "first", next.First, "without", absent)
	return next
}

// noteRelocations marks the stations in b that were started at another address or on another machine.
// Two processes cannot listen at one address on one machine, so after any other start the earlier process has ended.
func (gm *groupManager) noteRelocations(b *batch) {
	for _, name := range slices.Sorted(maps.Keys(b.Nodes.Put)) {
		n := b.Nodes.Put[name]
		old, listed := gm.view.Nodes[name]
		if n.Role != view.Station || !listed || n.Address == old.Address && n.Machine == old.Machine {
			continue
		}
		for id := range gm.view.Groups {
			if g := gm.row(b, id); mayVote(g, n.Station) && !slices.Contains(g.Unfenced, n.Station) {
				g.Unfenced = append(slices.Clone(g.Unfenced), n.Station)
				put(&b.Groups, id, g)
			}
		}
	}
}

func mayVote(g view.Group, s city.StationID) bool {
	return slices.Contains(g.Members, s) || slices.Contains(g.Leaving, s)
}

// trackVoters takes stations off the lists of those that are leaving or unfenced, once heartbeats show that they no longer are.
func (gm *groupManager) trackVoters(now node.Now, b *batch) {
	for id := range gm.view.Groups {
		g := gm.row(b, id)
		before := len(g.Leaving) + len(g.Unfenced)
		if before == 0 {
			continue
		}
		_, leader := gm.registry.groupLeader(now, id)
		if leader != nil && !slices.ContainsFunc(g.Members, func(s city.StationID) bool { return !slices.Contains(leader.Involved, s) }) {
			g.Leaving = slices.DeleteFunc(slices.Clone(g.Leaving), func(s city.StationID) bool { return !slices.Contains(leader.Involved, s) })
		}
		g.Unfenced = slices.DeleteFunc(slices.Clone(g.Unfenced), func(s city.StationID) bool {
			_, registering := b.Nodes.Put[s.Name()] // Its last heartbeat is then from the earlier process.
			r := gm.registry.progress(now, s, id)
			return !mayVote(g, s) || !registering && r != nil && r.Voting
		})
		if len(g.Leaving)+len(g.Unfenced) < before {
			put(&b.Groups, id, g)
		}
	}
}
