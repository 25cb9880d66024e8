package node

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An operator can replace a log whose members are only cut off. If they went on, they would acknowledge readings that the new log's
// frames lack. So a leader adds to its log only while it has a lease, and the new log begins when no lease can hold any more.
//
// The leading coordinator renews leases in its replies to heartbeats. Readings must be saved without the coordinators too, so a lease can
// also come from half of the group's grantors: about nine stations, spread over the city. Before a new log begins, more
// than half of them must have the view that gives up the old one, after which they refuse. See coordinator/groups/replace.go.

// leases are those that a station holds, and those that it has granted.
type leases struct {
	offered    *wire.Lease // by a coordinator, for a view that the station does not have yet
	fromLeader wire.Stamp
	fromPeers  map[city.StationID]*peerLease // by group

	granted map[city.StationID]time.Duration // when it last granted one, by group
}

// A peerLease is what a group's grantors have said of one of its logs.
type peerLease struct {
	epoch  uint32
	askAt  time.Duration
	grants map[string]wire.Stamp
}

// age is the time since a stamp by whichever clock says more, because a monotonic clock stands still while its machine is suspended.
func age(now Now, s wire.Stamp) time.Duration {
	mono, wall := now.Mono.Milliseconds()-s.Mono, now.Wall-s.Wall
	if mono < 0 || wall > limits.LogLease.Milliseconds() { // It may be an earlier process's, or zero.
		return never
	}
	return time.Duration(max(mono, wall)) * time.Millisecond
}

// Leased reports whether the station has a lease on a log. If that is old or over, it asks the group's grantors for another.
func (a *Attached) Leased(now Now, group city.StationID, epoch uint32) bool {
	if age(now, a.leases.fromLeader) < limits.LogLeaseRenewal {
		return true
	}
	lease := a.leases.of(group, epoch)
	request := &wire.LeaseRequest{Group: group, Epoch: epoch, From: wire.Stamp{Mono: now.Mono.Milliseconds(), Wall: now.Wall}}
	ask := now.Mono >= lease.askAt
	grantors, granted := a.view.Grantors(group), 0
	for _, id := range grantors {
		name := id.Name()
		switch {
		case !ask || age(now, lease.grants[name]) < limits.LogLeaseRenewal:
		case id != a.registration.Self.Station:
			a.env.Send(name, request)
			lease.askAt = now.Mono + askInterval
		case a.grantLease(now, request):
			lease.grants[name] = request.From
		}
		if age(now, lease.grants[name]) < limits.LogLease {
			granted++
		}
	}
	return 2*granted >= len(grantors) || age(now, a.leases.fromLeader) < limits.LogLease
}

func (l *leases) of(group city.StationID, epoch uint32) *peerLease {
	if lease := l.fromPeers[group]; lease == nil || lease.epoch != epoch {
		l.fromPeers[group] = &peerLease{epoch: epoch, grants: map[string]wire.Stamp{}}
	}
	return l.fromPeers[group]
}

func (l *leases) noteGrant(from string, m *wire.LeaseGrant) {
	if lease := l.fromPeers[m.Group]; lease != nil && lease.epoch == m.Epoch {
		lease.grants[from] = m.From
	}
}

// applyView takes up a coordinator's lease once the view shows every log that had been given up by then.
func (l *leases) applyView(v *view.View) {
	if l.offered != nil && !v.Offline && v.Revision >= l.offered.Revision {
		l.fromLeader = l.offered.From
		l.offered = nil
	}
}

// grantLease agrees to a request, unless the station has no view or knows that the log has been replaced.
func (a *Attached) grantLease(now Now, m *wire.LeaseRequest) bool {
	groups := a.newestGroups()
	if g := groups[m.Group]; len(groups) == 0 || g.Epoch > m.Epoch || g.Epoch == m.Epoch && g.GivenUp {
		return false
	}
	a.leases.granted[m.Group] = now.Mono
	return true
}

// grantedTo returns the groups that may still have a lease from this process.
func (l *leases) grantedTo(now Now) []city.StationID {
	maps.DeleteFunc(l.granted, func(_ city.StationID, at time.Duration) bool { return now.Mono-at > limits.LogLease })
	return slices.Sorted(maps.Keys(l.granted))
}
