package admission

import (
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// A Bucket is a token bucket that one goroutine refills and any may take from. Its zero value has no limit.
type Bucket struct {
	limited    atomic.Bool
	tokens     atomic.Int64
	refilledAt time.Duration
}

// Refill adds tokens at a rate a second, up to one second's worth. A rate of 0 lifts the limit.
func (b *Bucket) Refill(now node.Now, rate float64) {
	if b.limited.Store(rate > 0); rate == 0 {
		b.tokens.Store(0)
	}
	b.tokens.Add(min(int64(rate*(now.Mono-b.refilledAt).Seconds()), int64(rate)-b.tokens.Load()))
	b.refilledAt = now.Mono
}

// Take may leave a debt, so that a request of any size has its turn.
func (b *Bucket) Take(tokens int) bool {
	if !b.limited.Load() {
		return true
	}
	for {
		if left := b.tokens.Load(); left <= 0 || b.tokens.CompareAndSwap(left, left-int64(tokens)) {
			return left > 0
		}
	}
}
