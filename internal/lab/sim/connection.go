package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The mesh's own limits.
const (
	dialTimeout  = 2 * time.Second
	redialAfter  = 100 * time.Millisecond
	stallTimeout = 4 * time.Second
)

const (
	retransmitAfter = 200 * time.Millisecond
	// maxReorderDelay is how much later than its successors a reordered message may arrive.
	maxReorderDelay = 1500 * time.Millisecond
)

// A socket is one process's end of a connection.
type socket struct {
	owner  *process
	peer   string
	other  *socket // nil while it dials
	closed bool

	queue     []packet      // sent, and not yet arrived
	busyUntil time.Duration // when the last of them leaves the host
	moving    bool          // the arrival of the queue's head is scheduled
	hastened  int           // how often such an arrival has been replaced by an earlier one
}

// A packet is one message, or without any bytes the news that its socket is closed.
type packet struct {
	bytes       []byte
	leaves, due time.Duration
}

// Send implements node.Env.
func (p *process) Send(to string, m wire.Message) bool {
	if to == p.host.Name {
		panic(fmt.Sprintf("%s sends a %T to itself", to, m))
	}
	s := p.socket(to)
	if s == nil {
		if !p.alive() || p.now < p.unreachable[to] || p.host.Knows != nil && !p.host.Knows(to) {
			return false
		}
		s = p.open(to)
		s.dial(p.now + dialTimeout)
	}
	s.push(wire.EncodeOnce(m))
	return true
}

// Queued implements node.Env.
func (p *process) Queued(to string) (bytes int) {
	if s := p.socket(to); s != nil {
		for _, packet := range s.queue {
			if s.other == nil || packet.leaves > p.now {
				bytes += len(packet.bytes)
			}
		}
	}
	return bytes
}

func (p *process) socket(peer string) *socket { return p.byPeer[peer] }

func (p *process) open(peer string) *socket {
	s := &socket{owner: p, peer: peer}
	p.sockets, p.byPeer[peer] = append(p.sockets, s), s
	return s
}

// dial tries until the peer accepts, or its host refuses, or the deadline has passed.
func (s *socket) dial(deadline time.Duration) {
	p := s.owner
	host := s.owner.Host(s.peer)
	p.After(p.conditions(p.host.Name, s.peer).Delay+p.conditions(s.peer, p.host.Name).Delay, func() {
		listener := host.process
		if i := slices.IndexFunc(host.superseded, func(old *process) bool { return old.isolated }); p.isolated && i >= 0 {
			listener = host.superseded[i]
		}
		reached := p.Reaches(p.host.Name, s.peer) && !host.offline && (listener == nil || listener.isolated == p.isolated)
		switch {
		case s.closed || s.other != nil:
		case reached && listener != nil && !listener.paused:
			listener.accept(s)
		case reached && listener == nil || p.now >= deadline:
			p.unreachable[s.peer] = p.now + redialAfter
			s.lose()
		default:
			p.After(retransmitAfter, func() { s.dial(deadline) })
		}
	})
}

// accept joins a caller to a socket of this process. If it has a connection already, the caller has lost that.
func (p *process) accept(caller *socket) {
	name := caller.owner.host.Name
	if old := p.socket(name); old != nil && old.other != nil {
		old.lose()
	}
	if !p.alive() {
		caller.lose()
		return
	}
	s := p.socket(name)
	if s == nil {
		s = p.open(name)
	}
	s.other, caller.other = caller, s
	s.move()
	caller.move()
}

// Uplink is the bytes that the host can send in a second, or 0 for no limit. Busy connections share it equally.
func (h *Host) Uplink() int { return h.uplink }

// SetUplink changes the limit. What waited for the old one leaves at once.
func (h *Host) SetUplink(bytesPerSecond int) {
	h.uplink = bytesPerSecond
	if h.process == nil {
		return
	}
	for _, s := range h.process.sockets {
		s.busyUntil = 0
		if len(s.queue) > 0 && s.queue[0].leaves > h.world.now {
			s.moving, s.hastened = false, s.hastened+1
		}
		for i, waiting := range s.queue {
			gain := max(0, waiting.leaves-h.world.now)
			s.queue[i] = packet{waiting.bytes, waiting.leaves - gain, waiting.due - gain}
		}
		s.move()
	}
}

func (s *socket) push(bytes []byte) {
	p := s.owner
	h := s.owner.host
	h.Sent += len(bytes)
	s.busyUntil = max(s.busyUntil, p.now)
	if h.uplink > 0 {
		sharers := 1
		for _, other := range p.sockets {
			if other != s && other.busyUntil > p.now {
				sharers++
			}
		}
		alone := time.Second * time.Duration(len(bytes)) / time.Duration(h.uplink)
		s.busyUntil = s.busyUntil + time.Duration(sharers)*alone
		h.Sending = h.Sending + alone
	}
	c := p.conditions(h.Name, s.peer)
	s.busyUntil += c.PerByte * time.Duration(len(bytes))
	passed := s.busyUntil
	if c.Shared != nil {
		passed = c.Shared.pass(passed, len(bytes))
	}
	s.queue = append(s.queue, packet{bytes, s.busyUntil, passed + p.Between(c.Delay, c.Delay+c.Jitter)})
	s.move()
}

func (s *socket) move() {
	if p := s.owner; !s.moving && s.other != nil && len(s.queue) > 0 {
		s.moving = true
		hastened := s.hastened
		p.After(s.queue[0].due-p.now, func() {
			if s.hastened == hastened {
				s.arrive(p.now + stallTimeout)
			}
		})
	}
}

// arrive delivers all that is due, unless the link is cut. It then tries again, until the deadline.
func (s *socket) arrive(deadline time.Duration) {
	p := s.owner
	c := p.conditions(p.host.Name, s.peer)
	stalled := c.Cut || s.other.owner.host.offline || s.other.owner.isolated != p.isolated
	switch {
	case len(s.queue) == 0:
	case stalled && p.now < deadline:
		p.After(retransmitAfter, func() { s.arrive(deadline) })
		return
	case stalled || s.other.closed || p.Chance(c.Breaks):
		s.lose()
	default:
		s.deliver(c)
	}
	s.moving = false
	s.move()
}

func (s *socket) deliver(c Conditions) {
	p := s.owner
	var arrived [][]byte
	for ; len(s.queue) > 0 && s.queue[0].due <= p.now; s.queue = s.queue[1:] {
		bytes := s.queue[0].bytes
		if bytes == nil {
			defer s.other.lose()
			continue
		}
		reordered := p.Chance(c.Reorders)
		if reordered || p.Chance(c.Repeats) {
			p.After(p.Between(0, maxReorderDelay), func() { s.other.receive(bytes) })
		}
		if !reordered && !p.Chance(c.Loses) {
			arrived = append(arrived, bytes)
		}
	}
	if len(arrived) > 0 {
		s.other.receive(arrived...)
	}
}

func (s *socket) receive(messages ...[]byte) {
	p := s.owner
	receive := func(now node.Now) {
		for _, bytes := range messages {
			m, err := wire.Decode(bytes)
			if err != nil {
				panic(fmt.Errorf("from %s to %s: %w", s.peer, p.host.Name, err))
			}
			p.record(s.peer, p.host.Name, m, bytes)
			if p.alive() {
				p.logic.Receive(now, s.peer, m)
			}
		}
	}
	if p.sleepsThrough(messages) {
		p.unread = append(p.unread, receive)
	} else {
		p.call(receive)
	}
}

// vanish ends the connection on this side alone.
func (s *socket) vanish() {
	s.closed = true
	s.queue = nil
	if s.owner.byPeer[s.peer] == s {
		delete(s.owner.byPeer, s.peer)
	}
	s.owner.sockets = slices.DeleteFunc(s.owner.sockets, func(other *socket) bool { return other == s })
}

// close lets the peer know, after all that is on its way.
func (s *socket) close() {
	queue := s.queue
	s.vanish()
	s.queue = queue
	s.push(nil)
}

// lose drops what is queued, and tells both sides.
func (s *socket) lose() {
	s.queue = nil
	if !s.closed {
		s.close()
		s.owner.call(func(now node.Now) { s.owner.logic.Lost(now, s.peer) })
	}
}
