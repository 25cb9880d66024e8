package signin

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Limiter bounds the codes that are shown to the provider, which alone can tell a false one. It is safe for concurrent use.
//
// One address may use all of the shared allowance, since it may be a whole office's. A flood can empty that, so there is
// also a reserve, of which each address gets only a little. A flood can empty that too. But a code that comes with a voucher
// draws on neither: it has an allowance of its account's, which no stranger can use.
type Limiter struct {
	shared, reserve *rate.Limiter

	mu       sync.Mutex
	parts    map[netip.Prefix]*rate.Limiter // of those that drew on the reserve lately, whose rate therefore bounds their number
	accounts map[string]*rate.Limiter       // of those that were vouched for lately
}

// NewLimiter returns a Limiter with its full allowances.
func NewLimiter() *Limiter {
	const perSecond, atOnce = 20, 200
	return &Limiter{shared: rate.NewLimiter(perSecond, atOnce), reserve: rate.NewLimiter(perSecond, atOnce), parts: map[netip.Prefix]*rate.Limiter{}, accounts: map[string]*rate.Limiter{}}
}

// Allow reports whether a request from a host and port may take a step now.
func (l *Limiter) Allow(address string) bool {
	if l.shared.Allow() {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reserve.Tokens() < 1 {
		return false
	}
	return allowPart(l.parts, sourceOf(address)) && l.reserve.Allow()
}

// AllowVouched is Allow for an account at the provider.
func (l *Limiter) AllowVouched(account string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return allowPart(l.accounts, account)
}

func allowPart[K comparable](parts map[K]*rate.Limiter, key K) bool {
	const interval, atOnce = 5 * time.Second, 10
	if parts[key] == nil {
		maps.DeleteFunc(parts, func(_ K, part *rate.Limiter) bool { return part.Tokens() >= atOnce })
		parts[key] = rate.NewLimiter(rate.Every(interval), atOnce)
	}
	return parts[key].Allow()
}

// sourceOf is an IPv4 address, or the /64 within which an IPv6 host can choose its own.
func sourceOf(address string) netip.Prefix {
	from, _ := netip.ParseAddrPort(address) // all that are invalid count as one
	ip := from.Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64))
	return source
}
