package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A stream is busy, and is polled by Collect, from when it wakes the station twice within busyGap until it has been
	// silent for idleGap. Polling an empty socket costs little, but thousands would add up.
	busyGap = 300 * time.Millisecond
	idleGap = time.Second

	// collectBytes is how much may gather in a collected stream's socket before it wakes the
	// station after all. The system keeps the socket's buffer larger, so the sender is not held up.
	collectBytes = 256 << 10
)

// Collect polls the sockets of busy streams, and offers their batches to the station. Only the station's logic may
// call it. A station that never does is woken by every batch. One that has called it must do so before each round.
func (s *Server) Collect(now node.Now) {
	s.collecting = true
	s.collected = slices.DeleteFunc(s.collected, func(st *stream) bool {
		if st.drain(now) > 0 {
			st.activeAt = now.Mono
		}
		// Bytes that TLS has already taken from the socket would wake nobody.
		if st.ended || now.Mono-st.activeAt >= idleGap && !st.unread {
			st.collected = false
			st.socket.wakeAt(1)
		}
		return !st.collected
	})
}

// readSocket drains the socket whenever the system says that it is readable. All reading is
// done as part of the logic, so that this and Collect cannot put the bytes out of order.
func (st *stream) readSocket() {
	var ended, full bool
	woken := func(now node.Now) {
		if st.drain(now) > 0 {
			st.noteWake(now)
			// An end that arrived with the last bytes would not wake the handler again.
			st.drain(now)
		}
		ended, full = st.ended, st.unread
	}
	for !ended && st.awaitWindow(streamWindow) {
		st.principal.ThrottleInput(st.client, 0)
		err := st.socket.onReadable(func() (stop bool) {
			ended = true // woken overwrites this, unless the logic has stopped
			st.server.do(woken)
			return ended || full
		})
		ended = ended || err != nil
	}
	st.server.do(func(now node.Now) {
		st.ended, st.in = true, nil
		st.countBuffer(now)
	})
}

func (st *stream) noteWake(now node.Now) {
	s := st.server
	if s.collecting && now.Mono-st.activeAt < busyGap && !st.collected && st.socket.wakeAt(collectBytes) {
		st.collected = true
		s.collected = append(s.collected, st)
	}
	st.activeAt = now.Mono
}

func (st *stream) mayRead() bool {
	return !st.windowIsFull() && !st.principal.InputExhausted()
}

// drain offers what is in the socket, without waiting, and returns how many bytes that was.
func (st *stream) drain(now node.Now) (total int) {
	for st.unread = true; st.unread && !st.ended && total < maxDrainBytes && st.mayRead(); {
		n, err := st.readNow(st.freeSpace())
		// The process may have been paused since now was taken, and what it has just read would then seem early.
		now.Wall = time.Now().UnixMilli()
		total += n
		st.principal.ChargeInput(n)
		st.unread = st.filled(n)
		st.offerBatches(now)
		st.ended = st.ended || err != nil
	}
	if st.ended {
		st.socket.closeRead()
	}
	st.countBuffer(now)
	st.server.limitBuffers(now)
	return total
}

// countBuffer brings the server's sum of large buffers up to date.
func (st *stream) countBuffer(now node.Now) {
	s := st.server
	s.buffered -= st.buffered
	if cap(st.in) <= smallBufferBytes {
		st.buffered = 0
		delete(s.buffering, st)
		return
	}
	if st.buffered == 0 {
		st.batchAt = now.Mono
		s.buffering[st] = true
	}
	st.buffered = cap(st.in)
	s.buffered += st.buffered
}

// limitBuffers takes the buffers of the streams that have gone longest without completing a batch. One that needs its buffer is ended.
func (s *Server) limitBuffers(now node.Now) {
	for s.buffered > maxBufferedBytes && len(s.buffering) > 0 {
		st := slices.MinFunc(slices.Collect(maps.Keys(s.buffering)), func(a, b *stream) int { return cmp.Compare(a.batchAt, b.batchAt) })
		if len(st.in) <= minReadBytes {
			st.in = slices.Clone(st.in)
		} else {
			st.ended, st.in = true, nil
			go st.fail() // closing waits for the handler, which may be waiting for the logic
		}
		st.countBuffer(now)
	}
}
