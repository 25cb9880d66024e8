package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxAppend = 8 << 10 // bytes of entries in a message, unless one alone is larger
)

// A consensus drives one member's Raft node. It saves and sends what the node asks for, and keeps
// the time for it: as a follower or candidate in campaign.go, and as the leader in lead.go.
type consensus struct {
	*member
	recovery *recovery

	node      *raft.RawNode // nil until recovery starts it, and once closing
	soft      raft.SoftState
	election  election
	leader    *leader // set while Raft leads
	transfers transferBackoff
	catchUp   catchUp
	pin       uint64 // the highest index that it has pinned: see pin.go
	received  bool   // the last entries came from a leader
	acked     uint64 // the last of them that it has told a leader are saved
}

// start starts a new Raft node, as a follower, on the current log. Raft is never ticked: its timeouts come from
// a random source that cannot be seeded, and every tick would wake the station.
func (c *consensus) start(now node.Now) {
	c.processReady(now)
	n, err := raft.NewRawNode(&raft.Config{
		ID: raftID(c.self), Storage: storage{c.log, &c.catchUp, c.membership}, Applied: c.applied, Logger: raftLogger{c.logger},
		ElectionTick: 2, HeartbeatTick: 1,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppend, MaxInflightMsgs: 512, MaxInflightBytes: limits.ReplicationWindowBytes, MaxCommittedSizePerReady: math.MaxUint64,
	})
	if err != nil {
		panic(err)
	}
	c.node = n
	c.soft = raft.SoftState{}
	c.leader = nil
	c.dirty = true
}

// stop takes a follower out of Raft, until recovery starts it again.
func (c *consensus) stop(now node.Now) {
	c.processReady(now)
	c.node = nil
	c.soft = raft.SoftState{}
}

// step gives Raft a message. It refuses only replies from stations that have left the membership.
func (c *consensus) step(m *raftpb.Message) { _ = c.node.Step(m) }

func (c *consensus) voting() bool {
	return c.recovery.done && c.isVoter(c.self)
}

// advance does what the passing of time calls for, and returns when it next has work.
// Established says that the state machine knows of the present leadership.
func (c *consensus) advance(now node.Now, established bool) time.Duration {
	switch {
	case c.leader != nil:
		return c.lead(now, established)
	case c.node != nil && !c.log.stop.suspended():
		return c.advanceElection(now)
	}
	return never
}

// noteApplied tells Raft that the next committed entry is being applied.
func (c *consensus) noteApplied(now node.Now, e *raftpb.Entry) {
	c.applied++
	if next, ok := changeIn(e); ok {
		c.applyChange(now, next.validFor(c.membership))
	}
	if c.node != nil {
		c.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*raftpb.Entry{e}})
	}
}

func (c *consensus) applyChange(now node.Now, next change) {
	c.membership = next.apply(c.membership)
	c.pin = max(c.pin, c.applied)
	if c.node == nil {
		return
	}
	c.node.ApplyConfChange(next.raft())
	if c.leader != nil {
		c.logger.Info("changed the membership", "voters", c.membership.Voters, "learners", c.membership.Learners)
		c.leader.changing = false
		c.leader.track(now)
	}
	// The commit index is saved, so that recovery after a restart does not wait for stations that have left.
	c.log.unsaved = true
	c.host.store.markDirty(now, false)
	c.processReady(now)
}

// receive takes a message from another member.
func (c *consensus) receive(now node.Now, from city.StationID, s *wire.RaftMessage) {
	if c.node == nil || s.Term == 0 || !c.log.stop.admits(s) {
		return
	}
	c.processReady(now)
	c.dirty = true
	c.receivePin(from, s)
	m := raftMessage(from, c.self, s)
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		c.receiveFromLeader(now, from, m, s.Snapshot)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		c.receiveFromFollower(now, from, m)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		c.receiveVoteRequest(now, from, m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		c.step(m)
	case raftpb.MsgTimeoutNow:
		if c.voting() {
			c.step(m)
		}
	}
	c.processReady(now)
}

func (c *consensus) receiveFromLeader(now node.Now, from city.StationID, m *raftpb.Message, snapshot *wire.Snapshot) {
	if m.GetTerm() >= c.log.term {
		if c.refuses(now, from, c.checkFromLeader(now, m, snapshot)) {
			return
		}
		c.election.heardLeader(now, from, m.GetTerm())
	}
	if m.GetType() != raftpb.MsgSnap {
		c.step(m)
		return
	}
	// A snapshot usually predates a new member, and Raft refuses one whose membership leaves out the receiver.
	membership := snapshot.Membership
	if !slices.Contains(membership.Voters, c.self) {
		membership.Learners = with(membership.Learners, c.self)
	}
	m.Snapshot = raftSnapshot(snapshot.At, membership)
	c.step(m)
	c.processReadyWith(now, snapshot, false)
}

// processReady does all that Raft has asked for, except applying entries.
func (c *consensus) processReady(now node.Now) { c.processReadyWith(now, nil, false) }

// processReadyWith is processReady after a message that offered a snapshot, or that calls for a probe, which is an
// append without entries. Raft also sends empty appends whenever the commit index moves. Those would double a
// round's messages, and are dropped, since the next entries or heartbeat carry the commit index anyway.
func (c *consensus) processReadyWith(now node.Now, offered *wire.Snapshot, probe bool) {
	for c.node != nil && c.node.HasReady() {
		ready := c.node.Ready()
		c.persist(now, &ready, offered)
		if ready.SoftState != nil {
			c.changeState(now, *ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageApply: // apply works from the copy.
			case raftpb.MsgStorageAppend:
				for _, reply := range m.Responses {
					c.sendWhenDurable(now, reply)
				}
			case raftpb.MsgVote: // Recovery counts on a candidate to remember the term in which it campaigned.
				c.sendWhenDurable(now, m)
			case raftpb.MsgApp:
				if probe || len(m.Entries) > 0 {
					c.send(now, m)
				}
			default:
				c.send(now, m)
			}
		}
	}
}

// persist copies Raft's new state into the log copy, and has it saved if a vote or an acknowledgement depends on it.
func (c *consensus) persist(now node.Now, ready *raft.Ready, offered *wire.Snapshot) {
	if !raft.IsEmptySnap(ready.Snapshot) {
		c.install(now, offered)
	}
	if len(ready.Entries) > 0 {
		c.log.extend(ready.Entries)
		c.log.appendedAt = now.Mono
		c.received, c.acked = c.leader == nil, min(c.acked, ready.Entries[0].GetIndex()-1)
		c.host.store.markDirty(now, !c.committedInTerm())
	}
	if s := ready.HardState; !raft.IsEmptyHardState(s) {
		if s.GetTerm() != c.log.term || s.GetVote() != c.log.vote {
			c.log.unsaved = true
			c.host.store.markDirty(now, true)
		}
		c.log.term, c.log.vote, c.log.commit = s.GetTerm(), s.GetVote(), s.GetCommit()
	}
}

// committedInTerm is false until the term's first entry is committed. The whole group waits for that entry.
func (c *consensus) committedInTerm() bool { return c.log.at(c.log.commit).Term == c.log.term }

// sendWhenDurable delivers a vote or an acknowledgement, to a peer or to Raft itself, once all that is in the copy is durable.
func (c *consensus) sendWhenDurable(now node.Now, m *raftpb.Message) {
	if m.GetType() == raftpb.MsgStorageAppendResp {
		// This one promises nothing. It lets Raft read the entries from the copy, and lets a leader
		// with a slow disk apply what both of its followers have saved.
		c.step(m)
		return
	}
	isVote := m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgVoteResp && !m.GetReject()
	if isVote {
		c.election.unsavedVotes++
	}
	to := stationOf(m.GetTo())
	self := to == c.self
	if !self && !isVote && c.host.store.overloaded() {
		return
	}
	var run uint64
	if !self {
		run = c.host.peer(to).run
	}
	since := now.Mono
	c.host.store.whenDurable(now, func(now node.Now) {
		if isVote {
			c.voteSaved(now, now.Mono-since)
		}
		switch {
		case c.node == nil:
		case self:
			c.step(m)
			c.dirty = true
		case run == 0 || run == c.host.peer(to).run: // A reply is only for the process that asked: a later one may lack its log.
			c.send(now, m)
		}
	})
}

func (c *consensus) send(now node.Now, m *raftpb.Message) {
	to, s := stationOf(m.GetTo()), wireMessage(m)
	switch m.GetType() {
	case raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp:
		s.Pin = c.pin
	case raftpb.MsgAppResp:
		if !m.GetReject() && !c.host.stopped { // A host that has stopped sends nothing.
			c.acked = max(c.acked, m.GetIndex())
		}
	case raftpb.MsgSnap:
		// It is as small as any message, and like any it is sent again if its effect does not show.
		s.Snapshot = c.log.base
		c.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
	if f := c.leader.follower(to); f != nil && m.GetType() != raftpb.MsgAppResp {
		c.leader.send(now, f, s)
	} else {
		c.enqueue(now, to, s)
	}
}
