package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// Readings wait in sockets while the station does not run. So the allowance of live readings grows meanwhile, for up to
	// liveSpan, which is as long as they stay live.
	liveSpan = 2500 * time.Millisecond
	// From round to round, that allowance keeps no more credit or debt than it earns in carriedSpan, besides the credit of a
	// wait.
	carriedSpan = 500 * time.Millisecond
	// Old readings that are nearing the resend horizon are urgent, and have a further allowance, which is urgentShare of the
	// usual demand. What was shed together comes back together, so the allowance adds up for urgentSpan, which is as long as a
	// sender pauses.
	urgentShare, urgentSpan = 0.1, 8 * time.Second
)

// A Quota is how many more readings a station takes from its own senders, as token buckets. Its zero value takes any number.
//
// Normally a share of the vehicles is shed, since that leaves a fair sample. But the share is worked out from what the station
// has read, so the further behind it was, the less it would shed. And one large batch may be more than there is room for. The
// quota is a hard limit for those two cases.
type Quota struct {
	live, old, urgent     int
	limitsLive, limitsOld bool
}

// TakeLive reports whether a punctual reading is taken, while a share of the vehicles is shed.
func (q *Quota) TakeLive(shed reading.Share, vehicle uint64) bool {
	if shed.Includes(vehicle) || q.limitsLive && q.live <= 0 {
		return false
	}
	q.live--
	return true
}

// TakesAllLive reports whether TakeLive need not be asked.
func (q *Quota) TakesAllLive(shed reading.Share) bool { return shed == 0 && !q.limitsLive }

// TakeOld reports whether an old reading, which can only be looked up, is taken. While old readings are shed, an
// urgent reading may still be taken. Urgent readings that are shed use up the quota too, so a backlog drives it below
// zero and gets no room: a backlog would have the logs searched while the cores are short.
func (q *Quota) TakeOld(shed, urgent bool) bool {
	switch {
	case !shed && (!q.limitsOld || q.old > 0):
		q.old--
		return true
	case urgent:
		q.urgent--
		return q.urgent >= 0
	}
	return false
}

// An Offer counts the readings of one batch.
type Offer struct {
	Live, Delayed, Old int
}

// Quota returns the one quota, which Admit keeps up to date.
func (c *Controller) Quota() *Quota { return &c.quota }

// Admit sets the quota, and calls offer to take a batch from one of the station's own
// senders. roomForOld is how many old readings the uplink has room for.
func (c *Controller) Admit(now node.Now, roomForOld int, offer func() Offer) {
	c.refill(now)
	q := &c.quota
	q.old = roomForOld
	if c.oldAllowance > 0 {
		q.old = min(q.old, int(math.Ceil(c.oldAllowance))-c.present.oldTaken)
	}
	q.limitsLive, q.limitsOld = c.limit > 0, true
	old, withheld := q.old, max(q.urgent-roomForOld, 0)
	q.urgent -= withheld
	n := offer()
	q.urgent += withheld
	c.present.oldTaken += old - q.old
	c.present.own += n.Live + n.Delayed
	c.NoteOffered(n.Live, n.Old)
	c.NoteDelayed(n.Delayed)
}

// refill adds to the allowances what the time since the last call has earned.
func (c *Controller) refill(now node.Now) {
	span := now.Mono - c.refilledAt
	if c.limit > 0 && c.earned(span) < 40 { // A shorter span is left to add up, or too much would be lost in rounding.
		return
	}
	c.refilledAt = now.Mono
	c.quota.live += c.earned(span)
	c.decoding.left.Add(int64(c.decodingLimit * min(span, carriedSpan).Seconds()))
}

// earned returns what a span of time adds to the allowance of live readings. It is more than the
// limit, so that in a steady overload readings are shed only by the share of vehicles.
func (c *Controller) earned(span time.Duration) int {
	return int(margin * c.limit * min(span, liveSpan).Seconds())
}

// carryQuota begins a round's allowances.
func (c *Controller) carryQuota() {
	c.quota.live = min(max(c.quota.live, -c.earned(carriedSpan)), c.earned(carriedSpan+max(c.ended[0].delay, c.ended[0].wait)))

	rate := urgentShare * c.usual
	most := rate * urgentSpan.Seconds()
	c.quota.urgent = int(min(max(float64(c.quota.urgent), -most)+rate*c.ended[0].span.Seconds(), most))

	c.decoding.limited.Store(c.decodingLimit > 0)
	if most := int64(c.decodingLimit * carriedSpan.Seconds()); most == 0 || c.decoding.left.Load() > most {
		c.decoding.left.Store(most)
	}
}

// decoding is the part of the quota that is taken before readings are decoded, by any goroutine.
type decoding struct {
	limited atomic.Bool
	left    atomic.Int64
}

// MayDecode reports whether there is time to decode about the given number of readings from JSON. Any
// goroutine may call it. The quota may go below zero, so that a request of any size has its turn.
func (c *Controller) MayDecode(readings int) bool {
	if d := &c.decoding; d.limited.Load() {
		if d.left.Load() <= 0 {
			return false
		}
		d.left.Add(-int64(readings))
	}
	return true
}

// Decoded gives back to the quota the number of readings by which a call of MayDecode proved too high.
func (c *Controller) Decoded(fewer int) {
	if c.decoding.limited.Load() {
		c.decoding.left.Add(int64(fewer))
	}
}
