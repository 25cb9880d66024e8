package nodes

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

// ClockSamples yields the wall clocks from which the leader estimates the cluster's time. Seconds are sealed by the stations' clocks,
// and the other nodes may all share one that is wrong. So theirs count only while the stations are too few to outvote one of their own.
func (r *Registry) ClockSamples(now node.Now) clustertime.Samples {
	return func(yield func(time.Duration, int64) bool) {
		onlyStations := r.StationsKeepTime(now)
		for _, m := range r.All {
			if m.Alive(now) && (m.Role == view.Station || !onlyStations) && !yield(m.LastSeen, m.ClockOffset) {
				return
			}
		}
	}
}

// StationsKeepTime reports whether the cluster's time comes from the stations alone.
func (r *Registry) StationsKeepTime(now node.Now) bool {
	alive := 0
	for _, m := range r.ByID {
		if m.Alive(now) {
			if alive++; alive == 3 {
				return true
			}
		}
	}
	return false
}

// StationTime returns the cluster's time as the stations' clocks back it, or false if they have not in this term.
func (c Cluster) StationTime(now node.Now) (millis int64, known bool) {
	return c.Clock.Confirmed(now, c.Registry.Clocks(now, slices.Collect(maps.Keys(c.Registry.ByID))))
}

// Clocks returns the clocks of those of some stations that are alive, in Unix milliseconds.
func (r *Registry) Clocks(now node.Now, stations []city.StationID) (clocks []int64) {
	for _, id := range stations {
		if m := r.ByID[id]; m != nil && m.Alive(now) {
			clocks = append(clocks, now.Mono.Milliseconds()+m.ClockOffset)
		}
	}
	return clocks
}

// HalfAgree reports whether at least half of all stations, and at least two, have clocks that say a time.
func (r *Registry) HalfAgree(now node.Now, millis int64) bool {
	agreed := 0
	for _, m := range r.ByID {
		if m.Alive(now) && clustertime.Agree(now.Mono.Milliseconds()+m.ClockOffset, millis) {
			agreed++
		}
	}
	return 2*agreed >= max(len(r.ByID), 4)
}
