package pair

import (
	"time"

	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A station goes by its own clock unless the median is further off than this. Others' clocks are known only as well as the links' delays are.
	clockToleranceMS = 100
	// clockMemory is how long a silent peer's clock stays usable. A quartz clock drifts by milliseconds in that time.
	clockMemory = 5 * time.Minute
)

// A remoteClock is a peer's wall clock, or the stations' time as the coordinator gives it.
type remoteClock struct {
	clustertime.Peer
	heardAt time.Duration
}

func (c *remoteClock) sample(now node.Now, wall int64) {
	c.Sample(now.Mono, wall)
	c.heardAt = now.Mono
}

// clocks yields the time by each other clock that is known, and when that was last heard.
func (h *Host) clocks(now node.Now, yield func(wall int64, heardAt time.Duration)) {
	read := func(c *remoteClock) {
		if wall, ok := c.Millis(now.Mono); ok && now.Mono-c.heardAt <= clockMemory {
			yield(wall, c.heardAt)
		}
	}
	read(&h.centre)
	for _, p := range h.peers {
		read(&p.clock)
	}
}

// Clock is the cluster's time in Unix milliseconds. One wrong clock in three does not move it. A clock that has fallen silent
// while others have not only breaks a tie, because it is extrapolated by the monotonic clock, which stands still while
// this machine is suspended.
func (h *Host) Clock(now node.Now) int64 {
	var latest time.Duration
	h.clocks(now, func(_ int64, heardAt time.Duration) { latest = max(latest, heardAt) })
	heard, known := append(make([]int64, 0, 16), now.Wall), append(make([]int64, 0, 16), now.Wall)
	h.clocks(now, func(wall int64, heardAt time.Duration) {
		if known = append(known, wall); heardAt >= latest-2*clustertime.SamplePeriod {
			heard = append(heard, wall)
		}
	})
	guess := now.Wall
	if centre, ok := h.centre.Millis(now.Mono); ok && !clustertime.Agree(centre, now.Wall) {
		guess = centre // which is a median already
	}
	if median := clustertime.Median(heard, clustertime.Median(known, guess)); max(median-now.Wall, now.Wall-median) > clockToleranceMS {
		return median
	}
	return now.Wall
}

// ClocksAgree reports whether two clocks are near a time. A station that has just started has only its own.
func (h *Host) ClocksAgree(now node.Now, millis int64) bool {
	agreed := 0
	count := func(wall int64, _ time.Duration) {
		if clustertime.Agree(wall, millis) {
			agreed++
		}
	}
	count(now.Wall, now.Mono)
	h.clocks(now, count)
	return agreed >= 2
}
