package clustertime

import (
	"cmp"
	"iter"
	"math"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// backlogTime is how long a leader takes to read the heartbeats that have queued up during a pause.
const backlogTime = 250 * time.Millisecond

// Leader is the leading coordinator's estimate: the median of the live nodes' wall clocks, its own among them.
type Leader struct {
	offset    int64
	agreed    bool // a majority of at least three clocks agreed with the offset
	lastTry   time.Duration
	ownOffset int64         // of the leader's own wall clock
	backSince time.Duration // since when the samples have shown an earlier time than the leader's own clock confirms; or 0
	validFrom time.Duration // heartbeats that were read before this may have waited through a pause

	confirmed       bool // the stations' clocks have backed a time
	confirmedOffset int64
}

// Samples yields, for each live node, when its last heartbeat was read and the offset of its wall clock.
type Samples = iter.Seq2[time.Duration, int64]

// DetectPause discounts the heartbeats that have queued up while the leader was not running. If its two clocks
// have moved apart, its machine may have been suspended, which stops the monotonic clock and voids the estimate.
func (c *Leader) DetectPause(now node.Now, paused bool) {
	own := now.Wall - now.Mono.Milliseconds()
	jumped := c.ownOffset != 0 && !Agree(own, c.ownOffset)
	c.ownOffset = own
	c.agreed = c.agreed && !jumped
	if paused || jumped {
		c.validFrom = now.Mono + backlogTime
	}
}

// Update takes the median of the samples. Once a majority has agreed on a time, only another majority changes it,
// so the estimate does not follow the last few nodes that the leader can still hear. Nor does it follow a node that
// has missed a heartbeat, whose last one may have been held up on the way.
func (c *Leader) Update(samples Samples) {
	var newest time.Duration
	for readAt := range samples {
		newest = max(newest, readAt)
	}
	validFrom := c.validFrom
	if c.agreed {
		validFrom = max(validFrom, newest-limits.MaxHeartbeatInterval-backlogTime)
	}
	var offsets []int64
	for readAt, offset := range samples {
		if readAt >= validFrom {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) == 0 {
		return
	}
	median := Median(offsets, math.MaxInt64)
	if c.doubtsStepBack(median, newest) {
		return
	}
	agreeing := 0
	for _, offset := range offsets {
		if Agree(offset, median) {
			agreeing++
		}
	}
	if majority := len(offsets) >= 3 && 2*agreeing > len(offsets); majority || !c.agreed {
		c.offset = median
		c.agreed = majority
	}
}

// doubtsStepBack reports whether an earlier time may come only from heartbeats that waited in a cut. If the leader's
// own clock agrees with the estimate, that is assumed until every node has had time to send another.
func (c *Leader) doubtsStepBack(offset int64, readAt time.Duration) bool {
	confirmed := c.agreed && c.ownOffset != 0 && Agree(c.ownOffset, c.offset)
	if !confirmed || offset > c.offset || Agree(offset, c.offset) {
		c.backSince = 0
		return false
	}
	c.backSince = cmp.Or(c.backSince, readAt)
	return readAt-c.backSince < 2*limits.MaxHeartbeatInterval
}

// Known reports whether the estimate can be used. A new leader waits for a majority of clocks to agree, but not for ever.
//
// The first heartbeats may all have waited in a cut that has just healed, and then agree on a time that is past.
// So if the leader's own clock is later, it also waits until every node has had time to send another.
func (c *Leader) Known(now node.Now, samples Samples, elected time.Duration) bool {
	doubtful := func() bool {
		return now.Mono-elected < 2*limits.MaxHeartbeatInterval && now.Wall > c.Millis(now) && !Agree(now.Wall, c.Millis(now))
	}
	if (!c.agreed || doubtful()) && now.Mono >= c.lastTry+20*time.Millisecond {
		c.lastTry = now.Mono
		c.Update(samples)
	}
	return c.agreed && !doubtful() || now.Mono-max(elected, c.validFrom) > 2*limits.NodeTimeout
}

// Confirmed returns the cluster's time as the stations' clocks back it, given the live stations' clocks, or false if
// stations have never backed it. The ordinary estimate follows the centre's clocks while few stations report. The centre's
// clocks may all be ahead, and a query that was dated by them would have no window for that long.
func (c *Leader) Confirmed(now node.Now, stations []int64) (millis int64, known bool) {
	mono := now.Mono.Milliseconds()
	estimate := c.Millis(now)
	if len(stations) > 0 {
		median := Median(stations, estimate)
		agreeing := 0
		for _, clock := range stations {
			if Agree(clock, median) {
				agreeing++
			}
		}
		switch {
		case Agree(median, estimate) && (c.agreed || len(stations) > 1): // or the estimate may be just that one clock
			c.confirmed, c.confirmedOffset = true, c.offset
		case c.confirmed && Agree(c.confirmedOffset, c.offset): // their heartbeats may have waited
		case agreeing >= 2:
			c.confirmed, c.confirmedOffset = true, median-mono
		}
	}
	return mono + c.confirmedOffset, c.confirmed
}

// Skew returns how far a wall clock with the given offset is ahead of the cluster's time.
func (c *Leader) Skew(offset int64) int64 { return offset - c.offset }

// Millis returns the cluster's time.
func (c *Leader) Millis(now node.Now) int64 { return now.Mono.Milliseconds() + c.offset }

// Second returns the current second.
func (c *Leader) Second(now node.Now) reading.Second { return reading.SecondOf(c.Millis(now)) }
