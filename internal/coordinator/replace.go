package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// An operator replaces a log that has lost most of its members. They may only be cut off, and still saving readings, so it takes two steps.
// First the view says that the log is given up, and whoever has that view gives no more leases on it (platform/node/lease.go).
// Then, when the leases that were given before have run out, a new log begins. If the members are dead, that takes a second or two.

const (
	// A group may be replaced only after most of its members have been silent for this long.
	lostAfter = 10 * time.Second
	// It may also be replaced after this long without a leader: its Raft membership may need stations that the view no longer
	// lists.
	stuckAfter = 3 * lostAfter
	// A coordinator renews leases for this long after it last confirmed that it leads.
	confirmedFor = 2500 * time.Millisecond
)

// giveUp takes the first step, and returns the group's row. Repeating the request is harmless, and shows when the row has a new epoch.
func (gm *groupManager) giveUp(now node.Now, b *batch, ref control.GroupRef) (*view.Group, *control.Failure) {
	g, exists := lookUp(gm.view.Groups, &b.Groups, ref.Group)
	switch {
	case !exists:
		return nil, control.ErrNotFound.WithDetail("there is no group %d", ref.Group)
	case g.Epoch < ref.Epoch:
		return nil, control.ErrConflict.WithDetail("group %d is in epoch %d, not %d", ref.Group, g.Epoch, ref.Epoch)
	case g.Epoch > ref.Epoch || g.GivenUp:
		return &g, nil
	}
	stuck := now.Mono-max(gm.registry.leads[ref.Group].at, gm.registry.started) >= stuckAfter
	if holders := gm.holders(now, ref.Group, g); 2*len(holders) > len(g.Members) && !stuck {
		return nil, control.ErrConflict.WithDetail("group %d may not be lost: %v sent a heartbeat in the last %v, or this leader is too new to tell",
			ref.Group, holders, lostAfter)
	}
	if gm.topology.PlaceNextEpoch(gm.registry.clusterState(now), ref.Group) == nil {
		return nil, control.ErrConflict.WithDetail("a new group needs %d healthy stations", city.GroupSize)
	}
	if !gm.mostGrantors(ref.Group, func(m *member) bool { return m.alive(now) }) {
		return nil, control.ErrConflict.WithDetail("group %d may still be saving readings, unless more than half of the stations %v are up: "+
			"start some of them, with empty folders if theirs are lost", ref.Group, gm.view.Grantors(ref.Group))
	}
	gm.log.Warn("giving up a log", "group", ref.Group, "epoch", g.Epoch)
	g.GivenUp = true
	g.Stopping = true
	put(&b.Groups, ref.Group, g)
	gm.noteFence(now, b)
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

// noteFence makes all leases from now on depend on a view that includes b.
func (gm *groupManager) noteFence(now node.Now, b *batch) {
	gm.fence = b.Revision
	gm.fencedAt = now.Mono
}

// replaceGivenUpLogs takes the second step for each log that is ready for it.
func (gm *groupManager) replaceGivenUpLogs(now node.Now, b *batch) {
	for _, id := range slices.Sorted(maps.Keys(gm.view.Groups)) {
		g := gm.row(b, id)
		if !g.GivenUp || gm.mayBeLeased(now, id, g) {
			continue
		}
		if members := gm.topology.PlaceNextEpoch(gm.registry.clusterState(now), id); members != nil {
			next := gm.nextEpoch(id, g, members, gm.firstUnusedSecond(now, id, g, members))
			next.LostAt = next.First
			gm.log.Warn("replacing a lost group", "group", id, "epoch", next.Epoch, "members", members, "first", next.First)
			put(&b.Groups, id, next)
		}
	}
}

// mayBeLeased reports whether some station may still have a lease on a log that was given up, or be able to get one.
func (gm *groupManager) mayBeLeased(now node.Now, id city.StationID, g view.Group) bool {
	for _, station := range slices.Concat(g.Members, g.Leaving) {
		last := gm.registry.started + confirmedFor // the last term's leader may have renewed it until then
		if m := gm.registry.byID[station]; m != nil {
			if m.revision >= gm.fence && m.ranFor(limits.LogLease) {
				continue // It has stopped the log, and the leases of its earlier processes are over.
			}
			last = max(last, min(m.leasedAt, gm.fencedAt))
		}
		if now.Mono-last <= limits.LogLease {
			return true
		}
	}
	return !gm.mostGrantors(id, func(m *member) bool {
		return m.revision >= gm.fence && m.ranFor(limits.LogLease) && !slices.Contains(m.leased, id)
	})
}

// mostGrantors reports whether test is true of so many of a group's grantors that the rest cannot give a lease.
func (gm *groupManager) mostGrantors(id city.StationID, test func(*member) bool) bool {
	grantors := gm.view.Grantors(id)
	rest := slices.DeleteFunc(slices.Clone(grantors), func(s city.StationID) bool { return test(gm.registry.byID[s]) })
	return 2*len(rest) < max(len(grantors), 1)
}
