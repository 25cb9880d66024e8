package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxExcuses is how often a gateway's silence is put down to its being busy with the client's other subscriptions.
const maxExcuses = 20

// A watchdog gives up on a gateway that keeps one connection waiting.
//
// It checks twice before it gives up, so a stall of this process is not taken for the gateway's silence. And it waits longer for a gateway that is
// heard on other connections. Otherwise thousands of subscriptions would leave a busy gateway together, and swamp the next gateway.
type watchdog struct {
	heard  *atomic.Uint64 // how often the client has heard from the gateway
	giveUp func()

	mu      sync.Mutex
	timer   *time.Timer
	waiting bool
	half    time.Duration // of the limit
	looks   int
	seen    uint64 // the value of heard at the last look
}

// start allows a pause, and then silence up to a limit.
func (w *watchdog) start(pause, limit time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting, w.half, w.looks = true, limit/2, 0
	if w.timer == nil {
		w.timer = time.AfterFunc(pause+w.half, w.look)
	} else {
		w.timer.Reset(pause + w.half)
	}
}

func (w *watchdog) stop(heard bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = false
	w.timer.Stop()
	if heard {
		w.heard.Add(1)
	}
}

func (w *watchdog) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch heard := w.heard.Load(); {
	case !w.waiting:
	case w.looks > 0 && (heard == w.seen || w.looks > maxExcuses):
		w.giveUp()
	default:
		w.looks++
		w.seen = heard
		w.timer.Reset(w.half)
	}
}
