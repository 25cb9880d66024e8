package node

import "time"

// mostDrift is how far a monotonic clock can be fast: one part in so many, which is as hard as NTP slews.
const mostDrift = 2000

// Uphold returns how much still stands of an estimate of the cluster's time, in Unix milliseconds,
// that the monotonic clock has carried forward for a while, when fresh evidence shows an earlier time.
//
// Such evidence has either waited in a queue, or the stations' clocks have been set back. The wall clock
// tells which. It can only keep the estimate from going back, so a wrong one never puts the estimate ahead.
func (n Now) Uphold(estimate int64, carried time.Duration) int64 {
	drift := carried.Milliseconds()/mostDrift + 1
	return min(estimate-drift, n.Wall)
}
