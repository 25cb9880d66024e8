package gateway

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// DelayBoundsMS are the upper ends of the buckets of Delays.
var DelayBoundsMS = [...]int64{500, 600, 700, 850, 1000, 1500, 2000, 3000, 5000, 10_000, 30_000}

// Delays is a histogram of the times from windows' ends to their complete answers, less the delays for which their queries wait.
//
// It is for operators, and decides nothing, so it may use the wall clock. It has to: the gateway's own clock is set by the
// answers, so by that clock a cluster that is always late would seem to be on time.
type Delays struct {
	Buckets [len(DelayBoundsMS) + 1]uint64 // the last has no upper end
	SumMS   int64
}

// observe records one delay. It skips a window that ended before the gateway or its query began, since nobody was waiting for it
// here.
func (d *Delays) observe(now node.Now, end reading.Second, created int64) {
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
