package nodes

import (
	"cmp"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// falseLeap returns how much of the clock in a heartbeat is a leap that the stations' time should not follow.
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

// unseenLeap returns how far a new process's clock is ahead of the station's last, if the centre still bears that out.
// The process cannot know, until a grant tells it.
func (r *Registry) unseenLeap(now node.Now, m *Member, h *wire.Heartbeat) int64 {
	earlier := now.Mono.Milliseconds() + m.ClockOffset
	if !m.reported || h.Run == m.judgedRun || h.Clock-earlier < clustertime.MinLeap || !clustertime.Agree(earlier, r.CentreTime(now)) {
		return 0
	}
	return h.Clock - earlier
}
