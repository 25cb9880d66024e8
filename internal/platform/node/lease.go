package node

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An operator can replace a log whose members are only cut off. If they went on, they would acknowledge readings that the new log's
// frames lack. So a leader adds to its log only while it has a lease, and the new log begins when no lease can hold any more.
//
// The leading coordinator renews leases in its replies to heartbeats. Readings must be saved without the coordinators too, so a lease can
// also come from half of the group's grantors: about nine stations, spread over the city. Before a new log begins, more
// than half of them must have the view that gives up the old one, after which they refuse. See coordinator/groups/replace.go.
//
// A name can be given to another process while the first still runs. So a grant counts only from the place that the leader's view lists.

// askInterval is how often a leader asks the grantors that have not replied.
const askInterval = 500 * time.Millisecond

// leases are those that a station holds, and those that it has granted.
type leases struct {
	offered    *wire.Lease // by a coordinator, for a view that the station does not have yet
	fromLeader wire.Stamp
	homes      []wire.HomeTime               // in that lease
	fromPeers  map[city.StationID]*peerLease // by group

	granted map[city.StationID]time.Duration // when it last granted one, by group
}

// A grantor is a process that can give a lease.
type grantor struct {
	Station city.StationID
	Place   view.Place
}

// A peerLease is what a group's grantors have said of one of its logs.
type peerLease struct {
	epoch  uint32
	askAt  time.Duration
	grants map[string]wire.LeaseGrant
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
	grantors := a.grantorsOf(group)
	if now.Mono >= lease.askAt {
		a.askForLease(now, group, lease, grantors)
	}
	return lease.halfGrant(now, grantors) || age(now, a.leases.fromLeader) < limits.LogLease
}

// LeaseAge returns how long ago the station asked for its last lease from a coordinator.
// That is beyond limits.LogLease if there is none.
func (a *Attached) LeaseAge(now Now) time.Duration { return age(now, a.leases.fromLeader) }

// HomeTime returns the second that the last lease from a coordinator names for a group's transferred slots, or 0.
func (a *Attached) HomeTime(home city.StationID) reading.Second {
	for _, t := range a.leases.homes {
		if t.Home == home {
			return t.Second
		}
	}
	return 0
}

func (a *Attached) grantorsOf(group city.StationID) []grantor {
	ids := a.view.Grantors(group)
	grantors := make([]grantor, len(ids))
	for i, id := range ids {
		grantors[i] = grantor{Station: id, Place: a.view.Nodes[id.Name()].Place()}
	}
	return grantors
}

func (a *Attached) askForLease(now Now, group city.StationID, lease *peerLease, grantors []grantor) {
	self := &a.registration.Self
	for _, g := range grantors {
		if lease.age(now, g) < limits.LogLeaseRenewal {
			continue
		}
		request := &wire.LeaseRequest{Group: group, Epoch: lease.epoch, From: wire.Stamp{Mono: now.Mono.Milliseconds(), Wall: now.Wall}, To: g.Place}
		request.Run, request.Incarnation = self.Run, self.Incarnation
		if g.Station != self.Station {
			a.env.Send(g.Station.Name(), request)
			lease.askAt = now.Mono + askInterval
		} else if a.grantLease(now, request) {
			lease.grants[g.Station.Name()] = wire.LeaseGrant(*request)
		}
	}
}

// halfGrant reports whether enough of some grantors have granted to make up a lease.
func (l *peerLease) halfGrant(now Now, grantors []grantor) bool {
	granted := 0
	for _, g := range grantors {
		if l.age(now, g) < limits.LogLease {
			granted++
		}
	}
	return 2*granted >= len(grantors)
}

// age is that of the last grant from a grantor in its place.
func (l *peerLease) age(now Now, g grantor) time.Duration {
	if grant := l.grants[g.Station.Name()]; grant.To == g.Place {
		return age(now, grant.From)
	}
	return never
}

func (l *leases) of(group city.StationID, epoch uint32) *peerLease {
	if lease := l.fromPeers[group]; lease == nil || lease.epoch != epoch {
		l.fromPeers[group] = &peerLease{epoch: epoch, grants: map[string]wire.LeaseGrant{}}
	}
	return l.fromPeers[group]
}

func (l *leases) noteGrant(from string, m *wire.LeaseGrant) {
	if lease := l.fromPeers[m.Group]; lease != nil && lease.epoch == m.Epoch {
		lease.grants[from] = *m
	}
}

// applyView takes up a coordinator's lease once the view shows every log that had been given up by then.
func (l *leases) applyView(v *view.View) {
	if l.offered != nil && v.Revision >= l.offered.Revision {
		l.fromLeader, l.homes = l.offered.From, l.offered.Homes
		l.offered = nil
	}
}

// grantLease agrees to a request, unless it is for another process, or the station knows that the log is being replaced.
// Nor does it before it has a view, which may say so.
func (a *Attached) grantLease(now Now, m *wire.LeaseRequest) bool {
	if m.To != a.registration.Self.Place() || !a.started {
		return false
	}
	if g := a.view.Groups[m.Group]; g.Epoch > m.Epoch || g.Epoch == m.Epoch && g.AwaitsLeases() {
		return false
	}
	a.leases.granted[m.Group] = now.Mono
	return true
}

// isSuperseded reports whether a request is from a process whose name a later one has taken. It may have a fork of the log.
func (a *Attached) isSuperseded(from string, m *wire.LeaseRequest) bool {
	holder := a.view.Nodes[from]
	return m.Incarnation != 0 && holder.Incarnation > m.Incarnation && holder.Run != m.Run
}

// grantedTo returns the groups that may still have a lease from this process.
func (l *leases) grantedTo(now Now) []city.StationID {
	maps.DeleteFunc(l.granted, func(_ city.StationID, at time.Duration) bool { return now.Mono-at > limits.LogLease })
	return slices.Sorted(maps.Keys(l.granted))
}
