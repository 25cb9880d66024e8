package observed

import "github.com/gridline/gridline/internal/model/reading"

const (
	// A trickle is taken seriously once it has lasted for trickleSpan seconds, of which LateSeconds had late readings.
	trickleSpan = 10
	// This many readings in time end any trickle.
	maxTrickleLead = 3 * minLate
)

// A trickle is a time in which more readings have come too late than in time, but never enough for a burst. So few are usually
// strays, or the end of a backlog. But if they go on coming, and little else does, they may be all that a small feed has.
type trickle struct {
	first, last reading.Second // with late readings
	seconds     int            // that had some
	lead        int            // of the late readings over the others
}

// endSecond takes a second's readings, and returns how many late ones it needs in order to count.
func (t *trickle) endSecond(second reading.Second, late, onTime int) (enough int) {
	t.lead = min(t.lead+late-onTime, maxTrickleLead)
	if late >= minLate || t.lead <= 0 {
		*t = trickle{}
	} else if late > 0 {
		if t.seconds == 0 {
			t.first = second
		}
		t.last = second
		t.seconds++
	}
	if t.seconds >= LateSeconds && t.last-t.first >= trickleSpan {
		return 1
	}
	return minLate
}
