package coordinator

import (
	"time"

	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

// clockSamples yields the live nodes' wall clocks, from which the leader estimates the cluster's time.
func (r *registry) clockSamples(now node.Now) clustertime.Samples {
	return func(yield func(time.Duration, int64) bool) {
		for _, m := range r.order {
			if m.alive(now) && !yield(m.lastSeen, m.offset) {
				return
			}
		}
	}
}
