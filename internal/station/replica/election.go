package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	silence = limits.ElectionTimeout // of a leader, after which the first follower stands
	loyalty = 550 * time.Millisecond // before which the other will not support it

	stagger      = 60 * time.Millisecond  // between members, in order of preference
	firstStagger = 300 * time.Millisecond // likewise after a start, when nothing is waiting yet
	canvassAgain = 150 * time.Millisecond

	// Three new leaders within turmoilSpan are taken for overload, and double all patience for calmAfter.
	turmoilSpan = 6 * time.Second
	calmAfter   = 10 * time.Second

	stallGrace = 150 * time.Millisecond
)

// An election needs two members that have lost the leader, because each begins with a canvass (Raft's
// pre-vote) that changes no term. So one member that is slow or cut off disturbs nobody.
type election struct {
	campaignAt time.Duration
	loyalTo    uint64 // the Raft id of the last leader heard or candidate voted for
	loyalUntil time.Duration
	canvasses  int // since the last leader
	candidacy  int // likewise
	ballots    int // own votes and requests for votes that wait for the disk

	leaderTerm uint64
	leadersAt  [2]time.Duration // when the last two took over
	waryUntil  time.Duration
}

// stalls keeps a station from blaming others for a silence when it was not listening itself.
type stalls struct {
	expected   time.Duration // when Advance should be called next
	graceUntil time.Duration // for messages that are waiting in the sockets
}

func (s *stalls) notice(now time.Duration) {
	if now > s.expected+stallGrace && now > s.graceUntil+time.Second {
		s.graceUntil = now + stallGrace
	}
}

// patient stretches a timeout in times of turmoil.
func (g *Group) patient(now node.Now, d time.Duration) time.Duration {
	if now.Mono < g.election.waryUntil {
		return 2 * d
	}
	return d
}

// rank counts the members that are preferred to this one, apart from the leader that is being replaced.
func (g *Group) rank() (n time.Duration) {
	for _, s := range g.wanted {
		if s == g.host.Self {
			break
		}
		if raftID(s) != g.election.loyalTo {
			n++
		}
	}
	return n
}

func (g *Group) hearLeader(now node.Now, leader city.StationID, term uint64) {
	e := &g.election
	if term != e.leaderTerm {
		if e.leadersAt[0] > 0 && now.Mono-e.leadersAt[0] < turmoilSpan {
			e.waryUntil = now.Mono + calmAfter
		}
		e.leaderTerm, e.leadersAt = term, [2]time.Duration{e.leadersAt[1], now.Mono}
	}
	e.canvasses, e.candidacy = 0, 0
	g.support(now, leader)
}

func (g *Group) support(now node.Now, s city.StationID) {
	e := &g.election
	e.loyalTo, e.loyalUntil = raftID(s), now.Mono+g.patient(now, loyalty)
	e.campaignAt = now.Mono + g.patient(now, silence) + g.rank()*stagger
}

// suspect says that a station, if it was the leader, is probably no longer.
func (g *Group) suspect(now node.Now, s city.StationID) {
	if g.node == nil || g.soft.Lead != raftID(s) {
		return
	}
	_ = g.node.ForgetLeader() // It fails only with leases, which are not used.
	g.collect(now)
	g.election.loyalUntil = 0
	g.election.campaignAt = now.Mono + g.rank()*stagger
	g.stirred = true
}

func (g *Group) considerCandidate(now node.Now, from city.StationID, m *raftpb.Message) {
	e := &g.election
	log := wire.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if !g.recovery.reached && log.Compare(g.recovery.floor) < 0 {
		return
	}
	if m.GetType() == raftpb.MsgPreVote {
		if g.lead == nil && (now.Mono >= e.loyalUntil || e.loyalTo == m.GetFrom()) {
			g.local(m)
		}
		return
	}
	g.local(m)
	g.collect(now)
	switch {
	case g.log.term != m.GetTerm():
	case g.log.vote == m.GetFrom():
		g.support(now, from)
	case g.soft.RaftState == raft.StateCandidate: // The vote is split, perhaps for good.
		e.campaignAt = now.Mono + (1+g.rank())*stagger + g.jitter(stagger)
	}
}

// castBallot starts the wait for an election's outcome when the disk has done its part, which took some time. The
// wait allows the other members' disks twice as long, and grows with each attempt in case they are slower still.
func (g *Group) castBallot(now node.Now, took time.Duration) {
	e := &g.election
	e.ballots--
	if g.soft.RaftState == raft.StateCandidate || g.soft.Lead == raft.None {
		e.campaignAt = now.Mono + 2*took + silence<<min(max(e.candidacy-1, 0), 3) + g.rank()*stagger
	}
	g.stirred = true
}

// elect stands for election if that is due, and returns when it next will be.
func (g *Group) elect(now node.Now) time.Duration {
	e := &g.election
	if due := max(e.campaignAt, g.host.stalls.graceUntil); now.Mono < due {
		return due
	}
	if !g.recovery.done || e.ballots > 0 {
		return never // The disk's answer will stir the group.
	}
	_ = g.node.ForgetLeader()
	if g.voting() {
		_ = g.node.Campaign() // Raft declines silently while a change of the roster waits to be applied.
	}
	e.canvasses++
	e.campaignAt = now.Mono + time.Duration(min(e.canvasses, 3))*canvassAgain + g.jitter(stagger)
	return e.campaignAt
}

func (g *Group) jitter(d time.Duration) time.Duration {
	return time.Duration(g.host.random.Int64N(int64(d)))
}

func (g *Group) changeState(now node.Now, soft raft.SoftState) {
	if soft.RaftState == raft.StateCandidate && g.soft.RaftState != raft.StateCandidate {
		g.election.candidacy++
	}
	g.soft, g.stirred = soft, true
	switch leading := soft.RaftState == raft.StateLeader; {
	case leading && g.lead == nil:
		g.logger.Debug("leading", "term", g.log.term)
		g.hearLeader(now, g.host.Self, g.log.term)
		g.election.loyalUntil = 0
		g.takeLead(now)
	case !leading && g.lead != nil:
		g.logger.Info("deposed", "term", g.log.term)
		g.lead = nil
		if soft.Lead == raft.None { // Perhaps by no more than the term of a failed candidate.
			g.election.campaignAt = now.Mono + stagger
		}
	}
}
