package signin

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Limiter bounds the steps of signing in, each of which makes requests to the provider. It is safe for concurrent use.
//
// One address may use all of the shared allowance, since it may be a whole office's. A flood can empty that, so there is
// also a reserve, of which each address gets only a little.
type Limiter struct {
	shared, reserve *rate.Limiter

	mu    sync.Mutex
	parts map[netip.Prefix]*rate.Limiter // of those that drew on the reserve lately, whose rate therefore bounds their number
}

// NewLimiter returns a Limiter with its full allowances.
func NewLimiter() *Limiter {
	const perSecond, atOnce = 20, 200
	return &Limiter{shared: rate.NewLimiter(perSecond, atOnce), reserve: rate.NewLimiter(perSecond, atOnce), parts: map[netip.Prefix]*rate.Limiter{}}
}

// Allow reports whether a request from a host and port may take a step now.
func (l *Limiter) Allow(address string) bool {
	const partInterval, partAtOnce = 5 * time.Second, 10
	if l.shared.Allow() {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reserve.Tokens() < 1 {
		return false
	}
	source := sourceOf(address)
	if l.parts[source] == nil {
		maps.DeleteFunc(l.parts, func(_ netip.Prefix, part *rate.Limiter) bool { return part.Tokens() >= partAtOnce })
		l.parts[source] = rate.NewLimiter(rate.Every(partInterval), partAtOnce)
	}
	return l.parts[source].Allow() && l.reserve.Allow()
}

// sourceOf is an IPv4 address, or the /64 within which an IPv6 host can choose its own.
func sourceOf(address string) netip.Prefix {
	from, _ := netip.ParseAddrPort(address) // all that are invalid count as one
	ip := from.Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64))
	return source
}
