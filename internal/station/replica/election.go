package replica

import (
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	stickyTimeout = 550 * time.Millisecond // of silence from the leader, before which no pre-vote is granted to another

	stagger      = 60 * time.Millisecond  // between the members' campaigns, in order of preference
	firstStagger = 300 * time.Millisecond // the same after a start, when no client is waiting yet
	preVoteRetry = 150 * time.Millisecond

	// Three new leaders within churnSpan suggest overload, so timeouts are doubled for backoffSpan.
	churnSpan   = 6 * time.Second
	backoffSpan = 10 * time.Second

	stallGrace = 150 * time.Millisecond
)

// An election holds a member's election timers: when it campaigns, and whose pre-vote it grants.
//
// Every campaign begins with a pre-vote, which changes no term. An election therefore needs two
// members that have lost the leader, and one member that is slow or cut off disturbs nobody.
type election struct {
	random    *rand.Rand
	preferred []city.StationID // the members that the view would rather have as leader than this one

	campaignAt   time.Duration
	supported    uint64        // the Raft id of the last leader heard from, or candidate voted for
	stickyUntil  time.Duration // until then, only that station is granted a pre-vote
	preVotes     int           // started since the last leader
	candidacies  int           // since the last leader
	unsavedVotes int           // this member's votes and vote requests that wait for the disk

	leaderTerm   uint64
	leadersAt    [2]time.Duration // when the last two leaders took over
	backoffUntil time.Duration
}

// timeout doubles d while leaders change too often.
func (e *election) timeout(now node.Now, d time.Duration) time.Duration {
	if now.Mono < e.backoffUntil {
		return 2 * d
	}
	return d
}

// rank counts the members that are preferred to this one, apart from the leader that is being replaced.
func (e *election) rank() (n time.Duration) {
	for _, s := range e.preferred {
		if raftID(s) != e.supported {
			n++
		}
	}
	return n
}

func (e *election) jitter() time.Duration { return time.Duration(e.random.Int64N(int64(stagger))) }

func (e *election) heardLeader(now node.Now, leader city.StationID, term uint64) {
	if term != e.leaderTerm {
		if e.leadersAt[0] > 0 && now.Mono-e.leadersAt[0] < churnSpan {
			e.backoffUntil = now.Mono + backoffSpan
		}
		e.leaderTerm = term
		e.leadersAt = [2]time.Duration{e.leadersAt[1], now.Mono}
	}
	e.preVotes, e.candidacies = 0, 0
	e.support(now, leader)
}

// support restarts the timers in favour of a leader or candidate.
func (e *election) support(now node.Now, s city.StationID) {
	e.supported = raftID(s)
	e.stickyUntil = now.Mono + e.timeout(now, stickyTimeout)
	e.campaignAt = now.Mono + e.timeout(now, limits.ElectionTimeout) + e.rank()*stagger
}

func (e *election) grantsPreVote(now node.Now, candidate city.StationID) bool {
	return now.Mono >= e.stickyUntil || e.supported == raftID(candidate)
}

func (e *election) started(now node.Now) { e.campaignAt = now.Mono + e.rank()*firstStagger }

func (e *election) becameLeader(now node.Now, self city.StationID, term uint64) {
	e.heardLeader(now, self, term)
	e.stickyUntil = 0
}

func (e *election) leaderLost(now node.Now) {
	e.stickyUntil = 0
	e.campaignAt = now.Mono + e.rank()*stagger
}

func (e *election) voteSplit(now node.Now) {
	e.campaignAt = now.Mono + (1+e.rank())*stagger + e.jitter()
}

func (e *election) preVoteSent(now node.Now) {
	e.preVotes++
	e.campaignAt = now.Mono + time.Duration(min(e.preVotes, 3))*preVoteRetry + e.jitter()
}

// awaitOutcome starts the wait for an election's result, once this member's disk has saved a vote in syncTime.
// It allows the other members' disks twice as long, and longer with each attempt in case they are slower still.
func (e *election) awaitOutcome(now node.Now, syncTime time.Duration) {
	e.campaignAt = now.Mono + 2*syncTime + limits.ElectionTimeout<<min(max(e.candidacies-1, 0), 3) + e.rank()*stagger
}

// A stallDetector notices that this process was not running. Silence from peers is then
// not their fault, so timeouts wait until the messages in the sockets have been read.
type stallDetector struct {
	expected   time.Duration // when Advance should be called next
	graceUntil time.Duration
}

func (s *stallDetector) check(now time.Duration) {
	if now > s.expected+stallGrace && now > s.graceUntil+time.Second {
		s.graceUntil = now + stallGrace
	}
}

// BackOff says that this station is short of CPU. Its peers probably are too, so their silence is borne for longer.
func (h *Host) BackOff(now node.Now) {
	for _, g := range h.groups {
		g.raft.election.backoffUntil = max(g.raft.election.backoffUntil, now.Mono+2*time.Second)
	}
}
