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
		g.raisePin(g.applied)
		g.leader.pinning = pinning{g.applied, now.Mono, g.spareFollower()}
		for _, f := range g.leader.followers {
			if f != g.leader.pinning.unasked {
				g.sendPin(now, f)
			}
		}
		g.dirty = true
	}
	return g.applied
}

// widenPin asks the spare follower if the other is slow to reply. It returns when to look again.
func (g *Group) widenPin(now node.Now) time.Duration {
	p := &g.leader.pinning
	if p.unasked != nil && !g.Pinned(p.index) {
		if now.Mono < p.at+pinRetry {
			return p.at + pinRetry
		}
		g.sendPin(now, p.unasked)
	}
	p.unasked = nil
	return never
}

func (g *Group) sendPin(now node.Now, f *follower) {
	g.enqueue(now, f.id, wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: g.leader.term, Pin: g.leader.pinning.index})
}

// Pinned reports whether a majority has taken a pin at or past an index from this leader.
// MayBePinned is then true on every later leader.
func (g *Group) Pinned(index uint64) bool {
	if !g.leads() {
		return false
	}
	taken := 0
	for _, s := range g.membership.Voters {
		if f := g.leader.follower(s); s == g.host.Self && g.pin >= index || f != nil && f.pin >= index {
			taken++
		}
	}
	return taken >= g.quorum()
}

// MayBePinned is for a member that has just become leader. If it is false, no
// earlier leader has found an index Pinned, and none ever will.
func (g *Group) MayBePinned(index uint64) bool { return g.pin >= index }

func (g *Group) raisePin(index uint64) { g.pin = max(g.pin, index) }

// receivePin keeps the pin that a message carries. One from an earlier term can no longer help its leader to a majority.
func (g *Group) receivePin(from city.StationID, s *wire.RaftMessage) {
	if s.Term < g.log.term {
		return
	}
	g.raisePin(s.Pin)
	if f := g.leader.follower(from); f != nil && s.Term == g.leader.term && raftpb.MessageType(s.Type) == raftpb.MsgHeartbeatResp {
		f.pin = max(f.pin, s.Pin)
	}
}

// knownPin is nil until the member has recovered its pins.
func (g *Group) knownPin() *uint64 {
	if g.node == nil {
		return nil
	}
	return new(g.pin)
}
