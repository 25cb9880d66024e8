package clustertime

import "time"

// SamplePeriod is how often a Peer drops old samples. A sample counts for one to two periods.
const SamplePeriod = 2 * time.Second

// A Peer estimates another node's wall clock from the times in its messages. Each sample
// is behind by the time that its message took to arrive, so the best is the one furthest ahead.
type Peer struct {
	known          bool
	periodStart    time.Duration
	best, previous time.Duration // the peer's wall clock minus the monotonic clock: in this period, and in the one before
}

// Sample records that a message with the peer's wall clock arrived at a monotonic time.
func (c *Peer) Sample(mono time.Duration, wall int64) {
	offset := time.Duration(wall)*time.Millisecond - mono
	switch {
	case !c.known || offset < max(c.best, c.previous)-tolerance: // the peer's clock was set back
		*c = Peer{true, mono, offset, offset}
	case mono-c.periodStart > SamplePeriod:
		*c = Peer{true, mono, offset, c.best}
	default:
		c.best = max(c.best, offset)
	}
}

// Millis returns the peer's wall clock at a monotonic time, and false before the first sample.
func (c *Peer) Millis(mono time.Duration) (wall int64, ok bool) {
	return (max(c.best, c.previous) + mono).Milliseconds(), c.known
}
