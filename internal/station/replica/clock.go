package replica

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	clockSpan = 2 * time.Second // a sample counts for one to two of these
	clockJump = time.Second     // a sample this much behind the others means that the clock was set back
)

// A peerClock tells a peer's wall clock from this station's monotonic one, without asking. Each
// message gives a sample that is behind by its time on the way, so the best is the one most ahead.
type peerClock struct {
	known        bool
	since        time.Duration
	best, former time.Duration // the peer's wall clock less Now.Mono: in this span, and in the last
}

func (c *peerClock) sample(mono time.Duration, wall int64) {
	offset := time.Duration(wall)*time.Millisecond - mono
	switch {
	case !c.known || offset < max(c.best, c.former)-clockJump:
		*c = peerClock{true, mono, offset, offset}
	case mono-c.since > clockSpan:
		*c = peerClock{true, mono, offset, c.best}
	default:
		c.best = max(c.best, offset)
	}
}

// read stays usable for minutes after the peer falls silent, in which a quartz clock drifts by milliseconds.
func (p *peer) read(mono time.Duration) (wall int64, ok bool) {
	if p == nil || !p.clock.known || mono-p.heardAt > peerMemory {
		return 0, false
	}
	return (max(p.clock.best, p.clock.former) + mono).Milliseconds(), true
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
			if known = append(known, wall); p.heardAt >= latest-2*clockSpan {
				heard = append(heard, wall)
			}
		}
	}
	return median(heard, median(known, now.Wall))
}

// median sorts the clocks. Where two are in the middle, it takes the time between them that is nearest to a guess.
func median(clocks []int64, guess int64) int64 {
	slices.Sort(clocks)
	return min(max(guess, clocks[(len(clocks)-1)/2]), clocks[len(clocks)/2])
}

// ClocksAgree reports whether two of those clocks are near a time. A station that has just started has only its own.
func (h *Host) ClocksAgree(now node.Now, millis int64) bool {
	near, agreed := func(wall int64) bool { return max(wall-millis, millis-wall) <= clockJump.Milliseconds() }, 0
	if near(now.Wall) {
		agreed++
	}
	for _, p := range h.peers {
		if wall, ok := p.read(now.Mono); ok && near(wall) {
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
