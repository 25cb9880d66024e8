package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// advanceElection starts a campaign if one is due, and returns when the next is due. None starts just after this process
// has stalled, since the leader's messages may still be waiting in the sockets.
func (g *Group) advanceElection(now node.Now) time.Duration {
	e := &g.election
	if due := max(e.campaignAt, g.host.stalls.graceUntil); now.Mono < due {
		return due
	}
	if !g.recovery.done || e.unsavedVotes > 0 {
		return never // When the disk write ends it sets g.dirty, and this is called again.
	}
	_ = g.node.ForgetLeader()
	if g.voting() {
		_ = g.node.Campaign() // Raft declines silently while a membership change waits to be applied.
	}
	e.preVoteSent(now)
	return e.campaignAt
}

// suspectLeader is called when station s has probably stopped leading. If this member follows s, it brings the next election forward.
func (g *Group) suspectLeader(now node.Now, s city.StationID) {
	if g.node == nil || g.soft.Lead != raftID(s) {
		return
	}
	_ = g.node.ForgetLeader() // It has no effect with Raft's lease-based reads, which are not used.
	g.processReady(now)
	g.election.leaderLost(now)
	g.dirty = true
}

func (g *Group) receiveVoteRequest(now node.Now, from city.StationID, m *raftpb.Message) {
	if !g.recovery.mayVoteFor(wire.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		return
	}
	if m.GetType() == raftpb.MsgPreVote {
		if g.leader == nil && g.election.grantsPreVote(now, from) {
			g.stepRaft(m)
		}
		return
	}
	g.stepRaft(m)
	g.processReady(now)
	switch {
	case g.log.term != m.GetTerm():
	case g.log.vote == m.GetFrom():
		g.election.support(now, from)
	case g.soft.RaftState == raft.StateCandidate:
		g.election.voteSplit(now)
	}
}

// voteSaved is called when one of this member's votes or vote requests has become durable.
func (g *Group) voteSaved(now node.Now, syncTime time.Duration) {
	g.election.unsavedVotes--
	if g.soft.RaftState == raft.StateCandidate || g.soft.Lead == raft.None {
		g.election.awaitOutcome(now, syncTime)
	}
	g.dirty = true
}

// changeState follows Raft's changes between follower, candidate and leader.
func (g *Group) changeState(now node.Now, soft raft.SoftState) {
	if soft.RaftState == raft.StateCandidate && g.soft.RaftState != raft.StateCandidate {
		g.election.candidacies++
	}
	g.soft = soft
	g.dirty = true
	switch leading := soft.RaftState == raft.StateLeader; {
	case leading && g.leader == nil:
		g.logger.Debug("leading", "term", g.log.term)
		g.election.becameLeader(now, g.host.Self, g.log.term)
		g.leader = &leader{self: g.host.Self, term: g.log.term}
		g.leader.track(now, g.membership, g.log.last().Index)
		g.transfers.becameLeader(now)
	case !leading && g.leader != nil:
		g.logger.Info("lost leadership", "term", g.log.term)
		g.leader = nil
		if soft.Lead == raft.None { // A candidate that lost may have deposed this leader by its higher term, so campaign again soon.
			g.election.campaignAt = now.Mono + stagger
		}
	}
}
