package replica

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

// read estimates the peer's wall clock. It stays usable for minutes after the peer falls silent, in which time a
// quartz clock drifts by milliseconds.
func (p *peer) read(mono time.Duration) (wall int64, ok bool) {
	if p == nil || mono-p.heardAt > peerMemory {
		return 0, false
	}
	return p.clock.Millis(mono)
}

// Clock is the cluster's time in Unix milliseconds: the median of this station's wall clock and those of its peers.
// One wrong clock in three does not move it. A peer that has fallen silent while others have not only breaks a tie,
// because its clock is extrapolated by the monotonic clock, which stands still while this machine is suspended.
func (h *Host) Clock(now node.Now) int64 {
	heard, known := append(make([]int64, 0, 16), now.Wall), append(make([]int64, 0, 16), now.Wall)
	var latest time.Duration
	for _, p := range h.peers {
		latest = max(latest, p.heardAt)
	}
	for _, p := range h.peers {
		if wall, ok := p.read(now.Mono); ok {
			if known = append(known, wall); p.heardAt >= latest-2*clustertime.SamplePeriod {
				heard = append(heard, wall)
			}
		}
	}
	return clustertime.Median(heard, clustertime.Median(known, now.Wall))
}

// ClocksAgree reports whether two of those clocks are near a time. A station that has just started has only its own.
func (h *Host) ClocksAgree(now node.Now, millis int64) bool {
	agreed := 0
	if clustertime.Agree(now.Wall, millis) {
		agreed++
	}
	for _, p := range h.peers {
		if wall, ok := p.read(now.Mono); ok && clustertime.Agree(wall, millis) {
			agreed++
		}
	}
	return agreed >= 2
}

// QuorumTime is the latest Unix millisecond that the clocks of a majority of members have reached. It may
// be a millisecond or two behind them. It is false while too few of them have been heard from.
func (g *Group) QuorumTime(now node.Now) (int64, bool) {
	clocks := make([]int64, 0, 8)
	for _, s := range g.membership.Voters {
		if s == g.self {
			clocks = append(clocks, now.Wall)
		} else if wall, ok := g.host.findPeer(s).read(now.Mono); ok {
			clocks = append(clocks, wall)
		}
	}
	if len(clocks) < g.quorum() {
		return 0, false
	}
	slices.Sort(clocks)
	return clocks[len(clocks)-g.quorum()], true
}
