package signin

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Limiter bounds how many sign-in codes are passed on to the provider, which alone can tell a false code. It is safe for concurrent use.
//
// One address may use all of the shared allowance, since a whole office may be behind that address. A flood can empty the shared
// allowance, so there is also a reserve, of which each address gets only a little. A flood can empty the reserve too. But a code
// that comes with a voucher draws on neither: it uses its account's own allowance, which no stranger can use.
type Limiter struct {
	shared, reserve *rate.Limiter

	mu       sync.Mutex
	parts    map[netip.Prefix]*rate.Limiter // for addresses that drew on the reserve lately; the reserve's rate bounds their number
	accounts map[string]*rate.Limiter       // for accounts that were vouched for lately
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
