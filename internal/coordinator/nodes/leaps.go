package nodes

import (
	"cmp"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// correctionLasts is long enough for all stations to follow. Those that have done so vote no more.
const correctionLasts = 10 * time.Second

// A correction is a leap that most stations have made, and that their readings bear out against the centre.
type correction struct {
	offset int64
	until  time.Duration
}

// falseLeap returns how much of the clock in a heartbeat is a leap that the stations' time should not follow.
func (r *Registry) falseLeap(now node.Now, m *Member, h *wire.Heartbeat) int64 {
	if m.Role != view.Station {
		return 0
	}
	leap := cmp.Or(h.Leap, r.unseenLeap(now, m, h))
	corrected := now.Mono < r.correction.until && clustertime.Agree(h.Clock-now.Mono.Milliseconds(), r.correction.offset)
	if leap <= 0 || corrected || !clustertime.IsFalseLeap(h.Clock-leap, h.Clock, r.CentreTime(now)) {
		leap = 0
	}
	if leap == 0 || h.Leap != 0 {
		m.judgedRun = h.Run
	}
	return leap
}

// unseenLeap returns how far a new process's clock is ahead of the station's last, if the centre still bears that out.
// The process cannot know, until a grant tells it.
func (r *Registry) unseenLeap(now node.Now, m *Member, h *wire.Heartbeat) int64 {
	earlier := now.Mono.Milliseconds() + m.ClockOffset
	if !m.reported || h.Run == m.judgedRun || h.Clock-earlier < clustertime.MinLeap || !clustertime.Agree(earlier, r.CentreTime(now)) {
		return 0
	}
	return h.Clock - earlier
}

// countLeapVotes takes the vote in a heartbeat, and notes a correction.
func (r *Registry) countLeapVotes(now node.Now, m *Member, h *wire.Heartbeat) {
	if m.leapVote = cmp.Compare(h.LeapVote, 0); m.Role != view.Station || m.leapVote <= 0 {
		return
	}
	offset, alive, leapt, votes := m.ClockOffset+m.Leap, 0, 0, 0
	for _, other := range r.ByID {
		if other.Alive(now) && !other.Banned {
			if alive++; clustertime.Agree(other.ClockOffset+other.Leap, offset) {
				leapt, votes = leapt+1, votes+other.leapVote
			}
		}
	}
	if 2*leapt > alive && votes > 0 {
		r.correction = correction{offset, now.Mono + correctionLasts}
	}
}
