package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// quorumTimeout is how long a leader goes on without hearing from a majority.
	quorumTimeout = time.Second
	// A leader of two voters goes on for longer while the other's replies may be only slow. Nobody else can
	// lead without it, and an election across a full link takes seconds. One large message there looks like silence.
	pairQuorumTimeout = 4 * time.Second
)

// lead sends heartbeats, checks the quorum, and changes the membership or
// the leader if the view asks for it. It returns when it next has work.
func (c *consensus) lead(now node.Now, established bool) time.Duration {
	due := min(c.leader.widenPin(now, c.pin), c.leader.sendHeartbeats(now))
	timeout := c.election.timeout(now, quorumTimeout)
	if p := c.leader.onlyOtherVoter(); p != nil && (!p.broken || c.host.heardRecently(now, p.id)) {
		timeout = pairQuorumTimeout
	}
	if !c.leader.hearsQuorum(now, timeout) && now.Mono >= c.host.stalls.graceUntil {
		c.logger.Warn("stepping down for lack of a quorum", "term", c.leader.term)
		c.stepDown(now)
		return now.Mono
	}
	if established {
		c.proposeChange()
		c.transferLeadership(now)
	}
	return due
}

func (c *consensus) receiveFromFollower(now node.Now, from city.StationID, m *raftpb.Message) {
	if f := c.leader.follower(from); f != nil && m.GetTerm() == c.leader.term {
		f.heardAt = now.Mono
		switch {
		case !m.GetReject() && m.GetIndex() > c.log.last().Index:
			return // It acknowledges what was never sent.
		case m.GetReject() && m.GetRejectHint() < f.match:
			// Raft never resends what a follower has acknowledged in this term, so a new term is needed.
			c.logger.Warn("a member has lost entries", "station", from, "had", f.match, "has", m.GetRejectHint())
			c.start(now)
			c.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
			return
		case m.GetType() == raftpb.MsgAppResp && !m.GetReject():
			f.acknowledged(now, m.GetIndex(), c.log.last().Index)
		}
	}
	c.step(m)
	c.processReadyWith(now, nil, m.GetReject() || m.GetType() == raftpb.MsgHeartbeatResp)
}

// stepDown becomes a follower, and tells the members that can still be reached.
func (c *consensus) stepDown(now node.Now) {
	followers := c.leader.followers
	c.start(now)
	c.election.campaignAt = now.Mono + limits.ElectionTimeout/2
	for _, f := range followers {
		// A receiver reads statuses first, so a heartbeat in the same message would make it trust this leader again.
		p := c.host.peer(f.id)
		p.out.Messages = slices.DeleteFunc(p.out.Messages, func(m wire.RaftMessage) bool { return m.Group == c.ID })
		c.host.sendStatus(p, c.ID, c.Epoch, false)
	}
}

// proposeChange proposes the next membership change, if one is due and none is under way.
func (c *consensus) proposeChange() {
	if c.leader.changing {
		return
	}
	if next, ok := c.leader.nextChange(); ok && c.node.ProposeConfChange(next.raft()) == nil {
		c.leader.changing = true
		c.dirty = true
	}
}

func (c *consensus) transferLeadership(now node.Now) {
	l := c.leader
	successor, eligibleAt := l.successor(now, c.transfers.delay())
	if !l.transfer.due(now, eligibleAt) {
		return
	}
	c.processReady(now)
	if last := c.log.last().Index; c.applied != last || successor.match != last {
		if !l.transfer.drain(now, eligibleAt) {
			successor.inSyncSince = now.Mono // It has to qualify again.
		}
		return
	}
	c.logger.Info("transferring leadership", "to", successor.id)
	l.send(now, successor, wire.RaftMessage{Type: int32(raftpb.MsgTimeoutNow), Term: l.term})
	c.start(now)
	c.election.support(now, successor.id)
	c.transfers.transferredAt = now.Mono
}
