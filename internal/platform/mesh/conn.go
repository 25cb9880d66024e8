package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/platform/rawconn"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A connection opens with a greeting from each side. After that, each message is its length and its bytes.
const (
	magic         = "gridline"
	lengthSize    = 4
	minReadBuffer = 2 << 10
	smallWrite    = 512     // such as an acknowledgement, which waits for no turn
	pacedChunk    = 8 << 10 // small, so that peers share a limited uplink evenly
)

var (
	errVersion = errors.New("the other node speaks another version of the protocol")
	errCluster = errors.New("the other node belongs to another cluster")
)

type greeting struct {
	Name string
	Run  uint64 // differs after a restart

	Incarnation int64 // 0 for a process that has not yet been given its name, and for a coordinator

	// Cluster is empty for a node that has yet to join one. So it is for a coordinator, which checks each
	// heartbeat, and must be able to tell a node of another cluster to stop.
	Cluster string
}

func (g greeting) encode() []byte {
	b := append([]byte(magic), wire.Version, byte(len(g.Name)))
	b = binary.LittleEndian.AppendUint64(b, g.Run)
	b = append(b, g.Name...)
	b = binary.LittleEndian.AppendUint64(b, uint64(g.Incarnation))
	return append(append(b, byte(len(g.Cluster))), g.Cluster...)
}

func readGreeting(r io.Reader) (greeting, error) {
	var head [len(magic) + 10]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return greeting{}, err
	}
	if string(head[:len(magic)]) != magic {
		return greeting{}, errors.New("the other side is not a Gridline node")
	}
	rest := head[len(magic):]
	if rest[0] != wire.Version {
		return greeting{}, fmt.Errorf("%w: it has %d, and this one %d", errVersion, rest[0], wire.Version)
	}
	nameSize := int(rest[1])
	tail := make([]byte, nameSize+9)
	if _, err := io.ReadFull(r, tail); err != nil {
		return greeting{}, err
	}
	cluster := make([]byte, tail[nameSize+8])
	_, err := io.ReadFull(r, cluster)
	return greeting{
		Name: string(tail[:nameSize]), Run: binary.LittleEndian.Uint64(rest[2:]),
		Incarnation: int64(binary.LittleEndian.Uint64(tail[nameSize:])), Cluster: string(cluster),
	}, err
}

type conn struct {
	net.Conn
	socket  net.Conn // under any TLS
	remote  greeting
	dialled bool // by this side
	named   bool // this side's greeting named its cluster
	since   time.Time
}

// Close skips TLS's closing alert, because sending it could block on the other side.
func (c *conn) Close() error { return c.socket.Close() }

// greet exchanges greetings, and closes the socket if that fails.
func (m *Mesh) greet(socket net.Conn, dialled bool) (*conn, error) {
	giveUpWhenStalled(socket, stallTimeout)
	c := &conn{Conn: rawconn.Conn(socket), socket: socket, dialled: dialled, since: time.Now()}
	switch {
	case m.TLS != nil && dialled:
		c.Conn = tls.Client(c.Conn, m.TLS)
	case m.TLS != nil:
		c.Conn = tls.Server(c.Conn, m.TLS)
	}
	c.SetDeadline(c.since.Add(dialTimeout))
	self := m.self
	self.Incarnation = m.peer(self.Name).incarnation.Load()
	self.Cluster = m.ownCluster()
	c.named = self.Cluster != ""
	_, err := c.Write(self.encode())
	if err == nil {
		c.remote, err = readGreeting(c)
	}
	if secured, ok := c.Conn.(*tls.Conn); ok && err == nil {
		if proved := trust.PeerName(new(secured.ConnectionState())); proved != c.remote.Name {
			err = fmt.Errorf("%s claims to be %q", proved, c.remote.Name)
		}
	}
	if err == nil && m.superseded(c) {
		err = fmt.Errorf("this process of %s is superseded", c.remote.Name)
	}
	if err == nil && m.Foreign(c.remote.Cluster) {
		err = fmt.Errorf("%w: %s has %s, and this one %s", errCluster, c.remote.Name, c.remote.Cluster, m.ownCluster())
	}
	if errors.Is(err, errVersion) || errors.Is(err, errCluster) {
		m.refusalWarning.Do(func() { m.log.Error("cannot talk to a node", "address", socket.RemoteAddr(), "error", err) })
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.SetDeadline(time.Time{})
	return c, nil
}

// pace waits until the uplink has room for some bytes. The peers that are not urgent take turns, and together count as one that is.
func (m *Mesh) pace(size int, urgent bool) error {
	if !urgent {
		m.turn <- struct{}{}
		defer func() { <-m.turn }()
	}
	return m.uplink.WaitN(m.ctx, size)
}

func (m *Mesh) write(c *conn, b []byte, urgent *atomic.Bool) error {
	for len(b) > 0 {
		size := len(b)
		if m.uplink != nil {
			size = min(size, pacedChunk)
			if err := m.pace(size, urgent.Load() || size <= smallWrite); err != nil {
				return err
			}
		}
		n, err := c.Write(b[:size])
		m.Sent.Add(uint64(n))
		if err != nil {
			return err
		}
		b = b[n:]
	}
	return nil
}

// read delivers, in one call, all the messages that each read from the socket completes.
func (m *Mesh) read(c *conn) error {
	defer context.AfterFunc(m.ctx, func() { c.Close() })()
	var messages []wire.Message
	var use highwater.Mark
	buf := make([]byte, 0, minReadBuffer)
	for {
		n, err := c.Read(buf[len(buf):cap(buf)])
		if err != nil {
			return err
		}
		m.Received.Add(uint64(n))
		buf = buf[:len(buf)+n]
		var rest []byte
		if messages, rest, err = split(messages[:0], buf); err != nil {
			m.log.Warn("bad message", "peer", c.remote.Name, "error", err)
			return err
		}
		if m.superseded(c) {
			return errors.New("its process is superseded")
		}
		if len(messages) > 0 {
			m.handler.Receive(c.remote.Name, c.remote.Cluster, messages)
			clear(messages)
		}
		if use.Oversized(len(buf), cap(buf), 64) {
			buf = append(make([]byte, 0, len(rest)+minReadBuffer), rest...)
		} else {
			buf = nextBuffer(buf, rest)
		}
	}
}

// split decodes the complete messages at the start of b.
func split(messages []wire.Message, b []byte) (_ []wire.Message, rest []byte, _ error) {
	for len(b) >= lengthSize {
		size := int(binary.LittleEndian.Uint32(b))
		if size > maxMessage {
			return nil, nil, fmt.Errorf("message of %d bytes", size)
		}
		if len(b) < lengthSize+size {
			break
		}
		message, err := wire.Decode(b[lengthSize : lengthSize+size])
		if err == nil {
			messages = append(messages, message)
		} else if !errors.Is(err, wire.ErrUnknownKind) {
			return nil, nil, err
		}
		b = b[lengthSize+size:]
	}
	return messages, b, nil
}

// nextBuffer returns a buffer that starts with rest, the tail of buf, and has room to read more.
// It grows with the bytes that arrive, not with the length that a message claims.
func nextBuffer(buf, rest []byte) []byte {
	switch {
	case len(buf) == cap(buf) && (len(rest) == len(buf) || cap(buf) < maxKeptBuffer/4):
		return append(make([]byte, 0, 2*cap(buf)), rest...)
	case cap(buf) > 2*maxKeptBuffer && len(rest) < maxKeptBuffer/2:
		return append(make([]byte, 0, maxKeptBuffer), rest...)
	case len(rest) == len(buf):
		return buf
	}
	return append(buf[:0], rest...)
}
