package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/platform/node"
)

// A frame that is sent this soon after the end of its grace is on time, and carries no explanation.
const onTime = 20 * time.Millisecond

// A leader is slow if it sends a frame this late for a reason of its own.
const slowAfter = 100 * time.Millisecond

// holdups are the times, on the monotonic clock, by which a leader explains a late frame.
type holdups struct {
	ledAt     time.Duration // when it took the lead
	resumedAt time.Duration // when it last woke too late for a seal
}

// noteWake is called when the station takes the step of a seal.
func (h *holdups) noteWake(now node.Now, due time.Duration) {
	if now.Mono-due > onTime {
		h.resumedAt = now.Mono
	}
}

// holdup says why a second's frame is sent only now, or returns nil if it is on time.
func (l *leader) holdup(now node.Now, second reading.Second) *trace.Holdup {
	late := -l.schedule.UntilSeal(second, l.schedule.Clock(now))
	if late <= onTime {
		return nil
	}
	due := now.Mono - late
	h := &trace.Holdup{Stage: trace.Commit, Node: l.station.name, LateMS: late.Milliseconds()}
	switch half := due + late/2; {
	case l.holdups.ledAt+firstSealDelay > half:
		h.Stage = trace.Election
		h.Node = l.log.ID.Name()
	case l.holdups.resumedAt > half:
		h.Stage = trace.Pause
	case l.stragglers.second == second && l.stragglers.until-l.stragglers.since > late/2:
		h.Stage = trace.Forward
		h.Node = l.stragglers.router
	}
	return h
}

// reportLateness tells the log of a late frame that another leader might have sent on time. A station that
// is busy with its own load keeps the lead, since the planner is measuring that load in order to move it.
func (l *leader) reportLateness(now node.Now, h *trace.Holdup) {
	if xResign && h != nil && h.LateMS > slowAfter.Milliseconds() && (h.Stage == trace.Pause || h.Stage == trace.Commit) {
		l.log.NoteLate(now, !l.station.meter.Busy(now))
	}
}
