package nodes

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

// ClockSamples yields the wall clocks from which the leader estimates the cluster's time. Seconds are sealed by the stations'
// clocks, and the other nodes may all share one clock that is wrong. So the other nodes' clocks count only while fewer than three
// stations are alive, too few to outvote a wrong one.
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

// CentreTime returns the time that the clocks of most live nodes other than stations have reached, or 0 if there are none.
func (r *Registry) CentreTime(now node.Now) int64 {
	var clocks []int64
	for _, m := range r.All {
		if m.Role != view.Station && m.Alive(now) {
			clocks = append(clocks, now.Mono.Milliseconds()+m.ClockOffset)
		}
	}
	if len(clocks) == 0 {
		return 0
	}
	return clustertime.Median(clocks, 0)
}

// StationsKeepTime reports whether the cluster's time comes from the stations alone.
func (r *Registry) StationsKeepTime(now node.Now) bool {
	alive := 0
	for _, m := range r.ByID {
		if m.Alive(now) {
			alive++
			if alive == 3 {
				return true
			}
		}
	}
	return false
}

// StationTime returns the cluster's time as the stations' clocks confirm it. It reports false if they have not done so in this
// term.
//
// The stations' first heartbeats may have been held up in a partition, or may be those of the few whose clocks are wrong. So a
// time that the leader's own clock contradicts counts only once the stations have kept to it for a while. The leader's clock may
// be wrong in the same way as theirs, so a time that other clocks may outvote never counts.
func (c Cluster) StationTime(now node.Now) (millis int64, known bool) {
	clocks := c.Registry.Clocks(now, slices.Collect(maps.Keys(c.Registry.ByID)))
	if len(clocks) > 0 {
		median := clustertime.Median(clocks, c.Clock.Millis(now))
		if c.Registry.mayBeOutvoted(now, median) || !clustertime.Agree(median, now.Wall) && !c.Registry.keepTo(now, median) {
			clocks = nil
		}
	}
	return c.Clock.Confirmed(now, clocks)
}

// mayBeOutvoted reports whether a time is too weakly supported: neither most stations nor most of the centre show it, and at most
// half of all live nodes do. Until every node has had time to send a new leader a heartbeat, that last condition is assumed.
func (r *Registry) mayBeOutvoted(now node.Now, millis int64) bool {
	stations, agreed, alive := 0, 0, 0
	for _, m := range r.All {
		if m.Alive(now) {
			alive++
		}
		if m.says(now, millis) {
			agreed++
			if m.Role == view.Station {
				stations++
			}
		}
	}
	if 2*stations > len(r.ByID) || r.centreAgrees(now, millis) {
		return false
	}
	return 2*agreed <= alive || now.Mono-r.Started < steadyAfter
}

// steadyAfter is how long a clock must have kept its offset to be steady, which takes three heartbeats.
const steadyAfter = limits.MaxHeartbeatInterval * 3 / 2

// keepTo reports whether a time can be trusted: most of the stations whose clocks show it must have been steady. If those stations are not
// a majority of all stations, most of the centre's clocks must agree too, since the stations may be just the wrong ones.
func (r *Registry) keepTo(now node.Now, millis int64) bool {
	agreed, steady := 0, 0
	for _, m := range r.ByID {
		if m.says(now, millis) {
			agreed++
			if m.LastSeen-m.steadySince >= steadyAfter {
				steady++
			}
		}
	}
	return 2*steady > agreed && (2*agreed > len(r.ByID) || r.centreAgrees(now, millis))
}

func (r *Registry) centreAgrees(now node.Now, millis int64) bool {
	agreed := 0
	for _, m := range r.Central {
		if m.says(now, millis) {
			agreed++
		}
	}
	return 2*agreed > len(r.Central)
}

// TwoKernelsSay reports whether a station and a node of the centre both show a time, and run on different kernels, so that their
// clocks are independent.
func (r *Registry) TwoKernelsSay(now node.Now, millis int64) bool {
	for _, station := range r.ByID {
		for _, m := range r.Central {
			if station.says(now, millis) && m.says(now, millis) && station.Boot != 0 && m.Boot != 0 && station.Boot != m.Boot {
				return true
			}
		}
	}
	return false
}

// says reports whether a node is alive, and its clock agrees with a time.
func (m *Member) says(now node.Now, millis int64) bool {
	return m.Alive(now) && clustertime.Agree(now.Mono.Milliseconds()+m.ClockOffset, millis)
}

// Clocks returns the clock of each of the given stations that is alive, in Unix milliseconds.
func (r *Registry) Clocks(now node.Now, stations []city.StationID) (clocks []int64) {
	for _, id := range stations {
		if m := r.ByID[id]; m != nil && m.Alive(now) {
			clocks = append(clocks, now.Mono.Milliseconds()+m.ClockOffset)
		}
	}
	return clocks
}
