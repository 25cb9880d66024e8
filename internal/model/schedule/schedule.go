// Package schedule says when things are due in a city: seals, graces, cut-offs, and the ends of the resend horizon and the retention.
//
// A second is sealed when its first grace has passed. Each later grace ends a whole number of seconds after that, its
// delay, and so together with the first grace of a later second. That is its due second. Everything here follows from
// that: a reading is in the first grace whose due second is not before its second of arrival, and a cut-off is the seal of some second.
//
// Times are Unix milliseconds of the cluster's clock. The package reads no clock itself.
package schedule

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

// The limits of a city's graces.
const (
	MaxFirstMS = 120_000
	MaxLater   = 6
	MaxDelay   = reading.Second(6 * 3600)
)

// A Grace is one of the times at which a second's readings are closed. The zero Grace is the first.
type Grace struct {
	Delay reading.Second // by how much it ends after the first; this names it
	From  reading.Second // no earlier second has it
}

// Due returns the second with whose seal a second's grace ends.
func (g Grace) Due(s reading.Second) reading.Second { return s + g.Delay }

// A Schedule is a city's times. It is immutable. The zero Schedule seals each second at its end.
type Schedule struct {
	firstMS            int64
	later              []Grace          // in order of delay
	delays             []reading.Second // theirs
	horizon, retention reading.Second
}

// New returns the schedule of a city with only a first grace.
func New(firstMS, horizonS, retentionS int) Schedule {
	return Schedule{firstMS: int64(firstMS), horizon: reading.Second(horizonS), retention: reading.Second(retentionS)}
}

// With returns a schedule in which the seconds from some second on have further graces.
// They are given in ascending milliseconds, and each is rounded up to the first grace plus whole seconds.
func (s Schedule) With(gracesMS []int, from reading.Second) (Schedule, error) {
	later := slices.Clone(s.later)
	var previous reading.Second
	for _, ms := range gracesMS {
		delay, err := s.DelayOf(ms)
		if err != nil {
			return s, err
		}
		if _, exists := s.Find(delay); exists {
			return s, fmt.Errorf("the city already has a grace of %d ms", s.GraceMS(delay))
		}
		if delay <= previous {
			return s, fmt.Errorf("they must ascend, also when each is rounded up to grace_ms plus whole seconds, but %d follows %d", s.GraceMS(delay), s.GraceMS(previous))
		}
		later, previous = append(later, Grace{delay, from}), delay
	}
	slices.SortFunc(later, func(a, b Grace) int { return cmp.Compare(a.Delay, b.Delay) })
	s.later, s.delays = later, nil
	for _, g := range later {
		s.delays = append(s.delays, g.Delay)
	}
	return s, nil
}

// DelayOf returns the delay of a later grace of so many milliseconds, rounded up.
func (s Schedule) DelayOf(graceMS int) (reading.Second, error) {
	if ms := int64(graceMS); ms <= s.firstMS || ms > s.GraceMS(MaxDelay) {
		return 0, fmt.Errorf("%d is not above grace_ms, which is %d, and at most six hours above it", ms, s.firstMS)
	}
	return reading.SecondOf(int64(graceMS) - s.firstMS + 999), nil
}

// Since returns the schedule of a cluster that begins with a second. No reading can come for an earlier one.
func (s Schedule) Since(first reading.Second) Schedule {
	s.later = slices.Clone(s.later)
	for i := range s.later {
		s.later[i].From = max(s.later[i].From, first)
	}
	return s
}

// First is the length of the first grace.
func (s Schedule) First() time.Duration { return time.Duration(s.firstMS) * time.Millisecond }

// Longest is the length of the last grace.
func (s Schedule) Longest() time.Duration {
	return time.Duration(s.GraceMS(s.Last().Delay)) * time.Millisecond
}

// Later returns the later graces, in order. The caller must not change them.
func (s Schedule) Later() []Grace { return s.later }

// Delays returns those of the later graces, in order. The caller must not change them.
func (s Schedule) Delays() []reading.Second { return s.delays }

// All returns every grace, in order.
func (s Schedule) All() []Grace { return append([]Grace{{}}, s.later...) }

// Last returns the longest grace.
func (s Schedule) Last() Grace {
	if len(s.later) == 0 {
		return Grace{}
	}
	return s.later[len(s.later)-1]
}

// Find returns the grace with a delay, if there is one.
func (s Schedule) Find(delay reading.Second) (Grace, bool) {
	for _, g := range s.later {
		if g.Delay == delay {
			return g, true
		}
	}
	return Grace{}, delay == 0
}

// GraceMS returns the length of the grace with a delay, as the API states it.
func (s Schedule) GraceMS(delay reading.Second) int64 { return s.firstMS + delay.Millis() }

// LaterMS returns the lengths of the later graces.
func (s Schedule) LaterMS() (lengths []int) {
	for _, g := range s.later {
		lengths = append(lengths, int(s.GraceMS(g.Delay)))
	}
	return lengths
}

// SealTime returns when a second's first grace ends, and with it the later graces of which it is the due second.
func (s Schedule) SealTime(second reading.Second) int64 { return s.Cutoff(second+1, 0) }

// Open returns the oldest second whose first grace is not over at a time. A reading that comes then arrives in it, or in
// its own second if that is later.
func (s Schedule) Open(millis int64) reading.Second { return reading.SecondOf(millis - s.firstMS) }

// OpenInAny returns the oldest second whose last grace is not over at a time.
func (s Schedule) OpenInAny(millis int64) reading.Second { return s.Open(millis) - s.Last().Delay }

// Sealed returns the newest second whose first grace is over at a time.
func (s Schedule) Sealed(millis int64) reading.Second { return s.Open(millis) - 1 }

// GraceOf returns the grace in which a reading is saved, given its second of arrival. It reports false if the reading is late.
func (s Schedule) GraceOf(second, arrival reading.Second) (Grace, bool) {
	if arrival <= second {
		return Grace{}, true
	}
	for _, g := range s.later {
		if g.From <= second && arrival <= g.Due(second) {
			return g, true
		}
	}
	return Grace{}, false
}

// Deadline returns when the grace ends in which a reading of a second would be saved at a time. It reports false if the reading would be late.
func (s Schedule) Deadline(second reading.Second, millis int64) (int64, bool) {
	g, ok := s.GraceOf(second, s.Open(millis))
	return s.SealTime(g.Due(second)), ok
}

// Cutoff returns the cut-off of a window that waits for some seconds after its seal.
// It counts the graces whose due seconds are before end + delay.
func (s Schedule) Cutoff(end, delay reading.Second) int64 { return end.Millis() + s.GraceMS(delay) }

// RecentEnd returns the end, at least the given one, before which all due seconds are sealed at a time. It is for answers about the past.
// With one grace nothing can be added to those, so the same question then always gets the same cut-off.
func (s Schedule) RecentEnd(end reading.Second, millis int64) reading.Second {
	if len(s.later) == 0 {
		return end
	}
	return max(end, s.Open(millis))
}

// Final reports whether no grace can add to such a window.
func (s Schedule) Final(end, delay reading.Second) bool {
	return !slices.ContainsFunc(s.later, func(g Grace) bool { return g.From < end && g.Delay > delay })
}

// Wait returns for how many milliseconds missing data is waited for, given a query's patience. They count from a window's end plus its delay.
//
// In a city with later graces, patience counts from the cut-off. In any other it counts from the window's end, and a long grace could use it all up.
// The query then waits as long after the seal as it would have with the default grace, but no longer than an undetected failover can take.
func (s Schedule) Wait(patienceMS int64) int64 {
	const defaultGrace, failover = 500, 3000
	if len(s.later) > 0 {
		return s.firstMS + patienceMS
	}
	return max(patienceMS, s.firstMS+min(max(patienceMS-defaultGrace, 0), failover))
}

// Horizon is for how many seconds the fate of a reading can be looked up. The city's setting counts from the last grace.
func (s Schedule) Horizon() reading.Second { return s.Last().Delay + s.horizon }

// ExpiryMS is the age from which a reading is expired.
func (s Schedule) ExpiryMS() int64 { return s.firstMS + s.Horizon().Millis() }

// Retention is for how many seconds a second's frames are to be kept. The city's setting counts from the last grace.
// Whoever wants to know which are there asks Retained.
func (s Schedule) Retention() reading.Second { return s.Last().Delay + s.retention }

// Retained returns the oldest due second whose frames the stations have, given the newest.
// An added grace lengthens the retention only gradually, since it brings back nothing that had expired.
func (s Schedule) Retained(newest reading.Second) reading.Second {
	oldest := newest - s.retention
	for _, g := range s.later {
		if g.From < newest {
			oldest = min(oldest, max(newest-g.Delay-s.retention, s.Retained(g.From)))
		}
	}
	return oldest
}
