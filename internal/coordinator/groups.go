package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A new epoch starts this many seconds in the future, after any second for which the old one can have acknowledged a
	// reading. A leader takes readings up to two seconds ahead, and a further second allows for clocks that differ.
	epochLead = 4
)

// A groupManager decides the members and epochs of groups.
type groupManager struct {
	clusterInfo
	stalled map[control.GroupRef]time.Duration  // since when each log has waited for one station
	settled map[control.GroupRef]time.Duration  // since when each predecessor has had nothing left to do
	wanted  map[city.StationID][]city.StationID // by group: the stations that have asked for its row

	recalled []map[city.StationID]view.Group // the rows of nodes' views that the store does not know
	fence    int64                           // a view at this revision shows every log that has been given up
	fencedAt time.Duration
}

// row returns a group's row as it will be once b is committed.
func (gm *groupManager) row(b *batch, id city.StationID) view.Group {
	g, _ := lookUp(gm.view.Groups, &b.Groups, id)
	return g
}

// repair replaces members that are dead or draining, and rebalances the rest.
func (gm *groupManager) repair(now node.Now, b *batch) {
	for _, move := range gm.topology.Repair(gm.registry.clusterState(now), gm.clock.Second(now)) {
		gm.log.Info("changing a group", "group", move.Group, "members", move.To.Members, "reason", move.Reason)
		g := gm.row(b, move.Group)
		if len(g.Members) == 0 {
			g = move.To
		}
		g.Members, g.Leaving = move.To.Members, move.To.Leaving
		put(&b.Groups, move.Group, g)
	}
}

// nextEpoch returns a group's row with a new log in place of the current one, which must no longer be able to save anything.
func (gm *groupManager) nextEpoch(id city.StationID, g view.Group, members []city.StationID, first reading.Second) view.Group {
	next := plan.NewGroup(members, max(g.Epoch+1, uint32(first-gm.view.Cluster.First)), first)
	next.Destinations = g.Destinations
	next.LostAt = g.LostAt
	next.Predecessors = g.Predecessors
	return next
}

// firstUnusedSecond returns a second from which a group's logs have saved nothing, for a new one on some members.
//
// The old log's members say how far it got. But one of them may have forgotten, and another is away, so their word is not enough.
// The stations' clocks bound the rest, since a leader takes no readings that are far ahead of those.
func (gm *groupManager) firstUnusedSecond(now node.Now, id city.StationID, g view.Group, members []city.StationID) reading.Second {
	clock := gm.registry.clockOf(now, members, gm.clock.Millis(now))
	if gm.registry.stationsKeepTime(now) {
		clock = max(clock, gm.clock.Millis(now))
	}
	_, used := gm.registry.newestSeconds(id)
	first := max(max(reading.SecondOf(clock), used)+epochLead, g.First+1)
	for _, p := range g.Predecessors {
		first = max(first, p.Handover)
	}
	for _, home := range gm.view.Groups { // The old log may have returned slots from the first second of their home's epoch.
		if slices.Contains(home.Destinations, id) {
			first = max(first, home.First)
		}
	}
	return first
}
