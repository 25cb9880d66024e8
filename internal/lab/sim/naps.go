package sim

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// NapOf returns the function by which a simulated process naps, as a real one does: see mesh.Mesh.Nap.
func NapOf(env node.Env) func(until time.Duration) {
	p := env.(*process)
	return func(until time.Duration) {
		p.napUntil = p.born + until
		p.After(max(0, p.napUntil-p.now), func() {
			if len(p.unread) > 0 && p.now >= p.napUntil {
				p.call(func(node.Now) {})
			}
		})
	}
}

// sleepsThrough reports whether some messages are left for the process's next call.
func (p *process) sleepsThrough(messages [][]byte) bool {
	return p.now < p.napUntil && !p.paused && len(p.ready) == 0 && !slices.ContainsFunc(messages, func(b []byte) bool {
		m, _ := wire.Decode(b)
		return wire.IsUrgent(m)
	})
}

func (p *process) readUnread(now node.Now) {
	unread := p.unread
	p.unread = nil
	for _, receive := range unread {
		receive(now)
	}
}
