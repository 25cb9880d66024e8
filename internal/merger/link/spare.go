package link

import (
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Fetches are limited for this long after frames last waited, or after the limit last held one back.
	limitedFor = 5 * time.Second
	// The rate is halved when answers are delayed by more than this.
	toleratedDelay = 400 * time.Millisecond
	// Fetches always get this part of what live frames take, and minRate bytes a second, or a new query could wait for ever.
	minShare = 0.025
	minRate  = 256
	burst    = 100 * time.Millisecond
)

// spare is a token bucket for fetches, whose rate follows what the live frames leave of the link.
type spare struct {
	limitedUntil time.Duration
	rate         float64       // bytes a second
	spentUntil   time.Duration // until when the bytes fetched so far use up the rate
	heldBack     bool          // a fetch has waited for the bucket in this second
}

// Limited reports whether the link is narrow enough that fetches must give way to live frames.
func (l *Link) Limited(now node.Now) bool {
	return l.narrow() || l.doubted || l.shedder.count > 0 || l.width != wire.WideLink && now.Mono < l.limitedUntil
}

func (l *Link) limit(now node.Now) { l.limitedUntil = now.Mono + limitedFor }

// HasSpare reports whether a fetch may be sent now.
func (l *Link) HasSpare(now node.Now) bool {
	has := !l.Limited(now) || l.spentUntil <= now.Mono && l.shedder.delay < overloadDelay
	l.heldBack = l.heldBack || !has
	return has
}

// ReplyBytes is the most that one fetch should ask of a limited link, since live frames wait behind its reply.
func (l *Link) ReplyBytes() int { return int(l.rate / 4) }

// Spend charges fetched bytes to the rate. A negative number gives back what was charged in advance.
func (l *Link) Spend(now node.Now, bytes int) {
	if l.Limited(now) {
		const mostDebt = 4 * time.Second
		takes := time.Duration(float64(bytes) / max(l.rate, minRate) * float64(time.Second))
		l.spentUntil = min(max(l.spentUntil, now.Mono-burst)+takes, now.Mono+mostDebt)
	}
}

// adaptRate is called once a second.
func (l *Link) adaptRate(now node.Now, last second) {
	switch {
	case !l.Limited(now):
		l.rate = max(l.rate/2, last.bytes/4)
	case millis(last.SealedMS) > toleratedDelay || last.silent && l.doubted:
		l.rate /= 2
	case !l.heldBack || last.silent:
	case l.delay <= limits.CalmDelay:
		l.rate *= 2
	default:
		l.rate *= 1.3
	}
	if l.heldBack {
		l.limit(now)
	}
	if l.narrow() {
		l.rate = min(l.rate, float64(l.width)/4) // the other merger fetches too
	}
	l.rate = max(l.rate, minShare*last.bytes, minRate)
	l.heldBack = false
}
