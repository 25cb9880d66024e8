package clustertime

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// minLeap is the least step ahead, in milliseconds, that counts as a leap.
	minLeap = 3000
	// vouchesFor is how long the stations' time outweighs a peer's clock after it was last heard. That outlasts a failover.
	vouchesFor = 10 * time.Second
	// followsWithin is how long the stations' time may take to follow a leap that is true.
	followsWithin = 5 * time.Second
)

// Leap tells a station that its clock has leapt ahead, and that no clock which can be believed has borne that out.
//
// Stations may share a source of time, and then agree on its error. But seconds that they seal early are lost, even once their clocks are back,
// whereas to ignore a true leap costs time only while that lasts. The monotonic clock alone cannot tell a false leap from a correction, or from
// the end of a suspension. The stations' time can, since it follows a leap only with the centre's clocks ([IsFalseLeap]). So can a peer that has not leapt.
type Leap struct {
	offset int64         // of the time that it goes by if it has leapt; 0 until its clock has agreed with the stations' time
	until  time.Duration // how long the stations' time bears that out

	own      int64         // the offset of its clock at the last sample
	ownSince time.Duration // the first sample with that
}

// Sample takes the stations' time from a coordinator.
func (c *Leap) Sample(now node.Now, millis int64) {
	mono := now.Mono.Milliseconds()
	if own := now.Wall - mono; !Agree(own, c.own) {
		c.own, c.ownSince = own, now.Mono
	}
	switch {
	case Agree(millis, now.Wall):
		c.offset = now.Wall - mono
	case c.offset == 0:
		return
	case Agree(millis, mono+c.offset):
	case millis > mono+c.offset:
		c.offset, c.ownSince = millis-mono, now.Mono
	default: // An earlier time may only have waited on its way.
		return
	}
	c.until = now.Mono + vouchesFor
}

// Witness takes the time of a peer that is in no doubt of it. While no coordinator is heard, that can show a leap to be true.
func (c *Leap) Witness(now node.Now, millis int64) {
	if now.Mono >= c.until && Agree(millis, now.Wall) && c.MayHaveSlept(now) {
		c.offset = now.Wall - now.Mono.Milliseconds()
	}
}

// Inherit takes the time of a peer that knows its own leap to be false, if the stations' time agrees. A process that has started since the leap has not seen it.
func (c *Leap) Inherit(now node.Now, millis int64) {
	if mono := now.Mono.Milliseconds(); c.offset == 0 && now.Wall-millis >= minLeap {
		*c = Leap{offset: millis - mono, until: now.Mono + vouchesFor, own: now.Wall - mono, ownSince: now.Mono - followsWithin}
	}
}

// Without returns what the station's clock would show if it had not leapt, and whether it has.
func (c *Leap) Without(now node.Now) (millis int64, leapt bool) {
	millis = now.Mono.Milliseconds() + c.offset
	return millis, c.offset != 0 && now.Wall-millis >= minLeap
}

// MayHaveSlept reports whether a leap that is being ignored may yet prove to be the end of a suspension.
func (c *Leap) MayHaveSlept(now node.Now) bool {
	_, leapt := c.Without(now)
	return leapt && (!Agree(now.Wall-now.Mono.Milliseconds(), c.own) || c.until-vouchesFor-c.ownSince < followsWithin)
}

// IsFalseLeap reports whether the centre's time speaks against a station's leap from one time to another. Both may have waited on their way.
func IsFalseLeap(from, to, centre int64) bool {
	return centre >= from-tolerance.Milliseconds() && centre-from < to-centre
}
