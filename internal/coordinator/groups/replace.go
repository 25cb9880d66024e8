package groups

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An operator replaces a log that has lost most of its members. They may only be cut off, and still saving readings, so it takes two steps.
// First the view says that the log is given up, and whoever has that view gives no more leases on it (platform/node/lease.go).
// Then, when the leases that were given before have run out, a new log begins. If the members are dead, that takes a second or two.

const (
	// A group may be replaced only after most of its members have been silent for this long.
	lostAfter = 10 * time.Second
	// It may also be replaced after this long without a leader: its Raft membership may need stations that the view no longer
	// lists.
	StuckAfter = 3 * lostAfter
	// A coordinator renews leases for this long after it last confirmed that it leads.
	confirmedFor = 2500 * time.Millisecond
)

// GiveUp takes the first step, and returns the group's row. Repeating the request is harmless, and shows when the row has a new epoch.
func (gm *Manager) GiveUp(now node.Now, b *state.Batch, ref control.GroupRef, earlierStopped bool) (*view.Group, *control.Failure) {
	g, exists := state.LookUp(gm.View.Groups, &b.Groups, ref.Group)
	switch {
	case !exists:
		return nil, control.ErrNotFound.WithDetail("there is no group %d", ref.Group)
	case g.Epoch < ref.Epoch:
		return nil, control.ErrConflict.WithDetail("group %d is in epoch %d, not %d", ref.Group, g.Epoch, ref.Epoch)
	case g.Epoch > ref.Epoch || g.GivenUp:
		return &g, nil
	}
	stuck := now.Mono-gm.Registry.LastLed(ref.Group) >= StuckAfter
	if holders := gm.holders(now, ref.Group, g); 2*len(holders) > len(g.Members) && !stuck {
		return nil, control.ErrConflict.WithDetail("group %d may not be lost: %v sent a heartbeat in the last %v, or this leader is too new to tell",
			ref.Group, holders, lostAfter)
	}
	if gm.Topology.PlaceNextEpoch(gm.Registry.ClusterState(now), ref.Group) == nil {
		return nil, control.ErrConflict.WithDetail("a new group needs %d healthy stations", city.GroupSize)
	}
	if !gm.mostGrantors(ref.Group, func(m *nodes.Member) bool { return m.Alive(now) }) {
		return nil, control.ErrConflict.WithDetail("group %d may still be saving readings, unless more than half of the stations %v are up: "+
			"start some of them, with empty folders if theirs are lost", ref.Group, gm.View.Grantors(ref.Group))
	}
	unfenced := gm.unfenced()
	if !earlierStopped && !gm.mostGrantors(ref.Group, func(m *nodes.Member) bool { return m.Alive(now) && !slices.Contains(unfenced, m.Station) }) {
		return nil, control.ErrConflict.WithDetail("group %d may still be saving readings, which no answer would count, if an earlier process of %s "+
			"is only cut off: make sure that none runs in its former place, and say so with --earlier-stopped", ref.Group, joinNames(unfenced))
	}
	g = gm.markGivenUp(now, b, ref.Group, g)
	return &g, nil
}

// unfenced returns the stations whose earlier processes may be running elsewhere. Those would grant leases that the present ones refuse.
func (gm *Manager) unfenced() (stations []city.StationID) {
	for _, g := range gm.View.Groups {
		stations = append(stations, g.Unfenced...)
	}
	slices.Sort(stations)
	return slices.Compact(stations)
}

func (gm *Manager) markGivenUp(now node.Now, b *state.Batch, id city.StationID, g view.Group) view.Group {
	gm.Log.Warn("giving up a log", "group", id, "epoch", g.Epoch)
	g.GivenUp = true
	g.Stopping = true
	state.Put(&b.Groups, id, g)
	gm.NoteFence(now, b)
	return g
}

// holders returns the stations that may still have a group's log. A live station that has failed to catch up ever since it
// started does not count: it is waiting for peers that are gone.
func (gm *Manager) holders(now node.Now, group city.StationID, g view.Group) (holders []string) {
	for _, m := range gm.Registry.All {
		if m.Role != view.Station {
			continue
		}
		reported := gm.Registry.Report(now, m.Station, group)
		recent := now.Mono-m.LastSeen < lostAfter && (!m.Alive(now) || now.Mono-m.AliveSince < lostAfter)
		if reported != nil && reported.Voting || recent && slices.Contains(g.Members, m.Station) {
			holders = append(holders, m.Name)
		}
	}
	return holders
}

// RenewLease returns the lease for the reply to a station's heartbeat, or nil. Every second reply has one, and so does
// each reply to a new process. None is given unless this coordinator has lately confirmed that it still leads.
func (gm *Manager) RenewLease(now node.Now, station city.StationID, h *wire.Heartbeat, confirmedAt time.Duration) *wire.Lease {
	last, leased := gm.leasedAt[station]
	if leased && h.Node == nil && now.Mono-last <= nodes.TickInterval*3/2 || now.Mono-confirmedAt > confirmedFor {
		return nil
	}
	gm.leasedAt[station] = now.Mono
	return &wire.Lease{From: wire.Stamp{Mono: h.UptimeMS, Wall: h.Clock}, Revision: gm.fence}
}

// NoteFence makes all leases from now on depend on a view that includes b.
func (gm *Manager) NoteFence(now node.Now, b *state.Batch) {
	gm.fence = b.Revision
	gm.fencedAt = now.Mono
}

// replaceGivenUpLogs takes the second step for each log that is ready for it.
func (gm *Manager) replaceGivenUpLogs(now node.Now, b *state.Batch) {
	for _, id := range slices.Sorted(maps.Keys(gm.View.Groups)) {
		g := gm.row(b, id)
		if !g.GivenUp || gm.mayBeLeased(now, id, g) {
			continue
		}
		if members := gm.Topology.PlaceNextEpoch(gm.Registry.ClusterState(now), id); members != nil {
			next := gm.nextEpoch(id, g, members, gm.firstUnusedSecond(now, id, g, members))
			next.LostAt = next.First
			gm.Log.Warn("replacing a lost group", "group", id, "epoch", next.Epoch, "members", members, "first", next.First)
			state.Put(&b.Groups, id, next)
		}
	}
}

// mayBeLeased reports whether some station may still have a lease on a log that was given up, or be able to get one.
func (gm *Manager) mayBeLeased(now node.Now, id city.StationID, g view.Group) bool {
	for _, station := range slices.Concat(g.Members, g.Leaving) {
		last := gm.Registry.Started + confirmedFor // the last term's leader may have renewed it until then
		if m := gm.Registry.ByID[station]; m != nil {
			if m.Revision >= gm.fence && m.RanFor(limits.LogLease) {
				continue // It has stopped the log, and the leases of its earlier processes are over.
			}
			last = max(last, min(gm.leasedAt[station], gm.fencedAt))
		}
		if now.Mono-last <= limits.LogLease {
			return true
		}
	}
	return !gm.mostGrantors(id, func(m *nodes.Member) bool {
		return m.Revision >= gm.fence && m.RanFor(limits.LogLease) && !slices.Contains(m.Leased, id)
	})
}

// mostGrantors reports whether test is true of so many of a group's grantors that the rest cannot give a lease.
func (gm *Manager) mostGrantors(id city.StationID, test func(*nodes.Member) bool) bool {
	grantors := gm.View.Grantors(id)
	rest := without(grantors, func(s city.StationID) bool { return test(gm.Registry.ByID[s]) })
	return 2*len(rest) < max(len(grantors), 1)
}
