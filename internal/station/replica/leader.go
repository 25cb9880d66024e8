package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A follower that hears from its leader refuses pre-votes, and in a group of three that prevents an election. So one
	// follower is sent a heartbeat after heartbeatAfter without sending. For the other, rounds are usually enough.
	heartbeatAfter     = 300 * time.Millisecond
	slowHeartbeatAfter = 560 * time.Millisecond
	probeDelay         = 150 * time.Millisecond // how much longer a follower may go without a reply
	heartbeatQueue     = 256 << 10              // bytes queued for a follower, behind which a heartbeat is pointless

	maxLag = 1500 * time.Millisecond // of a follower that counts as in sync
)

// A leader is what a member knows only for the term in which it leads: above all, its followers' progress.
type leader struct {
	*member
	term      uint64
	followers []*follower // voters and learners
	changing  bool        // a membership change is proposed and not yet applied
	transfer  leadershipTransfer
	pinning   pinning
}

// A follower is one member's progress, as its leader sees it.
type follower struct {
	id                           city.StationID
	sentAt, heartbeatAt, heardAt time.Duration
	match                        uint64             // the highest index that it has acknowledged
	pin                          uint64             // the highest that it has reported in this term
	held                         []wire.RaftMessage // throttled appends: see throttle.go

	// A follower is in sync while it keeps reaching, within maxLag, the index at which the log ended at goalAt.
	goal        uint64
	goalAt      time.Duration
	inSync      bool
	inSyncSince time.Duration
}

// track makes the followers match the membership.
func (l *leader) track(now node.Now) {
	var followers []*follower
	for _, s := range union(l.membership.Voters, l.membership.Learners) {
		if f := l.follower(s); f != nil {
			followers = append(followers, f)
		} else if s != l.self {
			followers = append(followers, &follower{id: s, heardAt: now.Mono, sentAt: now.Mono, goal: l.log.last().Index, goalAt: now.Mono})
		}
	}
	l.followers = followers
}

// follower returns nil for any other station, and also if l is nil.
func (l *leader) follower(id city.StationID) *follower {
	if l != nil {
		for _, f := range l.followers {
			if f.id == id {
				return f
			}
		}
	}
	return nil
}

// inSync reports whether a member keeps up with this leader.
func (l *leader) inSync(id city.StationID) bool {
	f := l.follower(id)
	return id == l.self || f != nil && f.inSync
}

func (l *leader) hearsQuorum(now node.Now, within time.Duration) bool {
	heard := 1
	for _, f := range l.followers {
		if now.Mono-f.heardAt < within && l.isVoter(f.id) {
			heard++
		}
	}
	return heard >= l.quorum()
}

// onlyOtherVoter returns the follower that a log of two voters cannot do without. It is nil in any other log, and also if l is nil.
func (l *leader) onlyOtherVoter() *peer {
	if l != nil && len(l.membership.Voters) == 2 {
		for _, f := range l.followers {
			if l.isVoter(f.id) {
				return l.host.peer(f.id)
			}
		}
	}
	return nil
}

// spareFollower returns a follower that a majority can do without, or nil unless all is well in a group of three.
// It is the one that is preferred as the next leader, whose election timer may then run out first.
func (l *leader) spareFollower() *follower {
	if len(l.membership.Voters) != city.GroupSize || len(l.followers) != 2 || !l.followers[0].inSync || !l.followers[1].inSync {
		return nil
	}
	for _, id := range l.wanted {
		if f := l.follower(id); f != nil {
			return f
		}
	}
	return nil
}

// sendHeartbeats sends those that are due, and the appends that were held back. It returns when to look again.
func (l *leader) sendHeartbeats(now node.Now) time.Duration {
	due := now.Mono + slowHeartbeatAfter
	spare := l.spareFollower()
	for _, f := range l.followers {
		f.inSync = f.inSync && now.Mono-f.goalAt < maxLag
		after := heartbeatAfter
		if f == spare {
			after = slowHeartbeatAfter
		}
		if due = min(due, l.sendHeld(now, f)); now.Mono >= f.heartbeatDue(after) {
			l.heartbeat(now, f)
		}
		due = min(due, f.heartbeatDue(after))
	}
	return due
}

// heartbeat replaces the Raft library's, whose commit index assumes that the follower still has what it
// acknowledged. Here the commit index goes in an empty append, which the follower checks against its log.
func (l *leader) heartbeat(now node.Now, f *follower) {
	f.sentAt, f.heartbeatAt = now.Mono, now.Mono
	if l.host.Env.Queued(l.host.peer(f.id).name) > heartbeatQueue {
		return
	}
	l.send(now, f, wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: l.term})
	if last := l.log.last(); f.match == last.Index {
		l.send(now, f, wire.RaftMessage{Type: int32(raftpb.MsgApp), Term: l.term, LogTerm: last.Term, Index: last.Index, Commit: l.log.commit})
	}
}

// acknowledged records that the follower has the log up to index. The log ends at last.
func (f *follower) acknowledged(now node.Now, index, last uint64) {
	if f.match = max(f.match, index); index < f.goal {
		return
	}
	timely := now.Mono-f.goalAt < maxLag
	if timely && !f.inSync {
		f.inSyncSince = now.Mono
	}
	f.inSync = timely
	f.goal, f.goalAt = last, now.Mono
}

func (f *follower) heartbeatDue(after time.Duration) time.Duration {
	return min(f.sentAt+after, max(f.heardAt+after+probeDelay, f.heartbeatAt+heartbeatAfter))
}
