package clustertime

import (
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// MinLeap is the least step ahead, in milliseconds, that counts as a leap.
	MinLeap = 3000
	// ledFor is for how long after a coordinator's sample the peers' clocks are ignored.
	ledFor = 3 * time.Second
	// vouchesFor is for how long a leap is ignored after another clock last spoke against it. That outlasts a failover of the coordinators.
	vouchesFor = 10 * time.Second
	// upholdsFor takes the place of vouchesFor for a merger's clock, which is heard only every 10 s.
	upholdsFor = 12 * time.Second
	// followsWithin is how long the stations' time may take to follow a leap that is true.
	followsWithin = 5 * time.Second
)

// Leap tells a station that its clock has leapt ahead, and that no trustworthy clock has confirmed the leap.
//
// Stations may share a source of time, and then agree on its error. Seconds that they seal early are lost, even once their clocks
// are back, whereas ignoring a true leap only delays answers for as long as it is ignored. The monotonic clock alone cannot tell a
// false leap from a correction, or from the end of a suspension. The coordinators' estimate of the stations' time can, since it
// follows a leap only together with the centre's clocks ([IsFalseLeap]). So can a peer or a merger that has not leapt. With nobody
// to ask, a leap is followed after vouchesFor, since stations must go on without the centre.
type Leap struct {
	offset    int64         // of the time that it goes by if it has leapt; 0 until its clock has agreed with the stations' time
	vouchedAt time.Duration // when another clock last agreed with offset
	until     time.Duration // until when a leap is ignored on that clock's word
	ledUntil  time.Duration // peers count only from then on

	centreUntil time.Duration // a merger that has leapt too counts only from then on

	own      int64         // the offset of its clock at the last sample
	ownSince time.Duration // the first sample with that offset
}

// Sample takes the stations' time from a coordinator.
func (c *Leap) Sample(now node.Now, millis int64) {
	c.ledUntil, c.centreUntil = now.Mono+ledFor, max(c.centreUntil, now.Mono+vouchesFor)
	mono := now.Mono.Milliseconds()
	switch {
	case Agree(millis, now.Wall):
		c.vouch(now, now.Wall-mono)
	case c.offset == 0:
	case Agree(millis, mono+c.offset):
		c.vouch(now, c.offset)
	case millis > mono+c.offset: // An earlier time may only have waited on its way.
		c.vouch(now, millis-mono)
		c.ownSince = now.Mono
	}
}

// Witness takes the time of a peer that is in no doubt of its clock. It counts only while no coordinator is heard.
func (c *Leap) Witness(now node.Now, millis int64) {
	if now.Mono < c.ledUntil || c.offset == 0 {
		return
	}
	mono := now.Mono.Milliseconds()
	switch _, leapt := c.Without(now); {
	case Agree(millis, now.Wall) && (!leapt || !c.isFalse(now)):
		c.vouch(now, now.Wall-mono)
	case Agree(millis, mono+c.offset):
		c.vouch(now, c.offset)
	}
}

// SampleMerger takes the time of a merger. If the merger has leapt too, that confirms the leap only once no coordinator and no merger has
// lately spoken against it. Peers cannot confirm such a leap: stations that were put right one after the other would each keep to the old
// time because the others do.
func (c *Leap) SampleMerger(now node.Now, millis int64) {
	switch mono := now.Mono.Milliseconds(); {
	case c.offset == 0:
	case Agree(millis, mono+c.offset):
		c.vouch(now, c.offset)
		c.until, c.centreUntil = now.Mono+upholdsFor, now.Mono+upholdsFor
	case Agree(millis, now.Wall) && now.Mono >= c.centreUntil:
		c.vouch(now, now.Wall-mono)
	}
}

// vouch records that another clock has agreed with an offset, by which the station then goes if its own clock leaps.
func (c *Leap) vouch(now node.Now, offset int64) {
	if own := now.Wall - now.Mono.Milliseconds(); !Agree(own, c.own) {
		c.own, c.ownSince = own, now.Mono
	}
	c.offset, c.vouchedAt, c.until = offset, now.Mono, max(c.until, now.Mono+vouchesFor)
}

// Inherit tells a process that started after a leap, and so has not seen it, the time without the leap. millis comes from a peer that knows
// its own leap to be false, if the stations' time agrees, or from a leader that has seen the leap. It has no effect once the process has a
// time of its own.
func (c *Leap) Inherit(now node.Now, millis int64) {
	if c.offset == 0 && now.Wall-millis >= MinLeap {
		c.vouch(now, millis-now.Mono.Milliseconds())
		c.ownSince = now.Mono - followsWithin
	}
}

// Without returns what the station's clock would show if it had not leapt, and whether it has.
func (c *Leap) Without(now node.Now) (millis int64, leapt bool) {
	millis = now.Mono.Milliseconds() + c.offset
	return millis, c.offset != 0 && now.Wall-millis >= MinLeap && (now.Mono < c.until || c.isFalse(now))
}

// MayHaveSlept reports whether a leap that is being ignored may yet prove to be the end of a suspension.
func (c *Leap) MayHaveSlept(now node.Now) bool {
	_, leapt := c.Without(now)
	return leapt && !c.isFalse(now)
}

// isFalse reports whether another clock still agreed with the earlier time followsWithin after the station's clock leapt.
func (c *Leap) isFalse(now node.Now) bool {
	return Agree(now.Wall-now.Mono.Milliseconds(), c.own) && c.vouchedAt-c.ownSince >= followsWithin
}

// IsFalseLeap reports whether the centre's time speaks against a station's leap from one time to another. Both may have waited on their way.
func IsFalseLeap(from, to, centre int64) bool {
	return centre >= from-tolerance.Milliseconds() && centre-from < to-centre
}
