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
	// A feed is taken to be late if, for lateSeconds in a row, at least minLate readings came too late, and more than came in time.
	lateSeconds, minLate = 3, 10
)

// unobserved is how a leader finds the seconds in which a reading that came on time may not have been
// saved, so that their frames are not mistaken for empty roads. It logs those seconds before it closes them.
type unobserved struct {
	lastRound time.Duration
	resumed   time.Duration // when it took the lead, or came out of a stall
	stalled   bool
	checked   bool // whether it has looked for an outage that ended at resumed

	waiting []ledger.Unobserved // to be proposed
	shed    []ledger.Shed       // likewise

	late       [lateSeconds + 1]int // readings that came too late in each second, the present one first
	lateSecond reading.Second       // the present one
	onTime     int                  // readings in it
}

// noteRound detects when the leader itself has been held up, or without a lease.
func (l *leader) noteRound(now node.Now) {
	l.expectLate(now)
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

// noteShed is called when readings of a second were turned away for lack of room.
// Those of a second that has not begun can still be sent again in time.
func (l *leader) noteShed(now node.Now, second reading.Second, readings int) {
	u := &l.unobserved
	switch i := slices.IndexFunc(u.shed, func(s ledger.Shed) bool { return s.Second == second }); {
	case second <= l.closed:
		u.late[0] += readings
	case second > l.schedule.Second(now):
	case i >= 0:
		u.shed[i].Readings += uint32(readings)
	default:
		u.shed = append(u.shed, ledger.Shed{Second: second, Readings: uint32(readings)})
	}
}

func (l *leader) noteLate(statuses []reading.Status) {
	for _, status := range statuses {
		if status == reading.Late {
			l.unobserved.late[0]++
		}
	}
}

// expectLate keeps a feed that is wholly late from looking like empty roads. Its readings come after their frames are made,
// so each second is charged with as many as have lately been coming.
func (l *leader) expectLate(now node.Now) {
	u := &l.unobserved
	second := l.schedule.Second(now)
	if second == u.lateSecond {
		return
	}
	copy(u.late[1:], u.late[:])
	if expected := slices.Min(u.late[1:]); expected >= minLate && expected > u.onTime {
		l.noteShed(now, second-1, expected)
	}
	u.lateSecond = second
	u.late[0], u.onTime = 0, 0
}

// markUnobserved leaves out the seconds that are closed, whose frames may have been delivered.
func (l *leader) markUnobserved(from, through reading.Second) {
	if run := (ledger.Unobserved{From: max(from, l.closed+1), Through: through}); run.From <= run.Through {
		l.unobserved.waiting = append(l.unobserved.waiting, run)
	}
}

// proposeUnobserved reports whether nothing is left waiting for the seconds up to through. None of them may be closed until then.
func (l *leader) proposeUnobserved(now node.Now, through reading.Second) bool {
	u := &l.unobserved
	for ; len(u.waiting) > 0; u.waiting = u.waiting[1:] {
		if !l.propose(now, proposal{entry: u.waiting[0].Entry(), oldest: u.waiting[0].From}) {
			return false
		}
	}
	u.shed = slices.DeleteFunc(u.shed, func(s ledger.Shed) bool {
		return s.Second <= l.closed || s.Second <= through && l.propose(now, proposal{entry: s.Entry(), oldest: s.Second})
	})
	return !slices.ContainsFunc(u.shed, func(s ledger.Shed) bool { return s.Second <= through })
}
