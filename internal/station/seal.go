package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/stragglers"
)

// clockRetry is how long a writer that doubts the time waits before it looks again.
const clockRetry = 50 * time.Millisecond

// sealing is how far a writer has got with the end of each second.
//
// Usually all of a second's readings are on both disks a round before its grace ends. The writer then sends the mergers
// the frame as it stands, so that they can begin their work. At the end of the grace it closes the second, and
// sends the backup a seal. With the reply the frame is final, and the mergers get a confirmation, with any readings that came since.
// So an answer waits for one round trip, and for no disk.
//
// A late feed's readings never pause, so there would always be some to sync at the seal. But a late_s saves those as delayed readings.
// So the writer then closes the second with its last commit, tells the mergers at once what that has added, and has the frame and the confirmation ready when the grace ends.
type sealing struct {
	stragglers  *stragglers.Watch
	holding     ledger.Holding // the group's slots in the second for which stragglers expects routers
	home        stragglers.Home
	speculated  reading.Second // the newest second whose speculative frame was sent
	closedEarly reading.Second // the newest second that was closed before its grace ended
	toldLast    reading.Second // the newest such second whose last readings the mergers have been sent
	takeover
	resumedAt time.Duration // when the station last woke too late for a seal
}

// speculate sends the next frame, if the round that has just begun is the last before its seal.
func (w *writer) speculate(now node.Now) {
	s, at := w.station, w.closed+1
	if !s.schedule.HadLastRound(at) || at >= s.schedule.Second(now) || at <= w.speculated || w.finished < w.closed {
		return
	}
	if second := w.second(at); second != nil {
		w.speculated = at
		w.stamp()
		s.delivery.Speculate(now, w.group.id, second.Frame())
		w.expected().Probe(s.Env, at)
	}
}

// closeEarly closes the next second at its last commit, before its grace ends. It does so only with a late_s, which saves any
// reading that comes afterwards as a delayed one, and not while a router or the home station is still awaited.
func (w *writer) closeEarly(now node.Now) {
	s, at := w.station, w.closed+1
	if at != s.schedule.Sealing() || at != w.speculated || !w.seat.Writing() || now.Mono < w.firstSealAt || w.expected().Awaits(at) || w.home.IsSilent() {
		return
	}
	if late, _ := w.group.lateOf(at); late > 0 && w.trustsClock(now) {
		w.close(now, at)
		w.closedEarly = at
	}
}

// expected returns the watch on the routers that should have sent readings for the next seal. It first tells the watch if the
// group's slots have changed. It goes by the second's logged slots and not by the plan, since a loan runs on for some seconds
// after the plan has ended it.
func (w *writer) expected() *stragglers.Watch {
	if second := w.second(w.closed + 1); second != nil && second.NoteHolding(&w.holding) {
		w.stragglers.NoteNewSlots(second.At)
	}
	return w.stragglers
}

// tellLast sends the mergers the readings that came after the speculative frame, once their second has been closed early.
func (w *writer) tellLast() {
	if w.toldLast == w.closedEarly {
		return
	}
	w.toldLast = w.closedEarly
	if second := w.second(w.closedEarly); second != nil && w.seat.Closed() < w.closedEarly {
		w.station.delivery.Prepare(w.group.id, second.Frame(), true)
	}
}

// trustsClock reports whether a second clock confirms the time by which the writer would close a second. The schedule takes the
// time only once a round, and a fast clock would make good readings late.
func (w *writer) trustsClock(now node.Now) bool {
	confirmed := w.station.host.Clock(now)
	return w.station.host.ClocksAgree(now, confirmed) && clustertime.Agree(confirmed, w.station.schedule.Clock(now))
}

// close stops the seconds up to through from taking readings. It first commits what the station's own router and the queue still
// have of them.
func (w *writer) close(now node.Now, through reading.Second) {
	s := w.station
	s.router.FlushThrough(now, through, s.view.City.Schedule.Late() > 0)
	w.closed = through
	if w.hasQueued(through) {
		w.commit(now)
	}
}

// seal closes the seconds whose grace is over, and seals those that are on both disks. It returns when to look again,
// unless that is at the schedule's next seal, or when the pair has made progress.
func (w *writer) seal(now node.Now) time.Duration {
	s := w.station
	clock := s.schedule.Clock(now)
	if due := min(s.schedule.Sealable(clock), w.seat.Mark()); due > w.closed && w.seat.Writing() {
		if now.Mono < w.firstSealAt {
			return w.firstSealAt
		}
		if !w.trustsClock(now) {
			return now.Mono + clockRetry
		}
		if until, hold := w.expected().Hold(now, w.closed+1); hold {
			return until
		}
		if until, hold := w.home.Hold(now, w.closed+1); hold {
			return until
		}
		w.close(now, due)
	}
	for at := w.seat.Closed() + 1; at <= w.closed; at++ {
		second := w.second(at)
		if second == nil || !w.seat.Settled(at) {
			break
		}
		if at > s.schedule.Sealable(clock) && at == w.closedEarly {
			second.Digest()
			s.delivery.Prepare(w.group.id, second.Frame(), false)
			break
		}
		if !w.observe(now, w.closed) || !w.seat.Settled(at) { // observe may have logged more, which must be durable before the seal.
			break
		}
		if !w.seat.Seal(second.Digest()) {
			break
		}
	}
	return rounds.Never
}

// hasQueued reports whether a batch of a second, or of an earlier one, waits for a commit.
func (w *writer) hasQueued(through reading.Second) bool {
	for b, rest, err := packed.CutBatch(w.queue); err == nil; b, rest, err = packed.CutBatch(rest) {
		if b.Second() <= through {
			return true
		}
	}
	return false
}

// holdup says why a second's frame is sent only now, or returns nil if it is on time.
func (w *writer) holdup(now node.Now, second reading.Second) *trace.Holdup {
	s := w.station
	late := -s.schedule.UntilSeal(second, s.schedule.Clock(now))
	s.metrics.SealDelay.Observe(late.Seconds())
	if late <= onTime {
		return nil
	}
	h := &trace.Holdup{Stage: trace.Commit, Node: s.name, LateMS: late.Milliseconds()}
	router, held := w.stragglers.Held(second)
	switch half := now.Mono - late/2; {
	case w.firstSealAt > half:
		h.Stage, h.Node = trace.Election, w.group.row().UsualWriter(w.group.id).Name()
	case w.resumedAt > half:
		h.Stage = trace.Pause
	case w.home.HeldUntil(second) > half:
		h.Stage, h.Node = trace.Forward, w.home.Name
	case held > late/2:
		h.Stage, h.Node = trace.Forward, router
	}
	return h
}
