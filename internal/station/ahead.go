package station

import (
	"bytes"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

const (
	// hush is how long a seal's commit waits when the frame has gone without it.
	// Where stations share a machine with mergers, that leaves the cores to the answers.
	hush = 45 * time.Millisecond
	// catchUp is how long a parcel that has missed the notice waits for others, before it is committed out of turn.
	catchUp = 5 * time.Millisecond
	// pinLead is how long before the seal a notice is pinned. It covers a round trip to a follower,
	// and falls on the round's first step, for which the stations are awake anyway.
	pinLead = forwardMargin
	// pinPoll is how often a leader looks for the replies, if they have not come by the seal.
	pinPoll = 2 * time.Millisecond
)

// ahead is how a leader keeps the commit, and so the disks, out of the way of the answers.
//
// Usually all of a second's readings are committed a round before its seal. In that round the leader
// also commits a notice, and then sends the frame as a draft. It goes on saving readings of that second
// until the grace is over. If by then nothing that could change the frame is uncommitted, it closes
// the second and delivers the frame at once. The seal follows in the log.
//
// That frame must be final, even if the leader has been deposed and does not know. So just before the
// seal it has a majority pin the notice (replica/pin.go). A successor that learns of a pin proposes
// nothing that could change the frame. Any other knows that no frame has gone, and keeps the second open.
// The price is that if a leader is lost after the pin, a reading that it had not committed is late.
// So no notice is given where readings are still coming at that time.
type ahead struct {
	noticed reading.Second // the newest second of which this leader has proposed a notice
	pinned  reading.Second // the newest whose notice it has asked the members to pin
	pin     uint64         // the index that it asked for
	tardy   reading.Second // the newest of which readings came in its seal's own round
	draft   draft

	delivered reading.Second // the newest second whose frame went before its seal
	frame     []byte
}

func (a *ahead) hasDelivered(second reading.Second, frame []byte) bool {
	return second == a.delivered && bytes.Equal(frame, a.frame)
}

// giveNotice does so in the last round before a seal, behind that round's parcels.
func (l *leader) giveNotice(now node.Now) {
	s, a, second := l.station, &l.ahead, l.sealing+1
	if second != s.rounds.nextSealable() || second >= s.second(now) || second <= max(a.noticed, l.closed) ||
		a.tardy >= second-1 || l.due > 0 || now.Mono < l.settled {
		return
	}
	if l.propose(now, proposal{entry: ledger.SealIntentEntry(second), oldest: ownership.Forever, then: l.sendDraft}) {
		a.noticed = second
	}
}

// pinNotice makes a committed notice binding, as late as will not hold up the frame.
func (l *leader) pinNotice(now node.Now) {
	s, a := l.station, &l.ahead
	left := millis(s.rounds.sealTime(a.noticed) - s.clock(now))
	if left <= pinLead && a.noticed == l.ledger.SealIntent() && a.noticed > max(a.pinned, l.sealing) {
		a.pinned = a.noticed
		a.pin = l.log.Pin(now)
	}
}

// hurry takes note of a parcel that is in the backlog. One that has missed the notice is committed out of turn.
func (l *leader) hurry(now node.Now, second reading.Second) {
	s := l.station
	if millis(s.rounds.sealTime(second)-s.clock(now)) < 2*forwardMargin {
		l.ahead.tardy = max(l.ahead.tardy, second)
	}
	if second == l.ahead.noticed {
		l.due, l.wake = len(l.backlog), min(l.wake, now.Mono+catchUp)
	}
}

// closeAhead delivers the noticed second's frame, if its time has come and it can no
// longer change. It returns how long the rest of the round should wait.
func (l *leader) closeAhead(now node.Now) time.Duration {
	s, second := l.station, l.ledger.SealIntent()
	if now.Mono < l.sealAt || second != l.ahead.pinned || second <= max(l.sealing, l.ahead.delivered) {
		return 0
	}
	vouched, ok := l.log.QuorumTime(now)
	left := millis(s.rounds.sealTime(second) - vouched)
	if !ok || left > hush/2 {
		return 0
	}
	s.hearer.dispatch(now, toSelf)
	l.noteOutage(now, vouched)
	if !l.proposeUnobserved(now) || l.mayChange(second) || l.ledger.SpeculativeFrame() == nil {
		return 0
	}
	if left > 0 {
		return left
	}
	if !l.log.Pinned(l.ahead.pin) {
		if -left < pinLead { // a commit would take a round trip too, and a sync
			return pinPoll
		}
		return 0
	}
	l.closed, l.ahead.delivered, l.ahead.frame = second, second, l.ledger.SpeculativeFrame()
	l.deliver(now, l.ahead.frame)
	l.timeFrame(now, second)
	return hush
}

// mayChange reports whether anything that is not yet applied could change a second's frame.
func (l *leader) mayChange(second reading.Second) bool {
	touches := func(p proposal) bool { return p.oldest <= second }
	return slices.ContainsFunc(l.proposed, touches) || slices.ContainsFunc(l.backlog, touches)
}

// mayMoveSlots reports whether a step of a hand-over can be proposed. Since that could change
// the frame of a second that is closed, it must follow the seal, which need not wait out the hush.
func (l *leader) mayMoveSlots(now node.Now) bool {
	return l.closed == l.sealing || l.closed == l.ahead.delivered && l.proposeSeal(now, l.closed)
}
