package control

import (
	"context"
	"net/http"
	"time"
)

// ErrStale refuses a write to something that has changed since the revision that the write was meant for.
var ErrStale = &Failure{http.StatusPreconditionFailed, "what this request is about has changed since it was made"}

type meantForKey struct{}

type meantFor struct {
	revision       int64
	renewableUntil time.Time
}

// MeantFor makes calls fail with ErrStale rather than write over a change that came after a revision.
// A user may have given up on a request long before a gateway can tell, and gone on at another.
func MeantFor(ctx context.Context, revision int64) context.Context {
	return context.WithValue(ctx, meantForKey{}, meantFor{revision: revision})
}

// MeantForNow is MeantFor, for a request that has just arrived and names no revision. The view may trail the user's
// last change, so a revision that the leader gives within a second is taken in its place.
func (c *Client) MeantForNow(ctx context.Context) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	return context.WithValue(ctx, meantForKey{}, meantFor{max(c.origin.Seen, 1), time.Now().Add(time.Second)})
}
