package ingest

import (
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/platform/poll"
)

const (
	// One read takes from minReadBytes to maxReadBytes, which fit in the processor's cache.
	minReadBytes = 4 << 10
	maxReadBytes = 64 << 10
	// A batch or an MQTT packet counts against its token's rate as this many bytes more than it has.
	batchBytes = 256
)

// A protocol is what a connection speaks: the binary stream, or MQTT.
type protocol interface {
	// take handles the complete messages at the start of b, and returns the rest.
	take(b []byte, h *harvest) (rest []byte)
	// settle is given an offer that has got its statuses, and must free it, then or later.
	settle(o *offer)
	// reply adds to the connection's replies what is now due. It reports whether more may fall due with time alone.
	reply(now time.Duration) (waiting bool)
	// full reports whether the connection is owed so many acks that it is not to be read. owed reports whether it is owed any.
	full() bool
	owed() bool
}

// A conn is a sender's connection. It has no goroutine, and no buffer but for an unfinished message.
// Whoever holds the server's lock may use it, or lend it to one worker.
type conn struct {
	server    *Server
	protocol  protocol
	principal *access.Principal
	leave     func() // gives up its place in the token's quota
	socket    *poll.Socket
	tls       *polledTLS // or nil

	in       []byte // read, and not yet taken
	inUse    highwater.Mark
	readSize int
	hadBytes bool // at the last read
	unread   bool // the socket, or TLS, may hold more
	stalled  bool // the buffer in has a complete message, for which the protocol had no room

	replies []byte // not yet given to TLS
	out     []byte // not yet given to the socket
	writing int    // bytes that wait for room in the socket

	waiting bool // what the protocol's reply last reported
	ended   bool // nothing more is read, and it is closed once it is owed nothing
	closed  bool
	broken  atomic.Bool // it is to be closed at once

	// paused: it is out of the poller's set; collected: Collect reads it; listed: it is in the list of the present pass
	paused, collected, listed bool
	buffered                  int // its part of the server's sum of large buffers

	idleTimeout, partTimeout time.Duration // after which a silent sender, or one in the middle of a message, counts as gone; 0 for never
	heardAt                  time.Duration // when a message last began or was complete, or it ended
	// Until timedUntil the stream is read at once, and not left for Collect. Its sender has lately sent an empty batch to time
	// its path, and would mistake the wait for a round for a narrow uplink.
	timedUntil  time.Duration
	readInRound uint32
	activeAt    time.Duration // the time of the last Collect after which it had bytes
}

// detach takes a connection's socket away from Go's poller. Nobody else may be using it.
func (c *conn) detach(from net.Conn) (err error) {
	if c.socket, err = poll.Take(access.SocketOf(from)); err != nil {
		return err
	}
	if secured, ok := from.(*tls.Conn); ok {
		c.tls = newPolledTLS(c, secured)
	}
	return nil
}

// Close may be called by any goroutine.
func (c *conn) Close() error {
	c.broken.Store(true)
	c.socket.Shutdown()
	return nil
}

func (c *conn) mayRead() bool {
	return !c.ended && !c.protocol.full() && !c.principal.InputExhausted()
}

// read takes what has arrived, up to one buffer, and returns how many bytes that was. It never waits.
func (c *conn) read(h *harvest) (n int) {
	c.unread = true
	if !c.mayRead() {
		return 0
	}
	var err error
	b := c.in
	if !c.stalled {
		if len(b) <= maxReadBytes/2 {
			b = append(h.buffer[:0], b...)
		} else {
			c.in = slices.Grow(b, maxReadBytes)
			b = c.in
		}
		c.readSize = max(c.readSize, minReadBytes)
		free := b[len(b):min(cap(b), len(b)+c.readSize)]
		if c.tls != nil {
			n, err = c.tls.read(free)
		} else {
			n, err = c.socket.Read(free)
		}
		b, c.unread = b[:len(b)+n], n == len(free)
		if c.unread {
			c.readSize = min(4*c.readSize, maxReadBytes)
		}
		c.principal.ChargeInput(n)
	}
	c.stalled = false
	rest := c.protocol.take(b, h)
	if len(rest) < len(b) || n > 0 && len(c.in) == 0 {
		c.heardAt = h.now
	}
	switch {
	case len(c.in) > maxReadBytes/2 && len(rest) == len(b):
		c.in = b
	case c.inUse.Oversized(len(b), cap(c.in), 64):
		c.in = append([]byte(nil), rest...)
	default:
		c.in = append(c.in[:0], rest...)
	}
	if c.ended || err != nil && !c.stalled { // A sender that has closed only its own side still gets its acks.
		c.ended, c.in, c.heardAt = true, nil, h.now
	}
	c.write(h.now)
	return n
}

// write sends the replies that are due. Replies for which the socket has no room are left to a goroutine.
func (c *conn) write(now time.Duration) {
	c.waiting = c.protocol.reply(now)
	if c.tls == nil {
		c.out = append(c.out, c.replies...)
	} else if len(c.replies) > 0 && c.tls.write(c.replies) != nil {
		c.Close()
	}
	c.replies = emptied(c.replies)
	if len(c.out) == 0 || c.writing > 0 {
		return
	}
	n, err := c.socket.TryWrite(c.out)
	if err != nil {
		c.Close()
	} else {
		c.writing = len(c.out) - n
		if c.writing > 0 {
			go c.writeSlowly(slices.Clone(c.out[n:]))
		}
	}
	c.out = emptied(c.out)
}

// emptied keeps a buffer for reuse, unless it is large and was mostly unused.
func emptied(b []byte) []byte {
	if cap(b) > maxReadBytes || len(b) > 0 && cap(b) > max(8*len(b), 256) {
		return nil
	}
	return b[:0]
}

func (c *conn) writeSlowly(b []byte) {
	giveUp := time.AfterFunc(senderTimeout, func() { c.Close() })
	if _, err := c.socket.Write(b); err != nil {
		c.Close()
	}
	giveUp.Stop()
	s := c.server
	s.serving.Lock()
	defer s.serving.Unlock()
	c.writing = 0
	c.write(clock())
	s.review(c)
}

// overdue reports whether the connection has timed out. The time for which it is paused does not count.
func (c *conn) overdue(now time.Duration) bool {
	timeout := c.idleTimeout
	switch {
	case c.ended:
		timeout = limits.AckTimeout
	case c.paused:
		c.heardAt = now
		return false
	case len(c.in) > 0:
		timeout = c.partTimeout
	}
	return timeout > 0 && now-c.heardAt > timeout
}

// wakeAt sets how many bytes must have arrived for the socket to count as readable. Fewer can still be read.
func (c *conn) wakeAt(bytes int) bool {
	return c.socket.Control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) }) == nil
}
