package access

import (
	"net/http"
	"sync"
)

const (
	// connectionBytes is about the most that a connection holds outside any other limit: its buffers, its stack, a header and a small body.
	connectionBytes = 128 << 10
	// A token may always have fewConnections, so that others cannot lock it out.
	fewConnections = 8
)

// A connectionPool limits the connections of all tokens but the root together. It is safe for concurrent use.
type connectionPool struct {
	mu      sync.Mutex
	most    int // 0 for no limit
	total   int
	byToken map[*Principal]int
}

// LimitConnections keeps the tokens' connections to as many as fit in so many bytes.
func (k *Keyring) LimitConnections(memory int) {
	k.connections.mu.Lock()
	defer k.connections.mu.Unlock()
	k.connections.most = memory / connectionBytes
}

func (c *connectionPool) take(p *Principal) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.most > 0 && c.total >= c.most && c.byToken[p] >= fewConnections {
		return refuse(http.StatusTooManyRequests, "this node has memory for only %d connections of all tokens together", c.most)
	}
	c.total++
	c.byToken[p]++
	return nil
}

func (c *connectionPool) give(p *Principal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total--
	if c.byToken[p]--; c.byToken[p] == 0 {
		delete(c.byToken, p)
	}
}
