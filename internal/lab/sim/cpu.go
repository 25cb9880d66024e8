package sim

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// A CPU is a core that some hosts share. Their processes take turns on it, and each turn does all the work that has come up.
// Without one, work takes no time.
type CPU struct {
	// A turn costs PerTurn, and PerByte for what it sends. That stands for all the work on the readings in its messages.
	PerTurn, PerByte time.Duration

	queue []*process
	busy  bool

	used, usedUntil time.Duration // by all turns so far, and when the last of them ends
}

// IdleTime returns for how long the core has had nothing to do, at a time of the world.
func (c *CPU) IdleTime(now time.Duration) time.Duration { return max(now, c.usedUntil) - c.used }

// await has f called in the process's next turn.
func (c *CPU) await(p *process, f func(node.Now)) {
	p.ready = append(p.ready, f)
	if len(p.ready) == 1 {
		c.queue = append(c.queue, p)
	}
	if !c.busy {
		c.next()
	}
}

func (c *CPU) next() {
	c.busy = len(c.queue) > 0
	if !c.busy {
		return
	}
	p := c.queue[0]
	c.queue = c.queue[1:]
	ready, sent := p.ready, p.host.Sent
	p.ready = nil
	p.callNow(func(now node.Now) {
		for _, f := range ready {
			f(now)
		}
	})
	turn := c.PerTurn + c.PerByte*time.Duration(p.host.Sent-sent)
	c.used, c.usedUntil = c.used+turn, p.Elapsed()+turn
	p.After(turn, c.next)
}
