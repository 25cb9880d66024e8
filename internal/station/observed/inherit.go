package observed

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

// unclearSeconds is how long a leader needs to tell whether a fall in traffic is of stranded senders.
const unclearSeconds = 3

// An inheritance is what a new leader makes of the last seconds before its term. It does not know which stations had senders in them.
type inheritance struct {
	absence        // of any station that has died by then
	suspected bool // it has prompted all that it knows of
	lateFeed  bool // they saved nothing, and lost some. The feed's next burst may be minutes away.
}

// inherit is called before a new leader closes its first second. Members that are well reply to its first prompt.
func (t *Tracker) inherit(now node.Now, first reading.Second, members Members) {
	present, usual := t.schedule.Second(now), t.past.Usual()
	last := usual[0]
	for _, id := range members.Unheard(t.began) {
		t.noteAbsent(id.Name(), first, present)
	}
	t.inherited = inheritance{
		absence:  newAbsence(t.past, first, present),
		lateFeed: !slices.ContainsFunc(usual[:LateSeconds], func(s ledger.Traffic) bool { return s.Saved > 0 || s.Counted == 0 }),
	}
	// A term may have ended before its leader could tell what a fall in its last seconds meant.
	if earlier := usual[unclearSeconds]; earlier.Estimated > 0 {
		copy(usual[:], slices.Repeat([]ledger.Traffic{earlier}, unclearSeconds))
		t.inherited.usual, t.inherited.margin = usualAndMargin(usual)
	}
	if last.Estimated > last.Counted {
		t.inherited.absence = t.inherited.continuing(last)
		for name, a := range t.absent {
			t.absent[name] = a.continuing(last)
		}
	}
}

// continuing returns an absence that carries on from an earlier leader's estimate of a second, in which the fall was more than chance.
func (a absence) continuing(last ledger.Traffic) absence {
	a.usual, a.margin = last.Estimated, min(a.margin, (last.Estimated-last.Counted+1)/2)
	if last.Counted == 0 {
		a.from -= maxHeldUp + 1 // That leader has already waited for a reading.
	}
	return a
}

// checkInherited is called before a second is closed. If readings are missing early in a term, any station may be the cause.
func (t *Tracker) checkInherited(now node.Now, second reading.Second) {
	in := &t.inherited
	if in.lateFeed = in.lateFeed && !t.hasLateFeed; in.lateFeed {
		t.charge(second, 1)
	}
	if in.usual == 0 || second > in.unclearThrough+maxHeldUp {
		return
	}
	switch last := t.ledger.Usual()[0]; {
	case last.Estimated > last.Counted:
		t.suspectAll(in.absence)
		// One reading is expected even of a quiet road, so it takes more to show that there was traffic.
		if in.usual > 1 && last.Counted == 0 {
			t.outlastReplacement()
		}
	case t.lacks(second, in.absence):
		a := in.absence
		a.from = second + 1 // Nothing shows a fault yet, so those that are well have until the next seal to reply.
		t.suspectAll(a)
	}
}

// suspectAll takes every station that the leader knows of to be absent, once in its term.
func (t *Tracker) suspectAll(a absence) {
	if t.inherited.suspected {
		return
	}
	if t.inherited.suspected = true; t.trafficIsBack(a) {
		return
	}
	suspect := func(name string) {
		if _, known := t.absent[name]; !known {
			t.absent[name] = a
		}
	}
	for _, g := range t.view.Groups {
		for _, id := range g.Members {
			suspect(id.Name())
		}
	}
	a.idle = true // A feeder with no seat in the view may have been replaced long ago.
	for name := range t.promptAt {
		suspect(name)
	}
}

// outlastReplacement is called when the group has lost all its traffic. Any station that is suspected of that stays so, seat or not.
func (t *Tracker) outlastReplacement() {
	for name, a := range t.absent {
		a.idle = a.idle && a.usual == 1
		t.absent[name] = a
	}
}
