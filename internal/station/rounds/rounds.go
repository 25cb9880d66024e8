// Package rounds is a station's schedule.
//
// A station's cost lies in its wake-ups, messages and syncs, and hardly depends on the number of readings.
// So all stations work in rounds, a few each second and at the same instants. A round has two steps: routers
// forward their batches, and a little later leaders commit them. The rounds are aligned so that one commit in
// each second falls at the end of a grace, when a second is sealed.
package rounds

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// ForwardMargin is how long before a commit the batches for it are sent. It covers
	// a link's delay, and the wait for a core when many stations share a machine.
	ForwardMargin = 50 * time.Millisecond
	// Never is a time on the monotonic clock that does not come.
	Never = time.Duration(1 << 62)
)

// A Schedule knows the cluster's time, and when the steps of the next round are due.
type Schedule struct {
	ForwardAt, CommitAt time.Duration // on the monotonic clock

	grace, interval int64 // ms

	// zero is the cluster's time when the monotonic clock began. It is
	// set again in every round, so a wall clock that jumps does no harm in between.
	zero int64

	// Between the two steps, a reading of this second or an earlier one cannot wait for the next round.
	closing reading.Second
}

// New returns a schedule that follows the wall clock until the first call of Next.
func New(now node.Now, c *city.City) *Schedule {
	s := &Schedule{grace: int64(c.GraceMS), interval: int64(c.CommitMS)}
	s.Next(now, now.Wall)
	return s
}

// Next sets the cluster's time, in Unix milliseconds, and schedules the first round after it.
func (s *Schedule) Next(now node.Now, clock int64) {
	sinceSeal := clock - s.grace - reading.SecondOf(clock-s.grace).Millis()
	wait := min((sinceSeal/s.interval+1)*s.interval, 1000) - sinceSeal
	s.zero = clock - now.Mono.Milliseconds()
	s.closing = 0
	s.CommitAt = now.Mono + time.Duration(wait)*time.Millisecond
	s.ForwardAt = s.CommitAt - min(ForwardMargin, s.Interval()/2)
}

// Forwarded records that the round's first step is done.
func (s *Schedule) Forwarded() {
	s.ForwardAt = Never
	s.closing = s.NextSealable()
}

// Expedite makes the first step due again, if it is done and the coming commit will seal the given second.
func (s *Schedule) Expedite(now node.Now, second reading.Second) {
	if second <= s.closing && s.SealTime(second) > s.Clock(now) {
		s.ForwardAt = now.Mono
	}
}

// Interval returns the time between rounds.
func (s *Schedule) Interval() time.Duration { return time.Duration(s.interval) * time.Millisecond }

// Clock returns the cluster's time in Unix milliseconds.
func (s *Schedule) Clock(now node.Now) int64 { return s.zero + now.Mono.Milliseconds() }

// Second returns the cluster's current second.
func (s *Schedule) Second(now node.Now) reading.Second { return reading.SecondOf(s.Clock(now)) }

// IsOpen reports whether a second has begun, and its grace is not over.
func (s *Schedule) IsOpen(now node.Now, second reading.Second) bool {
	return s.Sealable(s.Clock(now)) < second && second <= s.Second(now)
}

// Sealable returns the newest second whose grace is over at a time of the cluster.
func (s *Schedule) Sealable(clock int64) reading.Second { return reading.SecondOf(clock-s.grace) - 1 }

// SealTime returns the time of the cluster at which a second's grace ends.
func (s *Schedule) SealTime(second reading.Second) int64 { return (second + 1).Millis() + s.grace }

// UntilSeal returns how much of a second's grace is left at a time of the cluster. It is negative afterwards.
func (s *Schedule) UntilSeal(second reading.Second, clock int64) time.Duration {
	return time.Duration(s.SealTime(second)-clock) * time.Millisecond
}

// NextSealable returns the newest second whose grace is over at the next commit.
func (s *Schedule) NextSealable() reading.Second { return s.Sealable(s.commitClock()) }

// NextCommitSeals reports whether the next commit falls at the end of a grace.
func (s *Schedule) NextCommitSeals() bool { return s.SealTime(s.NextSealable()) == s.commitClock() }

func (s *Schedule) commitClock() int64 { return s.zero + s.CommitAt.Milliseconds() }
