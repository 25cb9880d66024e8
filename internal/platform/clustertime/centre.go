package clustertime

import (
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A clock is slow if it is more than maxLag behind.
	maxLag = 2 * tolerance
	// askCentreEvery is how often a station whose clock is right compares it again.
	askCentreEvery = 10 * time.Second
)

// Centre tells a station whether the clocks around it are slow, by comparing them with the data centre's.
//
// A box without a clock battery starts at the time at which it stopped. After a power cut, neighbours then agree with each other on a time that is
// past, and only the centre knows better. But the centre's clocks may be the wrong ones. So once the station's own clock has agreed with the
// centre's, the centre's count only up to that agreed time, carried forward. No second is ever sealed by the centre's clocks.
type Centre struct {
	known   bool
	heardAt time.Duration
	offset  int64 // of the centre's time

	agreed       bool
	agreedOffset int64 // of the station's own clock, when it last agreed with the centre's time
}

// Sample takes the centre's time from a coordinator. A message that has waited shows too early a time, which can only hide a lag.
func (c *Centre) Sample(now node.Now, millis int64) {
	c.known, c.heardAt, c.offset = true, now.Mono, millis-now.Mono.Milliseconds()
	if max(millis-now.Wall, now.Wall-millis) <= maxLag.Milliseconds() {
		c.agreed, c.agreedOffset = true, now.Wall-now.Mono.Milliseconds()
	}
}

// Wanted reports whether the station should ask for a sample.
func (c *Centre) Wanted(now node.Now) bool {
	return !c.known || now.Mono-c.heardAt >= askCentreEvery || !Agree(now.Wall, now.Mono.Milliseconds()+c.offset)
}

// Lag returns how far a time is behind the centre's, or 0 unless it is known to be slow.
func (c *Centre) Lag(now node.Now, millis int64) time.Duration {
	offset := c.offset
	if c.agreed {
		offset = min(offset, c.agreedOffset)
	}
	const century = 100 * 365 * 24 * time.Hour
	if lag := min(now.Mono.Milliseconds()+offset-millis, century.Milliseconds()); c.known && lag > maxLag.Milliseconds() {
		return time.Duration(lag) * time.Millisecond
	}
	return 0
}

// Doubts reports whether a time is slow, or the first sample is still awaited.
func (c *Centre) Doubts(now node.Now, millis int64) bool {
	return !c.known || c.Lag(now, millis) > 0
}

// Healthy returns an error if the station's own clock is slow.
func (c *Centre) Healthy(now node.Now) error {
	if lag := c.Lag(now, now.Wall); lag > 0 {
		return fmt.Errorf("its clock is %v behind those of the coordinators, mergers and gateways", lag.Round(time.Second))
	}
	return nil
}
