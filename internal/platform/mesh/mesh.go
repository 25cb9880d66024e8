// Package mesh carries messages between nodes over TCP.
//
// A connection is made when there is first something to send, and serves both ways, so a node
// can answer a peer whose address it does not know. Nothing is retried here: when a connection
// breaks, what was queued for that peer is dropped, and both sides are told.
//
// One goroutine reads all connections to or from stations (read.go), and a connection has a goroutine for writing only while that must wait (write.go).
//
// Nodes of different clusters have the same names, and often the same addresses. So each greeting names its
// node's cluster, and a connection between two clusters is refused.
//
// With TLS, both sides present a certificate, and the name in each side's greeting must match its certificate.
package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxMessage    = limits.MessageBytes
	maxKeptBuffer = 8 << 20 // larger buffers are given back after use; a hub sends several megabytes at each seal
	dialTimeout   = 2 * time.Second
	redialAfter   = 100 * time.Millisecond
	// A connection whose bytes go unacknowledged for this long is given up, because
	// TCP's own backoff would leave it silent long after a partition has healed.
	stallTimeout = 4 * time.Second
)

// A Handler is told what arrives. Its methods are called from many goroutines.
type Handler interface {
	// Receive must not keep the slice. A handler that calls SetCluster while messages wait for it must drop the messages that are then Foreign.
	Receive([]Arrival)
	Lost(peer string)
}

// A Mesh is one node's connections.
type Mesh struct {
	// TLS, if set before the mesh is used, secures every connection. It must demand and check a certificate at both ends.
	TLS *tls.Config
	// MaySend, if set before the mesh is used, says whether a node of some role may send a kind of message, which it is shown empty. A message
	// that it refuses is dropped undecoded: some kinds are compressed, and a few bytes of them could keep a reader from all its other
	// connections.
	MaySend func(from view.Role, kind wire.Message) bool
	// FoundOther, if set before the mesh is used, is told of a node that has answered at the address which was given for another.
	FoundOther func(wanted, found, address string)

	unauthenticated access.Unauthenticated
	self            greeting
	cluster         atomic.Value // of string
	listener        net.Listener
	handler         Handler
	log             *slog.Logger
	uplink          *rate.Limiter // nil without a limit
	turn            chan struct{} // held by the one ordinary write that waits for it
	// A station, which usually has one thread, gains nothing by writing from another goroutine, unless it has to wait.
	writeInline bool
	flusher     flusher
	shared      *reader // of all connections to or from a station

	refusalWarning, roleWarning rate.Sometimes

	ctx   context.Context
	close context.CancelFunc

	mu    sync.Mutex
	peers map[string]*peer

	Sent, Received atomic.Uint64 // bytes
	Dropped        atomic.Uint64 // messages
	Refused        atomic.Uint64 // connections
	QueuedBytes    atomic.Uint64 // bytes that were queued, whether or not they have been sent
}

// New returns the mesh of the node with that name. Uplink is in bytes a second, and 0 is no limit.
func New(name string, listener net.Listener, uplink float64, handler Handler, log *slog.Logger) (m *Mesh, err error) {
	m = &Mesh{
		self:     greeting{Name: name, Run: rand.Uint64()},
		listener: listener,
		handler:  handler,
		log:      log,
		peers:    map[string]*peer{},

		writeInline:    trust.RoleOf(name) == view.Station,
		refusalWarning: rate.Sometimes{Interval: 10 * time.Second},
		roleWarning:    rate.Sometimes{Interval: time.Minute},
	}
	if uplink > 0 {
		m.uplink = rate.NewLimiter(rate.Limit(uplink), 4*pacedChunk)
		m.turn = make(chan struct{}, 1)
	}
	m.ctx, m.close = context.WithCancel(context.Background())
	m.shared, err = m.startReader()
	return m, err
}

// Accept takes connections from other nodes until Close.
func (m *Mesh) Accept() {
	for {
		socket, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			m.log.Warn("cannot accept a connection", "error", err)
			time.Sleep(redialAfter)
			continue
		}
		go func() {
			leave := m.unauthenticated.Add(socket)
			c, err := m.greet(socket, false)
			leave()
			if err != nil {
				m.Refused.Add(1)
				m.log.Debug("refused a connection", "from", socket.RemoteAddr(), "error", err)
				return
			}
			c.peer.serve(c)
		}()
	}
}

// Send queues a message, and dials address if there is no connection. Address may be empty.
func (m *Mesh) Send(to, address string, message wire.Message) bool {
	return m.SendVia(to, func(string) string { return address }, message)
}

// SendVia is Send, but asks for the peer's address only if it must dial.
func (m *Mesh) SendVia(to string, addressOf func(string) string, message wire.Message) bool {
	queued := m.peer(to).send(addressOf, message)
	if !queued {
		m.Dropped.Add(1)
	}
	return queued
}

// Connect dials address if there is no connection, for a peer to which something may soon be sent.
// It reports whether it dialled, once that has succeeded or failed.
func (m *Mesh) Connect(to, address string) bool {
	p := m.peer(to)
	p.mu.Lock()
	needed := len(p.conns) == 0 && !p.dialling
	p.dialling = p.dialling || needed
	p.mu.Unlock()
	if needed {
		p.dial(address)
	}
	return needed
}

// SetIncarnation says which process holds a name, which may be this node's own. Connections
// with earlier ones are closed and refused, so that they cannot take the holder's messages.
func (m *Mesh) SetIncarnation(name string, incarnation int64) {
	p := m.peer(name)
	p.incarnation.Store(incarnation)
	p.mu.Lock()
	conns := slices.Clone(p.conns)
	p.mu.Unlock()
	for _, c := range conns {
		if c.superseded() {
			c.Close() // its reader tells the handler
		}
	}
}

// Disconnect closes the connections with a peer.
func (m *Mesh) Disconnect(name string) {
	p := m.peer(name)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		c.Close() // its reader tells the handler
	}
}

// SetCluster says which cluster this node belongs to. It closes the connections that may be with another.
func (m *Mesh) SetCluster(id string) {
	m.cluster.Store(id)
	m.mu.Lock()
	peers := slices.Collect(maps.Values(m.peers))
	m.mu.Unlock()
	for _, p := range peers {
		p.mu.Lock()
		for _, c := range p.conns {
			m.closeIfForeign(c)
		}
		p.mu.Unlock()
	}
}

func (m *Mesh) ownCluster() string {
	id, _ := m.cluster.Load().(string)
	return id
}

// Foreign reports whether this node is known to belong to another cluster than the given one.
func (m *Mesh) Foreign(cluster string) bool {
	own := m.ownCluster()
	return own != "" && cluster != "" && cluster != own
}

// closeIfForeign closes a connection with a node of another cluster. Once this node knows its cluster, it also closes one on which neither
// greeting named a cluster, since neither side could ever check the other. A connection with a coordinator is exempt from that.
func (m *Mesh) closeIfForeign(c *conn) {
	unchecked := !c.named && c.remote.Cluster == "" && trust.RoleOf(c.remote.Name) != view.Coordinator
	if m.Foreign(c.remote.Cluster) || unchecked && m.ownCluster() != "" {
		c.Close() // its reader tells the handler
	}
}

// Queued is the number of bytes that wait to be sent to a peer.
func (m *Mesh) Queued(to string) int {
	p := m.peer(to)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queued()
}

// Nap lets the messages to or from stations wait in their sockets for some time, where they wake nobody. But a connection
// that has lately brought an urgent message is read at once, and all the others with it.
func (m *Mesh) Nap(d time.Duration) { m.shared.sockets.Nap(d) }

// WakeAfter has the connections to or from stations read after some time, and the handler called even if they have nothing. It replaces any
// earlier time.
func (m *Mesh) WakeAfter(d time.Duration) { m.shared.sockets.WakeAfter(d) }

// Close ends every connection.
func (m *Mesh) Close() {
	m.close()
	m.listener.Close()
}

func (m *Mesh) peer(name string) *peer {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peers[name]
	if p == nil {
		p = newPeer(m, name)
		m.peers[name] = p
	}
	return p
}
