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
	maxAppend   = 48 << 10                      // bytes of entries in a step, unless one alone is larger
	maxInFlight = limits.ReplicationWindowBytes // bytes sent to a follower and not yet acknowledged
)

// startRaft makes a follower of the copy as it stands. Raft is never ticked: its timeouts
// are drawn from a source that cannot be seeded, and ticks are wake-ups.
func (g *Group) startRaft(now node.Now) {
	g.collect(now)
	n, err := raft.NewRawNode(&raft.Config{
		ID: raftID(g.host.Self), Storage: storage{g.log, g.roster}, Applied: g.applied, Logger: raftLogger{g.logger},
		ElectionTick: 2, HeartbeatTick: 1,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppend, MaxInflightMsgs: 256, MaxInflightBytes: maxInFlight, MaxCommittedSizePerReady: math.MaxUint64,
	})
	if err != nil {
		panic(err)
	}
	g.node, g.soft, g.lead, g.stirred = n, raft.SoftState{}, nil, true
}

// local gives Raft a message. It refuses only replies from stations that have left the roster.
func (g *Group) local(m *raftpb.Message) { _ = g.node.Step(m) }

// step takes a message from another member.
func (g *Group) step(now node.Now, from city.StationID, s *wire.RaftMessage) {
	if g.node == nil || s.Term == 0 {
		return
	}
	g.collect(now)
	g.stirred = true
	g.takePin(from, s)
	m := raftMessage(from, g.host.Self, s)
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		g.follow(now, from, m, s.Snapshot)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.hearFollower(now, from, m)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.considerCandidate(now, from, m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		g.local(m)
	case raftpb.MsgTimeoutNow:
		if g.voting() {
			g.local(m)
		}
	}
	g.collect(now)
}

func (g *Group) follow(now node.Now, from city.StationID, m *raftpb.Message, snapshot *wire.Snapshot) {
	if m.GetTerm() >= g.log.term {
		g.hearLeader(now, from, m.GetTerm())
	}
	if m.GetType() != raftpb.MsgSnap {
		g.local(m)
		return
	}
	// A snapshot is usually older than a newcomer's admission, and Raft takes none that leaves out the receiver.
	roster := snapshot.Membership
	if !slices.Contains(roster.Voters, g.host.Self) {
		roster.Learners = with(roster.Learners, g.host.Self)
	}
	m.Snapshot = raftSnapshot(snapshot.At, roster)
	g.local(m)
	g.take(now, snapshot, false)
}

// collect does all that Raft has asked for, except applying entries.
func (g *Group) collect(now node.Now) { g.take(now, nil, false) }

// take is collect after a step that offered a snapshot, or that calls for a probe. A probe is an append
// without entries. Raft also sends those whenever the commit index moves, which would double the
// messages of a round; they are dropped, since the next entries or heartbeat bring the index along.
func (g *Group) take(now node.Now, offered *wire.Snapshot, probe bool) {
	for g.node != nil && g.node.HasReady() {
		ready := g.node.Ready()
		g.keep(now, &ready, offered)
		if ready.SoftState != nil {
			g.changeState(now, *ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageApply: // apply works from the copy.
			case raftpb.MsgStorageAppend:
				for _, reply := range m.Responses {
					g.promise(now, reply)
				}
			case raftpb.MsgVote: // Recovery counts on a candidate to remember the term in which it stood.
				g.promise(now, m)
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

// keep brings the copy into line with Raft, and has it saved if Raft is going to promise anything on it.
func (g *Group) keep(now node.Now, ready *raft.Ready, offered *wire.Snapshot) {
	c := g.log
	if !raft.IsEmptySnap(ready.Snapshot) {
		g.install(now, offered)
	}
	if len(ready.Entries) > 0 {
		c.extend(ready.Entries)
		g.appendedAt = now.Mono
		g.host.saver.touch(now, !g.steady())
	}
	if s := ready.HardState; !raft.IsEmptyHardState(s) {
		if s.GetTerm() != c.term || s.GetVote() != c.vote {
			c.unsaved = true
			g.host.saver.touch(now, true)
		}
		c.term, c.vote, c.commit = s.GetTerm(), s.GetVote(), s.GetCommit()
	}
}

func (g *Group) install(now node.Now, s *wire.Snapshot) {
	g.logger.Info("restoring a snapshot", "index", s.At.Index)
	g.log.install(s)
	g.applied, g.roster, g.restore = s.At.Index, s.Membership, true
	g.host.saver.touch(now, true)
}

// steady is false until the first entry of the term is committed, which a whole group waits for.
func (g *Group) steady() bool { return g.log.at(g.log.commit).Term == g.log.term }

// promise delivers a vote or an acknowledgement, to a peer or to Raft itself, once all that is in the copy is durable.
func (g *Group) promise(now node.Now, m *raftpb.Message) {
	if m.GetType() == raftpb.MsgStorageAppendResp {
		// This one promises nothing. It lets Raft read the entries from the copy, and lets a leader
		// with a slow disk apply what both of its followers have saved.
		g.local(m)
		return
	}
	ballot := m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgVoteResp && !m.GetReject()
	if ballot {
		g.election.ballots++
	}
	to := stationOf(m.GetTo())
	self := to == g.host.Self
	if !self && !ballot && g.host.saver.swamped() {
		return
	}
	var run uint64
	if !self {
		run = g.host.peer(to).run
	}
	since := now.Mono
	g.host.saver.afterwards(now, func(now node.Now) {
		if ballot {
			g.castBallot(now, now.Mono-since)
		}
		switch {
		case g.node == nil:
		case self:
			g.local(m)
			g.stirred = true
		case run == 0 || run == g.host.peer(to).run: // A reply is for the run that asked, whose log another may lack.
			g.send(now, m)
		}
	})
}

func (g *Group) send(now node.Now, m *raftpb.Message) {
	to, s := stationOf(m.GetTo()), wireStep(m)
	switch m.GetType() {
	case raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp:
		s.Pin = g.pin
	case raftpb.MsgSnap:
		// It is as small as any message, and like any it is sent again if its effect does not show.
		s.Snapshot = g.log.base
		g.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
	g.post(now, to, s)
}

func (g *Group) post(now node.Now, to city.StationID, s wire.RaftMessage) {
	s.Group, s.Epoch = g.ID, g.Epoch
	if f := g.follower(to); f != nil && raftpb.MessageType(s.Type) != raftpb.MsgAppResp {
		if g.hold(now, f, s) {
			return
		}
		f.sentAt = now.Mono
	}
	g.host.post(now, to, s)
}
