package ingest

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/platform/poll"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

const (
	// MaxConnections is how many streams and MQTT connections a station takes, together.
	MaxConnections = 1 << 18

	// maxBufferedBytes limits the buffers of all connections together. A connection with at most smallBufferBytes is not counted.
	maxBufferedBytes = 128 << 20
	smallBufferBytes = 2 * minReadBytes

	// A connection that is paused, or has a reply waiting, is checked every tick. Timeouts are checked every sweep.
	tick, sweep = 20 * time.Millisecond, time.Second
	// Another goroutine is worth starting for each connsPerWorker connections that are to be read or written.
	connsPerWorker = 64
)

var started = time.Now()

func clock() time.Duration { return time.Since(started) }

// connections is the part of a Server that keeps its streams and MQTT connections.
type connections struct {
	open atomic.Int32 // includes connections that are still in their handshake

	// serving guards the fields below, and every conn. The station's state machine takes this lock, so its holder must not wait for the state machine.
	serving   sync.Mutex
	set       *poll.Set[*conn] // nil while there is no connection
	adopted   int
	timed     map[*conn]bool // connections that can time out
	ticking   map[*conn]bool
	buffering map[*conn]bool // connections with more than smallBufferBytes
	buffered  int            // the bytes of those buffers

	wakeAt, sweepAt time.Duration

	settling sync.Mutex
	settled  []*offer // offers that have their statuses, but have not been replied to
	replying bool     // a goroutine is running sendReplies
	spare    []*offer // spare and answered belong to sendReplies
	answered []*conn
}

// reserve counts a new connection against MaxConnections, and reports false if there is no room. The count is
// released when an adopted connection is dropped, or by the caller if it does not adopt the connection.
func (s *Server) reserve() bool {
	if s.open.Add(1) > MaxConnections {
		s.open.Add(-1)
		return false
	}
	return true
}

// adopt has the poller serve a connection that has been detached from its goroutine.
func (s *Server) adopt(c *conn) {
	s.serving.Lock()
	defer s.serving.Unlock()
	var err error
	s.adopted++
	if s.set == nil {
		if s.set, err = poll.NewSet[*conn](); err == nil {
			go s.serve(s.set)
		}
	}
	if err != nil || s.set.Add(c.socket, c) != nil {
		c.Close()
	}
	c.heardAt = clock()
	if c.partTimeout > 0 {
		s.timed[c] = true
		s.wakeWithin(sweep)
	}
	c.write(c.heardAt)
	s.review(c)
}

// review closes, pauses or resumes a connection, as its state requires.
func (s *Server) review(c *conn) {
	if c.closed {
		return
	}
	if c.broken.Load() || c.ended && c.writing == 0 && !c.protocol.owed() {
		s.drop(c)
		return
	}
	switch {
	case !c.unread && !c.ended && !c.stalled && !c.paused:
	case !c.mayRead():
		s.set.Remove(c.socket) // TCP then holds its sender back.
		c.paused = true
	case c.paused:
		c.paused = false
		if s.set.Add(c.socket, c) != nil {
			s.drop(c)
			return
		}
	}
	if c.ended && !s.timed[c] {
		s.timed[c] = true
	}
	if c.paused || c.waiting {
		s.ticking[c] = true
		s.wakeWithin(tick)
	} else if len(s.ticking) > 0 {
		delete(s.ticking, c)
	}
	s.countBuffers(c)
}

func (s *Server) drop(c *conn) {
	if c.tls != nil && !c.broken.Load() && c.tls.tls.CloseWrite() == nil {
		_, _ = c.socket.TryWrite(c.out)
	}
	c.socket.Close()
	c.closed, c.ended = true, true
	c.protocol.reply(0) // This frees what the protocol holds.
	c.in, c.replies, c.out, c.writing = nil, nil, nil, 0
	c.leave()
	delete(s.timed, c)
	delete(s.ticking, c)
	s.countBuffers(c)
	s.open.Add(-1)
	s.adopted--
	if s.adopted == 0 && s.set != nil {
		s.set.WakeAfter(0) // so that the serve goroutine ends
	}
}

func (s *Server) wakeWithin(d time.Duration) {
	if at := clock() + d; s.set != nil && (s.wakeAt == 0 || at < s.wakeAt) {
		s.wakeAt = at
		s.set.WakeAfter(d)
	}
}

// keepTime drops connections that have timed out, and retries the paused and waiting ones.
func (s *Server) keepTime() {
	now := clock()
	if s.wakeAt == 0 || now < s.wakeAt {
		return
	}
	s.wakeAt = 0
	if now >= s.sweepAt {
		s.sweepAt = now + sweep
		for c := range s.timed {
			if c.overdue(now) {
				s.drop(c)
			}
		}
	}
	for c := range s.ticking {
		c.write(now)
		s.review(c)
	}
	if len(s.timed) > 0 {
		s.wakeWithin(s.sweepAt - now)
	}
}

// countBuffers brings the server's sum of large buffers up to date.
func (s *Server) countBuffers(c *conn) {
	bytes := cap(c.in) + cap(c.replies) + cap(c.out) + c.writing
	if bytes <= smallBufferBytes {
		bytes = 0
	}
	if bytes == c.buffered {
		return
	}
	s.buffered += bytes - c.buffered
	c.buffered, s.buffering[c] = bytes, true
	if bytes == 0 {
		delete(s.buffering, c)
	}
}

// limitBuffers frees buffers until their sum is within the limit, starting with the connection that has gone
// longest without completing a message. A connection whose buffers are in use is closed.
func (s *Server) limitBuffers() {
	for s.buffered > s.mostBuffered && len(s.buffering) > 0 {
		c := slices.MinFunc(slices.Collect(maps.Keys(s.buffering)), func(a, b *conn) int { return cmp.Compare(a.heardAt, b.heardAt) })
		if len(c.in)+len(c.out)+c.writing <= minReadBytes {
			c.in, c.replies, c.out = slices.Clone(c.in), nil, slices.Clone(c.out)
			s.countBuffers(c)
		} else {
			s.drop(c)
		}
	}
}

// settle is called by the station's state machine with an offer that has its statuses. Another goroutine writes
// the acks once the state machine has finished, so all the acks of a round leave together.
func (s *Server) settle(o *offer) {
	s.settling.Lock()
	defer s.settling.Unlock()
	s.settled = append(s.settled, o)
	if !s.replying {
		s.replying = true
		go s.sendReplies()
	}
}

func (s *Server) sendReplies() {
	for {
		s.settling.Lock()
		offers := s.settled
		s.replying = len(offers) > 0
		if s.replying {
			s.settled, s.spare = s.spare[:0], offers
		}
		s.settling.Unlock()
		if len(offers) == 0 {
			return
		}
		// The lock is released between chunks, or a round would wait for thousands of writes.
		for some := range slices.Chunk(offers, 4*connsPerWorker*runtime.GOMAXPROCS(0)) {
			s.replyTo(some)
			if len(some) < len(offers) {
				runtime.Gosched()
			}
		}
		clear(offers)
	}
}

func (s *Server) replyTo(offers []*offer) {
	s.serving.Lock()
	defer s.serving.Unlock()
	conns, now := s.answered[:0], clock()
	for _, o := range offers {
		conns = enlist(conns, o.conn)
		o.conn.protocol.settle(o)
	}
	if workers := min(runtime.GOMAXPROCS(0), len(conns)/connsPerWorker); workers > 1 {
		parallel.For(workers, len(conns), func(i int) { conns[i].write(now) })
	} else {
		for _, c := range conns {
			c.write(now)
		}
	}
	for _, c := range conns {
		c.listed = false
		s.review(c)
	}
	s.limitBuffers()
	clear(conns)
	s.answered = conns
}

// enlist adds a connection to a list unless it is listed already, or closed. The caller must reset listed before it releases the lock.
func enlist(list []*conn, c *conn) []*conn {
	if c.listed || c.closed {
		return list
	}
	c.listed = true
	return append(list, c)
}
