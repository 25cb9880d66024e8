package station

import (
	"bytes"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// maxClockWait is the longest that a frame waits for the other members' clocks to reach the end of the grace.
	maxClockWait = 22 * time.Millisecond
	// wellUnderWay is how long before the end of the grace a commit must have begun, for the frame to wait for it alone.
	wellUnderWay = 25 * time.Millisecond
	// poll is how often a leader checks on a pin or a commit that its frame is waiting for.
	poll = 2 * time.Millisecond
)

// speculation is how a leader delivers a frame without waiting for its seal to be committed, and so for the disks.
//
// Usually all of a second's readings are committed a round before its seal. Then the leader takes these steps:
//
//  1. In that round it also commits a seal intent, and sends the mergers the frame as it stands. This is
//     the speculative frame, on which they can begin their work. The leader goes on saving readings of the second,
//     in commits between rounds.
//  2. Just before the grace ends, it has a majority pin the intent, which means that they remember it
//     and tell any later leader (replica/pin.go).
//  3. When the grace ends, if nothing that could change the frame is uncommitted, it closes the second
//     and delivers the frame. A merger that has the speculative frame is sent a confirmation, with any readings that came since.
//  4. It commits the seal in its next round.
//
// The delivered frame must be final, even if the leader has been deposed and does not know. A later leader that
// learns of the pin proposes nothing that could change the frame. One that learns of no pin knows that no frame
// was delivered, and keeps the second open. The price is that if a leader is lost after the pin, a reading that
// it had not committed is late.
type speculation struct {
	intended reading.Second // the newest second for which this leader has proposed a seal intent
	pinned   reading.Second // the newest whose intent it has asked the members to pin
	pinIndex uint64         // the index that it asked them to pin

	delivered      reading.Second // the newest second whose frame was delivered before its seal
	deliveredFrame []byte
}

func (sp *speculation) hasDelivered(second reading.Second, frame []byte) bool {
	return second == sp.delivered && bytes.Equal(frame, sp.deliveredFrame)
}

// honourPin keeps a new leader from changing a frame that an earlier one may have delivered.
func (l *leader) honourPin() {
	if l.log.MayBePinned(l.member.intentIndex) {
		l.seals.closed = max(l.seals.closed, l.ledger.SealIntent())
	}
}

// proposeIntent does so in the last round before a seal, after that round's batches.
func (l *leader) proposeIntent(now node.Now) {
	sp := &l.speculation
	second := l.seals.proposed + 1
	if !l.schedule.HadLastRound(second) || second >= l.schedule.Second(now) || second <= max(sp.intended, l.seals.closed) ||
		l.proposer.HasDue() || now.Mono < l.seals.firstAt {
		return
	}
	if l.proposer.Propose(now, ledger.SealIntentEntry(second), ownership.Forever, l.sendSpeculativeFrame) {
		sp.intended = second
	}
}

func (l *leader) sendSpeculativeFrame(now node.Now) {
	if !l.member.mayLackReadings(l.ledger.SealIntent()) {
		l.noteCommit()
		l.station.delivery.Speculate(now, l.log.ID, l.ledger.SpeculativeFrame())
	}
}

func (l *leader) noteCommit() { l.station.delivery.NoteCommit(l.commitNote()) }

func (l *leader) commitNote() *wire.CommitNote {
	term, _ := l.log.AppliedTerm()
	return &wire.CommitNote{Group: l.log.ID, Epoch: l.log.Epoch, Committed: l.log.Applied(), Term: term, Sealed: l.ledger.Sealed()}
}

// deliver sends a final frame to the group's subscribers.
func (l *leader) deliver(now node.Now, plain []byte) {
	if _, second, _ := frame.Peek(plain); !l.member.mayLackReadings(second) {
		l.noteCommit()
		l.station.delivery.Deliver(now, l.log.ID, plain, l.holdup(now, second))
	}
}

// pinIntent pins a committed seal intent when its second is closing. That leaves time for a round trip to a follower.
func (l *leader) pinIntent(now node.Now) {
	sp := &l.speculation
	if l.schedule.IsClosing(sp.intended) && sp.intended == l.ledger.SealIntent() && sp.intended > max(sp.pinned, l.seals.proposed) {
		sp.pinned = sp.intended
		sp.pinIndex = l.log.Pin(now)
	}
}

// deliverBeforeSeal delivers the frame of the pinned second, if its grace is over and it
// can no longer change. It returns how long to wait, if that is about to be so.
func (l *leader) deliverBeforeSeal(now node.Now) time.Duration {
	sp := &l.speculation
	second := l.ledger.SealIntent()
	if now.Mono < l.seals.dueAt || second != sp.pinned || second <= max(l.seals.proposed, sp.delivered) {
		return 0
	}
	quorumTime, ok := l.log.QuorumTime(now)
	left := l.schedule.UntilSeal(second, quorumTime)
	if !ok || left > maxClockWait {
		return 0
	}
	l.station.router.FlushThrough(now, second)
	l.noteOutage(now, quorumTime)
	if !l.proposeUnobserved(now, second) || l.proposer.BacklogMayChange(second) {
		return 0
	}
	if left <= 0 { // A reading that came during the waits below would need a further commit after them.
		l.seals.closed = second
	}
	// A pin, or a commit that is well under way, ends sooner than a further commit for the seal would.
	patient := -left < rounds.CloseMargin
	if newest, may := l.proposer.ProposalsMayChange(second); may {
		if patient && now.Mono+left-newest >= wellUnderWay {
			return max(left, poll)
		}
		return 0
	}
	if l.ledger.SpeculativeFrame() == nil {
		return 0
	}
	if left > 0 {
		return left
	}
	if !l.log.Pinned(sp.pinIndex) {
		if patient {
			return poll
		}
		return 0
	}
	sp.delivered = second
	sp.deliveredFrame = l.ledger.SpeculativeFrame()
	l.deliver(now, sp.deliveredFrame)
	l.observeSealDelay(now, second)
	l.seals.dueAt = rounds.Never
	return 0
}
