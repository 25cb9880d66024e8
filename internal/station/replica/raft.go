package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxAppend = 48 << 10 // bytes of entries in a message, unless one alone is larger
)

// startRaft starts a new Raft node, as a follower, on the current log. Raft is never ticked: its timeouts come from
// a random source that cannot be seeded, and every tick would wake the station.
func (g *Group) startRaft(now node.Now) {
	g.processReady(now)
	n, err := raft.NewRawNode(&raft.Config{
		ID: raftID(g.host.Self), Storage: storage{g.log, &g.catchUp, g.membership}, Applied: g.applied, Logger: raftLogger{g.logger},
		ElectionTick: 2, HeartbeatTick: 1,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppend, MaxInflightMsgs: 256, MaxInflightBytes: limits.ReplicationWindowBytes, MaxCommittedSizePerReady: math.MaxUint64,
	})
	if err != nil {
		panic(err)
	}
	g.node = n
	g.soft = raft.SoftState{}
	g.leader = nil
	g.dirty = true
}

// stepRaft gives Raft a message. It refuses only replies from stations that have left the membership.
func (g *Group) stepRaft(m *raftpb.Message) { _ = g.node.Step(m) }

// receive takes a message from another member.
func (g *Group) receive(now node.Now, from city.StationID, s *wire.RaftMessage) {
	if g.node == nil || s.Term == 0 || !g.speaksWith(s) {
		return
	}
	g.processReady(now)
	g.dirty = true
	g.receivePin(from, s)
	m := raftMessage(from, g.host.Self, s)
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		g.receiveFromLeader(now, from, m, s.Snapshot)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.receiveFromFollower(now, from, m)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.receiveVoteRequest(now, from, m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		g.stepRaft(m)
	case raftpb.MsgTimeoutNow:
		if g.voting() {
			g.stepRaft(m)
		}
	}
	g.processReady(now)
}

func (g *Group) receiveFromLeader(now node.Now, from city.StationID, m *raftpb.Message, snapshot *wire.Snapshot) {
	if m.GetTerm() >= g.log.term {
		g.election.heardLeader(now, from, m.GetTerm())
	}
	if m.GetType() != raftpb.MsgSnap {
		g.stepRaft(m)
		return
	}
	// A snapshot usually predates a new member, and Raft refuses one whose membership leaves out the receiver.
	membership := snapshot.Membership
	if !slices.Contains(membership.Voters, g.host.Self) {
		membership.Learners = with(membership.Learners, g.host.Self)
	}
	m.Snapshot = raftSnapshot(snapshot.At, membership)
	g.stepRaft(m)
	g.processReadyWith(now, snapshot, false)
}

// processReady does all that Raft has asked for, except applying entries.
func (g *Group) processReady(now node.Now) { g.processReadyWith(now, nil, false) }

// processReadyWith is processReady after a message that offered a snapshot, or that calls for a probe, which is an
// append without entries. Raft also sends empty appends whenever the commit index moves. Those would double a
// round's messages, and are dropped, since the next entries or heartbeat carry the commit index anyway.
func (g *Group) processReadyWith(now node.Now, offered *wire.Snapshot, probe bool) {
	for g.node != nil && g.node.HasReady() {
		ready := g.node.Ready()
		g.persist(now, &ready, offered)
		if ready.SoftState != nil {
			g.changeState(now, *ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageApply: // apply works from the copy.
			case raftpb.MsgStorageAppend:
				for _, reply := range m.Responses {
					g.sendWhenDurable(now, reply)
				}
			case raftpb.MsgVote: // Recovery counts on a candidate to remember the term in which it campaigned.
				g.sendWhenDurable(now, m)
			case raftpb.MsgApp:
				if probe || len(m.Entries) > 0 {
					g.send(now, m)
				}
			default:
				g.send(now, m)
			}
		}
	}
}

// persist copies Raft's new state into the log copy, and has it saved if a vote or an acknowledgement depends on it.
func (g *Group) persist(now node.Now, ready *raft.Ready, offered *wire.Snapshot) {
	c := g.log
	if !raft.IsEmptySnap(ready.Snapshot) {
		g.install(now, offered)
	}
	if len(ready.Entries) > 0 {
		c.extend(ready.Entries)
		c.appendedAt = now.Mono
		g.host.store.markDirty(now, !g.committedInTerm())
	}
	if s := ready.HardState; !raft.IsEmptyHardState(s) {
		if s.GetTerm() != c.term || s.GetVote() != c.vote {
			c.unsaved = true
			g.host.store.markDirty(now, true)
		}
		c.term, c.vote, c.commit = s.GetTerm(), s.GetVote(), s.GetCommit()
	}
}

func (g *Group) install(now node.Now, s *wire.Snapshot) {
	g.logger.Info("restoring a snapshot", "index", s.At.Index)
	g.log.install(s)
	g.applied = s.At.Index
	g.membership = s.Membership
	g.restore = true
	g.host.store.markDirty(now, true)
}

// committedInTerm is false until the term's first entry is committed. The whole group waits for that entry.
func (g *Group) committedInTerm() bool { return g.log.at(g.log.commit).Term == g.log.term }

// sendWhenDurable delivers a vote or an acknowledgement, to a peer or to Raft itself, once all that is in the copy is durable.
func (g *Group) sendWhenDurable(now node.Now, m *raftpb.Message) {
	if m.GetType() == raftpb.MsgStorageAppendResp {
		// This one promises nothing. It lets Raft read the entries from the copy, and lets a leader
		// with a slow disk apply what both of its followers have saved.
		g.stepRaft(m)
		return
	}
	isVote := m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgVoteResp && !m.GetReject()
	if isVote {
		g.election.unsavedVotes++
	}
	to := stationOf(m.GetTo())
	self := to == g.host.Self
	if !self && !isVote && g.host.store.overloaded() {
		return
	}
	var run uint64
	if !self {
		run = g.host.peer(to).run
	}
	since := now.Mono
	g.host.store.whenDurable(now, func(now node.Now) {
		if isVote {
			g.voteSaved(now, now.Mono-since)
		}
		switch {
		case g.node == nil:
		case self:
			g.stepRaft(m)
			g.dirty = true
		case run == 0 || run == g.host.peer(to).run: // A reply is only for the process that asked: a later one may lack its log.
			g.send(now, m)
		}
	})
}

func (g *Group) send(now node.Now, m *raftpb.Message) {
	to, s := stationOf(m.GetTo()), wireMessage(m)
	switch m.GetType() {
	case raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp:
		s.Pin = g.pin
	case raftpb.MsgSnap:
		// It is as small as any message, and like any it is sent again if its effect does not show.
		s.Snapshot = g.log.base
		g.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
	g.enqueue(now, to, s)
}

func (g *Group) enqueue(now node.Now, to city.StationID, s wire.RaftMessage) {
	s.Group, s.Epoch = g.ID, g.Epoch
	s.Ended = g.End() != 0
	if f := g.leader.follower(to); f != nil && raftpb.MessageType(s.Type) != raftpb.MsgAppResp {
		if f.hold(s) {
			g.due = min(g.due, g.host.sendHeld(now, f))
			return
		}
		f.sentAt = now.Mono
	}
	g.host.enqueue(now, to, s)
}
