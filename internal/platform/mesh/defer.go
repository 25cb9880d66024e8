package mesh

import "github.com/gridline/gridline/internal/platform/rawconn"

// deferredBytes is how much may gather in a deferred connection's socket before it is read after all.
const deferredBytes = 32 << 10

// Defer leaves the messages of the chosen peers in their sockets, where they wake nobody, until a later call does not
// choose them. A broken connection is still noticed at once. It does nothing on systems that do not allow this.
func (m *Mesh) Defer(chosen func(peer string) bool) (released bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, p := range m.peers {
		released = p.setDeferred(chosen(name)) || released
	}
	return released
}

func (p *peer) setDeferred(deferred bool) (released bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		switch {
		case deferred && !c.deferred && c.active.Load():
			c.deferred = rawconn.WakeAt(c.socket, deferredBytes)
		case !deferred && c.deferred:
			c.deferred = false
			released = true
			rawconn.WakeAt(c.socket, 1)
		}
	}
	return released
}
