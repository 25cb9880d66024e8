// Package admission keeps a station within its CPU and its uplink, by refusing work before it has cost much.
//
// Without it, readings that a station cannot keep up with wait in its sockets until they are late. It then
// spends all its time on saying so, and its seals are delayed too.
//
// Each resource has a leaky bucket. The time for which the resource was used fills the bucket, which drains at
// the rate that can be sustained. The fuller a bucket is, the more kinds of work are refused. So the cost of a
// reading need not be known, and a station that is only kept waiting, by other programs or its disk, refuses nothing.
package admission

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

// A Level says which work is refused. Each level also refuses what the lower ones do.
type Level uint8

// The levels, from the least loaded to the most.
const (
	AdmitAll       Level = iota
	RefuseSealed         // readings of sealed seconds: their senders can ask again later
	RefuseFetches        // requests for frames, which other members have too
	RefuseReadings       // even those that could still be saved
)

// How full a bucket must be for each measure to be taken, in bursts.
const (
	sealedLimit       = 0.2
	fetchLimit        = 0.6
	readingsLimit     = 1
	backpressureLimit = 1.5 // even to refuse readings costs too much, so senders' sockets are left unread
	capacity          = 4   // more is not counted, or a long replay at the start would cause refusals long after it
)

const (
	// sampleEvery limits how often the usage is read.
	sampleEvery = 5 * time.Millisecond
	// History and repair may fill the uplink up to this fraction, which leaves room for a round that is larger than the last.
	historyCeiling = 0.8
	// They get this fraction however busy the uplink is, or a peer that is missing frames could wait for ever.
	historyFloor = 0.1
	// A station is busy when it uses this fraction of its CPU or its uplink.
	busyFraction = 0.1
)

// A budget is how much of a resource may be used.
type budget struct {
	sustained float64       // as a fraction of the limit
	burst     time.Duration // of use at the limit; a round's work comes all at once
}

var (
	// A CPU cannot be used beyond its limit, so its bucket fills only by the fraction that is kept in reserve.
	cpuBudget    = budget{0.85, 100 * time.Millisecond}
	uplinkBudget = budget{0.95, 250 * time.Millisecond}
)

// A bucket measures how far the use of a resource has exceeded its budget.
type bucket struct {
	used   time.Duration // in all, at the last sample
	excess time.Duration
}

func (b *bucket) update(limit budget, used, elapsed time.Duration) {
	b.excess += used - b.used - time.Duration(limit.sustained*float64(elapsed))
	b.excess = min(max(b.excess, 0), capacity*limit.burst)
	b.used = used
}

// bursts returns the excess as a multiple of the budget's burst.
func (b *bucket) bursts(limit budget) float64 { return float64(b.excess) / float64(limit.burst) }

// A Controller decides which work one station admits.
type Controller struct {
	// Usage measures the station. If it is nil, everything is admitted.
	Usage func(node.Now) node.Usage
	// Unsent estimates the bytes that the next round will send. It is needed only if the uplink has a limit.
	Unsent func() int

	cpu, uplink bucket
	sampledAt   time.Duration
	uplinkLimit float64 // bytes a second; 0 for none
	cores       float64
	period      period
}

// A period is the last span of a second or more, and the fraction of each resource that was used in it.
type period struct {
	end                 time.Duration
	cpuUsed, uplinkUsed time.Duration // in all, at its end
	cpu, uplink         float64
}

func (c *Controller) sample(now node.Now) {
	if elapsed := now.Mono - c.sampledAt; c.Usage != nil && elapsed >= sampleEvery {
		used := c.Usage(now)
		c.cpu.update(cpuBudget, used.CPU, elapsed)
		c.uplink.update(uplinkBudget, used.Uplink, elapsed)
		c.sampledAt = now.Mono
		c.uplinkLimit = used.UplinkLimit
		c.cores = used.CPULimit
	}
	if last, span := c.period, c.sampledAt-c.period.end; span >= time.Second {
		c.period = period{
			end: c.sampledAt, cpuUsed: c.cpu.used, uplinkUsed: c.uplink.used,
			cpu:    float64(c.cpu.used-last.cpuUsed) / float64(span),
			uplink: float64(c.uplink.used-last.uplinkUsed) / float64(span),
		}
	}
}

// Level returns which work should now be refused.
func (c *Controller) Level(now node.Now) Level {
	c.sample(now)
	fullest := max(c.cpu.bursts(cpuBudget), c.uplink.bursts(uplinkBudget))
	if c.uplinkLimit > 0 {
		// What waits for the next round has not used the uplink yet, and is allowed a burst of its own.
		expected := c.uplink.excess + time.Duration(float64(c.Unsent())/c.uplinkLimit*float64(time.Second))
		fullest = max(fullest, float64(expected)/float64(2*uplinkBudget.burst))
	}
	switch {
	case fullest > readingsLimit:
		return RefuseReadings
	case fullest > fetchLimit:
		return RefuseFetches
	case fullest > sealedLimit:
		return RefuseSealed
	}
	return AdmitAll
}

// Backpressure returns how long senders' sockets should now be left unread.
func (c *Controller) Backpressure(now node.Now) time.Duration {
	c.sample(now)
	return time.Duration(max(0, c.cpu.bursts(cpuBudget)-backpressureLimit) * float64(cpuBudget.burst))
}

// SpareUplink returns the bytes a second that live traffic leaves for history and repair, or 0 if the uplink has no limit.
func (c *Controller) SpareUplink(now node.Now) float64 {
	c.sample(now)
	return c.uplinkLimit * max(historyCeiling-c.period.uplink, historyFloor)
}

// Busy reports whether the station uses so much of a resource that a round's work, coming all at once, could fill a bucket.
func (c *Controller) Busy(now node.Now) bool {
	return c.Level(now) > AdmitAll || max(c.period.cpu, c.period.uplink) > busyFraction
}

// SpareCores returns the cores that are left for history and repair, or 0 if they are not known.
// They stay well below the use at which anything is refused, since the work of a reply is only estimated.
func (c *Controller) SpareCores(now node.Now) float64 {
	const ceiling, floor = 0.6, 0.03
	c.sample(now)
	return c.cores * max(ceiling-c.period.cpu, floor)
}
