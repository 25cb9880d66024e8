package groups

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Copies of two members' machines look like those machines after a power cut, and go on with the third member. If the originals run
// beyond a cut, the log has forked. That shows only when the cut heals, and two superseded processes report that they ran it
// without the coordinators, until the same time. The seconds that they may have had to themselves are then void.

// forkReportGap is how long a station's report stays in the row before another may replace it, so that a stolen one cannot keep the row changing.
const forkReportGap = 30

// NoteSuperseded takes the heartbeat of a process that does not hold its station's name. It may be a later one, which the store has lost.
// And a heartbeat that was sent before the holder started may have outlived its process.
func (gm *Manager) NoteSuperseded(now node.Now, holder *nodes.Member, h *wire.Heartbeat) {
	age := time.Duration(gm.Clock.Millis(now)-h.Clock) * time.Millisecond
	sentSince := holder.RanFor(age) || h.Clock/1000 > holder.Incarnation // No incarnation is below the second in which it was given.
	if h.Station == nil || h.Incarnation >= holder.Incarnation || !sentSince {
		return
	}
	for _, r := range h.Station.Groups {
		g := gm.View.Groups[r.Group]
		vouched := slices.ContainsFunc(g.Vouched, func(log view.VouchedLog) bool { return log.Epoch == r.Epoch }) // Those are in overruns.go.
		if r.Recorded == 0 || r.End != 0 || vouched || !slices.Contains(slices.Concat(g.Stations(), g.Formers), holder.Station) {
			continue
		}
		limit := gm.Clock.Second(now) + epochLead
		own := view.Span{From: r.Recorded + 1, Through: min(gm.mayHaveUsed(&r), limit)}
		gm.forkReports[r.Group] = withReport(gm.forkReports[r.Group], view.ForkReport{Station: holder.Station, Epoch: r.Epoch, Own: own, Limit: limit})
	}
}

// withReport returns the reports with r in place of its station's earlier one.
func withReport(reports []view.ForkReport, r view.ForkReport) []view.ForkReport {
	return append(slices.DeleteFunc(slices.Clone(reports), func(old view.ForkReport) bool { return old.Station == r.Station }), r)
}

// endsWith reports whether a process ran the log until another stopped, or until that reported.
// A leader that regains its lease as the cut heals seals all that is overdue, and its follower may stop before it has applied that.
func endsWith(r, other view.ForkReport) bool {
	near := func(s reading.Second) bool { return max(r.Own.Through-s, s-r.Own.Through) <= epochLead }
	return r.Station != other.Station && r.Epoch == other.Epoch && (near(other.Own.Through) || near(other.Limit))
}

// mayHaveUsed returns the last second of which a log may have saved readings, by the report of a member that has yet to stop.
func (gm *Manager) mayHaveUsed(r *wire.GroupLoad) reading.Second {
	open := reading.SecondOf(int64(gm.City.GraceMS)) + 1 + epochLead
	return max(r.Sealed+open, r.Newest)
}

// voidForks adds the new reports to b, and the seconds of any fork that they show.
func (gm *Manager) voidForks(b *state.Batch) {
	for id, reports := range gm.forkReports {
		for _, r := range reports {
			g := gm.row(b, id)
			recent := func(old view.ForkReport) bool { return old.Station == r.Station && r.Limit < old.Limit+forkReportGap }
			if !slices.ContainsFunc(g.ForkReports, recent) {
				g.ForkReports = withReport(g.ForkReports, r)
				state.Put(&b.Groups, id, g)
			}
			for _, other := range g.ForkReports {
				if endsWith(r, other) || endsWith(other, r) {
					gm.voidFork(b, id, view.Span{From: max(r.Own.From, other.Own.From), Through: max(r.Own.Through, other.Own.Through)})
				}
			}
		}
	}
	clear(gm.forkReports)
}

func (gm *Manager) voidFork(b *state.Batch, id city.StationID, fork view.Span) {
	g := gm.row(b, id)
	if fork.From > fork.Through || slices.ContainsFunc(g.Void, func(s view.Span) bool { return s.From <= fork.From && fork.Through <= s.Through }) {
		return
	}
	g.Void = append(slices.Clip(g.Void), fork)
	g.LostAt = max(g.LostAt, fork.Through+1)
	state.Put(&b.Groups, id, g)
	gm.Log.Error("two members ran twice, so some answers may have been wrong", "group", id, "from", fork.From, "through", fork.Through)
}
