package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// etcd elects a leader by its own port, which can work while the one for nodes is cut off. So a leader that hears from no station,
// merger or gateway hands over to a peer. The nodes may all be down instead, so it waits twice as long each time.

const (
	minUnreached = 10 * time.Second
	maxDoublings = 8
)

// A reach notes whether nodes get through to this coordinator. It is safe for concurrent use.
type reach struct {
	mu        sync.Mutex
	silent    time.Duration // how long it has led since it last heard a node, or handed over
	handOvers int           // since it last heard a node
}

// observe is shown every message that the coordinator receives.
func (r *reach) observe(m wire.Message) {
	if h, ok := m.(*wire.Heartbeat); ok && (h.Node == nil || h.Node.Role != view.Coordinator) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.silent, r.handOvers = 0, 0
	}
}

// pass notes that the coordinator has led for some more time, and reports whether it should hand over.
func (r *reach) pass(d time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.silent += d; r.silent < minUnreached<<r.handOvers {
		return false
	}
	r.silent, r.handOvers = 0, min(r.handOvers+1, maxDoublings)
	return true
}

// watch runs until a term ends. It counts ticks, so a leader that was paused does not take that for silence.
func (r *reach) watch(ctx context.Context, term *etcd.Term, backend etcd.Backend, log *slog.Logger) {
	ticks := time.NewTicker(time.Second)
	defer ticks.Stop()
	for {
		select {
		case <-ticks.C:
			if r.pass(time.Second) && backend.HandOver(ctx) {
				log.Warn("no node has reached this coordinator, so it lets another lead")
				term.Resign()
			}
		case <-term.Done():
			return
		}
	}
}
