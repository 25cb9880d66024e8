package groups

import (
	"maps"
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

// A forkReport is what a superseded process has said of a log.
type forkReport struct {
	epoch uint32
	own   view.Span      // the seconds that the present members may lack
	limit reading.Second // the last that any log could have used when the report came
}

// endsWith reports whether a process ran the log until another stopped, or until that reported.
// A leader that regains its lease as the cut heals seals all that is overdue, and its follower may stop before it has applied that.
func (r forkReport) endsWith(other forkReport) bool {
	near := func(s reading.Second) bool { return max(r.own.Through-s, s-r.own.Through) <= epochLead }
	return r.epoch == other.epoch && (near(other.own.Through) || near(other.limit))
}

// NoteSuperseded takes the heartbeat of a process that does not hold its station's name. It may be a later one, which the store has lost.
// And a heartbeat that was sent before the holder started may have outlived its process.
func (gm *Manager) NoteSuperseded(now node.Now, holder *nodes.Member, h *wire.Heartbeat) {
	age := time.Duration(gm.Clock.Millis(now)-h.Clock) * time.Millisecond
	if h.Station == nil || h.Incarnation >= holder.Incarnation || !holder.RanFor(age) {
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
		if gm.forkReports[r.Group] == nil {
			gm.forkReports[r.Group] = map[city.StationID]forkReport{}
		}
		reports, this := gm.forkReports[r.Group], forkReport{r.Epoch, own, limit}
		reports[holder.Station] = this
		for _, station := range slices.Sorted(maps.Keys(reports)) {
			if other := reports[station]; station != holder.Station && (this.endsWith(other) || other.endsWith(this)) {
				gm.forks[r.Group] = view.Span{From: max(own.From, other.own.From), Through: max(own.Through, other.own.Through)}
			}
		}
	}
}

// mayHaveUsed returns the last second of which a log may have saved readings, by the report of a member that has yet to stop.
func (gm *Manager) mayHaveUsed(r *wire.GroupLoad) reading.Second {
	open := reading.SecondOf(int64(gm.City.GraceMS)) + 1 + epochLead
	return max(r.Sealed+open, r.Newest)
}

// voidForks adds those seconds to b.
func (gm *Manager) voidForks(b *state.Batch) {
	for id, fork := range gm.forks {
		g := gm.row(b, id)
		if fork.From > fork.Through || slices.ContainsFunc(g.Void, func(s view.Span) bool { return s.From <= fork.From && fork.Through <= s.Through }) {
			continue
		}
		g.Void = append(slices.Clip(g.Void), fork)
		g.LostAt = max(g.LostAt, fork.Through+1)
		state.Put(&b.Groups, id, g)
		gm.Log.Error("two members ran twice, so some answers may have been wrong", "group", id, "from", fork.From, "through", fork.Through)
	}
	clear(gm.forks)
}
