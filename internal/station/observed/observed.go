// Package observed finds the seconds whose frames will not show all of the traffic, so that they are not mistaken for empty roads.
//
// There are four causes: the group was down, readings were shed, a station that takes them was held up or is gone (heldup.go, absent.go, idle.go, feeders.go), or a
// feed is wholly late. Only the leader can tell.
// It logs what it knows of a second before it closes that second, and every member then marks the same frames.
package observed

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// A group can be without a leader for this long and lose nothing, since
	// routers hold their readings and send them to the next leader.
	maxHarmlessOutage = limits.RoutingTimeout - 400*time.Millisecond
	// A leader that misses its rounds for this long will seal seconds whose readings are still in its sockets.
	maxHarmlessStall = time.Second
	// A feed is taken to be late if, for LateSeconds in a row, at least minLate readings came too late, and more than came in time.
	// Its stamps must also move on meanwhile, second by second, which those of resent readings do not. Fewer will do in a trickle.
	LateSeconds, minLate = 3, 10
	// longestResendPause is the most seconds that senders wait before they send a reading again.
	longestResendPause = 8
	// No router takes a reading that is more seconds ahead than this, even with a clock that is a little off.
	maxAhead = limits.MaxReadingAheadMS/1000 + 2
)

// A Tracker lasts for one leader's term. Its methods take the newest second that is closed, whose frame must not change.
type Tracker struct {
	schedule *rounds.Schedule
	view     *view.View
	ledger   *ledger.Ledger
	past     *ledger.Ledger // for the start of the term
	horizon  reading.Second // of resends

	lastRound time.Duration
	resumed   time.Duration // when the leader took the lead, or came out of a stall
	stalled   bool
	checked   bool // whether it has looked for an outage that ended at resumed

	second reading.Second       // the present one
	onTime int                  // readings that came in it
	late   [LateSeconds + 1]int // readings that came too late, in it, and in each before in which most did
	// troubled is the newest second of an outage, or in which readings were shed. Resends of those are no sign of a late feed.
	troubled reading.Second

	lateByStamp           map[reading.Second]int // of the seconds after newestLate
	firstLate, newestLate reading.Second         // the newest run of seconds of which most readings came too late
	movedOn               reading.Second         // when that run last grew

	bursts      lateBursts
	trickle     trickle
	enoughLate  int  // for the second that has just ended to count
	hasLateFeed bool // the last second was charged for one

	began     time.Duration // the term
	routers   map[string]router
	promptAt  map[string]time.Duration // for each feeder, unless it is heard before
	fedIn     map[string]int64         // the view's revision when a feeder last had readings in this term
	absent    map[string]absence
	judged    reading.Second // the newest second that was checked for stations that were held up
	inherited inheritance

	// These are yet to be proposed.
	feedersChanged bool
	expected       []ledger.Expected
	outages        []ledger.Unobserved
	shed           []ledger.Shed
	shedDue        bool // a round has begun since all of shed was proposed
}

// New returns the tracker of a leader that has just taken the lead. Past is the ledger that knows the group's last traffic: l, or its predecessor's.
func New(now node.Now, schedule *rounds.Schedule, v *view.View, l, past *ledger.Ledger) *Tracker {
	t := &Tracker{
		schedule: schedule, view: v, ledger: l, past: past, horizon: reading.Second(l.City.ResendHorizonS), lastRound: now.Mono, resumed: now.Mono,
		lateByStamp: map[reading.Second]int{}, began: now.Mono, routers: map[string]router{}, promptAt: map[string]time.Duration{}, absent: map[string]absence{},
		fedIn: map[string]int64{}, feedersChanged: past != l,
	}
	for _, id := range past.Feeders() {
		t.promptAt[id.Name()] = now.Mono + promptIdleAfter
	}
	return t
}

// NoteRound detects when the leader itself has been held up, or without a lease.
func (t *Tracker) NoteRound(now node.Now, leased bool, closed reading.Second) {
	t.expectLate(now, closed)
	t.shedDue = true
	if now.Mono-t.lastRound > t.schedule.Interval()+maxHarmlessStall {
		t.resumed = now.Mono
		t.stalled = true
		t.checked = false
	}
	if leased {
		t.lastRound = now.Mono
	}
}

// NoteRestart says that the log stood still for a restart. However short that was, readings of those seconds may be missing.
func (t *Tracker) NoteRestart() { t.stalled = true }

// NoteOutage is called before each seal. The last seal shows when the group last worked, unless that is before the log's first second.
// It goes by the quorum time, so that one wrong clock cannot mark future seconds.
func (t *Tracker) NoteOutage(now node.Now, quorumTime int64, first, lastSeal, closed reading.Second) {
	if t.checked {
		return
	}
	t.checked = true
	resumed := quorumTime - (now.Mono - t.resumed).Milliseconds()
	outage := ledger.Unobserved{From: max(lastSeal, closed) + 1, Through: reading.SecondOf(resumed - 1)}
	if outage.From <= outage.Through && (t.stalled || lastSeal < first || -t.schedule.UntilSeal(lastSeal, resumed) > maxHarmlessOutage) {
		t.outages = append(t.outages, outage)
		if lastSeal >= first {
			t.troubled = max(t.troubled, outage.Through)
		}
	}
}

// NoteShed is called when readings of a second were turned away for lack of room.
// They count even if there is time to send them again, since their sender may drop them.
func (t *Tracker) NoteShed(now node.Now, second reading.Second, readings int, closed reading.Second) {
	switch present := t.schedule.Second(now); {
	case second > present+maxAhead:
	case second > closed:
		t.troubled = max(t.troubled, second)
		t.charge(second, readings)
	case present > t.troubled+t.horizon: // A router does not say how old they were.
		t.late[0] += readings
		t.movedOn = present
	}
}

func (t *Tracker) charge(second reading.Second, readings int) {
	if i := slices.IndexFunc(t.shed, func(s ledger.Shed) bool { return s.Second == second }); i >= 0 {
		t.shed[i].Readings += uint32(readings)
	} else {
		t.shed = append(t.shed, ledger.Shed{Second: second, Readings: uint32(readings)})
	}
}

// NoteOnTime counts a router's readings of a second that can be saved.
func (t *Tracker) NoteOnTime(router string, second reading.Second, readings int) {
	t.onTime += readings
	t.inherited.lateFeed = false
	if r, known := t.routers[router]; known {
		r.readings[second] += readings
	}
}

// NoteLookup counts the late readings among some of one second that were looked up.
func (t *Tracker) NoteLookup(second reading.Second, statuses []reading.Status) {
	for _, status := range statuses {
		if status == reading.Late && second > t.troubled {
			t.late[0]++
			t.lateByStamp[second]++
			t.bursts.note(second, 1)
		}
	}
}

// NoteMistimed counts readings that a router called expired or early. Those that have no stamp go by when
// they came, unless the resends from the last trouble have not all expired yet.
func (t *Tracker) NoteMistimed(now node.Now, stamp reading.Second, readings int) {
	if present := t.schedule.Second(now); stamp == wire.Mistimed && present > t.troubled+t.horizon+longestResendPause {
		stamp = present - 1
	}
	if stamp > t.troubled {
		t.late[0] += readings
		t.bursts.note(stamp, readings)
	}
}

// expectLate charges the second that has just ended with as many late readings as have lately been coming.
// They cannot be counted, since they will come after its frame is made.
func (t *Tracker) expectLate(now node.Now, closed reading.Second) {
	second := t.schedule.Second(now)
	if second == t.second {
		return
	}
	if t.enoughLate = t.trickle.endSecond(second-1, t.late[0], t.onTime); t.hasLateFeed {
		t.enoughLate = 1 // A feed that has been noticed may shrink, or waver about minLate.
	}
	if !t.mostlyLate(t.late[0]) {
		t.late[0] = 0
	}
	copy(t.late[1:], t.late[:])
	t.followStamps()
	expected := t.bursts.endSecond(second-1, t.late[0], t.onTime, t.enoughLate)
	if t.movedOn > second-LateSeconds {
		expected = max(expected, slices.Min(t.late[1:]))
	}
	if t.hasLateFeed = expected > 0; t.hasLateFeed && second-1 > closed {
		t.charge(second-1, expected)
	}
	t.second = second
	t.late[0], t.onTime = 0, 0
}

func (t *Tracker) mostlyLate(late int) bool { return late >= t.enoughLate && late > t.onTime }

// followStamps notices when late readings have come from LateSeconds in a row, all newer than any before.
func (t *Tracker) followStamps() {
	for _, stamp := range slices.Sorted(maps.Keys(t.lateByStamp)) {
		if stamp > t.newestLate && t.mostlyLate(t.lateByStamp[stamp]) {
			if stamp > t.newestLate+1 {
				t.firstLate = stamp
			}
			if t.newestLate = stamp; stamp-t.firstLate >= LateSeconds-1 {
				t.movedOn = t.second
			}
		}
		if stamp <= max(t.newestLate, t.second-t.horizon) {
			delete(t.lateByStamp, stamp)
		}
	}
}

// Propose offers the entries for the seconds up to through, with the oldest second that each changes. It reports
// whether all were taken. None of those seconds may be closed until then.
// Once in a round it offers the counts of later seconds too, since those of its own station's router would be lost with it.
func (t *Tracker) Propose(closed, through reading.Second, propose func(entry []byte, oldest reading.Second) bool) bool {
	t.proposeFeeders(propose)
	for ; len(t.outages) > 0; t.outages = t.outages[1:] {
		if !propose(t.outages[0].Entry(), t.outages[0].From) {
			return false
		}
	}
	t.expected = slices.DeleteFunc(t.expected, func(e ledger.Expected) bool { return e.Second <= closed || propose(e.Entry(), e.Second) })
	t.shed = slices.DeleteFunc(t.shed, func(s ledger.Shed) bool {
		return s.Second <= closed || (s.Second <= through || t.shedDue) && propose(s.Entry(), s.Second)
	})
	t.shedDue = false
	return len(t.expected) == 0 && !slices.ContainsFunc(t.shed, func(s ledger.Shed) bool { return s.Second <= through })
}
