package groups

import (
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An operator's word can be wrong, and a grantor's disk can be put back. So the group's row remembers each log that ended on their word.
// And any log can be given too early an end, if the clocks are behind. If a member comes back, and has used seconds
// of the next log, the row says which. Mergers then take no frame of the group for those seconds, and answers are incomplete.
// The stations' side is in station/overruns.go.

// vouch returns next, with the note that the log of g may not have stopped.
func vouch(g, next view.Group) view.Group {
	next.Vouched = append(slices.Clip(next.Vouched), view.VouchedLog{Epoch: g.Epoch, Voters: slices.Concat(g.Members, g.Leaving), End: next.First})
	return next
}

// NoteOverruns takes what a station's heartbeat shows of such logs. It may come from a superseded process, which
// stops without ever getting a view. So the logs that it still runs are looked at too.
func (gm *Manager) NoteOverruns(from city.StationID, h *wire.Heartbeat) {
	for _, o := range h.Overruns {
		gm.noteOverrun(from, o)
	}
	if h.Station == nil {
		return
	}
	for _, r := range h.Station.Groups {
		for _, log := range gm.View.Groups[r.Group].Vouched {
			if log.Epoch == r.Epoch && r.End == 0 && max(r.Sealed, r.Newest) >= log.End {
				gm.noteOverrun(from, wire.Overrun{Group: r.Group, Epoch: r.Epoch, Through: gm.mayHaveUsed(&r)})
			}
		}
	}
}

func (gm *Manager) noteOverrun(from city.StationID, o wire.Overrun) {
	for _, log := range gm.View.Groups[o.Group].EndedLogs() {
		if log.Epoch == o.Epoch && slices.Contains(log.Voters, from) && o.Through >= log.End && o.Through > log.RanThrough {
			key := control.GroupRef{Group: o.Group, Epoch: o.Epoch}
			gm.overruns[key] = max(gm.overruns[key], o.Through)
		}
	}
}

// recordOverruns adds them to b. No log can have used a second that is still to come.
func (gm *Manager) recordOverruns(now node.Now, b *state.Batch) {
	for o, through := range gm.overruns {
		through = min(through, gm.Clock.Second(now)+epochLead)
		g := gm.row(b, o.Group)
		for _, log := range g.EndedLogs() {
			if log.Epoch == o.Epoch {
				log.RanThrough = through
				g.Vouched = mergeVouched(g.Vouched, log)
			}
		}
		g.LostAt = max(g.LostAt, through+1)
		state.Put(&b.Groups, o.Group, g)
		gm.Log.Error("a log that was said to have stopped went on, so some answers were wrong", "group", o.Group, "epoch", o.Epoch, "through", through)
	}
	clear(gm.overruns)
}

func mergeVouched(logs []view.VouchedLog, more ...view.VouchedLog) []view.VouchedLog {
	logs = slices.Clone(logs)
	for _, log := range more {
		if i := slices.IndexFunc(logs, func(known view.VouchedLog) bool { return known.Epoch == log.Epoch }); i >= 0 {
			logs[i].RanThrough = max(logs[i].RanThrough, log.RanThrough)
		} else {
			logs = append(logs, log)
		}
	}
	return logs
}
