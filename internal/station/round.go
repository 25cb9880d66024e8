package station

import (
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/router"
)

// A station goes by its own clock unless the median of its peers' clocks is further off than this.
// Their clocks are known only as well as the links' delays are.
const clockTolerance = 100 // ms

// knowsTime reports whether the clock is reliable enough to tell a sender to give up on a reading.
func (s *Station) knowsTime(now node.Now) bool {
	clock := s.schedule.Clock(now)
	return !s.centre.Doubts(now, clock) && (len(s.view.City.Stations) == 1 || s.host.ClocksAgree(now, clock))
}

// advanceRound takes the steps of the schedule that are due.
func (s *Station) advanceRound(now node.Now) {
	if now.Mono >= s.schedule.ForwardAt {
		s.admission.NoteWait(s.meter.UplinkWait(now, s.router.Blocked))
		s.admission.NoteWait(now.Mono - s.schedule.ForwardAt)
		s.admission.EndRound(now)
		s.router.UrgentAllowance = s.admission.UrgentAllowance(s.router.UrgentAllowance)
		s.router.SetIntake(max(s.admission.UsualDemand(), s.admission.Limit()))
		s.decoding.Refill(now, s.admission.DecodingLimit())
		if s.CPUTime != nil {
			s.roundCPU = s.CPUTime()
		}
		s.collect(now)
		s.schedule.Forwarded()
		s.router.Dispatch(now, router.FlushRemote)
	}
	if now.Mono >= s.schedule.CloseAt {
		s.collect(now)
		s.schedule.Closed()
		s.router.FlushThrough(now, s.schedule.Sealing())
	}
	if now.Mono >= s.schedule.SealAt {
		for l := range s.leaders {
			if now.Mono-s.schedule.SealAt > onTime {
				l.seals.resumedAt = now.Mono
			}
			l.startSeal(now)
		}
		s.schedule.NextSeal(now)
	}
	if now.Mono >= s.schedule.CommitAt {
		s.commitRound(now)
	}
}

// collect takes the readings that wait in senders' sockets, and reports a surge at once.
func (s *Station) collect(now node.Now) {
	if s.Collect != nil {
		s.Collect(now)
	}
	if s.HeartbeatNow != nil && (s.load.risesSteeply(now, s.router.Counts) || s.awaitsSuccessor()) {
		s.HeartbeatNow()
	}
}

// commitRound is a round's second step, and the periodic work that shares its wake-up.
func (s *Station) commitRound(now node.Now) {
	s.router.Dispatch(now, router.FlushLocal)
	for l := range s.leaders {
		l.startCommit(now)
	}
	s.syncArchive(now)
	s.archive.Limit(s.meter.ForThePast(now, s.admission.HasRoomForThePast()))
	s.router.PruneTransfers(now)
	s.publishGauges(now)

	clock := now.Wall
	if median := s.host.Clock(now); max(median-clock, clock-median) > clockTolerance {
		clock = median
	}
	s.schedule.Next(now, clock, s.meter.Busy(now))
	for group := range s.router.RecentGroups(now) {
		s.schedule.ForwardInTimeFor(group)
	}
}
