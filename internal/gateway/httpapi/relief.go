package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// watchRelief finds out whether this gateway is cut off from the mergers while another is not. Its gaps then say
// nothing of the data, and alerts are left to that other. If the coordinators cannot tell, it goes on raising them.
func (h *alertHandlers) watchRelief() {
	for {
		select {
		case <-time.After(time.Second):
			h.cuts.poll()
			h.relieved.Store(h.backend.Isolated() && h.cuts.anotherIsInTouch(h.ctx))
		case <-h.ctx.Done():
			return
		}
	}
}

// cutLingers is how long after a cut its gaps may still be on their way to the rules.
const cutLingers = 5 * time.Second

// cuts knows when this gateway was cut off from the mergers, and whether another was in touch meanwhile.
type cuts struct {
	backend *backend
	gateway string // this one's name

	wasInTouch  atomic.Bool
	mu          sync.Mutex
	from, until time.Time

	asking  sync.Mutex // thousands of rules share one request
	askedAt time.Time
	covered time.Time
	failure error
}

func newCuts(b *backend, gateway string) *cuts {
	return &cuts{backend: b, gateway: gateway, from: time.Now()}
}

// poll must be called every second, or a cut may go unnoticed.
func (c *cuts) poll() {
	if c.LastCut(); !c.wasInTouch.Load() {
		c.backend.host.Do(func(now node.Now) { c.wasInTouch.Store(len(c.backend.State(now).Mergers) > 0 && !c.backend.Isolated()) })
	}
}

// LastCut is as in alert.Keeper. A gateway is cut off from its start until it is first in touch.
func (c *cuts) LastCut() (from, until time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); c.backend.Isolated() {
		if now.After(c.until) && c.wasInTouch.Load() {
			c.from = now
		}
		c.until = now.Add(cutLingers)
	}
	return c.from, c.until
}

func (c *cuts) anotherIsInTouch(ctx context.Context) bool {
	since, err := c.coveredSince(ctx)
	return err == nil && !since.IsZero()
}

// coveredSince returns the earliest time since which another gateway has been in touch without a break, or zero if none is.
func (c *cuts) coveredSince(ctx context.Context) (time.Time, error) {
	called := time.Now()
	c.asking.Lock()
	defer c.asking.Unlock()
	if c.askedAt.After(called) || c.failure == nil && called.Sub(c.askedAt) < time.Second/2 {
		return c.covered, c.failure
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), receiptTimeout)
	defer cancel()
	c.askedAt, c.covered = time.Now(), time.Time{}
	status, err := c.backend.control.Status(ctx)
	if c.failure = err; err != nil {
		return c.covered, err
	}
	for _, n := range status.Nodes {
		since := time.Now().Add(-time.Duration(n.InTouchMS) * time.Millisecond)
		if n.InTouch && n.Name != c.gateway && (c.covered.IsZero() || since.Before(c.covered)) {
			c.covered = since
		}
	}
	return c.covered, nil
}
