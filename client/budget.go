package client

import (
	"math"
	"time"
)

// afford pays for resending some readings, and reports whether it could. If the budget is short and free is set, it tries the free
// allowance.
func (r *route) afford(now time.Time, readings int, free bool) bool {
	return r.options.NoRetryBudget || r.budget.spend(now, readings) || free && r.spendFree(now, readings)
}

// spendFree draws on the free allowance of freeRate readings a second, and reports whether it could. The routes that use the allowance
// share it, since otherwise a sender's useless resends would grow with the number of writers that it knows. But one draw never costs a
// route more than longestPause.
func (r *route) spendFree(now time.Time, readings int) bool {
	b := &r.budget
	if b.freeAt.Sub(now) >= time.Second {
		return false
	}
	sharers := time.Duration(1)
	for other := range r.allRoutes {
		if other != r && other.budget.freeAt.After(now) {
			sharers++
		}
	}
	if b.freeAt.Before(now) {
		b.freeAt = now
	}
	b.freeAt = b.freeAt.Add(min(sharers*min(time.Duration(readings)*time.Second/freeRate, time.Second), longestPause))
	return true
}

// A retryBudget is how many readings may be resent. Each reading that gets a final status adds retryRatio. A resend that
// brings a final status is refunded, so only resends in vain are limited, to about that ratio of the traffic.
type retryBudget struct {
	readings float64
	at       time.Time
	freeAt   time.Time // when the free allowance will have paid for what was sent on it
}

const (
	retryRatio = 0.1
	// What is not spent fades over about this long.
	budgetSpan = 10 * time.Second
	// So that a sender with no successes goes on trying, freeRate readings a second, or one larger batch, cost nothing.
	freeRate = 2000
)

func (b *retryBudget) fade(now time.Time) {
	b.readings *= math.Exp(-float64(now.Sub(b.at)) / float64(budgetSpan))
	b.at = now
}

func (b *retryBudget) earn(now time.Time, readings int, refund bool) {
	b.fade(now)
	b.readings += retryRatio * float64(readings)
	if refund {
		b.readings += float64(readings)
	}
}

func (b *retryBudget) spend(now time.Time, readings int) bool {
	b.fade(now)
	if b.readings < float64(readings) {
		return false
	}
	b.readings -= float64(readings)
	return true
}
