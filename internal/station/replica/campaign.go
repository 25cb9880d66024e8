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
func (c *consensus) advanceElection(now node.Now) time.Duration {
	e := &c.election
	if due := max(e.campaignAt, c.host.stalls.graceUntil); now.Mono < due {
		return due
	}
	if !c.recovery.done || e.unsavedVotes > 0 {
		return never // When the disk write ends it sets c.dirty, and this is called again.
	}
	_ = c.node.ForgetLeader()
	if c.voting() {
		_ = c.node.Campaign() // Raft declines silently while a membership change waits to be applied.
	}
	e.preVoteSent(now)
	return e.campaignAt
}

// suspectLeader is called when station s has probably stopped leading. If this member follows s, it brings the next election forward.
func (c *consensus) suspectLeader(now node.Now, s city.StationID) {
	if c.node == nil || c.soft.Lead != raftID(s) {
		return
	}
	_ = c.node.ForgetLeader() // It has no effect with Raft's lease-based reads, which are not used.
	c.processReady(now)
	c.election.leaderLost(now)
	c.dirty = true
}

// peerLost is called when the connection to a station has broken, or its process has been replaced.
func (c *consensus) peerLost(now node.Now, id city.StationID) {
	c.suspectLeader(now, id)
	if f := c.leader.follower(id); f != nil && c.node != nil {
		f.inSync, f.held = false, nil
		c.node.ReportUnreachable(raftID(id))
	}
}

func (c *consensus) receiveVoteRequest(now node.Now, from city.StationID, m *raftpb.Message) {
	if !c.recovery.mayVoteFor(wire.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		return
	}
	if m.GetType() == raftpb.MsgPreVote {
		if c.leader == nil && c.election.grantsPreVote(now, from) {
			c.step(m)
		}
		return
	}
	c.step(m)
	c.processReady(now)
	switch {
	case c.log.term != m.GetTerm():
	case c.log.vote == m.GetFrom():
		c.election.support(now, from)
	case c.soft.RaftState == raft.StateCandidate:
		c.election.voteSplit(now)
	}
}

// voteSaved is called when one of this member's votes or vote requests has become durable.
func (c *consensus) voteSaved(now node.Now, syncTime time.Duration) {
	c.election.unsavedVotes--
	if c.soft.RaftState == raft.StateCandidate || c.soft.Lead == raft.None {
		c.election.awaitOutcome(now, syncTime)
	}
	c.dirty = true
}

// changeState follows Raft's changes between follower, candidate and leader.
func (c *consensus) changeState(now node.Now, soft raft.SoftState) {
	if soft.RaftState == raft.StateCandidate && c.soft.RaftState != raft.StateCandidate {
		c.election.candidacies++
	}
	c.soft = soft
	c.dirty = true
	switch leading := soft.RaftState == raft.StateLeader; {
	case leading && c.leader == nil:
		c.logger.Debug("leading", "term", c.log.term)
		c.election.becameLeader(now, c.self, c.log.term)
		c.leader = &leader{member: c.member, term: c.log.term}
		c.leader.track(now)
		c.transfers.becameLeader(now)
	case !leading && c.leader != nil:
		c.logger.Info("lost leadership", "term", c.log.term)
		c.leader = nil
		if soft.Lead == raft.None { // A candidate that lost may have deposed this leader by its higher term, so campaign again soon.
			c.election.campaignAt = now.Mono + stagger
		}
	}
}
