package epoch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A second in doubt may have delayed readings of any second in the late_s before it, which can be hours. To narrow that down,
// a pair logs an old reading only if the row allows it, or if all members have a note of its second of arrival. Notes are
// made only beyond the short ceiling, so that is how a group goes on without the coordinators.

// FreeAge is the greatest age at which a reading needs neither.
const FreeAge reading.Second = 120

// reachLasts is for how many seconds a Reach is given. It is renewed half way.
const reachLasts = 600

// A Reach allows readings up to an age, in the seconds of arrival up to one.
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

// Extend allows the ages that members have reported, and a quarter more. It says whether that changed the row.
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

// Confine sets Oldest once a member itself has stopped, and shows that the others had no use of its notes. From is the first second that may be in doubt.
func (e *Epoch) Confine(replies []Reply, from reading.Second) (changed bool) {
	if e.Oldest != 0 || e.Resumed != nil || e.LateS <= FreeAge { // A resumed log has readings of earlier members.
		return false
	}
	if slices.ContainsFunc(e.testimonies(replies), func(t testimony) bool { return t.live && t.Note < from }) {
		e.Oldest = from - e.ReachAt(from)
	}
	return e.Oldest != 0
}
