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

	// The buffers of all connections, other than those of at most smallBufferBytes, may have maxBufferedBytes together.
	maxBufferedBytes = 128 << 20
	smallBufferBytes = 2 * minReadBytes

	// Connections that are paused, or have a reply that waits, are looked at after every tick. All are looked at for timeouts after every sweep.
	tick, sweep = 20 * time.Millisecond, time.Second
	// To read from or write to so many quiet connections is worth another core.
	connsPerWorker = 64
)

var started = time.Now()

func clock() time.Duration { return time.Since(started) }

// connections is the part of a Server that keeps its streams and MQTT connections.
type connections struct {
	open atomic.Int32 // with those that are still connecting

	// serving guards the rest, and every conn. The station's logic takes it, so whoever holds it must not wait for the logic.
	serving   sync.Mutex
	set       *poll.Set[*conn] // nil while there are none
	adopted   int
	timed     map[*conn]bool // those that can time out
	ticking   map[*conn]bool
	buffering map[*conn]bool // those that have large buffers
	buffered  int            // the bytes of those buffers

	wakeAt, sweepAt time.Duration

	settling sync.Mutex
	settled  []*offer // they have their statuses, and their connections do not know yet
	replying bool     // a goroutine is at work on those
	spare    []*offer // these two are that goroutine's
	answered []*conn
}

// reserve takes one of the places for connections, if there is any. It is given back by adopt or by the caller.
func (s *Server) reserve() bool {
	if s.open.Add(1) > MaxConnections {
		s.open.Add(-1)
		return false
	}
	return true
}

// adopt serves a detached connection from now on.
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

// review does what follows from a connection's state: it closes it, pauses it or lets it go on.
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
	c.protocol.reply(0) // which frees what it holds
	c.in, c.replies, c.out, c.writing = nil, nil, nil, 0
	c.leave()
	delete(s.timed, c)
	delete(s.ticking, c)
	s.countBuffers(c)
	s.open.Add(-1)
	s.adopted--
	if s.adopted == 0 && s.set != nil {
		s.set.WakeAfter(0) // so that its goroutine ends
	}
}

func (s *Server) wakeWithin(d time.Duration) {
	if at := clock() + d; s.set != nil && (s.wakeAt == 0 || at < s.wakeAt) {
		s.wakeAt = at
		s.set.WakeAfter(d)
	}
}

// keepTime does what is due by the clock.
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

// limitBuffers takes the buffers of the connections that have gone longest without completing a message. One that needs its buffers is ended.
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

// settle is how the logic hands over an offer that has its statuses. They are written once it has finished, so all the acks of a round leave together.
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
		// The lock is let go now and then, or a round would wait for thousands of writes.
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

// enlist adds a connection to a list unless it is there, or closed. The caller must reset listed before it lets the lock go.
func enlist(list []*conn, c *conn) []*conn {
	if c.listed || c.closed {
		return list
	}
	c.listed = true
	return append(list, c)
}
