package station

import (
	"bytes"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/router"
)

const (
	// commitDelay is how long a seal's commit waits when its frame has already been delivered.
	// Where stations share a machine with mergers, that leaves the cores to the answers.
	commitDelay = 45 * time.Millisecond
	// extraCommitWait is how long a batch that came after the seal intent waits for others, before they are committed between rounds.
	extraCommitWait = 5 * time.Millisecond
	// pinMargin is how long before the seal the intent is pinned. It covers a round trip to a follower,
	// and falls on the round's first step, for which the stations are awake anyway.
	pinMargin = rounds.ForwardMargin
	// pinPoll is how often a leader checks for the replies to a pin, if they have not come by the seal.
	pinPoll = 2 * time.Millisecond
)

// speculation is how a leader delivers a frame without waiting for its seal to be committed, and so for the disks.
//
// Usually all of a second's readings are committed a round before its seal. Then the leader takes these steps:
//
//  1. In that round it also commits a seal intent, and sends the mergers the frame as it stands. This is
//     the speculative frame, on which they can begin their work. The leader goes on saving readings of the second.
//  2. Just before the grace ends, it has a majority pin the intent, which means that they remember it
//     and tell any later leader (replica/pin.go).
//  3. When the grace ends, if nothing that could change the frame is uncommitted, it closes the second
//     and delivers the frame. A merger that already has the same bytes is only sent a confirmation.
//  4. After commitDelay it commits the seal.
//
// The delivered frame must be final, even if the leader has been deposed and does not know. A successor that
// learns of the pin proposes nothing that could change the frame. One that learns of no pin knows that no frame
// was delivered, and keeps the second open. The price is that if a leader is lost after the pin, a reading that
// it had not committed is late. So no intent is proposed where readings are still coming at that time.
type speculation struct {
	intended   reading.Second // the newest second for which this leader has proposed a seal intent
	pinned     reading.Second // the newest whose intent it has asked the members to pin
	pinIndex   uint64         // the index that it asked them to pin
	lastMinute reading.Second // the newest of which readings came just before its seal

	sent     []byte                        // the last speculative frame
	confirms map[string]*wire.ConfirmFrame // for each subscriber that was sent it

	delivered      reading.Second // the newest second whose frame was delivered before its seal
	deliveredFrame []byte
}

func (sp *speculation) hasDelivered(second reading.Second, frame []byte) bool {
	return second == sp.delivered && bytes.Equal(frame, sp.deliveredFrame)
}

// confirmation returns the message that can replace a frame for a subscriber, or nil if it needs the frame itself.
func (sp *speculation) confirmation(subscriber string, frame []byte) *wire.ConfirmFrame {
	if c := sp.confirms[subscriber]; c != nil && bytes.Equal(frame, sp.sent) {
		return c
	}
	return nil
}

// honourPin keeps a new leader from changing a frame that an earlier one may have delivered.
func (l *leader) honourPin() {
	if l.log.MayBePinned(l.intentIndex) {
		l.closed = max(l.closed, l.ledger.SealIntent())
	}
}

// proposeIntent does so in the last round before a seal, after that round's batches.
func (l *leader) proposeIntent(now node.Now) {
	sp := &l.speculation
	second := l.sealing + 1
	if second != l.schedule.NextSealable() || second >= l.schedule.Second(now) || second <= max(sp.intended, l.closed) ||
		sp.lastMinute >= second-1 || l.due > 0 || now.Mono < l.firstSealAt {
		return
	}
	if l.propose(now, proposal{entry: ledger.SealIntentEntry(second), oldest: ownership.Forever, then: l.sendSpeculativeFrame}) {
		sp.intended = second
	}
}

func (l *leader) sendSpeculativeFrame(now node.Now) {
	s := l.station
	frame := l.ledger.SpeculativeFrame()
	if frame == nil {
		return
	}
	sp := &l.speculation
	sp.sent = frame
	sp.confirms = map[string]*wire.ConfirmFrame{}
	for name, orders := range s.subscribersOf(now, l.log.ID) {
		var m wire.SpeculativeFrame
		m.Frame, m.Thinned = orders.Apply(frame)
		if s.Env.Send(name, &m) {
			sp.confirms[name] = &wire.ConfirmFrame{Group: l.log.ID, Second: l.ledger.SealIntent(), Sum: m.Sum()}
			s.metrics.delivered.Add(float64(len(m.Frame) + len(m.Thinned)))
		}
	}
}

// noteArrival is called for each batch that joins the backlog. One that came after
// its second's seal intent does not wait for a round, or it would hold up the frame.
func (l *leader) noteArrival(now node.Now, second reading.Second) {
	sp := &l.speculation
	if l.schedule.UntilSeal(second, l.schedule.Clock(now)) < 2*rounds.ForwardMargin {
		sp.lastMinute = max(sp.lastMinute, second)
	}
	if second == sp.intended {
		l.due = len(l.backlog)
		l.wake = min(l.wake, now.Mono+extraCommitWait)
	}
}

// pinIntent pins a committed seal intent, as late as it can without holding up the frame.
func (l *leader) pinIntent(now node.Now) {
	sp := &l.speculation
	left := l.schedule.UntilSeal(sp.intended, l.schedule.Clock(now))
	if left <= pinMargin && sp.intended == l.ledger.SealIntent() && sp.intended > max(sp.pinned, l.sealing) {
		sp.pinned = sp.intended
		sp.pinIndex = l.log.Pin(now)
	}
}

// deliverBeforeSeal delivers the frame of the pinned second, if its grace is over and it
// can no longer change. It returns how long the rest of the round should wait.
func (l *leader) deliverBeforeSeal(now node.Now) time.Duration {
	sp := &l.speculation
	second := l.ledger.SealIntent()
	if now.Mono < l.sealAt || second != sp.pinned || second <= max(l.sealing, sp.delivered) {
		return 0
	}
	quorumTime, ok := l.log.QuorumTime(now)
	left := l.schedule.UntilSeal(second, quorumTime)
	if !ok || left > commitDelay/2 {
		return 0
	}
	l.station.router.Dispatch(now, router.FlushLocal)
	l.noteOutage(now, quorumTime)
	if !l.proposeUnobserved(now) || l.mayChange(second) || l.ledger.SpeculativeFrame() == nil {
		return 0
	}
	if left > 0 {
		return left
	}
	if !l.log.Pinned(sp.pinIndex) {
		if -left < pinMargin { // a commit would take a round trip too, and a sync
			return pinPoll
		}
		return 0
	}
	l.closed = second
	sp.delivered = second
	sp.deliveredFrame = l.ledger.SpeculativeFrame()
	l.deliver(now, sp.deliveredFrame)
	l.observeSealDelay(now, second)
	return commitDelay
}

// mayChange reports whether anything that is not yet applied could change a second's frame.
func (l *leader) mayChange(second reading.Second) bool {
	touches := func(p proposal) bool { return p.oldest <= second }
	return slices.ContainsFunc(l.proposed, touches) || slices.ContainsFunc(l.backlog, touches)
}

// mayMoveSlots reports whether a step of a slot transfer can be proposed. It could change the frame of a second
// that is closed, so it must come after that second's seal, which is proposed here without its commitDelay.
func (l *leader) mayMoveSlots(now node.Now) bool {
	return l.closed == l.sealing || l.closed == l.speculation.delivered && l.proposeSeal(now, l.closed)
}
