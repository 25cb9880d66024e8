// Package groups decides which stations keep each group's log, and when a group needs a new log.
//
// A group goes on with the same log while most of its members do, and Repair replaces the others. It gets a new log, with a new epoch, in three cases:
//
//   - one member is dead and another has restarted (successors.go, predecessors.go);
//   - its members have lost their disks (lostlogs.go);
//   - an operator gives it up (replace.go, leases.go).
//
// In each case one rule holds. The new log begins only when no processes that may still run can add to the old one, and at a second that
// the old one cannot have used. Either so many have said that they have stopped that the rest are no majority, or every lease is over.
// What a process says holds for itself alone, and not for an earlier one with its name. Without that evidence the group waits.
package groups

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	epochLead = limits.EpochLead
	// Of two clocks that differ by no more than this, the later is taken even if nothing shows that it is right.
	tolerableSkew = 10 * time.Second
)

// A Manager decides the members and epochs of groups.
type Manager struct {
	nodes.Cluster

	stalled map[control.GroupRef]time.Duration  // since when each log has waited for one station
	settled map[control.GroupRef]time.Duration  // since when each predecessor has had nothing left to do
	wanted  map[city.StationID][]city.StationID // by group: the stations that have asked for its row

	overruns map[control.GroupRef]reading.Second // those that are not yet in the view
	losses   []wire.CommitNote                   // that witnesses have shown since the last decisions

	forkReports map[city.StationID][]view.ForkReport // by group: those that have come since the last decisions

	seals         map[city.StationID]lastSeal         // by group
	witnessed     map[control.GroupRef]reading.Second // the last seal that a witness has shown
	indexes       commitIndexes
	successorsDue bool // a log may have stopped

	leased   map[city.StationID]lastLease
	arrivals map[city.StationID]arrivals
	fence    int64 // a view at this revision shows every log that has been given up
	fencedAt time.Duration
	written  map[city.StationID]int64            // by group: the revision at which this term last wrote its row
	homes    map[city.StationID][]city.StationID // by station: the groups whose slots it may have

}

// NewManager returns the manager for one term. It is given the revision of the last change that stations see.
func NewManager(c nodes.Cluster, newest int64) *Manager {
	return &Manager{
		Cluster: c, fence: newest, fencedAt: c.Registry.Started, indexes: commitIndexes{view: c.View, highest: map[control.GroupRef]progress{}},
		wanted: map[city.StationID][]city.StationID{}, overruns: map[control.GroupRef]reading.Second{},
		forkReports: map[city.StationID][]view.ForkReport{},
		leased:      map[city.StationID]lastLease{}, written: map[city.StationID]int64{}, arrivals: map[city.StationID]arrivals{},
		seals: map[city.StationID]lastSeal{}, witnessed: map[control.GroupRef]reading.Second{},
		homes: map[city.StationID][]city.StationID{},
	}
}

// Record takes what a station's heartbeat says about logs.
func (gm *Manager) Record(now node.Now, station city.StationID, h *wire.Heartbeat) {
	gm.noteWanted(station, h.Wanted)
	if h.Station != nil {
		for i := range h.Station.Groups {
			if r := &h.Station.Groups[i]; gm.believesSeal(now, station, r) {
				gm.indexes.record(r)
				gm.noteSeal(now, station, r)
			}
		}
		gm.successorsDue = gm.successorsDue || gm.reportsStop(h.Station)
	}
}

// Due reports whether the manager has something to commit that should not wait for a tick.
func (gm *Manager) Due() bool {
	return gm.successorsDue || len(gm.indexes.newLogs) > 0
}

// Decide adds the decisions of one tick to b.
func (gm *Manager) Decide(now node.Now, b *state.Batch) {
	gm.recordOverruns(now, b)
	gm.voidForks(now, b)
	gm.voidLostSeconds(now, b)
	gm.voidDroppedLosses(b)
	gm.replaceLostLogs(now, b)
	gm.replaceGivenUpLogs(now, b)
	gm.trackVoters(now, b)
	gm.confirmGrantors(b)
	gm.stopStalledLogs(now, b)
	gm.dropPredecessors(now, b)
	gm.listHomes()
}

// Finish adds to b what follows from its other changes, and what heartbeats have made due. It must be the last to change b's groups.
func (gm *Manager) Finish(now node.Now, b *state.Batch, clockKnown bool) {
	gm.fenceStoppedLogs(now, b)
	if gm.successorsDue && clockKnown {
		gm.Clock.Update(gm.Registry.ClockSamples(now))
		gm.startSuccessors(now, b)
	}
	gm.successorsDue = false
	gm.indexes.write(now, b)
	gm.notePlannedDestinations(b)
	gm.noteChangedGrantors(b)
	gm.keepFormers(now, b)
	gm.keepJumps(now, b)
	gm.keepWatchers(b)
	for id := range b.Groups.Put {
		gm.written[id] = b.Revision
	}
}

// row returns a group's row as it will be once b is committed.
func (gm *Manager) row(b *state.Batch, id city.StationID) view.Group {
	g, _ := state.LookUp(gm.View.Groups, &b.Groups, id)
	return g
}

// Repair replaces members that are dead or draining, and rebalances the rest.
func (gm *Manager) Repair(now node.Now, b *state.Batch) {
	for _, move := range gm.Topology.Repair(gm.Registry.ClusterState(now), gm.Clock.Second(now)) {
		gm.Log.Info("changing a group", "group", move.Group, "members", move.To.Members, "reason", move.Reason)
		g := gm.row(b, move.Group)
		if len(g.Members) == 0 {
			g = move.To
		}
		g.Members, g.Leaving = move.To.Members, move.To.Leaving
		state.Put(&b.Groups, move.Group, g)
	}
}

// nextEpoch returns a group's row with a new log in place of the current one, which must no longer be able to save anything.
func (gm *Manager) nextEpoch(g view.Group, members []city.StationID, first reading.Second) view.Group {
	next := plan.NewGroup(members, max(g.Epoch+1, uint32(first-gm.View.Cluster.First)), first)
	next.Destinations, next.Departures = g.Destinations, g.Departures
	next.LostAt = g.LostAt
	next.Vouched, next.Void, next.Jumps, next.ForkReports = g.Vouched, g.Void, g.Jumps, g.ForkReports
	next.Predecessors, next.DroppedLogs, next.Unsettled = g.Predecessors, g.DroppedLogs, g.Unsettled
	return next
}

// wouldBeginFarAhead reports whether a member says that a log has used a second far beyond the clocks.
// A first second cannot be taken back, so a thief could put off the next log for good. But to pass over a true report would give two logs the same seconds.
// The log's own time is no measure, since a thief could then put each log further ahead than the last.
func (gm *Manager) wouldBeginFarAhead(now node.Now, id city.StationID, members []city.StationID) bool {
	clock, _ := gm.clockOf(now, members)
	_, reported := gm.Registry.NewestSeconds(id)
	return reported > reading.SecondOf(max(clock, gm.Clock.Millis(now)))+limits.MaxLogLead
}

// mayBegin reports whether a new log on some members can be given its first second now.
func (gm *Manager) mayBegin(now node.Now, id city.StationID, members []city.StationID) bool {
	return gm.knowsTime(now, members) && !gm.wouldBeginFarAhead(now, id, members)
}

// afterLoss returns a group's row with a new log in place of one whose members cannot say how far it got.
func (gm *Manager) afterLoss(now node.Now, id city.StationID, g view.Group, members []city.StationID) view.Group {
	next := gm.nextEpoch(g, members, max(gm.firstUnusedSecond(now, id, g, members), gm.afterLastLease(id, g)+epochLead))
	next.LostAt = next.First
	next.Jumps = g.WithJumps(gm.unsavedJumps(id, g, next.First-1)...)
	return vouch(g, next)
}

// clockOf returns a time, in Unix milliseconds, that is not behind a right clock among some stations, nor far ahead of it, if one of them is wrong.
// Too early a time would end a log before seconds that it has saved, and too late a one would stop the group until then.
//
// So one clock is not enough. Nor does the cluster's time decide between two, since it may come from the machine that has the wrong one.
func (gm *Manager) clockOf(now node.Now, stations []city.StationID) (millis int64, known bool) {
	clocks := gm.Registry.Clocks(now, stations)
	slices.Sort(clocks)
	switch {
	case len(clocks) < 2:
		return 0, false
	case len(clocks) > 2:
		return clocks[len(clocks)/2], true
	case gm.Registry.HalfAgree(now, clocks[1]):
		return clocks[1], true
	case gm.Registry.HalfAgree(now, clocks[0]):
		return clocks[0], true
	}
	return clocks[1], clocks[1]-clocks[0] <= tolerableSkew.Milliseconds()
}

// knowsTime reports whether a new log on some members can be given a first second.
func (gm *Manager) knowsTime(now node.Now, members []city.StationID) bool {
	_, known := gm.clockOf(now, members)
	return known
}

// firstUnusedSecond returns a second from which a group's logs have saved nothing, for a new one on members whose time is known.
//
// The old log's members say how far it got. But one of them may have forgotten, and another is away, so their word is not enough.
// A leader takes no readings that are far ahead of its time. That is the later of what the stations' clocks say, and what its seals do (seals.go).
func (gm *Manager) firstUnusedSecond(now node.Now, id city.StationID, g view.Group, members []city.StationID) reading.Second {
	clock, _ := gm.clockOf(now, members)
	if gm.Registry.HalfAgree(now, gm.Clock.Millis(now)) {
		clock = max(clock, gm.Clock.Millis(now))
	}
	_, used := gm.Registry.NewestSeconds(id)
	logTime := gm.logTime(now, id, g)
	if logTime < g.First { // No seal shows the time. The log's start may have been put off, and such delays must not add up.
		used, logTime = max(used, logTime), 0
	}
	first := max(max(reading.SecondOf(clock), logTime, gm.afterLastNote(id, g))+epochLead, used+epochLead, g.First+1)
	for _, p := range g.Predecessors {
		first = max(first, p.Handover)
	}
	for _, home := range gm.View.Groups { // The old log may have returned slots from the first second of their home's epoch.
		if slices.Contains(home.Destinations, id) {
			first = max(first, home.First)
		}
	}
	return first
}
