package httpapi

import (
	"sync"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A batch of answers can wake thousands of streams. If each then took the node's lock, they would pass it from one sleeping
// core to the next, and the last would wait for a third of a second. So whoever receives the batch reads for those that are waiting.

// Receive passes a message on, and hands the answers that it brought to the feeds that it woke.
func (b *backend) Receive(now node.Now, from string, m wire.Message) {
	b.receiving = true
	b.Gateway.Receive(now, from, m)
	b.receiving = false
	for _, f := range b.woken {
		f.handOff(now)
	}
	clear(b.woken)
	b.woken = b.woken[:0]
}

// A handoff says who may fill a feed.
type handoff struct {
	mu      sync.Mutex
	waiting bool // the feed's goroutine leaves it alone
	done    bool // it has been filled meanwhile
	more    bool // and woken again since
}

// onWake signals the feed's goroutine that there is something to send. While the gateway is receiving a message, it only adds the feed to
// the list of those woken. The node's lock must be held.
func (f *feed) onWake() {
	if b := f.backend; b.receiving {
		b.woken = append(b.woken, f)
	} else {
		f.signal()
	}
}

func (f *feed) signal() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *feed) handOff(now node.Now) {
	h := &f.handoff
	h.mu.Lock()
	h.more = h.done
	if h.waiting && !h.done {
		f.fill(now)
		h.done = true
	}
	h.mu.Unlock()
	f.signal()
}

// whileWaiting lets the feed be filled while wait runs. If it was, the next read returns that.
func (f *feed) whileWaiting(wait func()) (filled bool) {
	h := &f.handoff
	h.mu.Lock()
	h.waiting = true
	h.mu.Unlock()
	wait()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.more {
		f.signal()
	}
	f.prefilled, h.waiting, h.done, h.more = h.done, false, false, false
	return f.prefilled
}
