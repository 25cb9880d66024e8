package gateway

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// DelayBoundsMS are the upper ends of the buckets of Delays.
var DelayBoundsMS = [...]int64{500, 600, 700, 850, 1000, 1500, 2000, 3000, 5000, 10_000, 30_000}

// Delays is a histogram of the times from windows' ends to their whole answers.
//
// It is for operators, and decides nothing, so it may use the wall clock. It must: the gateway's
// own clock is set by the answers, and by that one a cluster that is always late is on time.
type Delays struct {
	Buckets [len(DelayBoundsMS) + 1]uint64 // the last has no upper end
	SumMS   int64
}

// note leaves out a window that ended before the gateway or its query began, since nobody was waiting for it here.
func (d *Delays) note(now node.Now, end reading.Second, created int64) {
	delay := now.Wall - end.Millis()
	if delay > now.Mono.Milliseconds() || end.Millis() < created {
		return
	}
	bucket := 0
	for bucket < len(DelayBoundsMS) && delay > DelayBoundsMS[bucket] {
		bucket++
	}
	d.Buckets[bucket]++
	d.SumMS += max(delay, 0)
}
