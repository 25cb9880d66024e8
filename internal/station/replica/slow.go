package replica

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// A slow follower costs a group nothing, but a slow leader delays every frame. So a leader that keeps being late gives the
// lead to a follower. From its own side it cannot tell whether it is slow or all are, as when they share a disk, and then a change of
// leader would only add to the trouble. So every station tells its peers when it has been late, and is not given a lead meanwhile.
// One that leads nothing is never late, and is judged by how it keeps up with the other follower. That shows nothing when
// both are short of CPU, so a station also tells its peers when its timers fire late, and then their leaders do not resign.

const (
	// A leader resigns when it has been late lateTimes within slowSpan, each at least lateGap after the last.
	// One stall, however many frames it holds up, is therefore not enough.
	lateTimes = 3
	lateGap   = 500 * time.Millisecond
	slowSpan  = 8 * time.Second
	// A follower lags if it acknowledges an entry this much later than another.
	lagAfter = 100 * time.Millisecond
	// A station is starved if it wakes this late. A commit takes several steps, so such waits add up to a late frame.
	starvedAfter = 30 * time.Millisecond
)

// slowness is a leader's record of being late.
type slowness struct {
	lateAt         [lateTimes]time.Duration // the newest first
	resigningSince time.Duration
}

func (s *slowness) resigning(now node.Now) bool {
	oldest := s.lateAt[lateTimes-1]
	return oldest != 0 && now.Mono-oldest <= slowSpan
}

func (s *slowness) note(now node.Now) {
	if now.Mono-s.lateAt[0] < lateGap {
		return
	}
	was := s.resigning(now)
	copy(s.lateAt[1:], s.lateAt[:])
	s.lateAt[0] = now.Mono
	if !was && s.resigning(now) {
		s.resigningSince = now.Mono
	}
}

// NoteLate says that the leader's work was late, for a reason that may lie in its machine or its links.
func (g *Group) NoteLate(now node.Now, mayResign bool) {
	g.host.slowUntil = now.Mono + slowSpan
	if g.leader != nil && mayResign {
		g.leader.slowness.note(now)
	}
}

// NoteWake says that the station is running, and when it had asked to.
func (h *Host) NoteWake(now node.Now, due time.Duration) {
	if now.Mono-due > starvedAfter {
		h.starvedUntil = now.Mono + slowSpan
	}
}

// hasStarvedFollower reports whether the leader's slowness seems to be shared. A follower that is down has no say.
func (g *Group) hasStarvedFollower() bool {
	return slices.ContainsFunc(g.leader.followers, func(f *follower) bool { return f.inSync && g.host.peer(f.id).starved })
}

// lag compares a follower with the quickest one.
type lag struct {
	index    uint64        // that another follower has acknowledged, and this one has not; or 0
	since    time.Duration // when the other did
	laggedAt time.Duration // when it last made up a lag; 0 if never
}

// compareFollowers is called after each acknowledgement.
func (l *leader) compareFollowers(now node.Now, from *follower) {
	if from.lag.index != 0 && from.match >= from.lag.index {
		from.lag.index = 0
		if now.Mono-from.lag.since > lagAfter {
			from.lag.laggedAt = now.Mono
		}
	}
	for _, f := range l.followers {
		if f.lag.index == 0 && f.match < from.match {
			f.lag.index = from.match
			f.lag.since = now.Mono
		}
	}
}

// isPrompt reports whether a follower has for a while shown no sign of being slow.
func (g *Group) isPrompt(now node.Now, f *follower) bool {
	return !g.host.peer(f.id).slow && (f.lag.laggedAt == 0 || now.Mono-f.lag.laggedAt >= g.transfers.delay())
}
