package httpapi

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/internal/platform/access"
)

// smallRequest is the bytes that a request may hold without reserving them, so that large ones cannot lock the others out.
const smallRequest = 64 << 10

// requestMemory is the budget of the requests of all tokens but the root, of all questions' answers, and of making old bins.
// Together they may have half as much as the gateway's queries, and one token half of that.
type requestMemory struct {
	queries  *int   // the bytes that queries may take; 0 for no limit
	makeRoom func() // if set, lets go of what is only kept, after a refusal. It must not wait for the release.

	mu      sync.Mutex
	used    int
	byToken map[*access.Principal]int

	// decoding is held while a large body is decoded, since a malformed one takes a hundred times its size.
	decoding sync.Mutex
}

// A reservation is the memory that one request holds, until its reply has been written.
type reservation struct {
	pool      *requestMemory
	principal *access.Principal
	bytes     int
	holders   atomic.Int32 // see holdUntil
}

type reservationKey struct{}

// reserve adds to the memory of a request, or refuses it.
func reserve(ctx context.Context, bytes int) error {
	if r, limited := ctx.Value(reservationKey{}).(*reservation); limited {
		return r.add(bytes)
	}
	return nil
}

func (r *reservation) add(bytes int) error {
	if bytes <= smallRequest || *r.pool.queries == 0 {
		return nil
	}
	pool, all := r.pool, *r.pool.queries/2
	bytes = min(bytes, all/2-r.bytes) // a request that is alone always fits
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.used+bytes > all || pool.byToken[r.principal]+bytes > all/2 {
		if pool.makeRoom != nil {
			pool.makeRoom()
		}
		busy := huma.Error429TooManyRequests("this gateway has no memory for another large request now; ask again shortly, or for less at a time")
		return huma.ErrorWithHeaders(busy, http.Header{"Retry-After": {"1"}})
	}
	pool.used += bytes
	pool.byToken[r.principal] += bytes
	r.bytes += bytes
	return nil
}

func (r *reservation) release() {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	r.pool.used -= r.bytes
	if r.pool.byToken[r.principal] -= r.bytes; r.pool.byToken[r.principal] == 0 {
		delete(r.pool.byToken, r.principal)
	}
	r.bytes = 0
}

// holdUntil releases the reservation once all the contexts that it has been given have ended.
func (r *reservation) holdUntil(ctx context.Context) {
	r.holders.Add(1)
	context.AfterFunc(ctx, func() {
		if r.holders.Add(-1) == 0 {
			r.release()
		}
	})
}

// inBackground gives a quarter of the budget to work that has no caller to refuse. It does not wait, or slow readers could hold it up for ever.
func (m *requestMemory) inBackground(work func(bytes int)) {
	use := func(bytes int) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.used += bytes
	}
	bytes := *m.queries / 2 / 4
	use(bytes)
	defer use(-bytes)
	work(bytes)
}
