package gateway

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// stalled is how long sealing must have stood still before lesser evidence of the time is used.
const stalled = 3 * time.Second

// A clock is the cluster's time, as far as a gateway can be sure that it has passed.
//
// The machine's wall clock never puts it forward: an hour ahead, that would give an hour of gaps. A second
// is sealed only after its grace by two stations' clocks, so each new seal sets the clock, and the monotonic
// clock carries it on in between. A seal that has come late sets it back only as far as [node.Now.Uphold] allows.
type clock struct {
	set    bool
	offset int64 // from the monotonic clock, in milliseconds

	newest   reading.Second
	sealedAt time.Duration
}

func (c *clock) millis(now node.Now) int64 {
	if !c.set {
		return 0
	}
	return c.offset + now.Mono.Milliseconds()
}

func (c *clock) setTo(now node.Now, millis int64) {
	c.set, c.offset = true, millis-now.Mono.Milliseconds()
}

func (c *clock) sealed(now node.Now, newest reading.Second, grace int64) {
	if newest > c.newest {
		c.setTo(now, max((newest+1).Millis()+grace, now.Uphold(c.millis(now), now.Mono-c.sealedAt)))
		c.newest, c.sealedAt = newest, now.Mono
	}
}

// ended takes a merger's word that a window is over. When every station is down, or their frames wait in long
// queues, the newest seal can be far in the past, and a gateway that started meanwhile has no other way to know it.
// While seals still come, the word counts only as far as the wall clock agrees.
func (c *clock) ended(now node.Now, end reading.Second) {
	millis := end.Millis()
	if now.Mono-c.sealedAt <= stalled {
		millis = min(millis, now.Wall)
	}
	if millis > c.millis(now) {
		c.setTo(now, millis)
	}
}

func (c *clock) hint(now node.Now, millis int64) {
	if !c.set {
		c.setTo(now, millis)
	}
}
