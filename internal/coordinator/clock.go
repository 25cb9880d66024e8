package coordinator

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

// clockSamples yields the wall clocks from which the leader estimates the cluster's time. Seconds are sealed by the stations' clocks,
// and the other nodes may all share one that is wrong. So theirs count only while the stations are too few to outvote one of their own.
func (r *registry) clockSamples(now node.Now) clustertime.Samples {
	return func(yield func(time.Duration, int64) bool) {
		onlyStations := r.stationsKeepTime(now)
		for _, m := range r.order {
			if m.alive(now) && (m.Role == view.Station || !onlyStations) && !yield(m.lastSeen, m.offset) {
				return
			}
		}
	}
}

func (r *registry) stationsKeepTime(now node.Now) bool {
	alive := 0
	for _, m := range r.byID {
		if m.alive(now) {
			if alive++; alive == 3 {
				return true
			}
		}
	}
	return false
}

// clockOf returns the median of some stations' clocks, in Unix milliseconds. The cluster's time breaks a tie.
func (r *registry) clockOf(now node.Now, stations []city.StationID, clusterTime int64) int64 {
	var clocks []int64
	for _, id := range stations {
		if m := r.byID[id]; m != nil && m.alive(now) {
			clocks = append(clocks, now.Mono.Milliseconds()+m.offset)
		}
	}
	if len(clocks) == 0 {
		return clusterTime
	}
	return clustertime.Median(clocks, clusterTime)
}
