// Package admission decides how much of its work a station sheds, so that the rest is done on time.
//
// Its main signal is how long work has waited, whether for a core, for room in a log or for the uplink. That notices a
// shortage whatever its cause, also on a machine that many stations share. As in CoDel, only a wait that lasts counts,
// so one stall sheds nothing. A disk or a link that is merely slow makes no queue, and sheds nothing either.
//
// Readings that are too old to be saved give way first. If work waits longer still, the station limits the readings that it
// takes each second, at first to about what it last took without trouble. After each round it moves that limit towards the
// rate at which work waits targetWait.
//
// Late timers are a second, earlier signal. They begin a limit when demand has also risen steeply, keep a limit from rising, and
// stop searches of the log.
package admission

import (
	"math"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// Once work has waited pastWait in two rounds running, old readings are shed for pastSpan.
	pastWait, pastSpan = 30 * time.Millisecond, 2 * time.Second
	// Once it has waited overloadWait in every round for overloadSpan, live ones are limited too. From then on the limit aims at targetWait.
	overloadWait, overloadSpan, targetWait = 150 * time.Millisecond, 900 * time.Millisecond, 60 * time.Millisecond
	// A rise in demand by the factor surge does not get that long. It is limited as soon as two timers have been
	// shortDelay late, or one has been so late that readings are lost anyway.
	surge, shortDelay, ruinousDelay = 1.6, 100 * time.Millisecond, 750 * time.Millisecond
	// A round's work comes in a burst, so work begins to wait only when the cores are quite full. A timer that is longDelay
	// late is the warning before that, and keeps the limit from rising.
	longDelay = 200 * time.Millisecond
	// The demand of the first rounds with traffic is still rising from nothing, and is not compared with.
	firstRounds = 6

	// The limit is multiplied by one of these in each round. A change takes a few rounds to show, so above the untroubled
	// rate it rises slowly. After slowRounds calm rounds in a row it rises faster and faster, as in TCP's CUBIC.
	cut, deepCut, rise, recovery = 0.9, 0.7, 1.04, 2
	slowRounds                   = 12
	// It is lifted when the demand has fallen to ebb times its peak, or when the limit is margin times the demand.
	ebb, margin = 0.65, 1.2
	// leastLimit is so few readings a second that a station's cost hardly depends on them, so shedding more would not help.
	leastLimit = 1000
)

// A round is what happened between two calls of EndRound.
type round struct {
	span        time.Duration
	wait, delay time.Duration // the longest
	delays      int           // timers that were shortDelay late
	live, old   int           // readings that were offered
	surged      bool          // a surge began the limit
}

// A Controller is one station's admission control. Its zero value admits everything.
type Controller struct {
	began         time.Duration // the present round
	present, last round
	rounds        int // in a row, with traffic

	// These are in live readings a second.
	demand, smoothDemand, peakDemand float64
	untroubled                       float64 // the last rate after which work did not wait long
	limit                            float64 // 0 for none
	cutting                          bool    // the last change of the limit was a cut

	waitingSince time.Duration // the end of the first of the latest rounds with a wait over overloadWait
	calmRounds   int           // in a row under the limit, with no wait over pastWait and no long delay

	noPastUntil time.Duration
	noPast      bool
}

// NoteWait says that some work has waited for so long.
func (c *Controller) NoteWait(d time.Duration) { c.present.wait = max(c.present.wait, d) }

// NoteDelay says that a timer was so late. That happens on a busy machine that keeps up too, so by itself it sheds nothing.
func (c *Controller) NoteDelay(d time.Duration) {
	if c.present.delay = max(c.present.delay, d); d > shortDelay {
		c.present.delays++
	}
}

// NoteOffered counts readings that the station was asked to forward or to save, whether it took them or not.
func (c *Controller) NoteOffered(live, old int) {
	c.present.live += live
	c.present.old += old
}

// EndRound adjusts what is shed.
func (c *Controller) EndRound(now node.Now) {
	c.present.span = now.Mono - c.began
	seconds := max(c.present.span+c.last.span, overloadWait).Seconds()
	lastDemand := c.demand
	c.demand = float64(c.present.live+c.last.live) / seconds
	c.smoothDemand += (c.demand - c.smoothDemand) / 3
	c.peakDemand = max(c.peakDemand, c.smoothDemand)
	if c.rounds++; c.demand == 0 {
		c.rounds = 0
	}

	lasting := min(c.present.wait, c.last.wait)
	if lasting <= overloadWait {
		c.waitingSince = now.Mono
	}
	if c.calmRounds++; c.limit == 0 || c.present.wait > pastWait || c.present.delay > longDelay {
		c.calmRounds = 0
	}
	switch {
	case c.last.surged && c.present.delays == 0 && c.present.wait <= pastWait:
		c.limit, c.untroubled = 0, c.demand // a true shortage would have left a backlog, so that was a stall
	case c.limit > 0:
		c.moveLimit(lasting)
	case now.Mono-c.waitingSince >= overloadSpan:
		if c.rounds <= firstRounds || c.untroubled > c.demand {
			c.untroubled = c.demand
		}
		c.beginLimit(cut)
	case !c.delayed() || c.demand < margin*c.untroubled:
		c.untroubled = lastDemand
	}
	if lasting > pastWait {
		c.noPastUntil = now.Mono + pastSpan
	}
	c.noPast = now.Mono < c.noPastUntil && c.demand+float64(c.present.old+c.last.old)/seconds > leastLimit
	c.began, c.last, c.present = now.Mono, c.present, round{}
}

func (c *Controller) delayed() bool {
	return c.present.delays+c.last.delays > 1 || max(c.present.delay, c.last.delay) > ruinousDelay
}

func (c *Controller) beginLimit(factor float64) {
	c.limit = max(c.untroubled*factor, leastLimit)
	c.peakDemand = c.smoothDemand
	c.cutting = true
}

func (c *Controller) moveLimit(wait time.Duration) {
	switch {
	case wait > targetWait:
		c.limit = min(c.limit, c.demand)
		if !c.cutting {
			c.untroubled = c.limit * cut
		}
		factor := cut
		if wait > 2*overloadWait {
			factor = deepCut
		}
		c.limit, c.cutting = max(c.limit*factor, leastLimit), true
	case c.smoothDemand < ebb*c.peakDemand || c.limit > margin*c.smoothDemand:
		c.limit, c.untroubled = 0, c.demand
	default:
		steps := max(min(c.calmRounds, 1), c.calmRounds-slowRounds)
		c.limit, c.cutting = max(min(c.limit*recovery, c.untroubled), c.limit*math.Pow(rise, float64(steps))), false
	}
}

// Shedding returns the share of the vehicles whose readings are now shed. It sees a surge before the round ends.
func (c *Controller) Shedding(now node.Now) reading.Share {
	soFar := float64(c.present.live) / max(now.Mono-c.began, c.last.span, 500*time.Millisecond).Seconds()
	demand := max(c.demand, soFar/margin)
	if c.limit == 0 && c.rounds > firstRounds && c.delayed() && demand > surge*c.untroubled {
		c.beginLimit(deepCut)
		c.present.surged = true
	}
	if c.limit == 0 || c.limit >= demand {
		return 0
	}
	return reading.Share((1 - c.limit/demand) * float64(reading.Whole))
}

// Overloaded reports whether the station limits its readings, or has just been kept waiting long.
func (c *Controller) Overloaded() bool { return c.limit > 0 || c.present.delay > longDelay }

// HasRoomForThePast reports whether work that no live answer needs may be done.
func (c *Controller) HasRoomForThePast() bool {
	return !c.noPast && (c.limit == 0 || c.limit >= c.demand)
}

// MaySearch reports whether a log may be searched for old readings. That costs many times what saving them did, and resends
// reach all the stations of a machine at once. So it stops at the first sign that cores are short, unless the log is small.
func (c *Controller) MaySearch() bool {
	return c.HasRoomForThePast() && (c.demand <= leastLimit || max(c.present.delay, c.last.delay) <= pastWait)
}
