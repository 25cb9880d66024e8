package groups

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// An operator replaces a log that has lost most of its members. They may only be cut off, and still saving readings, so it takes two steps.
// First the view says that the log is given up, and whoever has that view gives no more leases on it (leases.go).
// Then, when the leases that were given before have run out, a new log begins. If the members are dead, that takes a few seconds.
//
// If half of the grantors are out of reach, nothing can stop the old log, or show that it has stopped. Only the operator's word can then replace it.

const (
	// A group may be replaced only after most of its members have been silent for this long.
	lostAfter = 10 * time.Second
	// It may also be replaced after this long without a leader: its Raft membership may need stations that the view no longer
	// lists.
	StuckAfter = 3 * lostAfter
)

// GiveUp takes the first step, and returns the group's row. Repeating the request is harmless, and shows when the row has a new epoch.
func (gm *Manager) GiveUp(now node.Now, b *state.Batch, ref control.GroupRef, earlierStopped bool) (*view.Group, *control.Failure) {
	g, exists := state.LookUp(gm.View.Groups, &b.Groups, ref.Group)
	switch {
	case !exists:
		return nil, control.ErrNotFound.WithDetail("there is no group %d", ref.Group)
	case g.Epoch < ref.Epoch:
		return nil, control.ErrConflict.WithDetail("group %d is in epoch %d, not %d", ref.Group, g.Epoch, ref.Epoch)
	case g.Epoch > ref.Epoch || g.Forced || g.GivenUp && !earlierStopped:
		return &g, nil
	case g.Stopping && gm.wouldBeginFarAhead(now, ref.Group, g.Members):
		return nil, control.ErrConflict.WithDetail("group %d: %s", ref.Group, farAhead)
	case earlierStopped && gm.awaitsOnlyLeases(now, ref.Group, g): // The word is enough for a successor, which gives nothing up.
		if gm.doubtsEnd(now, ref.Group, g) {
			return nil, control.ErrConflict.WithDetail("group %d: %s", ref.Group, gm.describeUnlikelyEnd(now, ref.Group, g))
		}
		absent, _ := gm.hasStopped(now, ref.Group, g)
		g = vouch(g, gm.withSuccessor(now, ref.Group, g, absent))
		state.Put(&b.Groups, ref.Group, g)
		return &g, nil
	}
	stuck := g.GivenUp || now.Mono-gm.Registry.LastLed(ref.Group) >= StuckAfter
	if holders := gm.holders(now, ref.Group, g); 2*len(holders) > len(g.Members) && !stuck {
		return nil, control.ErrConflict.WithDetail("group %d may not be lost: %v sent a heartbeat in the last %v, or this leader is too new to tell",
			ref.Group, holders, lostAfter)
	}
	if gm.Topology.PlaceNextEpoch(gm.Registry.ClusterState(now), ref.Group) == nil {
		return nil, control.ErrConflict.WithDetail("a new group needs %d healthy stations: start more, with new ids", city.GroupSize)
	}
	g.Forced = !gm.canEndLeases(now, ref.Group, g)
	if g.Forced && !earlierStopped {
		return nil, control.ErrConflict.WithDetail("group %d: %s", ref.Group, gm.describeLeases(now, ref.Group, g))
	}
	if g.Forced || !g.GivenUp {
		g = gm.markGivenUp(now, b, ref.Group, g)
	}
	return &g, nil
}

func (gm *Manager) markGivenUp(now node.Now, b *state.Batch, id city.StationID, g view.Group) view.Group {
	gm.Log.Warn("giving up a log", "group", id, "epoch", g.Epoch, "forced", g.Forced)
	g.GivenUp = true
	g.Stopping = true
	state.Put(&b.Groups, id, g)
	gm.noteFence(now, b)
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

// replaceGivenUpLogs takes the second step for each log that is ready for it.
func (gm *Manager) replaceGivenUpLogs(now node.Now, b *state.Batch) {
	for _, id := range slices.Sorted(maps.Keys(gm.View.Groups)) {
		g := gm.row(b, id)
		if !g.GivenUp || gm.mayBeLeased(now, id, g) {
			continue
		}
		if members := gm.Topology.PlaceNextEpoch(gm.Registry.ClusterState(now), id); gm.mayBegin(now, id, members) {
			next := gm.afterLoss(now, id, g, members)
			gm.Log.Warn("replacing a lost group", "group", id, "epoch", next.Epoch, "members", members, "first", next.First)
			state.Put(&b.Groups, id, next)
		}
	}
}
