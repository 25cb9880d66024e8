// Package rounds is a station's schedule.
//
// A station's cost lies in its wake-ups, messages and syncs, and hardly depends on the number of readings. So stations work in
// rounds, by default two a second. A round has two steps: routers forward their batches, and a little later writers commit them.
// One round falls about half way through each grace, when nearly all of the second has arrived.
//
// The end of a grace has three steps of its own, which cost little unless readings have come since that round. At the sweep,
// routers forward such readings early enough for a slow link. At the close, they forward whatever is left of the second. Then
// writers seal it. With the default settings:
//
//	ms after a second's end   215      250     350    450    500   715      750
//	                          forward  commit  sweep  close  seal  forward  commit
//
// Stations that share a machine would queue for its cores and its disk if they all committed at once. So each round crosses the
// city as a wave, in which neighbours are nearly in step, and so are a group's members (see city.City.Phase).
//
// A short grace ends while readings are still pouring in, so a round within it would only be repeated at the close. If a late_s
// can save the readings that miss the seal, the close is therefore itself a round.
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
	// CloseMargin is how long before a seal its last batches are sent. It is longer than ForwardMargin, because a batch that
	// misses a seal is late.
	CloseMargin = 50 * time.Millisecond
	// SweepMargin is how long before its seal a reading must reach a station, to be saved over a slow link or on a busy machine.
	SweepMargin = 150 * time.Millisecond
	// ExtraCommitWait is how long a batch that cannot wait for a round waits for others.
	ExtraCommitWait = 10 * time.Millisecond
	// afterSeal is how long a busy station's further round keeps clear of a seal, which it would hold up.
	afterSeal = 75 * time.Millisecond
	// Never is a time on the monotonic clock that does not come.
	Never = time.Duration(1 << 62)
)

// The following times are in milliseconds. With a grace shorter than fullGrace they shrink in proportion.
const (
	fullGrace = 500
	// A round takes maxCrossing to cross the city. In a city of few groups it takes less, so that adjacent stations are no more
	// than twice maxStep apart.
	maxCrossing = 130
	maxStep     = 7
	// Half way through the grace, the round has crossed the fraction crossedAtMiddle of the city. Slow radios need the time
	// before the first commit, and mergers the time after the last.
	crossedAtMiddle = 0.3
)

// A Schedule knows the cluster's time, and when each step is next due.
type Schedule struct {
	ForwardAt, CommitAt, SweepAt, CloseAt, SealAt time.Duration // on the monotonic clock

	pacer           city.StationID // the station whose phase the rounds have
	groups          int            // about how many groups have shards
	view            *view.View
	grace, interval int64 // ms

	// zero is the cluster's time when the monotonic clock began. It is
	// set again in every round, so a wall clock that jumps does no harm in between.
	zero int64

	committedAt time.Duration

	sealing       reading.Second // the second whose grace ends at SealAt
	swept, closed reading.Second // the last seconds for which Swept and Closed were called
}

// New returns a station's schedule, which follows the wall clock until the first call of Next.
func New(now node.Now, v *view.View, self city.StationID) *Schedule {
	s := &Schedule{pacer: self, view: v, grace: int64(v.City.GraceMS), interval: int64(v.City.CommitMS)}
	s.FollowHomes()
	s.Next(now, now.Wall, false)
	return s
}

// Pace makes the next rounds coincide with another station's rounds.
func (s *Schedule) Pace(station city.StationID) { s.pacer = station }

// FollowHomes must be called when the view's homes have changed.
func (s *Schedule) FollowHomes() {
	groups := map[city.GroupID]bool{}
	for _, home := range s.view.Homes {
		groups[home.Newest()] = true
	}
	s.groups = len(s.view.City.Stations) - len(s.view.Homes) + len(groups)
}

// Next sets the cluster's time, in Unix milliseconds, and schedules the first round and the first seal after it.
// A busy station has twice as many rounds, since a whole round's work at once would hold up its seals.
func (s *Schedule) Next(now node.Now, clock int64, busy bool) {
	s.zero = clock - now.Mono.Milliseconds()
	s.committedAt = now.Mono
	s.CommitAt = s.nextRound(now, s.lead(s.pacer), s.interval)
	s.NextSeal(now)
	if busy {
		further := s.nextRound(now, s.lead(s.pacer), (s.interval+1)/2)
		if further >= s.ClosingCommit() && further < s.SealAt+afterSeal {
			further = s.SealAt + afterSeal
		}
		s.CommitAt = min(s.CommitAt, further)
	}
	s.ForwardAt = s.CommitAt - s.forwardMargin()
}

// ForwardInTimeFor brings the coming round's first step forward, if a writer commits earlier than this station.
func (s *Schedule) ForwardInTimeFor(writer city.StationID) {
	earlier := time.Duration(s.lead(writer)-s.lead(s.pacer)) * time.Millisecond
	s.ForwardAt = min(s.ForwardAt, s.CommitAt-earlier-s.forwardMargin())
}

// JoinNeighbours is called when a batch has woken the station. It brings the round's first step forward, if that would soon wake it again.
func (s *Schedule) JoinNeighbours(now node.Now) {
	if s.ForwardAt-now.Mono < time.Duration(2*maxStep*min(s.grace, fullGrace)/fullGrace)*time.Millisecond {
		s.ForwardAt = min(s.ForwardAt, now.Mono)
	}
}

// Forwarded records that the round's first step is done.
func (s *Schedule) Forwarded() { s.ForwardAt = Never }

// ExtraCommitAt returns when a batch that arrives now must be committed, or Never if it can wait for a round. All the batches
// that have missed their second's last round share one commit, the closing commit.
func (s *Schedule) ExtraCommitAt(now node.Now, second reading.Second, missedLastRound bool) time.Duration {
	// A batch that comes just after a round was probably meant for it, and was held up on its way.
	heldUp := now.Mono-s.committedAt < (s.CommitAt-s.committedAt)/8
	closingCommit := s.ClosingCommit()
	inTime := now.Mono < closingCommit+ExtraCommitWait/2 // A batch that came during a nap is read only when the commit is due.
	switch {
	case missedLastRound && second == s.sealing && inTime && (!heldUp || now.Mono >= s.SealAt-SweepMargin):
		return closingCommit
	case missedLastRound || heldUp:
		return now.Mono + ExtraCommitWait
	}
	return Never
}

// NextRound returns when a writer next commits in a round.
func (s *Schedule) NextRound(now node.Now, writer city.StationID) time.Duration {
	return s.nextRound(now, s.lead(writer), s.interval)
}

// ClosingCommit returns when writers commit the batches that routers send at the coming close: half way from the close to the
// seal.
func (s *Schedule) ClosingCommit() time.Duration { return s.SealAt - s.closeMargin()/2 }

// LastCommit returns when a writer with a late_s takes the last readings of the coming seal's second. Later ones are saved as delayed readings.
func (s *Schedule) LastCommit() time.Duration {
	if s.closeIsRound() {
		return s.SealAt - time.Duration(s.lead(s.pacer))*time.Millisecond
	}
	return s.ClosingCommit()
}

// closeIsRound reports whether the last round of a second is between its close and its seal.
func (s *Schedule) closeIsRound() bool {
	return s.grace < fullGrace && s.view.City.Schedule.Late() > 0
}

func (s *Schedule) forwardMargin() time.Duration {
	if s.closeIsRound() {
		return min(s.closeMargin(), CloseMargin/2, s.Interval()/4)
	}
	return min(ForwardMargin, s.Interval()/4)
}

// lead returns how many milliseconds before each seal a station commits.
func (s *Schedule) lead(station city.StationID) int64 {
	if s.closeIsRound() {
		return max(0, s.closeMargin()-CloseMargin/2).Milliseconds()
	}
	c := s.view.City
	crossing := min(maxCrossing, maxStep*math.Sqrt(float64(s.groups)))
	return int64(fullGrace/2-(c.Phase(station)-crossedAtMiddle)*crossing) * min(s.grace, fullGrace) / fullGrace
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
	s.SweepAt, s.CloseAt = Never, Never
	if s.closed != s.sealing {
		s.CloseAt = s.SealAt - s.closeMargin()
	}
	// With a late_s there is no sweep, since what a slow link brings too late is saved as delayed readings.
	if s.swept != s.sealing && s.grace > SweepMargin.Milliseconds() && s.view.City.Schedule.Late() == 0 {
		s.SweepAt = s.SealAt - SweepMargin
	}
}

// Swept records that the coming seal's sweep is done.
func (s *Schedule) Swept() { s.SweepAt, s.swept = Never, s.sealing }

func (s *Schedule) closeMargin() time.Duration {
	return min(CloseMargin, time.Duration(s.grace/4)*time.Millisecond)
}

// Sealing returns the second whose grace ends at SealAt.
func (s *Schedule) Sealing() reading.Second { return s.sealing }

// Closed records that the coming seal's close is done.
func (s *Schedule) Closed() {
	s.CloseAt = Never
	s.closed = s.sealing
}

// CloseAgain makes the close due again, if it is done and the second is not yet sealed. It is called for a reading that would otherwise be late.
func (s *Schedule) CloseAgain(now node.Now, due reading.Second) {
	if due == s.sealing && due == s.closed {
		s.CloseAt = now.Mono
	}
}

// HadLastRound reports whether a second is the next to be closed, with no round before that.
func (s *Schedule) HadLastRound(second reading.Second) bool {
	if s.closeIsRound() {
		return second == s.closed
	}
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
