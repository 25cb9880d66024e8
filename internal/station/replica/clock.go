package replica

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

// read stays usable for minutes after the peer falls silent, in which a quartz clock drifts by milliseconds.
func (p *peer) read(mono time.Duration) (wall int64, ok bool) {
	if p == nil || mono-p.heardAt > peerMemory {
		return 0, false
	}
	return p.clock.Millis(mono)
}

// Clock is the cluster's time in Unix milliseconds: the median of this station's wall
// clock and those of its fellow members. One wrong clock in three does not move it.
// Those that have fallen silent while others have not only break a tie: the monotonic clock, by which
// theirs are carried forward, stands still while a machine is suspended.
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
	for _, s := range g.roster.Voters {
		if s == g.host.Self {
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
