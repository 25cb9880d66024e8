package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A leader may want to act on a committed entry in a way that every later leader must respect, without
// another commit. It pins the entry's index: a heartbeat carries the pin, and each follower that is
// still in the leader's term keeps it, in memory, and says so. Every vote carries the voter's highest pin.
//
// A majority that has taken a pin overlaps every majority that elects a later leader. So either the
// successor learns of the pin, or the leader never hears from a majority that it was taken.
//
// Two things could break the overlap. A member that starts has forgotten its pins, so it takes them
// from the other members. And after a membership change other stations vote, so a change pins its own index.

// pinRetry is how long a pin waits for a majority before the spare follower is asked too.
const pinRetry = 20 * time.Millisecond

// pinning is a leader's latest pin.
type pinning struct {
	index   uint64
	at      time.Duration
	unasked *follower
}

// Pin asks the members to pin all that this leader has applied, and returns that index. It costs one round trip, and no sync.
func (g *Group) Pin(now node.Now) uint64 {
	if g.leads() {
		g.raft.pin = max(g.raft.pin, g.applied)
		g.raft.leader.startPin(now)
	}
	return g.applied
}

// Pinned reports whether a majority has taken a pin at or past an index from this leader.
// MayBePinned is then true on every later leader.
func (g *Group) Pinned(index uint64) bool {
	return g.leads() && g.raft.leader.pinned(index, g.raft.pin)
}

// MayBePinned is for a member that has just become leader. If it is false, no
// earlier leader has found an index Pinned, and none ever will.
func (g *Group) MayBePinned(index uint64) bool { return g.raft.pin >= index }

func (l *leader) startPin(now node.Now) {
	l.pinning = pinning{l.applied, now.Mono, l.spareFollower()}
	for _, f := range l.followers {
		if f != l.pinning.unasked {
			l.sendPin(now, f)
		}
	}
	l.dirty = true
}

// widenPin asks the spare follower if the other is slow to reply. It returns when to look again.
func (l *leader) widenPin(now node.Now, ownPin uint64) time.Duration {
	p := &l.pinning
	if p.unasked != nil && !l.pinned(p.index, ownPin) {
		if now.Mono < p.at+pinRetry {
			return p.at + pinRetry
		}
		l.sendPin(now, p.unasked)
	}
	p.unasked = nil
	return never
}

func (l *leader) sendPin(now node.Now, f *follower) {
	l.send(now, f, wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: l.term, Pin: l.pinning.index})
}

func (l *leader) pinned(index, ownPin uint64) bool {
	taken := 0
	for _, s := range l.membership.Voters {
		if f := l.follower(s); s == l.self && ownPin >= index || f != nil && f.pin >= index {
			taken++
		}
	}
	return taken >= l.quorum()
}

// receivePin keeps the pin that a message carries. One from an earlier term can no longer help its leader to a majority.
func (c *consensus) receivePin(from city.StationID, s *wire.RaftMessage) {
	if s.Term < c.log.term {
		return
	}
	c.pin = max(c.pin, s.Pin)
	if f := c.leader.follower(from); f != nil && s.Term == c.leader.term && raftpb.MessageType(s.Type) == raftpb.MsgHeartbeatResp {
		f.pin = max(f.pin, s.Pin)
	}
}
