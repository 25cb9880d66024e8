package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A group may be replaced only after most of its members have been silent for this long.
	lostAfter = 10 * time.Second
	// It may also be replaced after this long without a leader: its Raft membership may need stations that the view no longer
	// lists.
	stuckAfter = 3 * lostAfter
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

// replace gives up a group's log at an operator's request, and starts a new epoch. Repeating the request is harmless.
func (gm *groupManager) replace(now node.Now, b *batch, ref control.GroupRef) (*view.Group, *control.Failure) {
	g, exists := lookUp(gm.view.Groups, &b.Groups, ref.Group)
	switch {
	case !exists:
		return nil, control.ErrNotFound.WithDetail("there is no group %d", ref.Group)
	case g.Epoch == ref.Epoch+1:
		return &g, nil
	case g.Epoch != ref.Epoch:
		return nil, control.ErrConflict.WithDetail("group %d is in epoch %d, not %d", ref.Group, g.Epoch, ref.Epoch)
	}
	stuck := now.Mono-max(gm.registry.leads[ref.Group].at, gm.registry.started) >= stuckAfter
	if holders := gm.holders(now, ref.Group, g); 2*len(holders) > len(g.Members) && !stuck {
		return nil, control.ErrConflict.WithDetail("group %d may not be lost: %v sent a heartbeat in the last %v, or this leader is too new to tell",
			ref.Group, holders, lostAfter)
	}
	members := gm.topology.PlaceNextEpoch(gm.registry.clusterState(now), ref.Group)
	if members == nil {
		return nil, control.ErrConflict.WithDetail("a new group needs %d healthy stations", city.GroupSize)
	}
	g = gm.nextEpoch(now, ref.Group, g, members)
	g.LostAt = g.First
	gm.log.Warn("replacing a lost group", "group", ref.Group, "epoch", g.Epoch, "members", members, "first", g.First)
	put(&b.Groups, ref.Group, g)
	return &g, nil
}

// holders returns the stations that may still have a group's log. A live station that has failed to catch up ever since it
// started does not count: it is waiting for peers that are gone.
func (gm *groupManager) holders(now node.Now, group city.StationID, g view.Group) (holders []string) {
	for _, m := range gm.registry.order {
		if m.Role != view.Station {
			continue
		}
		reported := gm.registry.progress(now, m.Station, group)
		recent := now.Mono-m.lastSeen < lostAfter && (!m.alive(now) || now.Mono-m.aliveSince < lostAfter)
		if reported != nil && reported.Voting || recent && slices.Contains(g.Members, m.Station) {
			holders = append(holders, m.Name)
		}
	}
	return holders
}

// nextEpoch returns a group's row with a new log in place of the current one.
func (gm *groupManager) nextEpoch(now node.Now, id city.StationID, g view.Group, members []city.StationID) view.Group {
	first := max(max(gm.clock.Second(now), gm.registry.newestSeal(id))+epochLead, g.First+1)
	for _, p := range g.Predecessors {
		first = max(first, p.Handover)
	}
	for _, home := range gm.view.Groups { // The old log may have returned slots from the first second of their home's epoch.
		if slices.Contains(home.Destinations, id) {
			first = max(first, home.First)
		}
	}
	next := plan.NewGroup(members, g.Epoch+1, first)
	next.Destinations = g.Destinations
	next.LostAt = g.LostAt
	next.Predecessors = g.Predecessors
	return next
}
