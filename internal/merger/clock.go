package merger

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// lastSecond is later than any real one, and leaves room for arithmetic in milliseconds.
const lastSecond = reading.Second(1) << 40

// A clock tells the cluster's time without trusting the local wall clock, which may be an hour off.
//
// A frame proves that its second and the grace have passed, by two stations' clocks. The
// quickest recent frame therefore gives a lower bound on the time, which the monotonic clock
// carries forward, through any silence. Being behind is safe, but makes for more patience,
// so frames that wait in a queue must not drag the clock back with them (see [node.Now.Uphold]).
//
// Being ahead is not safe, for a window that has been given up cannot be answered again. One group with two
// wrong clocks must not do that to every query, so the clock leaps only when most groups have.
type clock struct {
	grace int64 // milliseconds
	set   bool

	// The greatest offsets from the monotonic clock seen in this period and the one before.
	// Older ones are let go, so that a monotonic clock that runs fast cannot drift ahead.
	offset, previous int64
	periodEnd        time.Duration

	seals              map[city.StationID]seal // each group's latest
	listening, heardAt time.Duration           // the first and the last of them since a silence
}

// A seal is the offset that a frame proves, and when it came.
type seal struct {
	offset int64
	at     time.Duration
}

const (
	clockPeriod = 30 * time.Second
	// leap is how many milliseconds one group can put the clock forward at a time.
	leap = 2000
	// Every group that is well delivers within this time.
	everyGroupWithin = 1200 * time.Millisecond
)

// sealed takes note of a live frame from one of a number of groups, and reports whether it is believed.
func (c *clock) sealed(now node.Now, group city.StationID, s reading.Second, groups int) bool {
	offset := (s + 1).Millis() + c.grace - now.Mono.Milliseconds()
	if c.seals == nil || now.Mono-c.heardAt > everyGroupWithin {
		c.seals, c.listening = map[city.StationID]seal{}, now.Mono
	}
	c.seals[group], c.heardAt = seal{offset, now.Mono}, now.Mono
	switch {
	case (!c.set || offset > max(c.offset, c.previous)+leap) && !c.borneOut(now, offset, groups):
		return false
	case !c.set:
		c.set, c.offset, c.previous, c.periodEnd = true, offset, offset, now.Mono+clockPeriod
	case now.Mono >= c.periodEnd:
		upheld := now.Uphold(c.offset+now.Mono.Milliseconds(), now.Mono-c.periodEnd+clockPeriod) - now.Mono.Milliseconds()
		c.offset, c.previous, c.periodEnd = max(offset, upheld), c.offset, now.Mono+clockPeriod
	default:
		c.offset = max(c.offset, offset)
	}
	return true
}

// borneOut reports whether most groups have come about as far as an offset. Those that
// are silent count against it only until they have had time to speak.
func (c *clock) borneOut(now node.Now, offset int64, groups int) bool {
	heard, agreed := 0, 0
	for _, s := range c.seals {
		if now.Mono-s.at < everyGroupWithin {
			if heard++; s.offset >= offset-leap {
				agreed++
			}
		}
	}
	return 2*agreed > groups || 2*agreed > heard && now.Mono-c.listening >= everyGroupWithin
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
