package admission

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// Idle returns the share of the last two rounds in which the cores had nothing to do.
func (c *Controller) Idle() float64 {
	return float64(c.ended[0].idle+c.ended[1].idle) / float64(max(c.ended[0].span+c.ended[1].span, 1))
}

// measureIdle sets the last round's idle time. To ask the system costs a thirtieth of a station's CPU, so while all is calm that is seldom done.
func (c *Controller) measureIdle(now node.Now) {
	last, before := &c.ended[0], &c.ended[1]
	calm := c.limit == 0 && c.longestDelay() == 0 && last.wait <= shortWait && last.old == 0 && last.demand <= margin*c.usual
	share := float64(before.idle) / float64(max(before.span, 1))
	if c.IdleTime == nil {
		share = 1
	} else if !calm || share < ampleIdle || now.Mono-c.idleAt >= calmSample {
		idle := c.IdleTime()
		share = float64(idle-c.idleBefore) / float64(now.Mono-c.idleAt)
		c.idleBefore, c.idleAt = idle, now.Mono
	}
	last.idle = time.Duration(share * float64(last.span))
}

func (c *Controller) idleSoFar(now node.Now) time.Duration {
	if c.IdleTime == nil {
		return now.Mono - c.began
	}
	return c.IdleTime() - c.idleBefore - time.Duration(c.Idle()*float64(c.began-c.idleAt))
}

func isLow(idle, span time.Duration) bool { return float64(idle) < lowIdle*float64(span) }
