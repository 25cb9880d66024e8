package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// forwardMargin is how long before a commit the parcels for it are sent. It covers
	// a link's delay, and the wait for a core when many stations share a machine.
	forwardMargin = 50 * time.Millisecond
	// A station goes by its own clock unless its fellow members' median is further off than this.
	// Their clocks are known only as well as the links' delays are.
	clockTolerance = 100 // ms
)

// rounds is the station's timetable. A round has two steps: hearers forward, and a little
// later leaders commit. Commits are counted from the instant of the seal, so that one is the seal.
type rounds struct {
	grace, every int64 // ms

	// zero is the cluster's time when the monotonic clock began. It is
	// set again in every round, so a wall clock that jumps does no harm in between.
	zero int64

	forwardAt, commitAt time.Duration
	// Between the two steps, a reading of this second or an earlier one cannot wait for the next round.
	closing reading.Second
}

func newRounds(now node.Now, c *city.City) rounds {
	r := rounds{grace: int64(c.GraceMS), every: int64(c.CommitMS)}
	r.schedule(now, now.Wall)
	return r
}

// schedule sets the times of the first round after the given time of the cluster.
func (r *rounds) schedule(now node.Now, clock int64) {
	sinceSeal := clock - r.grace - reading.SecondOf(clock-r.grace).Millis()
	wait := millis(min((sinceSeal/r.every+1)*r.every, 1000) - sinceSeal)
	r.zero, r.closing = clock-now.Mono.Milliseconds(), 0
	r.commitAt = now.Mono + wait
	r.forwardAt = r.commitAt - min(forwardMargin, millis(r.every)/2)
}

// sealable returns the newest second whose grace is over at a time.
func (r *rounds) sealable(clock int64) reading.Second { return reading.SecondOf(clock-r.grace) - 1 }

// nextSealable returns the newest second whose grace is over at the next commit.
func (r *rounds) nextSealable() reading.Second { return r.sealable(r.zero + r.commitAt.Milliseconds()) }

// proposedBy returns when leaders will have begun the next commit. That of a seal may wait for the answers.
func (r *rounds) proposedBy() time.Duration {
	if r.sealTime(r.nextSealable()) == r.zero+r.commitAt.Milliseconds() {
		return r.commitAt + hush
	}
	return r.commitAt
}

// sealTime is the inverse of sealable.
func (r *rounds) sealTime(second reading.Second) int64 { return (second + 1).Millis() + r.grace }

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// clock returns the cluster's time in Unix milliseconds.
func (s *Station) clock(now node.Now) int64 { return s.rounds.zero + now.Mono.Milliseconds() }

// knowsTheTime reports whether the clock is fit to tell a sender to give up on a reading.
func (s *Station) knowsTheTime(now node.Now) bool {
	return len(s.view.City.Stations) == 1 || s.host.ClocksAgree(now, s.clock(now))
}

func (s *Station) second(now node.Now) reading.Second { return reading.SecondOf(s.clock(now)) }

func (s *Station) playRound(now node.Now) {
	r := &s.rounds
	if now.Mono >= r.forwardAt {
		if s.Collect != nil {
			s.Collect(now)
		}
		r.forwardAt, r.closing = never, r.nextSealable()
		s.hearer.dispatch(now, toOthers)
	}
	if now.Mono >= r.commitAt {
		s.commitRound(now)
	}
}

func (s *Station) commitRound(now node.Now) {
	s.hearer.dispatch(now, toSelf)
	for _, m := range s.members {
		if m.leader != nil {
			m.leader.round(now)
		}
	}
	s.secureFrames(now)
	s.spareUplink(now)
	s.hearer.routes.forget(s.second(now))
	s.publishGauges(now)
	if s.HeartbeatNow != nil && s.load.soars(now) {
		s.HeartbeatNow()
	}

	clock := now.Wall
	if median := s.host.Clock(now); max(median-clock, clock-median) > clockTolerance {
		clock = median
	}
	s.rounds.schedule(now, clock)
}
