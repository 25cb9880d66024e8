// Package rounds is a station's schedule.
//
// A station's cost lies in its wake-ups, messages and syncs, and hardly depends on the number of readings. So stations
// work in rounds, by default two a second. A round has two steps: routers forward their batches, and a little later
// leaders commit them. One round falls about half way through each grace, when nearly all of the second has arrived.
//
// The end of a grace has two steps of its own, which cost little unless readings have come since that round:
// routers close the second by forwarding what is left of it, and leaders seal it. With the default settings:
//
//	ms after a second's end   215      250     450    500   715      750
//	                          forward  commit  close  seal  forward  commit
//
// Stations that share a machine would queue for its cores and its disk if they all committed at once. So each
// round crosses the city from one end to the other, and neighbours, which forward to each other, are nearly in step.
package rounds

import (
	"math"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// ForwardMargin is how long before a commit the batches for it are sent. It covers a link's delay, and the wait for a core.
	ForwardMargin = 35 * time.Millisecond
	// CloseMargin is the same for a seal. It is longer, because a batch that misses a seal is late.
	CloseMargin = 50 * time.Millisecond
	// Never is a time on the monotonic clock that does not come.
	Never = time.Duration(1 << 62)
)

// These are in milliseconds. With a grace shorter than fullGrace they shrink in proportion.
const (
	fullGrace = 500
	// A round takes this long to cross the city, or less where adjacent stations would be more than maxStep apart.
	maxCrossing = 130
	maxStep     = 7
	// It has crossed crossedAtMiddle of the city half way through the grace. Slow radios need the time before
	// the first commit, and mergers the time after the last.
	crossedAtMiddle = 0.3
)

// A Schedule knows the cluster's time, and when each step is next due.
type Schedule struct {
	ForwardAt, CommitAt, CloseAt, SealAt time.Duration // on the monotonic clock

	self            city.StationID
	view            *view.View
	grace, interval int64 // ms

	// zero is the cluster's time when the monotonic clock began. It is
	// set again in every round, so a wall clock that jumps does no harm in between.
	zero int64

	committedAt time.Duration

	sealing reading.Second // the second whose grace ends at SealAt
	closed  reading.Second // the last for which Closed was called
}

// New returns a station's schedule, which follows the wall clock until the first call of Next.
func New(now node.Now, v *view.View, self city.StationID) *Schedule {
	s := &Schedule{self: self, view: v, grace: int64(v.City.GraceMS), interval: int64(v.City.CommitMS)}
	s.Next(now, now.Wall, false)
	return s
}

// Next sets the cluster's time, in Unix milliseconds, and schedules the first round and the first seal after it.
// A busy station has twice as many rounds, since a whole round's work at once would hold up its seals.
func (s *Schedule) Next(now node.Now, clock int64, busy bool) {
	s.zero = clock - now.Mono.Milliseconds()
	s.committedAt = now.Mono
	interval := s.interval
	if busy {
		interval = (interval + 1) / 2
	}
	s.CommitAt = s.nextRound(now, s.lead(s.self), interval)
	s.ForwardAt = s.CommitAt - s.forwardMargin()
	s.NextSeal(now)
}

// ForwardInTimeFor brings the coming round's first step forward, if a group commits earlier than this station.
func (s *Schedule) ForwardInTimeFor(group city.StationID) {
	earlier := time.Duration(s.lead(group)-s.lead(s.self)) * time.Millisecond
	s.ForwardAt = min(s.ForwardAt, s.CommitAt-earlier-s.forwardMargin())
}

// Forwarded records that the round's first step is done.
func (s *Schedule) Forwarded() { s.ForwardAt = Never }

// JustCommitted reports whether a batch that arrives now was probably meant for the last round, and was held up on its way.
func (s *Schedule) JustCommitted(now node.Now) bool {
	return now.Mono-s.committedAt < (s.CommitAt-s.committedAt)/8
}

// NextCommit returns when a group's leader will commit a batch of the given second that is sent now, at the latest.
func (s *Schedule) NextCommit(now node.Now, group city.StationID, second reading.Second) time.Duration {
	round := s.nextRound(now, s.lead(group), s.interval)
	if second == s.sealing {
		return min(round, s.SealAt)
	}
	return round
}

// NextAck is NextCommit, unless the writer acknowledges the router's batches only in rounds.
func (s *Schedule) NextAck(now node.Now, group city.StationID, second reading.Second, inRounds bool) time.Duration {
	if inRounds {
		return s.nextRound(now, s.lead(group), s.interval)
	}
	return s.NextCommit(now, group, second)
}

// NextIntake returns when batches that arrive from now on must be read: some time before a commit, or half way from the close to the seal.
func (s *Schedule) NextIntake(now node.Now, margin time.Duration) time.Duration {
	at := s.CommitAt - margin
	if at <= now.Mono {
		at = s.nextRound(node.Now{Mono: s.CommitAt + margin}, s.lead(s.self), s.interval) - margin
	}
	if closing := s.SealAt - s.closeMargin()/2; now.Mono < closing {
		return min(at, closing)
	}
	if now.Mono < s.SealAt { // A router closes a second again for each further reading.
		return now.Mono
	}
	return at
}

func (s *Schedule) forwardMargin() time.Duration { return min(ForwardMargin, s.Interval()/4) }

// lead returns how many milliseconds before each seal a group commits.
func (s *Schedule) lead(group city.StationID) int64 {
	c := s.view.City
	along := c.Along(group)
	crossing := min(maxCrossing, maxStep*math.Sqrt(float64(len(c.Stations))))
	return int64(fullGrace/2-(along-crossedAtMiddle)*crossing) * min(s.grace, fullGrace) / fullGrace
}

// nextRound returns the first commit after now. Intervals are counted afresh in each second, from the round with the given lead.
func (s *Schedule) nextRound(now node.Now, lead, interval int64) time.Duration {
	shifted := s.Clock(now) - s.grace + lead
	since := shifted - reading.SecondOf(shifted).Millis()
	return now.Mono + time.Duration(min((since/interval+1)*interval, 1000)-since)*time.Millisecond
}

// NextSeal schedules the end of the first grace that is not over.
func (s *Schedule) NextSeal(now node.Now) {
	clock := s.Clock(now)
	s.sealing = s.Sealable(clock) + 1
	s.SealAt = now.Mono + s.UntilSeal(s.sealing, clock)
	s.CloseAt = Never
	if s.closed != s.sealing {
		s.CloseAt = s.SealAt - s.closeMargin()
	}
}

func (s *Schedule) closeMargin() time.Duration {
	return min(CloseMargin, time.Duration(s.grace)*time.Millisecond/4)
}

// Sealing returns the second whose grace ends at SealAt.
func (s *Schedule) Sealing() reading.Second { return s.sealing }

// Closed records that the coming seal's first step is done.
func (s *Schedule) Closed() {
	s.CloseAt = Never
	s.closed = s.sealing
}

// IsClosing reports whether a second is between the two steps at the end of its grace.
func (s *Schedule) IsClosing(second reading.Second) bool {
	return second == s.sealing && second == s.closed
}

// NoteBatch is called when a router begins a batch. It makes the close due again, if that
// is done and a further reading of its second can still be saved.
func (s *Schedule) NoteBatch(now node.Now, second reading.Second) {
	if s.IsClosing(second) {
		s.CloseAt = now.Mono
	}
}

// HadLastRound reports whether a second is the next to be closed, with no round before that.
func (s *Schedule) HadLastRound(second reading.Second) bool {
	return second == s.sealing && second != s.closed && s.CommitAt >= s.CloseAt
}

// Interval returns the longest time between rounds.
func (s *Schedule) Interval() time.Duration { return time.Duration(s.interval) * time.Millisecond }

// Clock returns the cluster's time in Unix milliseconds.
func (s *Schedule) Clock(now node.Now) int64 { return s.zero + now.Mono.Milliseconds() }

// Second returns the cluster's current second.
func (s *Schedule) Second(now node.Now) reading.Second { return reading.SecondOf(s.Clock(now)) }

// Sealable returns the newest second whose grace is over at a time of the cluster.
func (s *Schedule) Sealable(clock int64) reading.Second { return reading.SecondOf(clock-s.grace) - 1 }

// SealTime returns the time of the cluster at which a second's grace ends.
func (s *Schedule) SealTime(second reading.Second) int64 { return (second + 1).Millis() + s.grace }

// UntilSeal returns how much of a second's grace is left at a time of the cluster. It is negative afterwards.
func (s *Schedule) UntilSeal(second reading.Second, clock int64) time.Duration {
	return time.Duration(s.SealTime(second)-clock) * time.Millisecond
}
