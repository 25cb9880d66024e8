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

	// peerMemory is how long the clock and run number of a silent peer are kept.
	peerMemory = 10 * time.Minute
)

// A peer is another station that shares, or asks about, a group. Each time that it starts it takes a higher
// run number, and messages that carry a lower one are from an earlier process and are dropped (fencing.go).
type peer struct {
	id       city.StationID
	name     string
	run      uint64 // the highest that is known, or 0
	savedRun uint64 // the highest that is on this station's disk
	indirect bool   // it is known only through other peers
	number   uint64 // of its newest message
	heardAt  time.Duration
	broken   bool // its connection has broken since then
	clock    clustertime.Peer

	signature     []byte                    // of run, if it has one
	shown         map[city.StationID]uint64 // the runs whose signatures it has been sent
	unproven      []wire.StationRun         // those that it names, and whose signatures have not held
	namedAt       time.Duration             // when another peer last named its run
	namedUnsigned bool                      // it has made this station go above an unsigned run
	accepted      bool                      // it has named a run of this process
	hasFenced     bool                      // its newest message names a higher one
	signatureDue  time.Duration             // when the station stops waiting for the signature of such a run

	out      wire.Raft
	outSize  int
	mustSend bool // it needs even an empty message, to learn of this run or that its own is superseded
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

// Receive takes a *wire.Raft or a *wire.CommitReply, and ignores other messages.
func (h *Host) Receive(now node.Now, from string, m wire.Message) {
	if reply, ok := m.(*wire.CommitReply); ok {
		if g := h.member(reply.Group, reply.Epoch); g != nil {
			g.rejoiner.receiveWitness(from, reply.Committed)
		}
		return
	}
	in, ok := m.(*wire.Raft)
	if !ok || h.view == nil || h.stopped && !h.Superseded() || h.fence.savedRun != h.fence.run || in.From == h.Self {
		return
	}
	p := h.findPeer(in.From)
	if p == nil && from == in.From.Name() {
		p = h.peer(in.From)
	}
	if p == nil || p.name != from || !h.accept(now, p, in) {
		return
	}
	if !validMessage(in) {
		h.Log.Error("dropped part of a message, which no member could have sent", "from", from)
		in = validParts(*in)
	}
	// A station may have been stolen. One that has no part in a log may ask about it, and changes nothing.
	known := slices.ContainsFunc(h.groups, func(g *Group) bool { return g.knows(p.id) })
	if known {
		runs, ok := h.provenRuns(p, in, in.Runs...)
		if !ok {
			return
		}
		h.learnRuns(now, runs, in.Signed)
	}
	if p.hasFenced = in.ToRun > h.fence.run; h.Superseded() { // It goes on listening only for mayHaveForked.
		return
	}
	if in.ToRun > h.fence.run {
		if known || h.starting(now) {
			if h.proven(h.Self, in.ToRun, signatureOf(in.Signed, h.Self)) {
				h.handleHigherRun(now, p, in.ToRun)
			} else {
				h.handleUnsignedRun(now, p, in.ToRun)
			}
		}
		return
	}
	// Only a message that names this run is sure to have been written after it began.
	fresh := in.ToRun == h.fence.run
	if fresh {
		h.noteAccepted(now, p)
	}
	p.mustSend = p.mustSend || !fresh
	for _, s := range in.Statuses {
		if s.Ask {
			h.sendStatus(p, s.Group, s.Epoch, false)
		}
		if fresh && (s.WantChunk && !s.Dropped || h.sharedWith(p.id, s.Group, s.Epoch) != nil) {
			h.receiveStatus(now, p, s, in.Fenced)
		}
	}
	if !fresh && in.ToRun != 0 {
		return
	}
	for _, x := range in.Chunks {
		if g := h.sharedWith(p.id, x.Group, x.Epoch); g != nil {
			g.rejoiner.receiveChunk(now, p.id, &x)
		}
	}
	for i := range in.Messages {
		s := &in.Messages[i]
		if g := h.sharedWith(p.id, s.Group, s.Epoch); g != nil {
			g.raft.receive(now, p.id, s)
		} else if g := h.member(s.Group, s.Epoch); g != nil {
			g.rejoiner.askWhoHasJoined(now)
		}
		if c := h.store.copy(s.Group, s.Epoch); h.hasDropped(s.Group, s.Epoch) || c != nil && c.stop.saved && !s.Ended {
			h.sendStatus(p, s.Group, s.Epoch, false)
		}
	}
}

// sharedWith returns this station's member of a log, if another station has a part in it too.
func (h *Host) sharedWith(station, group city.StationID, epoch uint32) *Group {
	if g := h.member(group, epoch); g != nil && g.knows(station) {
		return g
	}
	return nil
}

// knows reports whether a station may be a member, by the view, by this copy of the log, or by the copies of those that are known.
func (g *Group) knows(id city.StationID) bool {
	listed := func(s city.StationID) bool { return g.includes(s) || g.host.view.Groups[g.ID].MayVoteIn(g.Epoch, s) }
	if listed(id) || slices.Contains(recentVoters(g.rejoiner.summary().best), id) {
		return true
	}
	for peer, s := range g.rejoiner.ahead {
		if listed(peer) && s.Applied.Index > g.applied && inMembership(s.Membership, id) {
			return true
		}
	}
	return false
}

// accept records a message's arrival, and reports whether to use it. One that arrives out of order is dropped, so a
// leader sees each follower's replies in order, and can tell when a follower has lost entries.
func (h *Host) accept(now node.Now, p *peer, in *wire.Raft) bool {
	if in.Run < p.run || in.WantSigned {
		p.mustSend = true
		clear(p.shown)
	}
	if in.Run < p.run || !h.provesOwnRun(p, in) {
		return false
	}
	if in.Run > p.run {
		h.raiseRun(now, p, in.Run)
		p.signature = signatureOf(in.Signed, p.id)
		p.mustSend = p.mustSend || in.WantSigned
	}
	if in.Number <= p.number {
		return false
	}
	p.number = in.Number
	p.heardAt, p.broken = now.Mono, false
	p.indirect = false
	p.clock.Sample(now.Mono, in.Wall)
	return true
}

// Lost says that the connection to a peer has broken. If the peer was a leader, an election starts early.
func (h *Host) Lost(now node.Now, name string) {
	for _, p := range h.peers {
		if p.name == name {
			p.broken = true
			clear(p.shown)
			h.peerLost(now, p.id)
		}
	}
}

func (h *Host) peerLost(now node.Now, id city.StationID) {
	for _, g := range h.groups {
		g.raft.peerLost(now, id)
	}
}

// flush sends each peer what has gathered for it, and forgets those that have long been silent.
func (h *Host) flush(now node.Now) {
	for _, p := range h.peers {
		if p.mustSend || len(p.out.Messages)+len(p.out.Statuses)+len(p.out.Chunks) > 0 {
			h.sendTo(now, p)
		}
	}
	h.peers = slices.DeleteFunc(h.peers, func(p *peer) bool { return now.Mono-max(p.heardAt, p.namedAt) > peerMemory && !h.sharesGroup(p.id) })
}

// sendTo ignores a failure to send: like any loss, it shows in the reply to the next append or heartbeat.
func (h *Host) sendTo(now node.Now, p *peer) {
	h.sent++
	p.out.From = h.Self
	p.out.Run, p.out.ToRun = h.fence.run, p.run
	p.out.Number = h.sent
	p.out.Wall = now.Wall
	p.out.Fenced = len(p.out.Statuses) > 0 && p.savedRun == p.run
	p.out.Runs = h.appendRuns(p.out.Runs, p.id)
	if h.showSignatures(p); !h.Env.Send(p.name, &p.out) {
		for _, s := range p.out.Signed {
			delete(p.shown, s.Station)
		}
	}
	p.discard()
}

func (p *peer) discard() {
	clear(p.out.Messages)
	p.out = wire.Raft{Messages: p.out.Messages[:0], Runs: p.out.Runs[:0]}
	p.outSize = 0
	p.mustSend = false
}

func (h *Host) heardRecently(now node.Now, id city.StationID) bool {
	p := h.findPeer(id)
	return p != nil && now.Mono-p.heardAt < maxLag
}

// sharesGroup reports whether a station shares a group with this one.
func (h *Host) sharesGroup(id city.StationID) bool {
	return slices.ContainsFunc(h.groups, func(g *Group) bool { return g.includes(id) })
}
