package observed

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

// The readings in the sockets of a station that is paused or cut off come after the seal, or never, and cannot be counted.
// So when a station that takes a group's readings has been held up, what a second lacks of the usual number counts as lost.
// So does what it lacks of that station's own usual number: a rise at others may be of new senders, and not of those that moved.
//
// Silence shows that a station is held up, and not that its senders have stopped: members answer heartbeats, and a router
// that has had readings for a group sends its leader a message in every round for some seconds more, if only an empty one.

const (
	// A router is held up if it is this late for a round, and a member if it is silent for memberSilence.
	routerDelay   = 150 * time.Millisecond
	memberSilence = 800 * time.Millisecond
	// A router that resumes within this time of a seal may not get through its sockets before it.
	catchUpTime = 100 * time.Millisecond
	// A router that has been heard this long after its last readings has no more.
	idleAfter = time.Second
	// By this many seconds into a silence, senders that can reach another station have given up on this one.
	maxHeldUp = 10
)

// Members are the other voters of a leader's group.
type Members interface {
	// Silences yields how long ago each that is connected was last heard from.
	Silences(now node.Now) iter.Seq[time.Duration]
	// Unheard returns those that are not connected, or have been silent since a time.
	Unheard(since time.Duration) []city.StationID
}

// A router is a station that has lately had readings for the group.
type router struct {
	fedAt, heardAt time.Duration
	// Its last silence began at stoppedAt, and ended at resumedAt.
	stoppedAt, resumedAt time.Duration

	readings map[reading.Second]int // that it has sent, of the seconds that are open
	usual    [2]int                 // in the last seconds in which it was not held up
}

// NoteRouter is called for each message from a router, with whether that had readings for the group.
// The leader's own station counts as one, which is heard in each round.
func (t *Tracker) NoteRouter(now node.Now, name string, fed bool) {
	delete(t.absent, name)
	r, known := t.routers[name]
	if fed && !known {
		r.readings = map[reading.Second]int{}
	}
	if _, hasFed := t.promptAt[name]; fed || hasFed {
		t.promptAt[name] = now.Mono + promptIdleAfter
		t.feedersChanged = t.feedersChanged || !hasFed
	}
	if known && t.isOverdue(now, r) {
		r.stoppedAt, r.resumedAt = r.heardAt, now.Mono
	}
	if r.heardAt = now.Mono; fed {
		r.fedAt = now.Mono
		t.fedIn[name] = t.view.Revision
	}
	if fed || known && now.Mono-r.fedAt < idleAfter {
		t.routers[name] = r
	} else {
		delete(t.routers, name)
	}
}

// NoteLost is called when the connection to a station breaks. If it has crashed, its senders know that as soon, and move on if they can.
func (t *Tracker) NoteLost(now node.Now, name string) {
	if _, hasFed := t.promptAt[name]; hasFed {
		t.promptAt[name] = now.Mono
	}
	if r, known := t.routers[name]; known {
		t.noteAbsent(name, t.firstAffected(now, r.heardAt), t.schedule.Second(now))
		delete(t.routers, name)
	}
}

// Overdue returns the routers that are silent. They must be told who leads, to which they reply: one that has
// restarted, or was cut off for some seconds, may be well again and have no reason to say so.
func (t *Tracker) Overdue(now node.Now) []string {
	names := slices.Collect(maps.Keys(t.absent))
	for name, r := range t.routers {
		if t.isOverdue(now, r) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (t *Tracker) isOverdue(now node.Now, r router) bool {
	return now.Mono-r.heardAt > t.schedule.Interval()+routerDelay
}

// NoteClosing is called before the seconds up to through are closed.
func (t *Tracker) NoteClosing(now node.Now, closed, through reading.Second, members Members) {
	l := t.ledger
	if t.judged == 0 && through > closed {
		t.inherit(now, closed+1, members)
	}
	for second := max(t.judged, closed, through-maxHeldUp) + 1; second <= through; second++ {
		t.judged = second
		t.checkInherited(now, second)
		t.checkIdle(now, second)
		shed := l.HasShed(second) || slices.ContainsFunc(t.shed, func(s ledger.Shed) bool { return s.Second == second })
		usual := l.Usual()
		expected := ledger.Expected{Second: second}
		switch memberHeldUp := t.memberIsHeldUp(now, second, members.Silences(now)); {
		case t.judgeRouters(now, second) || memberHeldUp && shed:
			expected.Readings = max(usual[0].Estimated, usual[1].Estimated)
		case memberHeldUp:
			// A new leader cannot know whether that member had any senders, so chance gets the benefit of the doubt.
			expected.Readings, expected.Margin = usual[0].Estimated, usual[0].Estimated/10
		case shed:
			// Word of more may be on its way. Shedding can last for hours, so an estimate must not rest on the one before.
			expected.Readings = max(usual[0].Counted, usual[1].Counted)
		}
		for _, e := range []ledger.Expected{expected, t.expectedOfAbsent(second)} {
			if e.Readings > e.Margin { // Only the seal can tell whether it falls short, since copies count until then.
				t.expected = append(t.expected, e)
			}
		}
	}
	maps.DeleteFunc(t.routers, func(_ string, r router) bool { return t.secondAt(now, r.heardAt)+maxHeldUp < through })
}

// judgeRouters reports whether any router was held up in a second, and charges that second with what it lacks from each.
func (t *Tracker) judgeRouters(now node.Now, second reading.Second) (heldUp bool) {
	sealAt := now.Mono + t.schedule.UntilSeal(second, t.schedule.Clock(now))
	for name, r := range t.routers {
		overdue := t.isOverdue(now, r)
		if overdue {
			t.noteAbsent(name, t.firstAffected(now, r.heardAt), t.secondAt(now, r.heardAt)+maxHeldUp)
		}
		if overdue && t.affects(now, r.heardAt, second) ||
			r.resumedAt != 0 && r.resumedAt > sealAt-catchUpTime && t.affects(now, r.stoppedAt, second) {
			heldUp = true
			if lacking := min(r.usual[0], r.usual[1]) - r.readings[second]; lacking > 0 {
				t.charge(second, lacking)
			}
		} else {
			r.usual = [2]int{r.readings[second], r.usual[0]}
			t.routers[name] = r
		}
		maps.DeleteFunc(r.readings, func(s reading.Second, _ int) bool { return s <= second })
	}
	return heldUp
}

func (t *Tracker) memberIsHeldUp(now node.Now, second reading.Second, members iter.Seq[time.Duration]) bool {
	for silence := range members {
		if silence > min(memberSilence, now.Mono-t.began) && t.affects(now, now.Mono-silence, second) {
			return true
		}
	}
	return false
}

// affects reports whether a silence may have cost a second some readings.
func (t *Tracker) affects(now node.Now, since time.Duration, second reading.Second) bool {
	first := t.firstAffected(now, since)
	return first <= second && second <= first+maxHeldUp
}

// firstAffected allows for the readings that a station has held since its round before a silence.
func (t *Tracker) firstAffected(now node.Now, since time.Duration) reading.Second {
	return t.secondAt(now, since-t.schedule.Interval())
}

func (t *Tracker) secondAt(now node.Now, mono time.Duration) reading.Second {
	return reading.SecondOf(t.schedule.Clock(now) - (now.Mono - mono).Milliseconds())
}
