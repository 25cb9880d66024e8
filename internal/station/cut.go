package station

import (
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
// and two stores have synced its frame.

// syncEvery is the time between syncs of the store. Two of them fit in the resend horizon, so that they do not delay a cut.
func (s *Station) syncEvery() time.Duration {
	return min(time.Duration(s.view.City.Schedule.Horizon())*time.Second/3, 20*time.Second)
}

// syncStores syncs the digests and the frames when that is due. Each station starts at a random time in the period.
func (s *Station) syncStores(now node.Now) {
	if now.Mono < s.syncAt {
		return
	}
	s.syncAt = rounds.Never
	s.chains.Sync(now, s.frames.Expired, func(_ node.Now, err error) {
		if err != nil {
			s.Log.Error("the digests of frames are not safe on disk", "error", err)
		}
		s.frames.Sync(s.storesSynced)
	})
}

func (s *Station) storesSynced(now node.Now, err error) {
	s.syncAt = now.Mono + s.syncEvery()
	if err != nil {
		s.Log.Error("frames are not safe on disk", "error", err)
	}
	stats := s.frames.Stats()
	if stats.Missing > s.metrics.Archive.Missing {
		s.Log.Warn("frames are missing, and are lost unless another station has them", "seconds", stats.Missing)
	}
	s.metrics.Archived(stats)
	for seat := range s.seats {
		m := &wire.SyncedRequest{Series: seat.group.series(0), From: seat.Oldest(), Through: min(seat.Mark(), seat.newestSeal())}
		if m.From > m.Through {
			continue
		}
		seat.synced[s.name] = s.frames.SyncedThrough(m.Series, m.From, m.Through)
		for _, id := range seat.group.keepers() {
			s.Env.Send(id.Name(), m)
		}
	}
}

func (s *Station) noteSynced(from string, m *wire.SyncedReply) {
	sender, _ := city.StationNamed(from)
	for seat := range s.seats {
		if seat.id.Group == m.Group && seat.holds(m.From) && m.From <= seat.Oldest() && slices.Contains(seat.group.keepers(), sender) {
			seat.synced[from] = m.Through
		}
	}
}

func (s *Station) cutLogs(now node.Now) {
	if !s.knowsTime(now) {
		return
	}
	// A station that was away for long may not be sent the rows of its old groups. Their epochs are forgotten by now.
	schedule := s.view.City.Schedule
	for m := range s.host.Members() {
		if m.Epoch().Members == nil && m.Mark() != 0 && m.Mark() < s.horizon(now)-schedule.Retention() {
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

// cut gives up the whole periods before a second that two stores have, or that have expired.
func (seat *seat) cut(horizon reading.Second) {
	e, oldest, last := seat.Epoch(), seat.Oldest(), min(seat.Mark(), seat.newestSeal())
	through := oldest - 1
	if synced := slices.Sorted(maps.Values(seat.synced)); len(synced) >= epoch.Copies {
		through = max(through, min(last, horizon-1, synced[len(synced)-epoch.Copies]))
	}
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
