package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/observed"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// firstSealDelay is how long a new leader waits before it seals, so that routers
	// can find it and send again what the last leader had not committed.
	firstSealDelay = 200 * time.Millisecond
	// sealRetry is the longest that a seal waits to be tried again, when the log or the clocks were not ready.
	sealRetry = 50 * time.Millisecond
	// A frame that is sent this soon after the end of its grace is on time, and carries no explanation.
	onTime = 20 * time.Millisecond
)

// seals is how far a leader has got with sealing seconds.
type seals struct {
	proposed reading.Second // the newest second that it has proposed to seal
	closed   reading.Second // the newest whose frame must not change; only speculation takes it beyond proposed

	firstAt, dueAt time.Duration
	resumedAt      time.Duration // when it last woke too late for a seal
}

func newSeals(now node.Now, sealed reading.Second) seals {
	return seals{proposed: sealed, closed: sealed, firstAt: now.Mono + firstSealDelay, dueAt: now.Mono + firstSealDelay}
}

// startSeal has the leader finish the seconds whose grace is over.
func (l *leader) startSeal(now node.Now) {
	l.seals.dueAt = max(now.Mono, l.seals.firstAt)
	l.wake = now.Mono
}

// awaitStragglers puts off a seal that is due, while a router is missing.
func (l *leader) awaitStragglers(now node.Now) {
	second := l.seals.closed + 1
	if now.Mono < l.seals.dueAt || l.schedule.UntilSeal(second, l.schedule.Clock(now)) > maxClockWait {
		return
	}
	if until, hold := l.stragglers.Hold(now, second); hold {
		l.seals.dueAt = until
	}
}

// seal proposes to seal the seconds whose grace is over by the clocks of a majority.
// One clock that runs ahead can therefore make no reading late.
func (l *leader) seal(now node.Now) {
	l.seals.dueAt = rounds.Never
	quorumTime, ok := l.log.QuorumTime(now)
	if ok {
		l.noteOutage(now, quorumTime)
	}
	through := l.schedule.Sealable(quorumTime)
	if !ok || through <= l.seals.proposed {
		// If this station's clock says that it is time, the others' will soon.
		if l.nextSealIsDue(now) {
			l.seals.dueAt = now.Mono + sealRetry
			if ok {
				l.seals.dueAt = now.Mono + min(sealRetry, l.schedule.UntilSeal(l.seals.proposed+1, quorumTime))
			}
		}
		return
	}
	l.station.router.FlushThrough(now, through)
	l.proposer.MakeDue()
	l.proposer.Drain(now)
	if !l.proposeSeal(now, through) {
		l.seals.dueAt = now.Mono + sealRetry
	}
}

// nextSealIsDue goes by this station's clock alone, give or take its tolerance.
func (l *leader) nextSealIsDue(now node.Now) bool {
	return l.schedule.Clock(now)+clockTolerance >= l.schedule.SealTime(l.seals.proposed+1)
}

func (l *leader) proposeSeal(now node.Now, through reading.Second) bool {
	if !l.proposer.CanPropose(now) {
		return false
	}
	l.proposer.RefuseThrough(now, through)
	if !l.proposeUnobserved(now, through) || l.endsDictionary(through) && !l.proposer.EmptyDictionary(now) ||
		!l.proposer.Propose(now, ledger.SealEntry(through), ownership.Forever, l.sealed) {
		return false
	}
	l.seals.proposed = through
	l.seals.closed = max(l.seals.closed, through)
	return true
}

// endsDictionary reports whether the dictionary of vehicles is to be emptied before a seal. A longer-lived one would save few more bytes.
// But the log is compacted only where one ends, so vehicles' ids stay on disk up to that much longer, and a lookup reads that far back.
// Groups take turns, since the second that follows costs more than twice the bytes.
func (l *leader) endsDictionary(through reading.Second) bool {
	span, turn := reading.Second(min(max(l.ledger.City.ResendHorizonS/6, 2), 10)), reading.Second(uint32(l.log.ID))
	return (through+turn)/span != (l.seals.proposed+turn)/span
}

func (l *leader) noteOutage(now node.Now, quorumTime int64) {
	l.observed.NoteClosing(now, quorumTime, l.progress())
}

func (l *leader) progress() observed.Progress {
	return observed.Progress{First: l.ledger.Self.First, Sealed: l.seals.proposed, Closed: l.seals.closed, Announced: l.speculation.intended}
}

// proposeUnobserved reports whether the log has all that is known of what some seconds' frames will not show.
func (l *leader) proposeUnobserved(now node.Now, through reading.Second) bool {
	return l.observed.Offer(l.progress(), through, func(n observed.Note) bool { return l.proposer.Propose(now, ledger.NoteEntry(n), n.From, nil) })
}

// sealed is called when a seal has been applied.
func (l *leader) sealed(now node.Now) {
	if l.ledger.Sealed() > l.speculation.delivered {
		l.observeSealDelay(now, l.ledger.Sealed())
	}
	l.log.SuggestTransfer()
	l.member.lookups.Retry(now)
	// The quorum time may have allowed fewer seconds than were due. Waiting for a round would leave every later seal as far behind.
	if l.nextSealIsDue(now) {
		l.seals.dueAt = now.Mono
		l.wake = now.Mono
	}
}

func (l *leader) observeSealDelay(now node.Now, second reading.Second) {
	delay := -l.schedule.UntilSeal(second, l.schedule.Clock(now))
	l.station.metrics.SealDelay.Observe(delay.Seconds())
}

// holdup says why a second's frame is sent only now, or returns nil if it is on time.
func (l *leader) holdup(now node.Now, second reading.Second) *trace.Holdup {
	late := -l.schedule.UntilSeal(second, l.schedule.Clock(now))
	if late <= onTime {
		return nil
	}
	h := &trace.Holdup{Stage: trace.Commit, Node: l.station.name, LateMS: late.Milliseconds()}
	router, held := l.stragglers.Held(second)
	switch half := now.Mono - late/2; {
	case l.seals.firstAt > half:
		h.Stage = trace.Election
		h.Node = l.log.ID.Name()
	case l.seals.resumedAt > half:
		h.Stage = trace.Pause
	case held > late/2:
		h.Stage = trace.Forward
		h.Node = router
	}
	return h
}
