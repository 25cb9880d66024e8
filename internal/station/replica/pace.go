package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Raft sends a follower that is behind as much as it may at once, which on a roadside link takes seconds.
// All else for that station would wait behind it: heartbeats, other groups' entries, forwarded readings.
// So such appends are held, and let go only while little is queued. To Raft that is a slow network,
// and its own limit on what is in flight bounds what is held.

const (
	shortQueue = 32 << 10 // bytes
	paceEvery  = 4 * time.Millisecond
)

func (h *Host) backedUp(p *peer) bool { return p.outSize+h.Env.Queued(p.name) >= shortQueue }

// hold takes an append that must wait its turn, and reports whether it has.
func (g *Group) hold(now node.Now, f *follower, s wire.RaftMessage) bool {
	kind := raftpb.MessageType(s.Type)
	if kind != raftpb.MsgApp && kind != raftpb.MsgSnap || f.well && len(f.held) == 0 {
		return false
	}
	// When Raft goes back, it will send again all that follows.
	f.held = append(slices.DeleteFunc(f.held, func(old wire.RaftMessage) bool { return old.Index >= s.Index }), s)
	g.due = min(g.due, g.letGo(now, f))
	return true
}

// letGo sends what there is room for, and returns when to look again.
func (g *Group) letGo(now node.Now, f *follower) time.Duration {
	for p := g.host.peer(f.id); len(f.held) > 0; f.held = slices.Delete(f.held, 0, 1) {
		if g.host.backedUp(p) {
			return now.Mono + paceEvery
		}
		f.sentAt = now.Mono
		g.host.post(now, f.id, f.held[0])
	}
	return never
}
