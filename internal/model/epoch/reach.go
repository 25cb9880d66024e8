package epoch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A second in doubt may have delayed readings of any second in the late_s before it, so hours of windows could be incomplete. To narrow
// that down, a pair logs a reading that is older than FreeAge only if a Reach in the row allows it, or if all members have a note of its
// second of arrival. Notes are made only beyond the short ceiling, so they are how a group goes on without the coordinators.

// FreeAge is the greatest age at which a reading needs neither a Reach nor a note.
const FreeAge reading.Second = 120

// reachLasts is for how many seconds a Reach is given. It is renewed half way.
const reachLasts = 600

// A Reach lets a writer log readings of an age up to Age, in the seconds of arrival up to Through.
type Reach struct {
	_            struct{} `cbor:",toarray"`
	Age, Through reading.Second
}

// ReachAt returns the greatest age that the row allows in a second of arrival. It allows no more in any later one.
func (e *Epoch) ReachAt(arrival reading.Second) reading.Second {
	age := FreeAge
	for _, r := range e.Reaches {
		if arrival <= r.Through {
			age = max(age, r.Age)
		}
	}
	return age
}

// Extend adds a Reach for the greatest age that members have asked for, and a quarter more, unless the row allows that age for long enough
// already. It says whether the row changed.
func (e *Epoch) Extend(replies []Reply, now reading.Second) (changed bool) {
	var wanted reading.Second
	for i := range replies {
		if e.member(&replies[i]) >= 0 {
			wanted = max(wanted, min(replies[i].Reach, e.LateS))
		}
	}
	if e.Frozen || wanted <= e.ReachAt(now+reachLasts/2) {
		return false
	}
	r := Reach{Age: wanted + wanted/4, Through: now + reachLasts}
	needless := func(old Reach) bool {
		return old.Through <= e.Record.Second || old.Age <= r.Age && old.Through <= r.Through
	}
	e.Reaches = append(slices.DeleteFunc(slices.Clone(e.Reaches), needless), r)
	return true
}

// Confine sets Oldest, which limits how far back the seconds in doubt can have readings, and says whether it did. from is the first second
// that may be in doubt. It needs live evidence from a member with no note of that second: the others can then have logged only what the
// row's Reaches allow.
func (e *Epoch) Confine(replies []Reply, from reading.Second) (changed bool) {
	if e.Oldest != 0 || e.Resumed != nil || e.LateS <= FreeAge { // A resumed log has readings of earlier members.
		return false
	}
	if slices.ContainsFunc(e.testimonies(replies), func(t testimony) bool { return t.live && t.Note < from }) {
		e.Oldest = from - e.ReachAt(from)
	}
	return e.Oldest != 0
}
