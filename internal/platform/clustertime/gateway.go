package clustertime

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
)

// stalledAfter is how long a gateway must have seen no new seal before it trusts a window's end without its wall clock.
const stalledAfter = 3 * time.Second

// The peak is the estimate before late seals moved it back (see Furthest). An offset that is within peakSlack milliseconds of the peak
// takes its place, so that the peak is fresh when a pause begins.
const peakSlack = 500

// Gateway is a gateway's estimate: the latest time that is sure to have passed.
//
// The machine's wall clock never moves it forward, because a clock that is an hour ahead would cause an hour
// of gap notices. A second is sealed only once two stations' clocks say that its grace is over, so each new
// seal sets the estimate. A seal that arrives late moves it back only as far as floor allows, unless the seals keep a steady pace.
type Gateway struct {
	known  bool
	behind bool // the estimate may be far behind, by an outage of unknown length
	offset int64

	newest   reading.Second
	sealedAt time.Duration
	pace     pace
	leap     followedLeap

	peak      int64 // the greatest offset that the estimate has lately been moved back from
	peakUntil time.Duration
}

// Known reports whether there is an estimate yet.
func (c *Gateway) Known() bool { return c.known }

// Current reports whether the estimate is near the present, and not just a time that has passed.
func (c *Gateway) Current() bool { return c.known && !c.behind }

// Newest returns the newest second that is known to be sealed.
func (c *Gateway) Newest() reading.Second { return c.newest }

// Millis returns the cluster's time, or 0 if it is not known.
func (c *Gateway) Millis(now node.Now) int64 {
	if !c.known {
		return 0
	}
	return c.offset + now.Mono.Milliseconds() - c.leap.undone(now, c.sealedAt)
}

// Furthest is like Millis, but for a while ignores that late seals have moved the estimate back, as they do after a pause.
func (c *Gateway) Furthest(now node.Now) int64 {
	if now.Mono < c.peakUntil {
		return max(c.peak, c.offset) + now.Mono.Milliseconds()
	}
	return c.Millis(now)
}

// Sealed records the newest second that a merger has seen sealed.
func (c *Gateway) Sealed(now node.Now, newest reading.Second, times schedule.Schedule) {
	if newest > c.newest {
		millis := times.SealTime(newest)
		c.pace = c.pace.next(newest, millis-now.Mono.Milliseconds())
		if !c.pace.steady() || millis >= c.Millis(now)-maxJitter {
			millis = max(millis, floor(now, c.Millis(now), now.Mono-c.sealedAt))
		}
		if c.Current() {
			c.leap.note(now, millis-now.Mono.Milliseconds()-c.offset)
		}
		c.set(now, millis)
		c.newest = newest
		c.sealedAt = now.Mono
	}
}

// WindowEnded records that a merger has answered a window. When every station is down, or their frames wait in long
// queues, the newest seal can be far in the past, and a gateway that started meanwhile has no other evidence.
// While seals still arrive, the window's end counts only as far as the wall clock agrees.
func (c *Gateway) WindowEnded(now node.Now, end reading.Second) {
	millis := end.Millis()
	if now.Mono-c.sealedAt <= stalledAfter {
		millis = min(millis, now.Wall)
	}
	if millis > c.Millis(now) && c.leap.undone(now, c.sealedAt) == 0 {
		c.set(now, millis)
	}
}

// Hint takes the cluster's time from another source than seals. It has no effect once the estimate is Current, and never moves it back.
func (c *Gateway) Hint(now node.Now, millis int64) {
	if !c.Current() {
		c.set(now, max(millis, c.Millis(now)))
	}
}

// Passed is Hint for a time that may be long past. That is enough to give up the windows before it.
func (c *Gateway) Passed(now node.Now, millis int64) {
	if !c.Current() {
		c.Hint(now, millis)
		c.behind = true
	}
}

func (c *Gateway) set(now node.Now, millis int64) {
	if c.known && (c.offset >= c.peak-peakSlack || now.Mono >= c.peakUntil) {
		c.peak, c.peakUntil = c.offset, now.Mono+offsetPeriod
	}
	c.known, c.behind = true, false
	c.offset = millis - now.Mono.Milliseconds()
}
