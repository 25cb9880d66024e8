package httpapi

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/platform/access"
)

// smallRequest is the bytes that a request may hold without reserving them, so that large ones cannot lock the others out.
const smallRequest = 64 << 10

// rootWait is how long a request of the root's waits for memory before it is refused.
const rootWait = 10 * time.Second

// requestMemory is the memory budget for requests (except the root token's streams), for one-off queries' answers, and for remaking
// old bins. Together they may use half as much as the gateway's queries, and one token may use half of the budget. The root token
// has its share even if other tokens have taken everything, so that they cannot keep the operator out.
type requestMemory struct {
	queries  *int   // the bytes that queries may take; 0 for no limit
	makeRoom func() // if set, lets go of what is only kept, after a refusal. It must not wait for the release.

	mu      sync.Mutex
	used    int
	byToken map[*access.Principal]int
	// One of the root token's requests may grow beyond its share, or the requests that have begun could all wait for each other.
	overdrawn    *reservation
	writingSince map[*rootReply]time.Time

	// decoding is held while a large body is decoded, since a malformed one takes a hundred times its size.
	decoding sync.Mutex
}

// A reservation is the memory that one request holds, until its reply has been written.
type reservation struct {
	pool      *requestMemory
	principal *access.Principal
	needed    int
	bytes     int // the part of needed that the pool counts
	waited    time.Duration
	holders   atomic.Int32 // see holdUntil
}

type reservationKey struct{}

// share is the bytes that one token may have, or 0 for no limit.
func (m *requestMemory) share() int { return *m.queries / 4 }

// reserve adds to the memory of a request, or refuses it. The root's waits first, so this must not be called on the node's loop.
func reserve(ctx context.Context, bytes int) error {
	r, counted := ctx.Value(reservationKey{}).(*reservation)
	if !counted {
		return nil
	}
	for {
		if err := r.add(bytes); err == nil || !r.ofRoot() || ctx.Err() != nil || r.waited >= rootWait {
			return err
		}
		const pause = 20 * time.Millisecond
		time.Sleep(pause)
		r.waited += pause
	}
}

// reserveStream is like reserve, for a request that may never end. The root token's streams are not counted: it may have any number, and
// they must not use up the memory of its other requests.
func reserveStream(ctx context.Context, bytes int) error {
	if r, counted := ctx.Value(reservationKey{}).(*reservation); counted && !r.ofRoot() {
		return r.add(bytes)
	}
	return nil
}

// neverFits reports whether the bytes are too many for the caller even if it were alone. The root token may use as much as all queries together.
func neverFits(ctx context.Context, bytes int) bool {
	r, counted := ctx.Value(reservationKey{}).(*reservation)
	return counted && r.pool.share() > 0 && bytes > r.pool.share() && (!r.ofRoot() || bytes > *r.pool.queries)
}

// A workMeter reserves the memory of a request's work on a map as it grows. It ends the work if the request ends or can never fit.
type workMeter struct {
	ctx      context.Context
	tooLarge func(megabytes int) error
	bytes    int   // so far
	err      error // why it ended the work
}

// take is a roads.Meter.
func (m *workMeter) take(bytes int) error {
	m.bytes += bytes
	switch {
	case m.ctx.Err() != nil:
		m.err = m.ctx.Err()
	case neverFits(m.ctx, m.bytes):
		m.err = m.tooLarge(m.bytes >> 20)
	default:
		m.err = reserve(m.ctx, bytes)
	}
	return m.err
}

// meterFor returns the meter for some work, which its refusal names.
func meterFor(ctx context.Context, field, work string) *workMeter {
	return &workMeter{ctx: ctx, tooLarge: func(megabytes int) error {
		return invalid(field, "%s would take over %d MB, which is more than this gateway has for one request", work, megabytes)
	}}
}

func (r *reservation) ofRoot() bool { return r.principal.Token.Name == api.RootName }

func (r *reservation) add(more int) error {
	pool, share := r.pool, r.pool.share()
	bytes := min(r.needed+more, share) - r.bytes // a request that is alone always fits
	if r.needed+more <= smallRequest || bytes <= 0 {
		r.needed += more
		return nil
	}
	pool.mu.Lock()
	defer pool.mu.Unlock()
	switch {
	case pool.byToken[r.principal]+bytes <= share && (pool.used+bytes <= 2*share || r.ofRoot()):
	case r.mayOverdraw():
		pool.overdrawn = r
	default:
		pool.cutStalledReplies()
		if pool.makeRoom != nil {
			pool.makeRoom()
		}
		busy := huma.Error429TooManyRequests("this gateway has no memory for another large request now; ask again shortly, or for less at a time")
		return huma.ErrorWithHeaders(busy, http.Header{"Retry-After": {"1"}})
	}
	pool.used += bytes
	pool.byToken[r.principal] += bytes
	r.needed, r.bytes = r.needed+more, r.bytes+bytes
	return nil
}

// mayOverdraw reports whether a request may take the pool beyond its share. Only one request at a time may, and only one of the root token
// that already holds memory or has waited long. Otherwise a request that needs the whole share would be refused for as long as any job
// holds a little. The pool's lock must be held.
func (r *reservation) mayOverdraw() bool {
	pool := r.pool
	starved := r.waited >= rootWait*3/4 && pool.byToken[r.principal] < pool.share()
	return r.ofRoot() && (r.bytes > 0 || starved) && (pool.overdrawn == nil || pool.overdrawn == r)
}

func (r *reservation) release() {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	r.pool.used -= r.bytes
	r.pool.byToken[r.principal] -= r.bytes
	if r.pool.byToken[r.principal] == 0 {
		delete(r.pool.byToken, r.principal)
	}
	r.needed, r.bytes = 0, 0
	if r.pool.overdrawn == r {
		r.pool.overdrawn = nil
	}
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
