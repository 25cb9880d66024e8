package replica

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxMessage = 1 << 20 // bytes of entries after which a message is sent without waiting for more
	peerMemory = 10 * time.Minute
)

// A peer is another station that shares, or asks about, a group.
type peer struct {
	id       city.StationID
	name     string
	run      uint64 // the highest that is known, or 0
	savedRun uint64
	hearsay  bool   // it is known only from what others say
	number   uint64 // of its newest message
	heardAt  time.Duration
	clock    clustertime.Peer

	out     wire.Raft
	outSize int
	greet   bool // it does not know this run, or that its own is superseded, so even an empty message is news
}

func (h *Host) findPeer(id city.StationID) *peer {
	for _, p := range h.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (h *Host) peer(id city.StationID) *peer {
	p := h.findPeer(id)
	if p == nil {
		p = &peer{id: id, name: id.Name()}
		h.peers = append(h.peers, p)
	}
	return p
}

// Receive takes a *wire.Raft, and ignores other messages.
func (h *Host) Receive(now node.Now, from string, m wire.Message) {
	in, ok := m.(*wire.Raft)
	if !ok || h.view == nil || h.stopped || h.fence.savedRun != h.fence.run || in.From == h.Self {
		return
	}
	p := h.findPeer(in.From)
	if p == nil && from == in.From.Name() {
		p = h.peer(in.From)
	}
	if p == nil || p.name != from || !h.admit(now, p, in) {
		return
	}
	if !soundMessage(in) {
		h.Log.Error("dropped a message that no member could have sent", "from", from)
		return
	}
	h.learnRuns(now, in.Runs)
	if in.ToRun > h.fence.run {
		h.outranked(now, p, in.ToRun)
		return
	}
	// Only a message that names this run is sure to have been written after it began.
	fresh := in.ToRun == h.fence.run
	p.greet = p.greet || !fresh
	for _, s := range in.Statuses {
		if s.Ask {
			h.stand(p, s.Group, s.Epoch, false)
		}
		if fresh {
			h.hearStanding(now, p, s, in.Fenced)
		}
	}
	if !fresh && in.ToRun != 0 {
		return
	}
	for _, x := range in.Chunks {
		if g := h.Group(x.Group); g != nil && g.Epoch == x.Epoch {
			g.adopt(now, &x)
		}
	}
	for i := range in.Messages {
		s := &in.Messages[i]
		if g := h.Group(s.Group); g != nil && g.Epoch == s.Epoch {
			g.step(now, p.id, s)
		} else if c := h.copy(s.Group); c != nil && c.epoch > s.Epoch {
			h.stand(p, s.Group, s.Epoch, false)
		}
	}
}

// admit notes a message, and reports whether it is to be used. One that was overtaken counts as lost,
// so a leader sees each follower's replies in order, and can tell when one has gone backwards.
func (h *Host) admit(now node.Now, p *peer, in *wire.Raft) bool {
	if in.Run < p.run {
		p.greet = true
		return false
	}
	if in.Run > p.run {
		h.raiseRun(now, p, in.Run)
	}
	if in.Number <= p.number {
		return false
	}
	p.number, p.heardAt = in.Number, now.Mono
	p.hearsay = false
	p.clock.Sample(now.Mono, in.Wall)
	return true
}

// Lost hastens an election if the peer was a leader.
func (h *Host) Lost(now node.Now, name string) {
	for _, p := range h.peers {
		if p.name == name {
			h.lose(now, p.id)
		}
	}
}

func (h *Host) lose(now node.Now, id city.StationID) {
	for _, g := range h.groups {
		g.suspect(now, id)
		g.loseFollower(id)
	}
}

func (h *Host) post(now node.Now, to city.StationID, s wire.RaftMessage) {
	p := h.peer(to)
	p.out.Messages = append(p.out.Messages, s)
	for _, e := range s.Entries {
		p.outSize += len(e.Data)
	}
	if p.outSize >= maxMessage {
		h.sendTo(now, p)
	}
}

// flush sends each peer what has gathered for it, and forgets those that have long been silent.
func (h *Host) flush(now node.Now) {
	for _, p := range h.peers {
		if p.greet || len(p.out.Messages)+len(p.out.Statuses)+len(p.out.Chunks) > 0 {
			h.sendTo(now, p)
		}
	}
	h.peers = slices.DeleteFunc(h.peers, func(p *peer) bool { return now.Mono-p.heardAt > peerMemory && !h.fellow(p.id) })
}

// sendTo ignores a refusal: the gap shows in the reply to the next append or heartbeat, as any loss does.
func (h *Host) sendTo(now node.Now, p *peer) {
	h.sent++
	p.out.From, p.out.Run, p.out.ToRun, p.out.Number, p.out.Wall = h.Self, h.fence.run, p.run, h.sent, now.Wall
	p.out.Fenced = len(p.out.Statuses) > 0 && p.savedRun == p.run
	p.out.Runs = h.appendRuns(p.out.Runs, p.id)
	h.Env.Send(p.name, &p.out)
	p.discard()
}

func (p *peer) discard() {
	clear(p.out.Messages)
	p.out, p.outSize, p.greet = wire.Raft{Messages: p.out.Messages[:0], Runs: p.out.Runs[:0]}, 0, false
}

func (h *Host) heardLately(now node.Now, id city.StationID) bool {
	p := h.findPeer(id)
	return p != nil && now.Mono-p.heardAt < maxLag
}

// fellow reports whether a station shares a group with this one.
func (h *Host) fellow(id city.StationID) bool {
	return slices.ContainsFunc(h.groups, func(g *Group) bool { return g.includes(id) })
}

func (g *Group) includes(id city.StationID) bool {
	return enrolled(g.roster, id) || slices.Contains(g.wanted, id)
}
