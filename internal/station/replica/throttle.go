package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Raft sends a follower that is behind as much as it may at once, which on a slow link takes seconds.
// Everything else for that station would wait behind it: heartbeats, other groups' entries, forwarded readings.
// So such appends are held back, and sent only while little is queued. To Raft that is a slow network,
// and its own limit on bytes in flight bounds what is held.

const (
	shortQueue    = 16 << 10 // bytes; with one append more, half a second of an uplink of 0.4 Mbit/s
	throttleRetry = 4 * time.Millisecond
)

func (h *Host) backedUp(p *peer) bool { return p.outSize+h.Env.Queued(p.name) >= shortQueue }

// send sends a follower a message, unless it must be throttled.
func (l *leader) send(now node.Now, f *follower, m wire.RaftMessage) {
	if kind := raftpb.MessageType(m.Type); kind != raftpb.MsgApp && kind != raftpb.MsgSnap || f.inSync && len(f.held) == 0 {
		f.sentAt = now.Mono
		l.enqueue(now, f.id, m)
		return
	}
	// When Raft goes back to an earlier index, it will resend all that follows.
	f.held = append(slices.DeleteFunc(f.held, func(old wire.RaftMessage) bool { return old.Index >= m.Index }), m)
	l.due = min(l.due, l.sendHeld(now, f))
}

// sendHeld sends the held messages that there is room for, and returns when to look again.
func (l *leader) sendHeld(now node.Now, f *follower) time.Duration {
	for p := l.host.peer(f.id); len(f.held) > 0; f.held = slices.Delete(f.held, 0, 1) {
		if l.host.backedUp(p) {
			return now.Mono + throttleRetry
		}
		f.sentAt = now.Mono
		if l.enqueue(now, f.id, f.held[0]); p.outSize >= shortQueue {
			l.host.sendTo(now, p)
		}
	}
	return never
}
