package clustertime

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// minLeap is the least step ahead, in milliseconds, that counts as a leap.
	minLeap = 3000
	// vouchesFor is how long the stations' time speaks against a leap after it was last heard. That outlasts a failover.
	vouchesFor = 10 * time.Second
	// followsWithin is how long the stations' time may take to follow a leap of most clocks.
	followsWithin = 5 * time.Second
)

// Leap tells a station that its clock has leapt ahead while most stations' have not.
//
// Neighbours may share a source of time, and then agree on its error. But seconds that they seal early are lost, even once their clocks are back.
// The monotonic clock alone cannot tell such a leap from a correction, or from the end of a suspension. The stations' time can.
type Leap struct {
	offset int64         // of the station's own clock, when it last agreed with the stations' time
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
	if Agree(millis, now.Wall) {
		c.offset = now.Wall - mono
	}
	switch {
	case Agree(millis, mono+c.offset):
		c.until = now.Mono + vouchesFor
	case millis > mono+c.offset: // An earlier time may only have waited on its way.
		c.until = 0
	}
}

// Without returns what the station's clock would show if it had not leapt, and whether it has.
func (c *Leap) Without(now node.Now) (millis int64, leapt bool) {
	millis = now.Mono.Milliseconds() + c.offset
	return millis, now.Mono < c.until && now.Wall-millis >= minLeap
}

// MayHaveSlept reports whether a leap that is being ignored may yet prove to be the end of a suspension.
func (c *Leap) MayHaveSlept(now node.Now) bool {
	_, leapt := c.Without(now)
	return leapt && (!Agree(now.Wall-now.Mono.Milliseconds(), c.own) || c.until-vouchesFor-c.ownSince < followsWithin)
}
