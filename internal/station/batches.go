package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/admission"
)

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
	shedding.Old = shedding.Old || s.admission.HasTakenEnoughOld()
	if s.admission.Flooded() { // Other routers are not asked to do the same, since they would go on for several rounds.
		shedding = wire.Shedding{Vehicles: reading.Whole, Old: true}
	}
	old, shedAgain := s.router.OfferWithProgress(now, readings, shedding, progress, done)
	if s.admission.NoteOffered(len(readings)-old-shedAgain, old); !shedding.Old {
		s.admission.NoteOldTaken(old)
	}
}

// Shed implements ingest.Station.
func (s *Station) Shed(now node.Now, readings []reading.Reading) []reading.Status {
	if s.view == nil {
		return slices.Repeat([]reading.Status{reading.Shed}, len(readings))
	}
	return s.router.Shed(now, readings)
}

// Refused implements ingest.Station.
func (s *Station) Refused(now node.Now, readings int) {
	if s.view != nil {
		s.router.Refused(now, s.ID, readings)
		s.admission.NoteUnread(readings)
	}
}

// Invalid implements ingest.Station.
func (s *Station) Invalid(readings int) { s.metrics.Invalid(readings) }

// MayDecode implements ingest.Station.
func (s *Station) MayDecode(readings int) bool { return s.decoding.Take(readings) }

// LiveFrom implements ingest.Station.
func (s *Station) LiveFrom(now node.Now) int64 {
	if s.view == nil {
		return 0
	}
	return s.router.LiveFrom(now)
}

// shedding returns which readings the station has no room for.
func (s *Station) shedding(now node.Now) wire.Shedding {
	if s.uplinkFull(now) || s.keepsVoterWaiting(now) && !s.meter.UplinkHasRoom() {
		return wire.Shedding{Vehicles: reading.Whole, Old: true}
	}
	return wire.Shedding{Vehicles: s.admission.Shedding(now), Old: s.admission.ShedsOld()}
}

// usualReadings returns how many readings a second are usually saved in the groups that the station leads.
func (s *Station) usualReadings() (readings int) {
	for l := range s.leaders {
		if !l.log.Stopped() {
			readings += l.ledger.UsualReadings()
		}
	}
	return readings
}

func (s *Station) uplinkFull(now node.Now) bool {
	return s.meter.UplinkWait(now, s.unsent) > admission.MaxUplinkWait
}

// unsent returns about how many bytes the next round will send. A leader sends its backlog to two followers.
func (s *Station) unsent() int {
	bytes := s.router.Unsent() + s.router.Blocked()
	for l := range s.leaders {
		backlog, _ := l.proposer.Bytes()
		bytes += 2 * backlog
	}
	return bytes
}

// receiveForward gives each of a router's batches to its group, or sends it back if the station does not lead that group.
func (s *Station) receiveForward(now node.Now, sender string, f *wire.Forward) {
	for _, b := range f.Batches {
		from := acks.Origin{Router: sender, ID: b.ID}
		if l := s.leaderOf(b.Group); l != nil {
			l.admit(now, from, b.Batch)
		} else {
			s.replies.Return(from)
		}
	}
	for _, count := range f.ShedCounts {
		if l := s.leaderOf(count.Group); l != nil {
			l.observed.NoteShed(now, count.Second, count.Readings)
			if sender != s.name {
				l.noteForwarded(now, count.Second, int(count.Readings))
			}
		}
	}
	for _, count := range f.RepeatedCounts {
		if l := s.leaderOf(count.Group); l != nil {
			l.observed.NoteShed(now, count.Second, count.Readings)
		}
	}
	for _, count := range f.RefusedCounts {
		if l := s.leaderOf(count.Group); l != nil {
			l.observed.NoteRefused(now, count.Second, count.Cells)
		}
	}
	for _, group := range f.Seeking {
		if m := s.memberOf(group); m != nil {
			m.askedForLeader(now, sender)
		}
	}
}

// ack gives a router the statuses of a batch. Nil means that all its readings were saved.
func (m *member) ack(now node.Now, to acks.Origin, b packed.Batch, statuses []reading.Status) {
	if statuses == nil {
		m.station.replies.Saved(to)
		return
	}
	statuses = m.withholdDoubted(now, b.Second(), m.withholdExpired(b.Second(), statuses))
	var transfers []ownership.Transfer
	for _, cell := range b.CellsWith(&m.ledger.City.Grid, statuses, ownership.NotOwner) {
		transfers = append(transfers, m.transfersOf(cell)...)
	}
	m.station.replies.Statuses(to, statuses, transfers)
}

// sendAcks sends the replies that have gathered, and with them what the routers are to shed.
func (s *Station) sendAcks(now node.Now) {
	replies := s.replies.Take()
	if len(replies) == 0 {
		return
	}
	shedding := s.shedding(now)
	for _, m := range s.members {
		shedding.Old = shedding.Old || m.lookups.Behind(now)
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
