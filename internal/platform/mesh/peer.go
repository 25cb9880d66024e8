package mesh

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Only a peer with something to send holds a buffer: a coordinator has thousands of idle ones.
var (
	buffers    = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	emptyQueue bytes.Buffer // the queue of an idle peer; never written to
)

// A peer is the queue and the connections for one other node.
type peer struct {
	mesh *Mesh
	name string

	incarnation atomic.Int64 // of the process that holds the name; 0 if that is not known
	urgent      atomic.Bool  // a message of a pair's log is in the queue, and every answer waits for such messages

	mu        sync.Mutex
	conns     []*conn // two when both sides dialled at once; the last one is written to
	queue     *bytes.Buffer
	hasWriter bool
	writing   int // bytes that the writer has taken from the queue
	dialling  bool
	redialAt  time.Time // after a failed dial, messages are dropped until then
}

func newPeer(m *Mesh, name string) *peer {
	return &peer{mesh: m, name: name, queue: &emptyQueue}
}

func (p *peer) queued() int { return p.queue.Len() + p.writing }

func (p *peer) send(addressOf func(string) string, m wire.Message) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queued() >= limits.PeerQueueBytes {
		return false
	}
	if len(p.conns) == 0 && !p.dialling {
		address := addressOf(p.name)
		if address == "" || time.Now().Before(p.redialAt) {
			return false
		}
		p.dialling = true
		go p.dial(address)
	}
	if p.queue == &emptyQueue {
		p.queue = buffers.Get().(*bytes.Buffer)
	}
	if p.mesh.uplink != nil && wire.IsUrgent(m) {
		p.urgent.Store(true)
	}
	start := p.queue.Len()
	p.queue.Write(make([]byte, lengthSize))
	wire.Encode(p.queue, m)
	binary.LittleEndian.PutUint32(p.queue.Bytes()[start:], uint32(p.queue.Len()-start-lengthSize))
	p.mesh.QueuedBytes.Add(uint64(p.queue.Len() - start))
	p.startWriter()
	return true
}

func (p *peer) dial(address string) {
	c, err := p.connect(address)
	if err == nil {
		p.serve(c)
		return
	}
	p.mesh.log.Debug("cannot reach a node", "peer", p.name, "error", err)
	p.mu.Lock()
	p.dialling = false
	lost := len(p.conns) == 0
	if lost {
		p.queue = &emptyQueue
		p.redialAt = time.Now().Add(redialAfter)
	}
	p.mu.Unlock()
	if lost {
		p.mesh.handler.Lost(p.name)
	}
}

func (p *peer) connect(address string) (*conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	socket, err := dialer.DialContext(p.mesh.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c, err := p.mesh.greet(socket, true)
	if err == nil && c.remote.Name != p.name {
		c.socket.Close()
		if p.mesh.FoundOther != nil {
			p.mesh.FoundOther(p.name, c.remote.Name, address)
		}
		return nil, fmt.Errorf("the node at %s is %s", address, c.remote.Name)
	}
	return c, err
}

// serve starts to use c.
func (p *peer) serve(c *conn) {
	p.mu.Lock()
	others := slices.Clone(p.conns)
	p.mu.Unlock()
	for _, old := range others {
		// Unless both sides dialled at once, a further connection means that the peer has lost the older ones.
		if old.remote.Run != c.remote.Run || c.since.Sub(old.since) > 2*dialTimeout {
			p.drop(old)
		}
	}
	p.add(c)
	if err := p.mesh.startReading(c); err != nil {
		p.mesh.log.Debug("cannot read a connection", "peer", p.name, "error", err)
		c.socket.Close()
		p.drop(c)
	}
}

func (p *peer) add(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mesh.closeIfForeign(c) // this node may have learnt its cluster since the greeting
	// Both sides prefer the same connection, so that TCP's acknowledgements are sent together with replies.
	if c.dialled == (p.mesh.self.Name < p.name) {
		p.conns = append(p.conns, c)
	} else {
		p.conns = slices.Insert(p.conns, 0, c)
	}
	p.dialling = p.dialling && !c.dialled
	p.startWriter()
}

// drop closes all the peer's connections when one breaks, so that the other side learns of the loss too.
func (p *peer) drop(broken *conn) {
	p.mu.Lock()
	current := slices.Contains(p.conns, broken)
	if current {
		for _, c := range p.conns {
			c.Close()
		}
		p.conns = nil
		p.queue = &emptyQueue
	}
	p.mu.Unlock()
	if current {
		p.mesh.handler.Lost(p.name)
	}
}
