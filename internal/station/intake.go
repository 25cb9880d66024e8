package station

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/kept"
	"github.com/gridline/gridline/internal/station/router"
)

// This file is where senders' readings enter the station. It implements ingest.Station by handing readings to the router, and
// decides how much the routers are to shed.

var shedAll = wire.Shedding{Vehicles: reading.Whole, Delayed: reading.Whole, Old: true}

func (s *Station) newRouter(queue *kept.Store) *router.Router {
	return router.New(router.Config{
		Self: s.name, Run: s.Run, Secret: s.Secret, Env: s.Env, View: s.view, Schedule: s.schedule,
		Queue:        queue,
		KeptInMemory: s.keptInMemory(),
		ForwardLocal: func(now node.Now, f *wire.Forward) { s.receiveForward(now, s.name, f) },
		QueueLimit:   func() int { return limits.ForwardQueueBytes },
		Uplink:       s.meter.UplinkLimit,
		Strained:     func() bool { return !s.admission.HasRoomForThePast() },
		Quota:        s.admission.Quota(),
		Crowded:      s.admission.Crowded,
		Asked:        s.admission.NoteAsked,
		KnowsTime:    s.knowsTime,
		IgnoresLeap:  func(now node.Now) bool { return s.host.IgnoredLeap(now) != 0 },
		Answered:     s.metrics.Answered,
	})
}

// keptInMemory returns how many kept readings the router may hold: as much smaller a part of the most as the index's memory is.
func (s *Station) keptInMemory() int {
	return max(2*kept.LotSize, router.MaxKept*min(s.indexMemory(), MostIndexMemory)/MostIndexMemory)
}

// Offer takes a sender's readings, and calls done exactly once with the status of each. It does not keep the slice.
func (s *Station) Offer(now node.Now, readings []reading.Reading, done func([]reading.Status)) {
	s.OfferWithProgress(now, readings, nil, done)
}

// OfferWithProgress implements ingest.Station.
func (s *Station) OfferWithProgress(now node.Now, readings []reading.Reading, progress func(int), done func([]reading.Status)) {
	if s.view == nil {
		done(slices.Repeat([]reading.Status{reading.Unknown}, len(readings)))
		return
	}
	s.noteDelay(now)
	shedding := s.shedding(now)
	s.admission.Admit(now, s.meter.RoomForOld(s.meter.UplinkWait(now, s.unsent), packed.RecordSize), func() admission.Offer {
		n := s.router.OfferWithProgress(now, readings, shedding, progress, done)
		return admission.Offer{Live: len(readings) - n.Delayed - n.Old - n.ShedAgain, Delayed: n.Delayed, Old: n.Old}
	})
}

// Shed implements ingest.Station.
func (s *Station) Shed(now node.Now, readings []reading.Reading) []reading.Status {
	if s.view == nil {
		return slices.Repeat([]reading.Status{reading.Shed}, len(readings))
	}
	return s.router.Shed(now, readings)
}

// Refused implements ingest.Station.
func (s *Station) Refused(now node.Now, readings int, like []reading.Reading) {
	if s.view != nil {
		s.router.Refused(now, s.view.Homes.Of(s.ID).Newest(), readings, like)
		s.admission.NoteUnread(now, readings)
	}
}

// Invalid implements ingest.Station.
func (s *Station) Invalid(readings int) {
	s.metrics.Invalid(readings)
	s.refusals.undecoded.Add(int64(readings))
}

// MayDecode implements ingest.Station.
func (s *Station) MayDecode(readings int) bool { return s.admission.MayDecode(readings) }

// Decoded implements ingest.Station.
func (s *Station) Decoded(fewer int) { s.admission.Decoded(fewer) }

// LiveFrom implements ingest.Station.
func (s *Station) LiveFrom(now node.Now) int64 {
	if s.view == nil {
		return 0
	}
	return s.router.LiveFrom(now)
}

// Schedule implements ingest.Station.
func (s *Station) Schedule() schedule.Schedule {
	if s.view == nil {
		return schedule.Schedule{}
	}
	return s.view.City.Schedule
}

// Writers returns the table by which a sender can send each reading straight to its group's writer. The table is empty outside a
// data centre, since at the roadside a sender is near one station and far from the others.
func (s *Station) Writers() api.Writers {
	if s.view == nil || !s.view.City.InDataCentre() {
		return api.Writers{}
	}
	c := s.view.City
	return api.Writers{Cluster: s.view.Cluster.ID, BBox: c.Grid.Box.Degrees(), CellM: c.CellM, Stations: control.StationsOf(s.view)}
}

// isOutOfRoom reports whether the station sheds every reading for lack of disk space. One full disk costs no reading, since the
// other two members go on, but two would stop the group. The station hears of a second from that member, or from the leader.
func (s *Station) isOutOfRoom() bool {
	return s.frames != nil && (s.frames.Full() || s.frames.ShortOfRoom() && (s.toldToShed || s.frames.MemberIsShortOfRoom()))
}

// shedding returns which readings the station has no room for.
func (s *Station) shedding(now node.Now) wire.Shedding {
	wait := s.meter.UplinkWait(now, s.unsent)
	if wait > admission.MaxUplinkWait || s.isOutOfRoom() {
		return shedAll
	}
	punctual, delayed := s.admission.Split(s.admission.Shedding(now))
	return wire.Shedding{Vehicles: punctual, Delayed: max(delayed, s.meter.ShedsDelayed()), Old: s.admission.ShedsOld() || wait > admission.MaxUplinkWaitForOld}
}

// unsent returns about how many bytes the next round will send.
func (s *Station) unsent() int {
	bytes := s.router.Unsent() + s.router.Blocked()
	for w := range s.writers {
		bytes += len(w.queue)
	}
	return bytes
}

// hasAskedToShed reports whether another station's router is shedding readings at this station's request. Those readings then
// count as demand here. A writer that counted only the readings that still came would find them within its limit, ask for nothing
// to be shed, and be flooded in the next round.
func (s *Station) hasAskedToShed(now node.Now, router string) bool {
	return router != s.name && now.Mono < s.askedToShedUntil && s.admission.Limit() > 0
}

// sendAcks sends the replies that have gathered, and with them what the routers are to shed.
func (s *Station) sendAcks(now node.Now) {
	replies := s.replies.Take(func(router string, m *wire.Acks) bool { return s.suppliers.mayWait(now, router, m) })
	if len(replies) == 0 {
		return
	}
	shedding := s.shedding(now)
	if max(shedding.Vehicles, shedding.Delayed) > 0 && s.admission.Limit() > 0 {
		s.askedToShedUntil = now.Mono + router.SheddingLease
	}
	shedding.Old = shedding.Old || slices.ContainsFunc(s.groups, func(g *group) bool { return g.lookups.Behind(now) || g.isBehindWithDelayed(now) })
	if slices.ContainsFunc(s.groups, func(g *group) bool { return g.waitingBytes > shedWaiting }) {
		shedding.Delayed = reading.Whole
	}
	for _, item := range replies {
		if shedding != (wire.Shedding{}) {
			item.Message.Shedding = &shedding
		}
		if item.To == s.name {
			s.router.ReceiveAcks(now, s.name, item.Message)
		} else {
			s.Env.Send(item.To, item.Message)
		}
	}
}
