package merger

import (
	"time"

	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/reading"
)

// lastSecond is later than any real one, and leaves room for arithmetic in milliseconds.
const lastSecond = reading.Second(1) << 40

// A clock tells the cluster's time without the local wall clock, which may be an hour off.
//
// A frame proves that its second and the grace have passed, by two stations' clocks. The
// quickest recent frame therefore gives a lower bound on the time, which the monotonic clock
// carries forward, through any silence. Being behind is safe: it only makes for more patience.
type clock struct {
	grace int64 // milliseconds
	set   bool

	// The greatest offsets from the monotonic clock seen in this period and the one before.
	// Older ones are let go, so that a monotonic clock that runs fast cannot drift ahead.
	offset, previous int64
	periodEnd        time.Duration
}

const clockPeriod = 30 * time.Second

// sealed takes note of a live frame.
func (c *clock) sealed(now node.Now, s reading.Second) {
	offset := (s + 1).Millis() + c.grace - now.Mono.Milliseconds()
	switch {
	case !c.set:
		c.set, c.offset, c.previous, c.periodEnd = true, offset, offset, now.Mono+clockPeriod
	case now.Mono >= c.periodEnd:
		c.offset, c.previous, c.periodEnd = offset, c.offset, now.Mono+clockPeriod
	default:
		c.offset = max(c.offset, offset)
	}
}

// millis is the cluster's time in Unix milliseconds.
func (c *clock) millis(now node.Now) int64 {
	return now.Mono.Milliseconds() + max(c.offset, c.previous)
}

// untilSealed is how long it is until a second should be sealed.
func (c *clock) untilSealed(now node.Now, s reading.Second) time.Duration {
	return time.Duration((s+1).Millis()+c.grace-c.millis(now)) * time.Millisecond
}

// newest is the newest second that should have been sealed.
func (c *clock) newest(now node.Now) reading.Second { return c.newestFor(now, 0) }

// newestFor is the newest second that should have been sealed at least the given time ago.
func (c *clock) newestFor(now node.Now, ago time.Duration) reading.Second {
	return reading.SecondOf(c.millis(now)-c.grace-ago.Milliseconds()) - 1
}
