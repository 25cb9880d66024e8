package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/router"
)

// This file carries out the steps of the station's schedule (package rounds) as they fall due.

// Work that is done this soon after it was due is on time.
const onTime = 20 * time.Millisecond

// knowsTime reports whether other clocks confirm the schedule's clock, and none that counts contradicts it. Only then may the
// station do what cannot be undone, such as calling a reading expired or cutting its log.
func (s *Station) knowsTime(now node.Now) bool {
	clock := s.schedule.Clock(now)
	return !s.centre.Doubts(now, clock) && s.host.ClocksAgree(now, clock) && !s.host.Contradicts(now, clock)
}

// nextStep returns when the station must wake for its schedule. Without a seat it has nothing to commit or to seal, so those steps
// wait for the acks, which wake it anyway.
func (s *Station) nextStep() time.Duration {
	at := min(s.schedule.ForwardAt, s.schedule.SweepAt, s.schedule.CloseAt)
	if len(s.groups) == 0 {
		return min(at, s.schedule.CommitAt+s.schedule.Interval()/4)
	}
	return min(at, s.schedule.CommitAt, s.schedule.SealAt)
}

// advanceRound takes the steps of the schedule that are due.
func (s *Station) advanceRound(now node.Now) {
	if now.Mono >= s.schedule.ForwardAt {
		s.adjustAdmission(now)
	}
	if now.Mono >= min(s.schedule.ForwardAt, s.schedule.SweepAt, s.schedule.CloseAt) {
		s.collect(now)
	}
	if now.Mono >= s.schedule.ForwardAt {
		s.schedule.Forwarded()
		s.router.Dispatch(now, router.FlushRemote)
		s.expectBatches(now)
		s.alignHeartbeat(now)
	}
	if now.Mono >= s.schedule.SweepAt {
		s.schedule.Swept()
		s.router.Sweep(now, s.schedule.Sealing())
	}
	if now.Mono >= s.schedule.CloseAt {
		s.schedule.Closed()
		s.suppliers.acksAt = s.schedule.CommitAt + ackWait
		s.router.FlushThrough(now, s.schedule.Sealing(), false)
	}
	if now.Mono >= s.schedule.SealAt {
		for w := range s.writers {
			if now.Mono-s.schedule.SealAt > onTime {
				w.resumedAt = now.Mono
			}
		}
		s.schedule.NextSeal(now)
	}
	if now.Mono >= s.schedule.CommitAt {
		s.commitRound(now)
		s.naps.wanted = 0
		s.expectAcks(now)
	}
}

func (s *Station) adjustAdmission(now node.Now) {
	s.admission.NoteWait(s.meter.UplinkWait(now, s.router.Blocked))
	s.admission.NoteLateRound(now.Mono - s.schedule.ForwardAt)
	s.admission.Light, s.admission.Thread = s.meter.Light(now), s.meter.Thread()
	s.admission.EndRound(now)
	if s.Weigh != nil {
		s.Weigh(s.admission.Weight())
	}
	s.router.SetIntake(max(s.admission.UsualDemand(), s.admission.Limit()))
	if s.CPUTime != nil {
		s.roundCPU = s.CPUTime()
	}
}

// noteDelay is called when the station wakes. If it wakes later than its timer asked, it tells admission control how much of the
// delay its own work cannot explain. Each late timer counts once.
func (s *Station) noteDelay(now node.Now) {
	late := now.Mono - s.wakeAt
	if s.wakeAt == 0 || late <= onTime {
		return
	}
	s.delivery.HeldUp(late)
	if s.CPUTime != nil {
		late -= s.CPUTime() - s.roundCPU
	}
	s.admission.NoteDelay(now, late)
	for w := range s.writers {
		if late > onTime { // The writer's commits were slow for want of a core, and not because of their size.
			w.slowCommits = 0
		}
	}
	s.wakeAt = 0
}

// collect takes the readings that wait in senders' sockets, and reports a surge at once.
func (s *Station) collect(now node.Now) {
	if s.Collect != nil {
		s.Collect(now)
	}
	if s.load.risesSteeply(now, s.router.Counts) {
		s.HeartbeatNow()
	}
}

// pacer returns the station with whose rounds this one's should be in step. Without a seat, that is the one to which it forwards most.
func (s *Station) pacer() city.StationID {
	if members := s.view.MembersOf(s.view.Homes.Of(s.ID).Newest()); len(s.groups) == 0 && len(members) > 0 {
		return members[0]
	}
	return s.ID
}

// commitRound is a round's second step, and the periodic work that shares its wake-up.
func (s *Station) commitRound(now node.Now) {
	s.router.Dispatch(now, router.FlushLocal)
	s.schedule.Pace(s.pacer())
	s.schedule.Next(now, s.host.Clock(now), s.meter.Busy(now))
	for writer := range s.router.RecentWriters(now) {
		s.schedule.ForwardInTimeFor(writer)
	}
	s.host.Round(now, s.schedule.CommitAt)
	s.host.ExpectClosing(s.schedule.ClosingCommit())
	for _, g := range s.groups {
		if g.past != nil && g.unprepared {
			g.prepareDelayed(now, true)
		}
	}
	for w := range s.writers {
		w.commit(now)
		w.commitDelayed(now, true)
		w.logDelayedSheds(now)
		w.lendAndTake(now)
		w.tellReleased(now)
		w.observeRound(now)
	}
	s.host.Advance(now) // The entries go first, since acks wait for them.
	for w := range s.writers {
		w.speculate(now)
		w.pushFrames(now)
	}

	for _, g := range s.groups {
		g.lookups.Retry(now)
		g.evict(now)
		g.fetchChains(now)
		g.finishEpochs()
		g.copyLogs(now)
		if g.past != nil {
			g.tendPast(now)
		}
	}
	s.cutLogs(now)
	s.old.Advance(now, s.frames, s.horizon(now), s.knowsTime(now))
	s.syncStores(now)
	uplink, cores := s.meter.ForThePast(now, s.admission.HasRoomForThePast())
	s.frames.Limit(uplink, cores)
	s.arrivals.Limit(uplink, cores)
	s.router.PruneTransfers(now)
	s.publishGauges(now)
}
