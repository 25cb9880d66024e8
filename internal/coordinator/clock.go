package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A clock is the cluster's time: the median of the living nodes' wall clocks, the leader's among them.
type clock struct {
	offset  int64 // to the leader's monotonic clock, in milliseconds
	vouched bool
	tried   time.Duration
	own     int64         // the leader's wall clock less its monotonic one
	since   time.Duration // reports that were read before then may have waited through a pause
}

// backlogTime is how long a leader takes to read the reports that have waited for it.
const backlogTime = 250 * time.Millisecond

// watch notices that the leader has not been running. If its two clocks have moved apart, it may have been
// suspended with the monotonic one, and what it knew of the time is void.
func (c *clock) watch(now node.Now, paused bool) {
	own := now.Wall - now.Mono.Milliseconds()
	jumped := c.own != 0 && max(own-c.own, c.own-own) > 1000
	if c.own, c.vouched = own, c.vouched && !jumped; paused || jumped {
		c.since = now.Mono + backlogTime
	}
}

// set takes the median. It is vouched for once most of at least three clocks are within a second of it.
func (c *clock) set(now node.Now, r *roster) {
	offsets := make([]int64, 0, len(r.order))
	for _, m := range r.order {
		if m.alive(now) && m.heard >= c.since {
			offsets = append(offsets, m.offset)
		}
	}
	if len(offsets) == 0 {
		return
	}
	slices.Sort(offsets)
	median, agreed := offsets[len(offsets)/2], 0
	for _, offset := range offsets {
		if median-1000 <= offset && offset <= median+1000 {
			agreed++
		}
	}
	// A time that was vouched for runs on by the monotonic clock, rather than follow the last few nodes that are heard.
	if sound := len(offsets) >= 3 && 2*agreed > len(offsets); sound || !c.vouched {
		c.offset, c.vouched = median, sound
	}
}

// known reports whether the time can be used. A new leader waits for other nodes' clocks, but not for ever.
func (c *clock) known(now node.Now, r *roster, began time.Duration) bool {
	if !c.vouched && now.Mono >= c.tried+20*time.Millisecond {
		c.tried = now.Mono
		c.set(now, r)
	}
	return c.vouched || now.Mono-max(began, c.since) > 2*silenceLimit
}

func (c *clock) millis(now node.Now) int64 { return now.Mono.Milliseconds() + c.offset }

func (c *clock) second(now node.Now) reading.Second { return reading.SecondOf(c.millis(now)) }
