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
	quorumTimeout  = time.Second // without hearing from a majority, after which a leader steps down
	heartbeatQueue = 256 << 10   // bytes queued for a follower, behind which a heartbeat is pointless
)

// advanceLeader sends heartbeats, checks the quorum, and changes the membership or
// the leader if the view asks for it. It returns when it next has work.
func (g *Group) advanceLeader(now node.Now) time.Duration {
	due := min(now.Mono+slowHeartbeatAfter, g.widenPin(now))
	heard := 1
	spare := g.spareFollower()
	for _, f := range g.leader.followers {
		f.inSync = f.inSync && now.Mono-f.goalAt < maxLag
		after := heartbeatAfter
		if f == spare {
			after = slowHeartbeatAfter
		}
		if due = min(due, g.host.sendHeld(now, f)); now.Mono >= f.heartbeatDue(after) {
			g.heartbeat(now, f)
		}
		due = min(due, f.heartbeatDue(after))
		if now.Mono-f.heardAt < g.election.timeout(now, quorumTimeout) && slices.Contains(g.membership.Voters, f.id) {
			heard++
		}
	}
	if heard < g.quorum() && now.Mono >= g.host.stalls.graceUntil {
		g.logger.Warn("stepping down for lack of a quorum", "term", g.leader.term)
		g.stepDown(now)
		return now.Mono
	}
	if g.leads() {
		g.proposeChange()
		g.transferLeadership(now)
	}
	return due
}

// spareFollower returns a follower that a majority can do without, or nil unless all is well in a group of three.
// It is the one that is preferred as the next leader, whose election timer may then run out first.
func (g *Group) spareFollower() *follower {
	followers := g.leader.followers
	if len(g.membership.Voters) != city.GroupSize || len(followers) != 2 || !followers[0].inSync || !followers[1].inSync {
		return nil
	}
	for _, id := range g.wanted {
		if f := g.leader.follower(id); f != nil {
			return f
		}
	}
	return nil
}

func (g *Group) quorum() int { return len(g.membership.Voters)/2 + 1 }

func (g *Group) followerLost(id city.StationID) {
	if f := g.leader.follower(id); f != nil && g.node != nil {
		f.inSync = false
		f.held = nil
		g.node.ReportUnreachable(raftID(id))
	}
}

func (g *Group) receiveFromFollower(now node.Now, from city.StationID, m *raftpb.Message) {
	if f := g.leader.follower(from); f != nil && m.GetTerm() == g.leader.term {
		f.heardAt = now.Mono
		switch {
		case !m.GetReject() && m.GetIndex() > g.log.last().Index:
			return // It acknowledges what was never sent.
		case m.GetReject() && m.GetRejectHint() < f.match:
			// Raft never resends what a follower has acknowledged in this term, so a new term is needed.
			g.logger.Warn("a member has lost entries", "station", from, "had", f.match, "has", m.GetRejectHint())
			g.startRaft(now)
			g.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
			return
		case m.GetType() == raftpb.MsgAppResp && !m.GetReject():
			f.acknowledged(now, m.GetIndex(), g.log.last().Index)
		}
	}
	g.stepRaft(m)
	g.processReadyWith(now, nil, m.GetReject() || m.GetType() == raftpb.MsgHeartbeatResp)
}

// heartbeat replaces the Raft library's, whose commit index assumes that the follower still has what it
// acknowledged. Here the commit index goes in an empty append, which the follower checks against its log.
func (g *Group) heartbeat(now node.Now, f *follower) {
	f.sentAt, f.heartbeatAt = now.Mono, now.Mono
	if g.host.Env.Queued(g.host.peer(f.id).name) > heartbeatQueue {
		return
	}
	g.enqueue(now, f.id, wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: g.leader.term})
	if last := g.log.last(); f.match == last.Index {
		g.enqueue(now, f.id, wire.RaftMessage{Type: int32(raftpb.MsgApp), Term: g.leader.term, LogTerm: last.Term, Index: last.Index, Commit: g.log.commit})
	}
}

// stepDown becomes a follower, and tells the members that can still be reached.
func (g *Group) stepDown(now node.Now) {
	followers := g.leader.followers
	g.startRaft(now)
	g.election.campaignAt = now.Mono + limits.ElectionTimeout/2
	for _, f := range followers {
		// A receiver reads statuses first, so a heartbeat in the same message would make it trust this leader again.
		p := g.host.peer(f.id)
		p.out.Messages = slices.DeleteFunc(p.out.Messages, func(m wire.RaftMessage) bool { return m.Group == g.ID })
		g.host.sendStatus(p, g.ID, g.Epoch, false)
	}
}

// proposeChange proposes the next membership change, if one is due and none is under way.
func (g *Group) proposeChange() {
	if g.leader.changing {
		return
	}
	if c, ok := nextChange(g.membership, g.wanted, g.leader); ok && g.node.ProposeConfChange(c.raft()) == nil {
		g.leader.changing = true
		g.dirty = true
	}
}
