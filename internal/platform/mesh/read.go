package mesh

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/poll"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// The small one is for stations, of which a machine may have hundreds.
	smallReadBuffer, largeReadBuffer = 32 << 10, 256 << 10
	// readBudget is about the most that is read from one connection before the others have their turn.
	readBudget = 4 << 20
	// trustedLength is the most memory that is set aside for a message because its length field says so. Beyond that the buffer grows only
	// with the bytes that arrive.
	trustedLength = 2 << 20
	// A connection stays urgent until urgentFor other messages have come since the last message of a pair's log.
	urgentFor = 32
)

// An Arrival is a message, and who sent it.
type Arrival struct {
	From, Cluster string
	Message       wire.Message
}

// A reader is a goroutine that reads some connections, with one buffer for them all.
type reader struct {
	mesh     *Mesh
	sockets  *poll.Set[*conn]
	buf      []byte
	arrivals []Arrival
}

func (m *Mesh) startReader() (*reader, error) {
	sockets, err := poll.NewSet[*conn]()
	if err != nil {
		return nil, err
	}
	r := &reader{mesh: m, sockets: sockets}
	r.buf = make([]byte, smallReadBuffer)
	if trust.RoleOf(m.self.Name) != view.Station {
		r.buf = make([]byte, largeReadBuffer)
	}
	go r.run()
	return r, nil
}

// startReading gives a connection to the shared reader. A connection between two nodes of the centre gets a
// reader of its own, since such connections are few, and their messages can take long to decode.
func (m *Mesh) startReading(c *conn) (err error) {
	r := m.shared
	c.ownsReader = trust.RoleOf(m.self.Name) != view.Station && trust.RoleOf(c.remote.Name) != view.Station
	if c.ownsReader {
		if r, err = m.startReader(); err != nil {
			return err
		}
	}
	if err = r.sockets.Add(c.socket, c); err != nil && c.ownsReader {
		r.sockets.Close()
	}
	return err
}

// run delivers, in one call, all that has arrived on all the connections.
func (r *reader) run() {
	defer context.AfterFunc(r.mesh.ctx, r.sockets.Close)()
	for {
		ready, open := r.sockets.Wait()
		if !open {
			return
		}
		var broken []*conn
		for _, c := range ready {
			if err := r.read(c); err != nil {
				r.mesh.log.Debug("lost a connection", "peer", c.remote.Name, "error", err)
				broken = append(broken, c)
			}
		}
		if len(r.arrivals) > 0 || r.sockets.Rang() {
			r.mesh.handler.Receive(r.arrivals)
		}
		clear(r.arrivals)
		r.arrivals = r.arrivals[:0]
		for _, c := range broken {
			c.socket.Close()
			c.peer.drop(c)
			if c.ownsReader {
				r.sockets.Close()
			}
		}
	}
}

// read decodes the messages that a connection has completed.
func (r *reader) read(c *conn) error {
	if c.superseded() {
		return errors.New("its process is superseded")
	}
	for c.budget = readBudget; ; {
		var n int
		var err error
		if len(c.begun) < lengthSize {
			n, err = r.readSome(c)
		} else {
			n, err = r.readRest(c)
		}
		r.mesh.Received.Add(uint64(n))
		if err == errDrained {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// readSome reads any number of messages into the reader's buffer. If the last is not whole, the connection keeps it.
func (r *reader) readSome(c *conn) (int, error) {
	kept := copy(r.buf, c.begun)
	n, err := c.stream.Read(r.buf[kept:])
	if n == 0 {
		return 0, err
	}
	b, size := r.buf[:kept+n], 0
	for ; len(b) >= lengthSize; b, size = b[size:], 0 {
		size = sizeOf(b)
		if size > len(b) {
			break
		}
		if err := r.decode(c, wire.Decode, b[:size]); err != nil {
			return n, err
		}
	}
	if size > lengthSize+maxMessage {
		return n, r.refuse(c, fmt.Errorf("message of %d bytes", size))
	}
	c.begun = append(make([]byte, 0, min(size, trustedLength)), b...)
	return n, err
}

// readRest reads more of a message that is begun, straight into memory that the message may keep.
func (r *reader) readRest(c *conn) (int, error) {
	b, size := c.begun, sizeOf(c.begun)
	if len(b) == cap(b) {
		b = append(make([]byte, 0, min(size, 4*len(b))), b...)
	}
	n, err := c.stream.Read(b[len(b):cap(b)])
	c.begun = b[:len(b)+n]
	if len(c.begun) == size {
		c.begun = nil
		if err := r.decode(c, wire.DecodeOwned, b[:size]); err != nil {
			return n, err
		}
	}
	return n, err
}

// sizeOf returns the size of the message at the start of b, including its length field.
func sizeOf(b []byte) int { return lengthSize + int(binary.LittleEndian.Uint32(b)) }

func (r *reader) decode(c *conn, decode func([]byte) (wire.Message, error), b []byte) error {
	if kind := wire.KindOf(b[lengthSize:]); kind != nil && r.mesh.MaySend != nil && !r.mesh.MaySend(trust.RoleOf(c.remote.Name), kind) {
		r.mesh.roleWarning.Do(func() {
			r.mesh.log.Error("dropping a message that its sender's role may not send", "peer", c.remote.Name, "kind", fmt.Sprintf("%T", kind))
		})
		return nil
	}
	m, err := decode(b[lengthSize:])
	if errors.Is(err, wire.ErrUnknownKind) {
		return nil
	} else if err != nil {
		return r.refuse(c, err)
	}
	r.arrivals = append(r.arrivals, Arrival{c.remote.Name, c.remote.Cluster, m})
	was := c.urgency > 0
	c.urgency = max(0, c.urgency-1)
	if wire.IsUrgent(m) {
		c.urgency = urgentFor
	}
	if was != (c.urgency > 0) {
		r.sockets.SetUrgent(c.socket, !was)
	}
	return nil
}

func (r *reader) refuse(c *conn, err error) error {
	r.mesh.log.Warn("bad message", "peer", c.remote.Name, "error", err)
	return err
}
