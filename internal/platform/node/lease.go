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
// And a grantor that has started without the coordinators may have an old copy of its folder, which has forgotten that it refuses.
// So such grants make up the half only if no grantor is left that may remember. A city that has restarted must go on with a station dead,
// so a leader that has itself started without the coordinators does without one grantor.
//
// Such a leader's own folder may be an old copy too, which has forgotten a change of grantors. The coordinators count by a change only
// once every member has it on disk. So the leader asks the others whom they count, and needs half of those as well.

// leases are those that a station holds, and those that it has granted.
type leases struct {
	offered    *wire.Lease // by a coordinator, for a view that the station does not have yet
	fromLeader wire.Stamp
	homes      []wire.HomeTime               // in that lease
	fromPeers  map[city.StationID]*peerLease // by group

	granted map[city.StationID]time.Duration // when it last granted one, by group
}

// A peerLease is what a group's grantors have said of one of its logs.
type peerLease struct {
	epoch  uint32
	askAt  time.Duration
	grants map[string]wire.LeaseGrant
	others map[string][]wire.Grantor // by each other member that has replied: the grantors of its view, if that is newer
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
	granted := a.halfGrant(now, group, lease, grantors)
	if a.view.Offline {
		granted = granted && len(lease.others) > 0
		for _, newer := range lease.others {
			granted = granted && (newer == nil || a.halfGrant(now, group, lease, newer))
		}
	}
	return granted || age(now, a.leases.fromLeader) < limits.LogLease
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

func (a *Attached) grantorsOf(group city.StationID) []wire.Grantor {
	ids := a.view.Grantors(group)
	grantors := make([]wire.Grantor, len(ids))
	for i, id := range ids {
		grantors[i] = wire.Grantor{Station: id, Place: a.view.Nodes[id.Name()].Place()}
	}
	return grantors
}

func (a *Attached) askForLease(now Now, group city.StationID, lease *peerLease, grantors []wire.Grantor) {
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
			lease.grants[g.Station.Name()] = *a.grant(request)
		}
	}
	if g := a.view.Groups[group]; a.view.Offline && len(lease.others) == 0 {
		for _, id := range slices.Concat(g.Members, g.Leaving) {
			if id != self.Station {
				a.env.Send(id.Name(), &wire.LogsRequest{Groups: []city.StationID{group}, WantGrantors: true})
			}
		}
		lease.askAt = now.Mono + askInterval
	}
}

// halfGrant reports whether enough of some grantors have granted to make up a lease.
func (a *Attached) halfGrant(now Now, group city.StationID, lease *peerLease, grantors []wire.Grantor) bool {
	granted, doubtful := 0, 0
	for _, g := range grantors {
		if lease.age(now, g) < limits.LogLease {
			// A member that starts compares its log with both others. Among four grantors or fewer, one of those is in any majority
			// that refuses. So it cannot have forgotten a refusal and still take part in the log.
			checked := len(grantors) <= 4 && a.view.Groups[group].MayVote(g.Station)
			if granted++; lease.grants[g.Station.Name()].Offline && !checked {
				doubtful++
			}
		}
	}
	if silent := len(grantors) - granted; silent == 0 || silent == 1 && a.view.Offline {
		doubtful = min(doubtful, 1)
	}
	return 2*(granted-doubtful) >= len(grantors)
}

// describeGrantors answers a leader that has started without the coordinators. A view that is being pieced together may lack some.
func (a *Attached) describeGrantors(to string, groups []city.StationID) {
	if a.started && !a.piecing() && len(groups) == 1 {
		a.env.Send(to, &wire.LogsReply{Grantors: &wire.KnownGrantors{Group: groups[0], Revision: a.view.Revision, All: a.grantorsOf(groups[0])}})
	}
}

// noteGrantors takes that answer.
func (a *Attached) noteGrantors(from string, known *wire.KnownGrantors) {
	g, lease := a.view.Groups[known.Group], a.leases.fromPeers[known.Group]
	if lease == nil || !slices.ContainsFunc(slices.Concat(g.Members, g.Leaving), func(id city.StationID) bool { return id.Name() == from }) {
		return
	}
	if lease.others[from] = nil; known.Revision > a.view.Revision {
		lease.others[from] = known.All
	}
}

// grant returns the reply to a request that the station has agreed to.
func (a *Attached) grant(m *wire.LeaseRequest) *wire.LeaseGrant {
	grant := wire.LeaseGrant(*m)
	grant.Offline = a.view.Offline
	return &grant
}

// age is that of the last grant from a grantor in its place.
func (l *peerLease) age(now Now, g wire.Grantor) time.Duration {
	if grant := l.grants[g.Station.Name()]; grant.To == g.Place {
		return age(now, grant.From)
	}
	return never
}

func (l *leases) of(group city.StationID, epoch uint32) *peerLease {
	if lease := l.fromPeers[group]; lease == nil || lease.epoch != epoch {
		l.fromPeers[group] = &peerLease{epoch: epoch, grants: map[string]wire.LeaseGrant{}, others: map[string][]wire.Grantor{}}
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
	if l.offered != nil && !v.Offline && v.Revision >= l.offered.Revision {
		l.fromLeader, l.homes = l.offered.From, l.offered.Homes
		l.offered = nil
	}
}

// grantLease agrees to a request, unless it is for another process, or the station knows that the log is being replaced.
// Nor does it while it starts, or runs on a borrowed view, since its own last view may have said so.
func (a *Attached) grantLease(now Now, m *wire.LeaseRequest) bool {
	if m.To != a.registration.Self.Place() || !a.started || a.borrowed() {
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

// syncedRevision says how far a station's view is on its disk, if the coordinators are waiting for that, and is otherwise 0.
// They cannot rely on a refusal, or on a change of grantors, that a restart would undo.
func (a *Attached) syncedRevision() int64 {
	if a.registration.Self.Role != view.Station || a.view.Offline {
		return 0
	}
	for _, g := range a.view.Groups {
		if g.AwaitsLeases() || len(g.Unconfirmed)+len(g.RebootedGrantors) > 0 {
			return a.file.synced(&a.view)
		}
	}
	return 0
}
