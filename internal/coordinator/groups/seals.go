package groups

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A log goes by its own members' clocks, and those that can still be read may be behind them. But a seal shows what the log's time
// was, and a monotonic clock says how much has passed since. If that too falls short, it is noticed afterwards (overruns.go).

// A lastSeal is the newest that a member has reported of a group's current log.
type lastSeal struct {
	epoch   uint32
	station city.StationID
	second  reading.Second
	at      time.Duration // it was made no later
	led     bool          // the log has had a leader in this term
	jumps   []view.Jump   // those that were reported with it
}

// holdsFor reports whether the seal is of a row's log. The word of a former member does not count, since it may have been stolen.
func (s lastSeal) holdsFor(g view.Group) bool {
	return s.second != 0 && s.epoch == g.Epoch && g.MayVote(s.station)
}

// maxLoneLead is by how many seconds one station's word can put a log's time ahead of the cluster's.
const maxLoneLead = 300

// believesSeal reports whether a station's report may be kept. One that is far ahead needs a second member's,
// since it would put off the group's next log for as long, even after a stolen station has been replaced.
// Members take any seal that is on record. So one that they would refuse by their clocks needs a member that has applied it.
func (gm *Manager) believesSeal(now node.Now, station city.StationID, r *wire.GroupLoad) bool {
	within := func(of reading.Second) bool { return r.Sealed <= of+maxLoneLead-reading.Second(r.SealAgeMS/1000) }
	return within(gm.Clock.Second(now)) || slices.ContainsFunc(gm.View.Groups[r.Group].Members, func(member city.StationID) bool {
		other := gm.Registry.ReportIn(now, member, r.Group, r.Epoch)
		return member != station && other != nil && within(other.Sealed+reading.Second(other.SealAgeMS/1000)) &&
			r.Sealed <= max(other.Sealed, gm.Clock.Second(now)+limits.MaxLogLead)
	})
}

func (gm *Manager) noteSeal(now node.Now, station city.StationID, r *wire.GroupLoad) {
	g := gm.View.Groups[r.Group]
	if r.Epoch != g.Epoch || r.Sealed < max(g.First, gm.View.Cluster.First) || !g.MayVote(station) {
		return
	}
	s := gm.seals[r.Group]
	if !s.holdsFor(g) {
		s = lastSeal{epoch: g.Epoch}
	}
	if at := now.Mono - time.Duration(r.SealAgeMS)*time.Millisecond; r.Sealed > s.second || r.Sealed == s.second && at < s.at {
		s.station, s.second, s.at, s.jumps = station, r.Sealed, at, r.Jumps
	}
	s.led = s.led || r.Leading
	gm.seals[r.Group] = s
}

// logTime returns the second that it is now by the clocks that made a log's last known seal.
func (gm *Manager) logTime(now node.Now, id city.StationID, g view.Group) reading.Second {
	if s := gm.seals[id]; s.holdsFor(g) {
		return gm.afterSeal(s.second, now.Mono-s.at)
	}
	return g.Sealed
}

// NoteLastSeals takes the notes in a witness's heartbeat. A station's counts only as the word of a member, which has signed it.
// Notes to mergers are not signed, so a merger is trusted to have taken its own from a member.
// Signatures are slow to check, so only the first note of each log that has had no leader in this term is looked at.
func (gm *Manager) NoteLastSeals(now node.Now, notary trust.Notary, witness view.Role, notes []wire.CommitNote) {
	seen := map[city.StationID]bool{}
	for _, n := range notes {
		log := control.GroupRef{Group: n.Group, Epoch: n.Epoch}
		g, exists := gm.View.Groups[n.Group]
		if s := gm.seals[n.Group]; !exists || n.Epoch != g.Epoch || seen[n.Group] || s.holdsFor(g) && s.led {
			continue
		}
		seen[n.Group] = true
		if n.Sealed > gm.witnessed[log] && n.Sealed <= gm.Clock.Second(now)+maxLoneLead &&
			(notary == nil || witness == view.Merger || gm.View.MayLead(node.SignerOfNote(notary, gm.View, n), n.Group, n.Epoch)) {
			gm.witnessed[log] = n.Sealed
		}
	}
}

// afterLastNote returns the second by which a log's lease was over, if it has had no leader in this term, and witnesses have heard
// more of it than any member has said. While no coordinator renews its lease, a leader sends notes to the grantors that do.
func (gm *Manager) afterLastNote(id city.StationID, g view.Group) reading.Second {
	sealed := gm.witnessed[control.GroupRef{Group: id, Epoch: g.Epoch}]
	if s := gm.seals[id]; sealed == 0 || s.holdsFor(g) && (s.led || s.second >= sealed) {
		return 0
	}
	return gm.afterSeal(sealed, limits.MaxHeartbeatInterval+limits.LogLease)
}

// afterLastLease returns the second by which the leases of earlier terms were over, for a log that has had no leader in this one.
// The members that could say how far it got may all be gone. But those terms went on recording its seals while they gave it leases.
func (gm *Manager) afterLastLease(id city.StationID, g view.Group) reading.Second {
	if s := gm.seals[id]; g.Bootstrapping || s.holdsFor(g) && s.led {
		return 0
	}
	turns, interval := recordingTurns(len(gm.View.Groups))
	return gm.afterSeal(g.Sealed, time.Duration(turns)*interval+confirmedFor+limits.LogLease)
}

// afterSeal returns the second that it is some time after another was due to be sealed.
func (gm *Manager) afterSeal(sealed reading.Second, passed time.Duration) reading.Second {
	return reading.SecondOf((sealed + 1).Millis() + int64(gm.City.GraceMS) + passed.Milliseconds())
}
