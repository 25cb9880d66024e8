package ingest

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A stream is collected from when it wakes the station twice within busyGap until it has
	// been silent for idleGap. Looking into an empty socket costs little, but thousands would add up.
	busyGap = 300 * time.Millisecond
	idleGap = time.Second

	// collectBytes is how much may gather in a collected stream's socket before it wakes the
	// station after all. The system keeps the socket's buffer larger, so the sender is not held up.
	collectBytes = 256 << 10
)

// Collect offers the batches that wait in the sockets of busy streams. It is a method of the
// logic, and calls the station's Offer. A station need not call it at all, and is then woken
// by every batch. Once it has, it must do so before each round.
func (s *Server) Collect(now node.Now) {
	s.collecting = true
	s.collected = slices.DeleteFunc(s.collected, func(st *stream) bool {
		if st.drain(now) > 0 {
			st.heardAt = now.Mono
		}
		// Bytes that TLS has already taken from the socket would wake nobody.
		if st.ended || now.Mono-st.heardAt >= idleGap && !st.unread {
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
		st.pass.ThrottleInput(0)
		st.server.rest()
		err := st.socket.onReadable(func() (stop bool) {
			ended = true // unless the logic is still there to say otherwise
			st.server.do(woken)
			return ended || full
		})
		ended = ended || err != nil
	}
	st.server.do(func(node.Now) { st.ended = true })
}

func (st *stream) noteWake(now node.Now) {
	s := st.server
	if s.collecting && now.Mono-st.heardAt < busyGap && !st.collected && st.socket.wakeAt(collectBytes) {
		st.collected = true
		s.collected = append(s.collected, st)
	}
	st.heardAt = now.Mono
}

func (st *stream) mayRead() bool {
	return !st.windowIsFull() && !st.pass.InputExhausted() && st.server.restLeft() <= 0
}

// drain offers what is in the socket, without waiting, and returns how many bytes that was.
func (st *stream) drain(now node.Now) (total int) {
	for st.unread = true; st.unread && !st.ended && total < mostReadBytes && st.mayRead(); {
		n, err := st.readNow(st.room())
		total += n
		st.pass.ChargeInput(n)
		st.unread = st.filled(n)
		st.offerBatches(now)
		st.ended = st.ended || err != nil
	}
	if st.ended {
		st.socket.closeRead()
	}
	return total
}
