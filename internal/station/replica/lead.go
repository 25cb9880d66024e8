package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	beatAfter  = 300 * time.Millisecond  // without sending: a little more than the time between rounds
	probeAfter = 450 * time.Millisecond  // without hearing
	quorumWait = 1000 * time.Millisecond // without hearing a majority, after which a leader resigns
	maxLag     = 1500 * time.Millisecond // of a follower that counts as well
	beatQueue  = 256 << 10               // bytes queued for a follower, behind which a heartbeat is pointless
)

// A lead is the state of one term of office.
type lead struct {
	term      uint64
	followers []*follower // voters and learners
	changing  bool        // a change of the roster is proposed and not yet applied
	handover
}

type follower struct {
	id                      city.StationID
	sentAt, beatAt, heardAt time.Duration
	match                   uint64
	pin                     uint64             // the highest that it has reported in this term
	held                    []wire.RaftMessage // appends that wait for room on the way to it

	// It is well while it keeps reaching the index at which the log ended a moment before.
	goal      uint64
	goalAt    time.Duration
	well      bool
	wellSince time.Duration
}

func (g *Group) takeLead(now node.Now) {
	g.lead = &lead{term: g.log.term}
	g.listFollowers(now)
	g.noteReturn(now)
}

func (g *Group) listFollowers(now node.Now) {
	var followers []*follower
	for _, s := range union(g.roster.Voters, g.roster.Learners) {
		if f := g.follower(s); f != nil {
			followers = append(followers, f)
		} else if s != g.host.Self {
			followers = append(followers, &follower{id: s, heardAt: now.Mono, sentAt: now.Mono, goal: g.log.last().Index, goalAt: now.Mono})
		}
	}
	g.lead.followers = followers
}

func (g *Group) follower(id city.StationID) *follower {
	if g.lead != nil {
		for _, f := range g.lead.followers {
			if f.id == id {
				return f
			}
		}
	}
	return nil
}

// well reports whether a member keeps up with this leader.
func (g *Group) well(id city.StationID) bool {
	f := g.follower(id)
	return id == g.host.Self || f != nil && f.well
}

func (g *Group) quorum() int { return len(g.roster.Voters)/2 + 1 }

func (g *Group) loseFollower(id city.StationID) {
	if f := g.follower(id); f != nil && g.node != nil {
		f.well, f.held = false, nil
		g.node.ReportUnreachable(raftID(id))
	}
}

func (g *Group) hearFollower(now node.Now, from city.StationID, m *raftpb.Message) {
	if f := g.follower(from); f != nil && m.GetTerm() == g.lead.term {
		f.heardAt = now.Mono
		switch {
		case !m.GetReject() && m.GetIndex() > g.log.last().Index:
			return // it acknowledges what was never sent
		case m.GetReject() && m.GetRejectHint() < f.match:
			// Raft never sends again what a follower has acknowledged in this term. So a new term begins.
			g.logger.Warn("a member has lost entries", "station", from, "had", f.match, "has", m.GetRejectHint())
			g.startRaft(now)
			g.local(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
			return
		case m.GetType() == raftpb.MsgAppResp && !m.GetReject():
			f.reach(now.Mono, m.GetIndex(), g.log.last().Index)
		}
	}
	g.local(m)
	g.take(now, nil, m.GetReject() || m.GetType() == raftpb.MsgHeartbeatResp)
}

func (f *follower) reach(now time.Duration, index, last uint64) {
	if f.match = max(f.match, index); index < f.goal {
		return
	}
	timely := now-f.goalAt < maxLag
	if timely && !f.well {
		f.wellSince = now
	}
	f.well, f.goal, f.goalAt = timely, last, now
}

// govern does what a leader has to do, and returns when it next has to.
func (g *Group) govern(now node.Now) time.Duration {
	due, heard := now.Mono+beatAfter, 1
	for _, f := range g.lead.followers {
		f.well = f.well && now.Mono-f.goalAt < maxLag
		if due = min(due, g.letGo(now, f)); now.Mono >= f.beatDue() {
			g.beat(now, f)
		}
		due = min(due, f.beatDue())
		if now.Mono-f.heardAt < g.patient(now, quorumWait) && slices.Contains(g.roster.Voters, f.id) {
			heard++
		}
	}
	if heard < g.quorum() && now.Mono >= g.host.stalls.graceUntil {
		g.logger.Warn("resigning for lack of a quorum", "term", g.lead.term)
		g.resign(now)
		return now.Mono
	}
	if g.leads() {
		g.mendRoster()
		g.passLead(now)
	}
	return due
}

func (f *follower) beatDue() time.Duration {
	return min(f.sentAt+beatAfter, max(f.heardAt+probeAfter, f.beatAt+beatAfter))
}

// beat is a heartbeat. Raft's own would carry a commit index on trust that the follower still has what it
// acknowledged. Here the index goes in an empty append, which the follower checks against its log.
func (g *Group) beat(now node.Now, f *follower) {
	f.sentAt, f.beatAt = now.Mono, now.Mono
	if g.host.Env.Queued(g.host.peer(f.id).name) > beatQueue {
		return
	}
	g.post(now, f.id, wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: g.lead.term})
	if last := g.log.last(); f.match == last.Index {
		g.post(now, f.id, wire.RaftMessage{Type: int32(raftpb.MsgApp), Term: g.lead.term, LogTerm: last.Term, Index: last.Index, Commit: g.log.commit})
	}
}

// resign gives up the lead, and says so to the followers that can still hear.
func (g *Group) resign(now node.Now) {
	followers := g.lead.followers
	g.startRaft(now)
	g.election.campaignAt = now.Mono + silence/2
	for _, f := range followers {
		g.host.stand(g.host.peer(f.id), g.ID, g.Epoch, false)
	}
}
