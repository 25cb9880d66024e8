package groups

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A log's leader needs a lease, from the leading coordinator or from half of the group's grantors (platform/node/lease.go).
// So the log has stopped once the coordinator and more than half of the grantors refuse, provided that both sides count the same processes.
//
// They may not. A leader that is cut off still counts a grantor that has since been forgotten, or the earlier process of one that was
// started elsewhere. And it does not count one that has since joined. So any such change is listed in the group's row as Unconfirmed,
// until every station that could lead has it in its view. Meanwhile that grantor is taken to grant, whatever its present process says.
//
// A grantor that has rebooted may be a copy, whose original still grants. But if none of those counted, no log could end after a power cut.
// So one machine is taken to be a copy, and the others to have rebooted.

// confirmedFor is how long a coordinator renews leases after it last confirmed that it leads.
const confirmedFor = 2500 * time.Millisecond

// RenewLease returns the lease for the reply to a station's heartbeat, or nil. Every second reply has one, and so does
// each reply to a new process but the first. None is given unless this coordinator has lately confirmed that it still leads.
// That is timed by both its clocks and by the station's, because either or both of its own may stand still while its machine is suspended.
func (gm *Manager) RenewLease(now node.Now, station city.StationID, h *wire.Heartbeat, confirmed node.Now) *wire.Lease {
	sinceConfirmed := max(now.Mono-confirmed.Mono, time.Duration(now.Wall-confirmed.Wall)*time.Millisecond, gm.timeByStation(now, station, h, confirmed))
	if sinceConfirmed > confirmedFor {
		return nil
	}
	last, leased := gm.leased[station]
	if leased && h.Node == nil && now.Mono-last.at <= nodes.TickInterval*3/2 {
		return nil
	}
	gm.leased[station] = lastLease{run: h.Run, at: now.Mono, earlier: last.before(h.Run)}
	return &wire.Lease{From: wire.Stamp{Mono: h.UptimeMS, Wall: h.Clock}, Revision: gm.fence, Homes: gm.homeTimes(now, station)}
}

// A lastLease says when a station was last given a lease.
type lastLease struct {
	run         uint64        // the process that got it
	at, earlier time.Duration // for that process, and for those before it
}

// before returns when the processes before the present one were last given a lease.
func (l lastLease) before(present uint64) time.Duration {
	if l.run == present {
		return l.earlier
	}
	return l.at
}

// An arrival is when a heartbeat was sent by its station's clocks, and when it came by the coordinator's.
type arrival struct {
	sent     wire.Stamp
	received time.Duration
}

// arrivals are a station's last heartbeat, and one from before the term was confirmed. Its first stands in until there is such a one.
type arrivals struct {
	run                   uint64 // Each process has its own clock.
	last, beforeConfirmed arrival
}

// timeByStation returns how long after the term was confirmed a heartbeat was sent, by whichever clock of its station says more.
// If the station had not been heard by then, that may be any time.
func (gm *Manager) timeByStation(now node.Now, station city.StationID, h *wire.Heartbeat, confirmed node.Now) time.Duration {
	this := arrival{wire.Stamp{Mono: h.UptimeMS, Wall: h.Clock}, now.Mono}
	a, known := gm.arrivals[station]
	switch {
	case !known || a.run != h.Run:
		a.run, a.beforeConfirmed = h.Run, this
	case a.last.received <= confirmed.Mono:
		a.beforeConfirmed = a.last
	}
	a.last = this
	gm.arrivals[station] = a
	if a.beforeConfirmed.received > confirmed.Mono {
		return math.MaxInt64
	}
	between := max(this.sent.Mono-a.beforeConfirmed.sent.Mono, this.sent.Wall-a.beforeConfirmed.sent.Wall)
	return time.Duration(between)*time.Millisecond - (confirmed.Mono - a.beforeConfirmed.received)
}

// noteFence makes all leases from now on depend on a view that includes b.
func (gm *Manager) noteFence(now node.Now, b *state.Batch) {
	gm.fence = b.Revision
	gm.fencedAt = now.Mono
}

// fenceStoppedLogs notes a fence for each log that comes to await the end of its leases in b.
func (gm *Manager) fenceStoppedLogs(now node.Now, b *state.Batch) {
	for id, g := range b.Groups.Put {
		if g.AwaitsLeases() && !gm.View.Groups[id].AwaitsLeases() {
			gm.noteFence(now, b)
		}
	}
}

// noteChangedGrantors lists the grantors that join, move or are forgotten in b.
func (gm *Manager) noteChangedGrantors(b *state.Batch) {
	changed := map[string]bool{}
	for _, name := range slices.AppendSeq(slices.Clone(b.Nodes.Drop), maps.Keys(b.Nodes.Put)) {
		if gm.moved(name, b.Nodes.Put[name]) {
			changed[name] = true
		}
	}
	if len(changed) == 0 || gm.View.City == nil { // An interrupted bootstrap leaves groups without a city, which the next one replaces.
		return
	}
	for id := range gm.View.Groups {
		if grantors := without(gm.View.SampleFor(id), func(s city.StationID) bool { return !changed[s.Name()] }); len(grantors) > 0 {
			g := gm.row(b, id)
			g.Unconfirmed = with(g.Unconfirmed, grantors...)
			state.Put(&b.Groups, id, g)
		}
	}
}

// confirmGrantors empties the lists of changed grantors in each row that is in the views of all who could lead the log.
func (gm *Manager) confirmGrantors(b *state.Batch) {
	for id, g := range gm.View.Groups {
		if _, changing := b.Groups.Put[id]; changing || len(g.Unconfirmed)+len(g.RebootedGrantors) == 0 || len(g.Unfenced)+len(g.Rebooted) > 0 {
			continue
		}
		behind := func(s city.StationID) bool {
			m := gm.Registry.ByID[s]
			return m == nil || m.Revision < max(gm.written[id], gm.fence)
		}
		if !slices.ContainsFunc(slices.Concat(g.Members, g.Leaving), behind) {
			g.Unconfirmed, g.RebootedGrantors = nil, nil
			state.Put(&b.Groups, id, g)
		}
	}
}

// mayBeLeased reports whether some station may still have a lease on a log that awaits the end of its leases, or be able to get one.
func (gm *Manager) mayBeLeased(now node.Now, id city.StationID, g view.Group) bool {
	for _, station := range slices.Concat(g.Members, g.Leaving) {
		leasedAt := gm.leased[station].at
		if m := gm.Registry.ByID[station]; m != nil && m.Revision >= gm.fence { // Its present process has stopped the log.
			if !g.MayRunTwice(station) {
				continue
			}
			leasedAt = gm.leased[station].before(m.Run)
		}
		// The last term's leader may have renewed leases for a while after this term began.
		if now.Mono-max(gm.Registry.Started+confirmedFor, min(leasedAt, gm.fencedAt)) <= limits.LogLease {
			return true
		}
	}
	refuses := func(m *nodes.Member) bool { // An earlier process may have granted a lease until this one started.
		return m.Revision >= gm.fence && m.RanFor(limits.LogLease) && !slices.Contains(m.Leased, id)
	}
	if g.Forced { // All who are up still refuse first, which stops the log in most cases if the operator is wrong.
		return slices.ContainsFunc(gm.View.Grantors(id), func(s city.StationID) bool {
			m := gm.Registry.ByID[s]
			return m.Alive(now) && !refuses(m)
		})
	}
	return !gm.mostGrantors(id, g, refuses)
}

// canEndLeases reports whether enough grantors are up to stop a log.
func (gm *Manager) canEndLeases(now node.Now, id city.StationID, g view.Group) bool {
	return gm.mostGrantors(id, g, func(m *nodes.Member) bool { return m.Alive(now) })
}

// mostGrantors reports whether test is true of so many of a group's grantors that the rest cannot give a lease, whichever of them a leader counts.
func (gm *Manager) mostGrantors(id city.StationID, g view.Group, test func(*nodes.Member) bool) bool {
	grantors := with(gm.View.Grantors(id), g.Unconfirmed...)
	refusing := without(grantors, func(s city.StationID) bool {
		return slices.Contains(g.Unconfirmed, s) || slices.Contains(g.Unfenced, s) || !test(gm.Registry.ByID[s])
	})
	among := func(stations []city.StationID) int {
		return len(without(refusing, func(s city.StationID) bool { return !slices.Contains(stations, s) }))
	}
	copies := among(g.Rebooted)
	if g.GivenUp || !g.AwaitsLeases() { // Otherwise the members have stopped the log, and it can go on only if the copy is one of them.
		copies = max(copies, min(1, among(g.RebootedGrantors)))
	}
	return 2*(len(refusing)-copies) > len(grantors)
}
