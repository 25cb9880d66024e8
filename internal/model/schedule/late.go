package schedule

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Late returns the city's late_s, which is the longest that any second has.
func (s Schedule) Late() reading.Second { return s.Last().Delay }

// LateOf returns the greatest age at which a reading of a second is taken. It never falls from one second to the next.
func (s Schedule) LateOf(second reading.Second) reading.Second {
	for _, g := range slices.Backward(s.later) {
		if g.From <= second {
			return g.Delay
		}
	}
	return 0
}

// Takes reports whether a reading of a second is taken in a second of arrival.
func (s Schedule) Takes(second, arrival reading.Second) bool {
	return arrival-second <= s.LateOf(second)
}

// OldestTaken returns the oldest second whose readings are taken in a second of arrival. Those of every later second are too.
func (s Schedule) OldestTaken(arrival reading.Second) reading.Second {
	oldest := arrival
	for _, g := range s.later {
		oldest = min(oldest, max(g.From, arrival-g.Delay))
	}
	return oldest
}

// CountedFrom returns the first cut-off that counts the readings of a second of arrival.
func (s Schedule) CountedFrom(arrival reading.Second) int64 { return s.SealTime(arrival) }

// Raised returns a schedule in which the seconds from some second on have a longer late_s. One that is not longer changes nothing.
func (s Schedule) Raised(late, from reading.Second) Schedule {
	if late > s.Late() {
		s.later, s.delays = append(slices.Clip(s.later), Grace{late, from}), append(slices.Clip(s.delays), late)
	}
	return s
}

// WaitOf returns for how many seconds after its seal a window waits, given a query's grace_ms. That is rounded up to the first grace plus whole seconds.
func (s Schedule) WaitOf(graceMS int64) (reading.Second, error) {
	if graceMS < s.firstMS || graceMS > s.GraceMS(s.Late()) {
		return 0, fmt.Errorf("must be from %d to %d, since the city's late_s is %d", s.firstMS, s.GraceMS(s.Late()), s.Late())
	}
	return reading.SecondOf(graceMS - s.firstMS + 999), nil
}
