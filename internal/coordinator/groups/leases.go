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
// until every station that could lead has it on disk. Meanwhile that grantor is taken to grant, whatever its present process says.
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
	if sinceConfirmed > confirmedFor || gm.withheld[station] || gm.forced() {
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

// NoteHeard records that a station's view has no rows that the store lacks, or that it has sent them.
func (gm *Manager) NoteHeard(station city.StationID) { gm.heard[station] = true }

// HasHeardVoters reports whether that is so of every station that may vote in a group's log.
func (gm *Manager) HasHeardVoters(id city.StationID) bool {
	g := gm.View.Groups[id]
	return !slices.ContainsFunc(slices.Concat(g.Members, g.Leaving), func(s city.StationID) bool { return !gm.heard[s] })
}

// KnowsBetter reports whether a station alone says that a log has been given up, while too few grantors have been heard to rule that out.
// It must then keep its view, by which it refuses leases, and must not count as heard.
func (gm *Manager) KnowsBetter(station city.StationID) bool {
	for id, rows := range gm.unseconded {
		row, said := rows[station]
		stored := gm.View.Groups[id]
		if said && gm.unverified[id] && (row.Epoch > stored.Epoch || row.Epoch == stored.Epoch && row.AwaitsLeases() && !stored.AwaitsLeases()) {
			return true
		}
	}
	return false
}

// noteForced keeps track of until when another leader may have given leases.
func (gm *Manager) noteForced(now node.Now) {
	forced := gm.forced()
	if gm.wasForced && !forced {
		gm.forcedUntil = now.Mono
	}
	gm.wasForced = forced
}

// withholdLeases lists the stations that may lead a log which was given up in commits that the store has lost.
// More than half of that log's grantors have those commits on disk, so hearing from half of them is sure to bring them back.
// While this leader is forced, another may make such commits at any time. So only what is heard afterwards counts.
func (gm *Manager) withholdLeases(b *state.Batch) {
	if gm.forced() && gm.View.City != nil {
		clear(gm.heard)
		for id := range gm.View.Groups {
			gm.unverified[id] = true
		}
	}
	clear(gm.withheld)
	for id := range gm.unverified {
		if 2*len(gm.unheardGrantors(id)) <= len(gm.View.Grantors(id)) {
			delete(gm.unverified, id)
			continue
		}
		g := gm.row(b, id)
		for _, station := range slices.Concat(g.Members, g.Leaving) {
			gm.withheld[station] = true
		}
	}
}

func (gm *Manager) unheardGrantors(id city.StationID) []city.StationID {
	return without(gm.View.Grantors(id), func(s city.StationID) bool { return gm.heard[s] })
}

// NoteFence makes all leases from now on depend on a view that includes b.
func (gm *Manager) NoteFence(now node.Now, b *state.Batch) {
	gm.fence = b.Revision
	gm.fencedAt = now.Mono
}

// fenceStoppedLogs notes a fence for each log that comes to await the end of its leases in b.
func (gm *Manager) fenceStoppedLogs(now node.Now, b *state.Batch) {
	for id, g := range b.Groups.Put {
		if g.AwaitsLeases() && !gm.View.Groups[id].AwaitsLeases() {
			gm.NoteFence(now, b)
		}
	}
}

// noteChangedGrantors lists the grantors that join, move or are forgotten in b. If a coordinator moves, it lists them all:
// the earlier process may lead with a second beyond a cut, and give leases to members that know no better.
func (gm *Manager) noteChangedGrantors(b *state.Batch) {
	changed, all := map[string]bool{}, false
	for _, name := range slices.AppendSeq(slices.Clone(b.Nodes.Drop), maps.Keys(b.Nodes.Put)) {
		n, listed := b.Nodes.Put[name], gm.View.Nodes[name]
		all = all || n.Role == view.Coordinator && listed.Role == view.Coordinator && n.Place() != listed.Place()
		if gm.moved(name, n) {
			changed[name] = true
		}
	}
	if len(changed) == 0 && !all || gm.View.City == nil { // An interrupted bootstrap leaves groups without a city, which the next one replaces.
		return
	}
	for id := range gm.View.Groups {
		if grantors := without(gm.View.SampleFor(id), func(s city.StationID) bool { return !all && !changed[s.Name()] }); len(grantors) > 0 {
			g := gm.row(b, id)
			g.Unconfirmed = with(g.Unconfirmed, grantors...)
			state.Put(&b.Groups, id, g)
		}
	}
}

// confirmGrantors empties the lists of changed grantors in each row that is on the disks of all who could lead the log.
// A forced leader empties none, since another leader may yet take those stations over.
func (gm *Manager) confirmGrantors(b *state.Batch) {
	if gm.forced() {
		return
	}
	for id, g := range gm.View.Groups {
		if _, changing := b.Groups.Put[id]; changing || len(g.Unconfirmed)+len(g.RebootedGrantors) == 0 || len(g.Unfenced)+len(g.Rebooted) > 0 {
			continue
		}
		behind := func(s city.StationID) bool {
			m := gm.Registry.ByID[s]
			return m == nil || m.Synced < max(gm.written[id], gm.fence)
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
		if m := gm.Registry.ByID[station]; m != nil && m.Synced >= gm.fence { // Its present process has stopped the log.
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
		return m.Synced >= gm.fence && m.RanFor(limits.LogLease) && !slices.Contains(m.Leased, id)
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
