package admission

import (
	"cmp"
	"slices"
)

// A usual demand that was halved grows again by the factor regained in each round in which no core is idle even so, since another
// program may be what fills them. Once a core has been idle, it falls back as fast.
const regained = 1.02

// NoteAsked says that a writer has asked the station to shed punctual readings.
func (c *Controller) NoteAsked() { c.present.asked = true }

// isBehind reports whether the station's own queues are long, and not for the first time. Often only one of a second's two rounds shows that.
func (c *Controller) isBehind() bool {
	return min(c.ended[0].queued, max(c.ended[1].queued, c.ended[2].queued)) > longWait
}

// doubtUsual halves the usual demand if a writer is behind on full cores without a surge, which shows that the usual load itself
// does not fit. Otherwise only that writer would shed, and by small steps. It has a small part of the cores, and the other
// stations would keep them full.
func (c *Controller) doubtUsual(behind bool) {
	demand := max(c.ended[0].pressure, c.ended[1].pressure, c.ended[2].pressure)
	switch {
	case behind && (surge*c.usual > demand || c.withTraffic <= usualRounds):
		c.usual, c.doubted, c.ofCores = demand/2, true, true
		c.firstLimit = max(margin*c.usual, leastLimit)
		c.limit, c.untroubled = min(cmp.Or(c.limit, c.firstLimit), c.firstLimit), c.firstLimit
	case behind || !c.doubted:
	case slices.ContainsFunc(c.ended[:], func(r round) bool { return r.idle > 0 }):
		c.usual = max(c.usual/regained, min(c.usual, demand/2))
	default:
		c.usual = min(regained*c.usual, demand)
	}
}
