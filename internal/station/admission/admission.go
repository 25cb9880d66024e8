// Package admission decides how much of its work a station sheds, so that the rest is done on time.
//
// It reads one signal: how long work has waited, whether for a core, for room in a log or for the uplink. That notices a
// shortage whatever its cause, also on a machine that many stations share. As in CoDel, only a wait that lasts counts,
// so one stall sheds nothing. A disk or a link that is merely slow makes no queue, and sheds nothing either.
//
// Readings that are too old to be saved give way first. If work waits longer still, the station limits the readings that it
// takes each second, at first to about what it last took without trouble. After each round it moves that limit towards the
// rate at which work waits targetWait.
package admission

import (
	"os"
	"strconv"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

func X(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("X_"+name), 64); err == nil {
		return v
	}
	return usual
}

var (
	// Once work has waited pastWait in two rounds running, old readings are shed for pastSpan.
	pastWait = time.Duration(X("PAST", 30)) * time.Millisecond
	pastSpan = 2 * time.Second
	// Once it has waited overloadWait in two rounds running, live ones are limited too. From then on the limit aims at targetWait.
	overloadWait = time.Duration(X("ENTER", 150)) * time.Millisecond
	targetWait   = time.Duration(X("TARGET", 60)) * time.Millisecond
	// A surge, in which the demand has doubled, is limited as soon as any step is this late.
	surgeDelay = time.Duration(X("DELAY", 200)) * time.Millisecond

	// The limit is multiplied by one of these in each round. A change takes a few rounds to show, so it rises slowly.
	cut, deepCut, rise, recovery = X("CUT", 0.9), X("DEEP", 0.7), X("RISE", 1.04), 1.5
	// It is lifted when the demand has fallen to this part of its peak.
	ebb = 0.65
	// leastLimit is so few readings a second that a station's cost hardly depends on them, so shedding more would not help.
	leastLimit = X("LEAST", 1000)
	off        = X("NOADMIT", 0) > 0
)

// A round is what happened between two calls of EndRound.
type round struct {
	span      time.Duration
	wait      time.Duration // the longest
	delay     time.Duration
	live, old int // readings that were offered
}

// A Controller is one station's admission control. Its zero value admits everything.
type Controller struct {
	began         time.Duration // the present round
	present, last round

	// These are in readings a second.
	demand, lastDemand, smoothDemand, peakDemand float64
	untroubled                                   float64 // the last demand after which work did not wait long
	limit                                        float64 // 0 for none

	cutting     bool
	rounds      int
	noPastUntil time.Duration
	noPast      bool
	Trace       func(wait time.Duration, demand, limit float64)
}

// NoteWait says that some work has waited for so long.
func (c *Controller) NoteWait(d time.Duration) { c.present.wait = max(c.present.wait, d) }

func (c *Controller) NoteDelay(d time.Duration) { c.present.delay = max(c.present.delay, d) }

// NoteOffered counts readings that the station was asked to forward or to save, whether it took them or not.
func (c *Controller) NoteOffered(live, old int) {
	c.present.live += live
	c.present.old += old
}

// EndRound adjusts what is shed.
func (c *Controller) EndRound(now node.Now) {
	c.present.span = now.Mono - c.began
	seconds := max(c.present.span+c.last.span, overloadWait).Seconds()
	c.lastDemand, c.demand = c.demand, float64(c.present.live+c.last.live)/seconds
	c.smoothDemand += (c.demand - c.smoothDemand) / 3
	c.peakDemand = max(c.peakDemand, c.smoothDemand)
	if c.rounds++; c.demand == 0 {
		c.rounds = 0
	}
	lasting := min(c.present.wait, c.last.wait)

	switch {
	case off:
	case c.limit == 0 && lasting > overloadWait:
		if c.rounds <= 6 || c.untroubled > c.demand {
			c.untroubled = c.demand
		}
		c.beginLimit(cut)
	case c.limit == 0:
		if max(c.present.delay, c.last.delay) < surgeDelay || c.demand < 1.2*c.untroubled {
			c.untroubled = c.lastDemand
		}
	case lasting > targetWait:
		c.limit = min(c.limit, c.demand)
		if !c.cutting {
			c.untroubled = c.limit * cut
		}
		if c.cutting = true; lasting > 2*overloadWait {
			c.limit *= deepCut
		} else {
			c.limit *= cut
		}
		c.limit = max(c.limit, leastLimit)
	case c.smoothDemand < ebb*c.peakDemand || c.limit > 1.2*c.smoothDemand:
		c.limit = 0
		c.untroubled = min(c.untroubled, c.demand)
	default:
		c.cutting = false
		c.limit = max(min(c.limit*recovery, c.untroubled), c.limit*rise)
	}

	if lasting > pastWait {
		c.noPastUntil = now.Mono + pastSpan
	}
	c.noPast = !off && now.Mono < c.noPastUntil && c.demand+float64(c.present.old+c.last.old)/seconds > leastLimit
	if c.Trace != nil {
		c.Trace(c.present.wait, c.demand, c.limit)
	}
	c.began, c.last, c.present = now.Mono, c.present, round{}
}

func (c *Controller) beginLimit(factor float64) {
	c.limit = max(c.untroubled*factor, leastLimit)
	c.peakDemand = c.smoothDemand
	c.cutting = true
}

// Shedding returns the share of the vehicles whose readings are now shed.
func (c *Controller) Shedding(now node.Now) reading.Share {
	demand := max(c.demand, float64(c.present.live)/max(now.Mono-c.began, c.last.span, 500*time.Millisecond).Seconds()/1.2)
	if c.limit == 0 && !off && c.rounds > 6 && max(c.present.delay, c.last.delay) > surgeDelay && demand > 2*c.untroubled {
		c.beginLimit(deepCut)
	}
	if c.limit == 0 || c.limit >= demand {
		return 0
	}
	return reading.Share((1 - c.limit/demand) * float64(reading.Whole))
}

func (c *Controller) Limited() bool { return c.limit > 0 || c.present.delay > 200*time.Millisecond }

// HasRoomForThePast reports whether work that no live answer needs may be done.
func (c *Controller) HasRoomForThePast() bool {
	return !c.noPast && (c.limit == 0 || c.limit >= c.demand)
}
