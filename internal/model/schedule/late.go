package schedule

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

// Late returns the city's late_s, which is the longest that any second has.
func (s Schedule) Late() reading.Second { return s.LateOf(math.MaxInt64) }

// Lengths returns the grace and, if the city has a late_s, the grace plus late_s.
func (s Schedule) Lengths() []time.Duration {
	return slices.Compact([]time.Duration{s.First(), s.Longest()})
}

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

// OldestTaken returns the oldest second whose readings are accepted in a second of arrival. The readings of every later second are accepted too.
func (s Schedule) OldestTaken(arrival reading.Second) reading.Second {
	oldest := arrival
	for _, g := range s.later {
		oldest = min(oldest, max(g.From, arrival-g.Delay))
	}
	return oldest
}

// CountedFrom returns the first cut-off that counts the readings of a second of arrival.
func (s Schedule) CountedFrom(arrival reading.Second) int64 { return s.SealTime(arrival) }

// Including returns a schedule that takes all readings which this one or some raise does.
func (s Schedule) Including(raise Grace) Schedule {
	s.later = slices.Clone(s.later)
	i, found := slices.BinarySearchFunc(s.later, raise.Delay, func(g Grace, delay reading.Second) int { return cmp.Compare(g.Delay, delay) })
	if found {
		s.later[i].From = min(s.later[i].From, raise.From)
	} else {
		s.later = slices.Insert(s.later, i, raise)
	}
	return s
}

// Raised returns a schedule in which the seconds from a given second on have a longer late_s. A late_s that is not longer changes nothing.
func (s Schedule) Raised(late, from reading.Second) Schedule {
	if late > s.Late() {
		s.later = append(slices.Clip(s.later), Grace{late, from})
	}
	return s
}

// WaitOf returns for how many seconds after its seal a window waits, given a query's grace_ms, which is 0 for no wait.
func (s Schedule) WaitOf(graceMS int64) (reading.Second, error) {
	wait := reading.SecondOf(cmp.Or(graceMS, s.firstMS) - s.firstMS)
	if graceMS != 0 && (wait < 0 || wait > s.Late() || s.GraceMS(wait) != graceMS) {
		return 0, fmt.Errorf("%d is not the city's grace_ms of %d plus whole seconds, up to its late_s of %d", graceMS, s.firstMS, s.Late())
	}
	return wait, nil
}
