package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

const (
	// A group can be without a leader for this long and lose nothing, since
	// routers hold their readings and send them to the next leader.
	maxHarmlessOutage = limits.RoutingTimeout - 400*time.Millisecond
	// A leader that misses its rounds for this long will seal seconds whose readings are still in its sockets.
	maxHarmlessStall = time.Second
)

// unobserved is how a leader finds the seconds in which a reading that came on time may not have been
// saved, so that their frames are not mistaken for empty roads. It logs those seconds before it closes them.
type unobserved struct {
	lastRound time.Duration
	resumed   time.Duration // when it took the lead, or came out of a stall
	stalled   bool
	checked   bool // whether it has looked for an outage that ended at resumed

	waiting []ledger.Unobserved // to be proposed
	noted   []ledger.Unobserved // waiting or proposed, and not closed
}

// noteRound detects when the leader itself has been held up, or without a lease.
func (l *leader) noteRound(now node.Now) {
	u := &l.unobserved
	if now.Mono-u.lastRound > l.schedule.Interval()+maxHarmlessStall {
		u.resumed = now.Mono
		u.stalled = true
		u.checked = false
	}
	if l.leased(now) {
		u.lastRound = now.Mono
	}
}

// noteOutage is called before each seal. The last seal in the log shows when the group last worked.
// It goes by the quorum time, so that one wrong clock cannot mark future seconds.
func (l *leader) noteOutage(now node.Now, quorumTime int64) {
	u := &l.unobserved
	if u.checked {
		return
	}
	resumed := quorumTime - (now.Mono - u.resumed).Milliseconds()
	neverWorked := l.sealing < l.ledger.Self.First
	if u.stalled || neverWorked || -l.schedule.UntilSeal(l.sealing, resumed) > maxHarmlessOutage {
		l.markUnobserved(l.sealing+1, reading.SecondOf(resumed-1))
	}
	u.checked = true
}

// noteRefusal is called when readings of a second were refused for lack of room.
// Those of a second that has not begun can still be sent again in time.
func (l *leader) noteRefusal(now node.Now, second reading.Second) {
	if second <= l.schedule.Second(now) {
		l.markUnobserved(second, second)
	}
}

// markUnobserved leaves out the seconds that are closed, whose frames may have been delivered.
func (l *leader) markUnobserved(from, through reading.Second) {
	u := &l.unobserved
	run := ledger.Unobserved{From: max(from, l.closed+1), Through: through}
	u.noted = slices.DeleteFunc(u.noted, func(old ledger.Unobserved) bool { return old.Through <= l.closed })
	known := slices.ContainsFunc(u.noted, func(old ledger.Unobserved) bool { return old.Has(run.From) && old.Has(run.Through) })
	if run.From <= run.Through && !known {
		u.noted = append(u.noted, run)
		u.waiting = append(u.waiting, run)
	}
}

// proposeUnobserved reports whether nothing is left waiting. No second may be closed until then.
func (l *leader) proposeUnobserved(now node.Now) bool {
	for u := &l.unobserved; len(u.waiting) > 0; u.waiting = u.waiting[1:] {
		if !l.propose(now, proposal{entry: u.waiting[0].Entry(), oldest: u.waiting[0].From}) {
			return false
		}
	}
	return true
}
