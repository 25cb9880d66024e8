package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/rounds"
)

// Each round brings batches from every neighbour, and then their acks. Waking for a message costs several times as much as handling it. So while
// more messages are likely to come, the station naps: messages wait in their sockets, and are all read when it next wakes. A nap ends with the
// station's next timer at the latest, so it makes nothing miss a commit or a seal. A message of a pair's log ends a nap at once.
const (
	// batchNap is about the time from a round's first step to its commit. Once that step is taken, the nap lasts until the commit itself.
	batchNap = rounds.ForwardMargin + 15*time.Millisecond
	// ackNap covers the neighbours' commits, which are a few milliseconds apart. It ends with the last of the commits, whose ack senders wait for.
	ackNap = 30 * time.Millisecond
	// A writer with more readings a second than this does not nap. Wake-ups cost little beside its readings, and a round's
	// batches might not fit in the sockets.
	mostForNaps = 100_000
)

type naps struct {
	wanted time.Duration // the length of nap that has been asked for since the last Advance
	until  time.Duration

	roundsAt [4]time.Duration // when the last rounds began
}

func (s *Station) expectBatches(now node.Now) {
	s.naps.wanted = batchNap
	if s.schedule.ForwardAt == rounds.Never {
		s.naps.wanted = s.schedule.CommitAt - now.Mono
	}
}

func (s *Station) expectAcks(now node.Now) {
	s.naps.wanted = max(s.naps.wanted, min(ackNap, s.router.LastAwaitedRound()-now.Mono))
}

// alignHeartbeat moves the heartbeats to the start of a round, so that the replies come during a nap.
func (s *Station) alignHeartbeat(now node.Now) {
	began := s.naps.roundsAt[:]
	if last := s.load.since; now.Mono-last >= minSpan && !slices.Contains(began, last) {
		s.HeartbeatNow()
	}
	copy(began[1:], began)
	began[0] = now.Mono
}

// nap starts the nap that was asked for, or shortens or ends the present one. It is called at the end of each Advance.
func (s *Station) nap(now node.Now) {
	n := &s.naps
	until := n.until
	if until <= now.Mono {
		until = now.Mono + n.wanted
	}
	until = min(until, s.wakeAt, s.schedule.ClosingCommit())
	if until <= now.Mono || s.mustStayAwake(now) {
		until = 0
	}
	n.wanted = 0
	if until != n.until && max(until, n.until) > now.Mono && s.Nap != nil {
		s.Nap(until)
	}
	n.until = until
}

// mustStayAwake reports whether the station must not nap. A writer stays awake if it has very many readings, or if its seal is
// overdue and so may be waiting for a batch. It also does during a hand-over, when it may get batches that the other writer must
// have in the same round.
func (s *Station) mustStayAwake(now node.Now) bool {
	if len(s.groups) == 0 { // It gets few messages, and the end of a nap would be one more wake-up.
		return true
	}
	due := s.schedule.Sealable(s.schedule.Clock(now))
	for w := range s.writers {
		handsOver := !w.seat.holds(due+1) || w.seat.End() != 0
		if handsOver || w.closed < due || w.rates.Readings > mostForNaps {
			return true
		}
	}
	return false
}
