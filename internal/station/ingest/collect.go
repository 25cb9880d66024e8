package ingest

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/poll"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// Connections are read in passes. In each, workers on as many cores as there is work for read and decode what has arrived,
// and the station's logic is then offered all of it at once.

const (
	// A stream is busy, and is polled by Collect, from when it wakes the station twice between two rounds until it has been
	// silent for idleGap. Polling an empty socket costs little, but thousands would add up.
	idleGap      = time.Second
	maxCollected = 1024
	// collectBytes is how much may gather in a collected stream's socket before it wakes the
	// station after all. The system keeps the socket's buffer larger, so the sender is not held up.
	collectBytes = 256 << 10
	// Once other connections have woken the station twice in quick succession, the poller sleeps for nap, so that their messages
	// are read together.
	nap = 20 * time.Millisecond

	// A worker's part of a pass ends after passWork of work, measured in bytes of a stream. What it decodes then stays in the processor's cache.
	passWork = 256 << 10
	// A read costs as much work as readWork bytes of a stream, and a byte of JSON as much as jsonCost bytes.
	readWork = 512
	// Collect makes at most maxPasses passes.
	maxPasses = 128
)

// reader is the part of a Server that makes passes. The server's lock guards it.
type reader struct {
	collected   []*conn
	round       uint32 // how often Collect has been called
	collectedAt time.Duration

	unread, reading []*conn    // the connections for the next pass, and for the present pass
	harvested, idle []*harvest // harvests that wait for the state machine, in order; and harvests for reuse
	offering        []*harvest // belongs to the state machine
}

// A harvest is what one worker has decoded in a pass.
type harvest struct {
	now      time.Duration
	buffer   []byte
	readings []reading.Reading // of the offers, end to end
	offers   []*offer
	refused  map[access.Digest]int // by token: about how many more readings were not decoded
}

// serve makes a pass whenever a connection has something, until there are no connections.
func (s *Server) serve(set *poll.Set[*conn]) {
	offer, wokenAt := s.offerHarvests, -nap
	for more := false; more || set.Await(); {
		s.serving.Lock()
		s.keepTime()
		if s.adopted == 0 {
			s.set, s.wakeAt = nil, 0
			s.serving.Unlock()
			set.Close()
			return
		}
		more = s.pass(true)
		if now := clock(); !more {
			if s.round > 0 && now-wokenAt < 2*nap && len(s.harvested) > 0 {
				set.Nap(nap)
			}
			wokenAt = now
		}
		harvested := len(s.harvested) > 0
		s.serving.Unlock()
		if harvested {
			s.do(offer)
		}
	}
}

// Collect offers the station all that has arrived. Only the station's logic may call it. A station that never
// calls it is woken by every message. A station that has called it must do so before each round.
func (s *Server) Collect(now node.Now) {
	s.serving.Lock()
	s.round, s.collectedAt = s.round+1, now.Mono
	s.unread = append(s.unread, s.collected...)
	for passes, more := 0, true; more && passes < maxPasses; passes++ {
		more = s.set != nil && s.pass(passes == 0)
		s.serving.Unlock()
		s.offerHarvests(now)
		s.serving.Lock()
	}
	s.collected = slices.DeleteFunc(s.collected, func(c *conn) bool {
		if c.ended || now.Mono-c.activeAt >= idleGap || clock() < c.timedUntil {
			c.collected = false
			c.wakeAt(1)
		}
		return !c.collected
	})
	s.serving.Unlock()
}

// pass reads the connections that the last pass left and, if look is set, the connections that have become ready. It reports whether it has left any.
func (s *Server) pass(look bool) (more bool) {
	conns := s.reading[:0]
	for _, c := range s.unread {
		conns = enlist(conns, c)
	}
	if look && len(conns) < passWork/readWork {
		for _, c := range s.set.Ready() {
			conns = enlist(conns, c)
		}
	}
	done := s.readAll(conns)
	clear(s.unread)
	s.unread = append(s.unread[:0], conns[done:]...)
	for i, c := range conns {
		c.listed = false
		if i < done {
			s.review(c)
			s.noteBusy(c)
			if (c.unread || c.stalled) && !c.paused && !c.closed {
				s.unread = append(s.unread, c)
			}
		}
	}
	s.limitBuffers()
	clear(conns)
	s.reading = conns
	return len(s.unread) > 0
}

// readAll reads as many of the connections, from the first on, as fit in one pass, and returns how many.
func (s *Server) readAll(conns []*conn) (done int) {
	work := 0
	for _, c := range conns {
		work++
		if c.readSize > minReadBytes {
			work += connsPerWorker - 1
		}
	}
	first := len(s.harvested)
	for range min(runtime.GOMAXPROCS(0), (work+connsPerWorker-1)/connsPerWorker) {
		if len(s.idle) == 0 {
			s.idle = append(s.idle, &harvest{buffer: make([]byte, maxReadBytes)})
		}
		last := len(s.idle) - 1
		s.harvested, s.idle = append(s.harvested, s.idle[last]), s.idle[:last]
	}
	var next atomic.Int64
	harvests := s.harvested[first:]
	parallel.For(len(harvests), len(harvests), func(worker int) {
		h := harvests[worker]
		h.now = clock()
		for work := 0; work < passWork; {
			i := int(next.Add(1)) - 1
			if i >= len(conns) {
				return
			}
			c := conns[i]
			n := c.read(h)
			c.hadBytes = n > 0
			if c.partTimeout > 0 {
				n *= jsonCost
			}
			work += readWork + n
		}
	})
	s.harvested = slices.DeleteFunc(s.harvested, func(h *harvest) bool {
		empty := len(h.offers)+len(h.refused) == 0
		if empty {
			s.idle = append(s.idle, h)
		}
		return empty
	})
	return min(int(next.Load()), len(conns))
}

// noteBusy leaves a stream for Collect to read if it has had bytes twice since the last round. It does so only on Linux:
// elsewhere, raising the socket's low-water mark would keep the bytes from being read.
func (s *Server) noteBusy(c *conn) {
	if _, isStream := c.protocol.(*stream); !c.hadBytes || !isStream || runtime.GOOS != "linux" {
		return
	}
	if s.round > 0 && c.readInRound == s.round && !c.collected && clock() >= c.timedUntil && len(s.collected) < maxCollected && c.wakeAt(collectBytes) {
		c.collected = true
		s.collected = append(s.collected, c)
	}
	c.readInRound, c.activeAt = s.round, s.collectedAt
}

// offerHarvests gives the station all that the passes have decoded. It runs within the station's logic.
func (s *Server) offerHarvests(now node.Now) {
	s.serving.Lock()
	s.offering, s.harvested = s.harvested, s.offering[:0]
	s.serving.Unlock()
	// The process may have been paused since now was taken, and what it has just read would then seem early.
	now.Wall = time.Now().UnixMilli()
	for _, h := range s.offering {
		rest := h.readings
		for _, o := range h.offers {
			readings := rest[:o.size]
			rest = rest[o.size:]
			o.start(now, readings, o.bytes)
		}
		for token, readings := range h.refused {
			s.station.Refused(now, readings, s.samples.like(token, readings))
		}
		clear(h.offers)
		h.readings, h.offers, h.refused = h.readings[:0], h.offers[:0], nil
	}
	s.serving.Lock()
	s.idle = append(s.idle, s.offering...)
	s.serving.Unlock()
}
