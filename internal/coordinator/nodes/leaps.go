package nodes

import (
	"cmp"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// falseLeap returns by how many milliseconds the clock in a station's heartbeat has leapt ahead without the centre's clocks
// following, or 0. The stations' time leaves that out.
func (r *Registry) falseLeap(now node.Now, m *Member, h *wire.Heartbeat) int64 {
	if m.Role != view.Station {
		return 0
	}
	leap := cmp.Or(h.Leap, r.unseenLeap(now, m, h))
	if leap <= 0 || !clustertime.IsFalseLeap(h.Clock-leap, h.Clock, r.CentreTime(now)) {
		leap = 0
	}
	if leap == 0 || h.Leap != 0 {
		m.judgedRun = h.Run
	}
	return leap
}

// unseenLeap returns how far a new process's clock is ahead of the clock of the station's last process, if that is a leap and the
// centre still agrees with the old clock. Otherwise it returns 0. The new process cannot know of such a leap until a grant tells
// it.
func (r *Registry) unseenLeap(now node.Now, m *Member, h *wire.Heartbeat) int64 {
	earlier := now.Mono.Milliseconds() + m.ClockOffset
	if !m.reported || h.Run == m.judgedRun || h.Clock-earlier < clustertime.MinLeap || !clustertime.Agree(earlier, r.CentreTime(now)) {
		return 0
	}
	return h.Clock - earlier
}
