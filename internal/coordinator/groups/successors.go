package groups

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A member that restarts may have lost entries, so it takes no part in Raft until it has compared its log with both others.
// If one of those is dead, the group cannot save anything. The leader then gives it a new log, the successor, for the later seconds:
//
//  1. A member reports that it waits for exactly one station. If that lasts, the leader marks the log as Stopping.
//  2. The other two members leave Raft, and report that they have. The absent one can commit nothing alone.
//  3. The leader starts the successor on those two, from a second that the old log cannot have used.
//
// If one of those two has rebooted, its earlier process may still run beside the absent one. The third step then waits for their lease to end.
//
// The old log is kept as a predecessor, until the absent station returns to settle its last seconds (predecessors.go).
// The members' side is in station/replica/stop.go.

// A log is stopped when it has waited this long for one station. That allows for stations that start together.
// One that sends heartbeats is given longer, since it is probably about to answer.
const (
	stalledAfter        = 2 * time.Second
	stalledAfterIfAlive = 4 * time.Second
)

// stopStalledLogs takes the first step for each log that has waited long enough.
func (gm *Manager) stopStalledLogs(now node.Now, b *state.Batch) {
	stalledBefore := gm.stalled
	gm.stalled = map[control.GroupRef]time.Duration{}
	if !gm.Registry.AnyLogInTrouble(now) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(gm.View.Groups)) {
		g := gm.row(b, id)
		if g.Stopping {
			continue
		}
		// A member that has stopped unasked was asked in a commit that the store has lost.
		g.Stopping = slices.ContainsFunc(gm.Registry.Reports(now, id, g), func(r *wire.GroupLoad) bool { return r.Stopped })
		if absent, ok := gm.awaitsOne(now, id, g); !g.Stopping && ok && gm.canStopWithout(now, id, g, absent) {
			ref := control.GroupRef{Group: id, Epoch: g.Epoch}
			gm.stalled[ref] = cmp.Or(stalledBefore[ref], now.Mono)
			if now.Mono-gm.stalled[ref] >= gm.patience(now, g, absent)-nodes.TickInterval/2 {
				gm.Log.Warn("stopping a log that waits for one station", "group", id, "epoch", g.Epoch, "station", absent)
				g.Stopping = true
			}
		}
		if g.Stopping {
			state.Put(&b.Groups, id, g)
		}
	}
}

// awaitsOne returns the station that a log without a working leader is waiting for, if some member names exactly one.
func (gm *Manager) awaitsOne(now node.Now, id city.StationID, g view.Group) (absent city.StationID, ok bool) {
	// A leader that has missed a heartbeat may be the absent station, so the wait is timed from then.
	leader, report := gm.Registry.GroupLeader(now, id)
	if report != nil && len(report.Awaited) == 0 && now.Mono-gm.Registry.ByID[leader].LastSeen <= nodes.TickInterval*3/2 {
		return 0, false
	}
	// A station that is leaving may still be a voter, and the only one that has restarted.
	for _, station := range slices.Concat(g.Members, g.Leaving) {
		if r := gm.Registry.ReportIn(now, station, id, g.Epoch); r != nil && len(r.Awaited) == 1 {
			return r.Awaited[0], true
		}
	}
	return 0, false
}

// canStopWithout reports whether stopping the members other than the absent one is sure to stop the log. They must all be running.
// And none may have an earlier process that still runs elsewhere, since that and the absent station would be a majority.
func (gm *Manager) canStopWithout(now node.Now, id city.StationID, g view.Group, absent city.StationID) bool {
	for _, s := range slices.Concat(g.Members, g.Unfenced) {
		if s != absent && (gm.Registry.ReportIn(now, s, id, g.Epoch) == nil || slices.Contains(g.Unfenced, s)) {
			return false
		}
	}
	return true
}

// patience is how long a log may wait for a station. It grows with each successor
// that was itself stopped before it had a leader, since the stations may only be slow.
func (gm *Manager) patience(now node.Now, g view.Group, absent city.StationID) time.Duration {
	limit := stalledAfter
	if m := gm.Registry.ByID[absent]; m != nil && m.Alive(now) && now.Mono-m.LastSeen < stalledAfter {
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

// reportsStop says whether a station's heartbeat may complete the second step, so that the third need not wait for a tick.
func (gm *Manager) reportsStop(load *wire.StationLoad) bool {
	return slices.ContainsFunc(load.Groups, func(r wire.GroupLoad) bool {
		g := gm.View.Groups[r.Group]
		return g.Stopping && g.Epoch == r.Epoch && r.Stopped && len(r.Awaited) <= 1
	})
}

// startSuccessors takes the third step for each log that has stopped.
func (gm *Manager) startSuccessors(now node.Now, b *state.Batch) {
	for _, id := range slices.Sorted(maps.Keys(gm.View.Groups)) {
		if g := gm.row(b, id); g.Stopping && !g.GivenUp && gm.mayBegin(now, id, g.Members) && !gm.doubtsEnd(now, id, g) {
			if absent, stopped := gm.hasStopped(now, id, g); stopped && (!mayGoOnBeside(g, absent) || !gm.mayBeLeased(now, id, g)) {
				state.Put(&b.Groups, id, gm.withSuccessor(now, id, g, absent))
			}
		}
	}
}

// doubtsEnd reports whether one member alone says that it was told an end among the log's recorded seconds, or far ahead. A thief could so
// have all later history disputed, or put off the next log for good. But to pass over a true end could give a log two successors, so the group waits.
func (gm *Manager) doubtsEnd(now node.Now, id city.StationID, g view.Group) bool {
	return len(gm.withUnlikelyEnds(now, id, g)) > 0
}

// withUnlikelyEnds returns the members that say so.
func (gm *Manager) withUnlikelyEnds(now node.Now, id city.StationID, g view.Group) []city.StationID {
	return without(g.Members, func(s city.StationID) bool {
		r := gm.Registry.ReportIn(now, s, id, g.Epoch)
		if r == nil || r.End == 0 || gm.Registry.MostReport(now, id, g, func(other *wire.GroupLoad) bool { return other.End == r.End }) {
			return true
		}
		return gm.firstUnrecorded(g) <= r.End && r.End <= gm.firstUnusedSecond(now, id, g, g.Members)+maxLoneLead
	})
}

// mayGoOnBeside reports whether the earlier processes of rebooted members can be a majority with the absent station.
// If none is absent, the members have all compared their logs, as after any power cut.
func mayGoOnBeside(g view.Group, absent []city.StationID) bool {
	return len(absent) > 0 && len(with(g.Rebooted, absent...)) > 1
}

// awaitsOnlyLeases reports whether a log would have its successor by now if no member had rebooted.
func (gm *Manager) awaitsOnlyLeases(now node.Now, id city.StationID, g view.Group) bool {
	absent, stopped := gm.hasStopped(now, id, g)
	return g.Stopping && !g.GivenUp && stopped && mayGoOnBeside(g, absent) && gm.knowsTime(now, g.Members)
}

// hasStopped reports whether a log can commit nothing more, and which station, if any, the successor must begin without.
//
// Two heartbeats that each say "stopped" prove nothing, because the first sender may have restarted and forgotten
// before the second stopped. So one member must say that it has stopped and has heard the same from the others, or from all but one.
// A report that lacks one station is preferred to one that lacks none, since the successor's first voters must reach each other.
func (gm *Manager) hasStopped(now node.Now, id city.StationID, g view.Group) (absent []city.StationID, stopped bool) {
	for _, r := range gm.Registry.Reports(now, id, g) {
		if r.Stopped && len(r.Awaited) == 1 && gm.canStopWithout(now, id, g, r.Awaited[0]) && gm.othersReportStop(now, id, g, r.Awaited[0]) {
			return r.Awaited, true
		}
		stopped = stopped || r.Stopped && len(r.Awaited) == 0
	}
	return nil, stopped && !gm.mayBeTwoCopies(now, id, g)
}

// mayBeTwoCopies reports whether two members in new places may have originals that have not stopped (station/replica/moved.go).
func (gm *Manager) mayBeTwoCopies(now node.Now, id city.StationID, g view.Group) bool {
	return len(without(g.Unfenced, func(s city.StationID) bool {
		r := gm.Registry.ReportIn(now, s, id, g.Epoch)
		return r != nil && !r.Moved && !slices.Contains(g.Emptied, s)
	})) > 1
}

// othersReportStop checks a member's word against the heartbeats of all but the absent station. It may have heard a process that no longer holds its name.
func (gm *Manager) othersReportStop(now node.Now, id city.StationID, g view.Group, absent city.StationID) bool {
	for _, s := range g.Members {
		if r := gm.Registry.Report(now, s, id); s != absent && (r == nil || !r.Stopped) {
			return false
		}
	}
	return true
}

// withSuccessor returns the group's row with a new log, and the stopped one as its newest predecessor.
func (gm *Manager) withSuccessor(now node.Now, id city.StationID, g view.Group, absent []city.StationID) view.Group {
	old := view.Group{
		Members: g.Members, InitialMembers: g.InitialMembers, Absent: g.Absent, Leaving: g.Leaving,
		Epoch: g.Epoch, First: g.First, End: gm.firstUnusedSecond(now, id, g, g.Members), Committed: g.Committed, Bootstrapping: g.Bootstrapping,
		NoDestinations: len(g.Destinations) == 0,
	}
	for _, r := range gm.Registry.Reports(now, id, g) {
		old.Committed = max(old.Committed, r.Committed)
		if r.End != 0 { // A member was told the end before, in a commit that the store has lost.
			old.End = r.End
		}
	}
	next := gm.nextEpoch(g, g.Members, old.End)
	next.Absent = absent
	next.Predecessors = append(slices.Clone(g.Predecessors), old)
	gm.Log.Warn("starting a successor log", "group", id, "epoch", next.Epoch, "first", next.First, "without", absent)
	return next
}
