// Package clustertime estimates the cluster's time on a node whose own wall clock may be wrong.
//
// Every estimate is an offset from the node's monotonic clock, which carries it forward until there is
// new evidence. The roles have different evidence, and different errors are dangerous to them:
//
//   - A station samples the wall clocks of its peers ([Peer]) and takes their [Median].
//   - A station also asks for the time at the centre, only to tell whether that median is slow ([Centre]).
//   - It ignores a leap of its own clock until a coordinator, a merger or a peer bears it out ([Leap]).
//   - The leading coordinator takes the median of the wall clocks in the nodes' heartbeats ([Leader]).
//   - A merger derives a lower bound from the seconds that groups have sealed ([Merger]).
//   - A gateway derives a lower bound from the seals that mergers pass on ([Gateway]).
//
// Times are Unix milliseconds, and offsets are milliseconds.
//
// The package uses these words:
//
//   - An offset is a time less the node's monotonic clock, so it stays the same while both run true.
//   - The centre's time is that of most coordinators, mergers and gateways. The stations' time is the leading coordinator's estimate of the
//     stations' clocks.
//   - A leap is a jump of a wall clock ahead, by at least MinLeap. It is true if the clock was put right, or if the machine has woken from
//     a suspension. Otherwise it is false.
//   - A clock vouches for a time, or bears it out, if it agrees with that time.
package clustertime

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// tolerance is how far apart two clocks can be and still agree.
const tolerance = time.Second

// Agree reports whether two times, or two offsets, are within a second of each other.
func Agree(a, b int64) bool { return max(a-b, b-a) <= tolerance.Milliseconds() }

// Median sorts the times. Where two are in the middle, it returns the time between them that is nearest to guess.
func Median(times []int64, guess int64) int64 {
	slices.Sort(times)
	return min(max(guess, times[(len(times)-1)/2]), times[len(times)/2])
}

// A monotonic clock runs fast by at most one part in maxDrift, which is the fastest that NTP slews a clock.
const maxDrift = 2000

// floor returns how far back an estimate may be moved when new evidence shows an earlier time.
// Carried is how long the monotonic clock has carried the estimate forward.
//
// Such evidence has either waited in a queue, or the stations' clocks have been set back. The node's wall clock tells which, since it is
// likely to have been set back too. It can only keep the estimate from going back, so a wrong wall clock never puts the estimate ahead.
func floor(now node.Now, estimate int64, carried time.Duration) int64 {
	drift := carried.Milliseconds()/maxDrift + 1
	return min(estimate-drift, now.Wall)
}
