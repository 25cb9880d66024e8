package admission

// followDemand moves the usual demand towards the present demand. Over the first rounds of traffic, the usual demand is the rounds' plain mean.
func (c *Controller) followDemand() {
	demand := min(c.ended[0].demand, c.ended[2].demand) // A burst shows in only one of the two rounds.
	if demand > c.usual || !c.ended[0].sendersAreBehind() {
		c.usual += (demand - c.usual) / float64(min(max(c.withTraffic, 1), usualRounds))
	}
}

// beginLimit sets the first limit, from the demand before the shortage. It allows at least the usual demand, since a station that
// was held up has lost its senders and its groups for a moment. ofCores says that the cores are what is short.
func (c *Controller) beginLimit(ofCores bool) {
	if c.withTraffic >= firstRounds {
		c.limit = max(margin*max(c.ended[2].demand, c.ended[3].demand, c.ended[4].demand, c.usual), leastLimit)
		c.firstLimit, c.untroubled, c.ofCores = c.limit, c.limit, ofCores
		c.quota.live = c.earned(max(c.present.delay, c.ended[0].delay, c.ended[0].wait, mediumWait))
	}
}

// raiseLimit is called after a round without a shortage. It lifts the limit altogether once that is well above the demand. room
// is the factor by which the cores' work may grow.
func (c *Controller) raiseLimit(room float64) {
	before := c.limit
	// Cores that stay full while nothing waits are being used by a program that gives way, so they say nothing.
	if c.ofCores && room > 1 {
		c.limit = max(creep*before, min(before, c.ended[1].taken, c.ended[2].taken)*(room+fixedShare*(min(room, ampleRoom)-1)))
	}
	if !c.ofCores || room <= 1 || before < c.usual {
		c.limit = max(c.limit, rise*before, min(margin*before, c.untroubled))
	}
	// The further the limit has come with nothing waiting, the less the last shortage says, so the steps grow. Small steps up
	// from a deep cut would take minutes.
	if c.ended[0].wait <= shortWait && (room > ampleRoom || room > margin && !c.surged) {
		c.limit = max(c.limit, min(margin*before, before+(before-c.untroubled)/2))
	}
	// A station that has just waited has not yet read what came meanwhile.
	if c.limit > margin*max(c.ended[0].pressure, c.ended[0].oldDemand) && max(c.ended[0].delay, c.ended[0].wait) <= longWait && !(c.Crowded() && room < margin) {
		c.limit = 0
	}
}

// lowerLimit is called after a round in which a shortage has lasted. room is as for raiseLimit.
func (c *Controller) lowerLimit(room float64) {
	factor, taken := cut, c.ended[0].taken
	if room < 1 {
		factor, taken = max(cut, room), c.ended[1].taken // The cores are still at work on the round before.
		// Cores that are never idle do not show by how much the limit is too high. A queue that lasts in a surge does.
		if c.surged && min(c.ended[0].wait, c.ended[1].wait) > 2*longWait {
			factor = cut * cut
		}
	}
	if c.surged && c.Idle() < leastIdle/4 && c.ended[0].taken > c.usual {
		c.limit = min(c.limit, c.usual+keptOfSurge*(c.ended[0].taken-c.usual))
	}
	// A station that was held up has been offered next to nothing meanwhile, which says nothing of what it can take.
	taken = max(taken, min(c.limit, c.usual)/2)
	least := float64(leastLimit)
	// To shed a surge also takes time, which may leave too little for the usual load.
	if c.waitsForOthers() && !(c.surged && c.began-c.calmAt > 2*patience && c.Idle() < leastIdle/4) {
		least = max(least, min(c.limit, c.usual))
	} else if c.waitsForOthers() {
		least = max(least, min(c.limit, c.usual/2))
	}
	c.limit = max(min(c.limit, factor*taken), least)
	c.ofCores = room < margin
	shortageIsNew := c.calmAt == c.began-c.ended[0].span
	if shortageIsNew || c.untroubled > c.ended[0].demand {
		c.untroubled = cut * c.limit
	}
}

// waitsForOthers reports whether the station's usual load is too small a part of the cores' work for shedding it to help. Most of
// what a light station costs is its rounds, and rounds cost the same when they carry only counts of what was shed.
func (c *Controller) waitsForOthers() bool {
	return c.Light && min(c.ended[0].wait, c.ended[1].wait) <= hopelessWait && min(c.ended[0].queued, c.ended[1].queued) <= longWait
}
