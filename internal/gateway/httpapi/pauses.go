package httpapi

import "time"

const (
	// A stream of more queries never pauses. Its answers cost more than its keep-alives.
	maxPaced = 100
	maxPause = 5 * time.Second
	// A stream's answers are expected up to maxLag after they are due. One late answer adds only lagStep to that expectation.
	maxLag, lagStep = 500 * time.Millisecond, 50 * time.Millisecond
)

// A pacer says for how long a stream may stay silent. Its subscriber needs to know that the gateway lives only
// while it waits for an answer, and keep-alives at any other time would cost twenty times what the answers do.
type pacer struct {
	due time.Time // of the next window
	lag time.Duration
}

// observe notes the outcome of a read.
func (p *pacer) observe(now time.Time, answered bool, untilDue time.Duration) {
	if answered {
		p.lag = max(0, min(now.Sub(p.due), p.lag+lagStep, maxLag))
	}
	p.due = now.Add(untilDue)
}

func (p *pacer) pause(now time.Time) time.Duration {
	until := p.due.Add(p.lag).Sub(now)
	if until >= 0 {
		return min(until, maxPause)
	}
	// The window may wait for a station, but another query's may be due each second.
	overdue := -until % time.Second
	return min(2*overdue, time.Second-overdue)
}
