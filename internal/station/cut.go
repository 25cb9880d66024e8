package station

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

// A second leaves the log, and with it the vehicles' ids, once two things are true: it is older than the resend horizon,
// and two stores have synced its frame, its digest and any arrivals.

// syncedThrough says by station up to which second its disk has a series.
type syncedThrough map[string]reading.Second

// onTwoDisks returns the newest second up to which two disks have synced a series, or 0. Stations that share another machine
// count as one disk, since this station's log may be the only copy that is not on that machine.
func (s *Station) onTwoDisks(synced syncedThrough) reading.Second {
	type disk struct{ machine, station string }
	disks := map[disk]reading.Second{}
	for name, through := range synced {
		d := disk{machine: s.view.Nodes[name].Machine}
		if d.machine == "" || d.machine == s.view.Nodes[s.name].Machine {
			d.station = name
		}
		disks[d] = max(disks[d], through)
	}
	if len(disks) < epoch.Copies {
		return 0
	}
	return slices.Sorted(maps.Values(disks))[len(disks)-epoch.Copies]
}

// syncEvery is the time between syncs of the stores. At least two syncs fit in the resend horizon, so that waiting for them does
// not delay a cut.
func (s *Station) syncEvery() time.Duration {
	return min(time.Duration(s.view.City.ResendHorizonS)*time.Second/3, 20*time.Second)
}

// syncStores syncs the digests and the frames when that is due. Each station starts at a random time in the period.
func (s *Station) syncStores(now node.Now) {
	if s.chains.DiskError() != nil && now.Mono >= s.retryAt { // The other stores try again by themselves.
		s.retryAt = rounds.Never
		s.chains.Sync(func(now node.Now, _ error) { s.retryAt = now.Mono + time.Second })
	}
	if now.Mono < s.syncAt {
		return
	}
	s.syncAt = rounds.Never
	s.sync(s.storesSynced)
}

// sync calls done once the digests, frames and arrivals that the station has are durable, or with the reason why they are not.
func (s *Station) sync(done func(node.Now, error)) {
	s.chains.Sync(func(_ node.Now, digests error) {
		s.frames.Sync(func(_ node.Now, frames error) {
			s.arrivals.Sync(func(now node.Now, arrivals error) { done(now, errors.Join(digests, frames, arrivals)) })
		})
	})
}

// storesSynced publishes the stores' figures after a periodic sync, and asks the other stations how far their disks have the
// seconds that are still in this station's logs.
func (s *Station) storesSynced(now node.Now, err error) {
	s.syncAt = now.Mono + s.syncEvery()
	if err != nil {
		s.Log.Error("frames are not safe on disk", "error", err)
	}
	stats, arrivals := s.frames.Stats(), s.arrivals.Stats()
	stats.Bytes, stats.Unwritten, stats.Damaged = stats.Bytes+arrivals.Bytes, stats.Unwritten+arrivals.Unwritten, stats.Damaged+arrivals.Damaged
	if stats.Missing > s.metrics.Archive.Missing {
		s.Log.Warn("frames are missing, and are lost unless another station has them", "seconds", stats.Missing)
	}
	if stats.Full && !s.metrics.Archive.Full {
		s.Log.Error("the disk is nearly full, so new readings are shed until history and the archive have caught up")
	}
	s.metrics.Archived(stats)
	for _, g := range s.groups {
		for m, synced := range g.awaitedOnDisk {
			if m.From > m.Through {
				continue
			}
			synced[s.name] = s.syncedThrough(&m)
			for _, id := range g.keepers() {
				s.Env.Send(id.Name(), &m)
			}
		}
	}
}

// awaitedOnDisk yields, for each seat, the seconds that must be on two disks before its log is cut, and how far each station has
// said that it has them.
func (g *group) awaitedOnDisk(yield func(wire.SyncedRequest, syncedThrough) bool) {
	for _, seat := range g.seats {
		m := wire.SyncedRequest{Series: g.series(0), From: seat.Oldest(), Through: min(seat.Mark(), seat.newestSeal())}
		if seat.Epoch().Late() > 0 {
			m.Delay = wire.ArrivalsDelay
		}
		if !yield(m, seat.synced) {
			return
		}
	}
}

// syncedThrough returns up to which of the requested seconds this station has synced, without a gap, the digests, the frames and
// any arrivals that were asked about.
func (s *Station) syncedThrough(m *wire.SyncedRequest) reading.Second {
	through := s.chains.SyncedThrough(m.Group, m.From, m.Through) // Without its digest, a frame could not be copied.
	if m.Delay != wire.ArrivalsDelay {
		return s.frames.SyncedThrough(m.Series, m.From, through)
	}
	arrivals := s.arrivals.SyncedThrough(m.Series, max(m.From, s.arrivals.Oldest(m.Series)), through)
	return min(arrivals, s.frames.SyncedThrough(wire.Series{Group: m.Group}, m.From, through))
}

// noteSynced records how far another station has synced a series. A reply counts for a log only if it covers the log's oldest
// second.
func (s *Station) noteSynced(from string, m *wire.SyncedReply) {
	sender, _ := city.StationNamed(from)
	if g := s.findGroup(m.Group); g != nil && slices.Contains(g.keepers(), sender) {
		for awaited, synced := range g.awaitedOnDisk {
			if awaited.Series == m.Series && m.From <= awaited.From && awaited.From <= m.Through+1 {
				synced[from] = m.Through
			}
		}
	}
}

// cutLogs removes the seconds that may leave the logs. It does nothing while the time is in doubt, since a fast clock would
// remove seconds that resends may still ask about.
func (s *Station) cutLogs(now node.Now) {
	if !s.knowsTime(now) {
		return
	}
	s.copied.Forget(s.horizon(now))
	// A station that was away for long may not be sent the rows of its old groups. Their epochs are forgotten by now.
	schedule := s.view.City.Schedule
	for m := range s.host.Members() {
		if m.Epoch().Members == nil && m.Mark() != 0 && m.Mark() < s.view.KeptFrom(s.horizon(now)-schedule.Retention()) {
			s.host.Drop(m.ID())
		}
	}
	for _, g := range s.groups {
		for _, seat := range g.seats {
			seat.cut(s.horizon(now))
		}
		g.seats = slices.DeleteFunc(g.seats, func(seat *seat) bool { return s.host.Member(seat.id) == nil })
	}
}

// cut removes from the log the whole periods before the horizon whose frames are on two disks, or have expired.
func (seat *seat) cut(horizon reading.Second) {
	e, oldest, last := seat.Epoch(), seat.Oldest(), min(seat.Mark(), seat.newestSeal())
	through := max(oldest-1, min(last, horizon-1, seat.group.station.onTwoDisks(seat.synced)))
	for through < min(last, horizon-1) && seat.group.station.frames.Expired(e.Group, through+1) {
		through++
	}
	switch next, _ := seat.group.ledger.Period(through + 1); {
	case e.Closed && through >= last:
		seat.Cut(e.Record.Second)
	case through >= seat.Mark() && seat.newestSeal() > seat.Mark(): // The member has left the pair, and a later term has replaced its log.
		seat.Cut(seat.Mark() + 1)
	case next > oldest:
		seat.Cut(next - 1)
	}
}
