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
// beyond a cut, the log has forked. That shows only when the cut heals, and two superseded processes report entries that the present
// members do not have (station/forks.go). The seconds that they may have had to themselves are then void. One report could be a thief's.

// A process runs on until its report is saved. So a report stands for forkReportGap more seconds, and only a later one replaces it.
const forkReportGap = 2

// NoteSuperseded takes the heartbeat of a process that does not hold its station's name. It may be a later one, which the store has lost.
// And a heartbeat that was sent before the holder started may have outlived its process, so only a later one counts.
// It reports whether the store has yet to keep what the process says. If that were told to stop now, a change of leader could lose it.
func (gm *Manager) NoteSuperseded(now node.Now, holder *nodes.Member, h *wire.Heartbeat) (unsaved bool) {
	age := time.Duration(gm.Clock.Millis(now)-h.Clock) * time.Millisecond
	sentSince := holder.RanFor(age) || h.Clock/1000 > holder.Incarnation // No incarnation is below the second in which it was given.
	if h.Station == nil || h.Incarnation >= holder.Incarnation {
		return false
	}
	for _, r := range h.Station.Groups {
		g := gm.View.Groups[r.Group]
		vouched := slices.ContainsFunc(g.Vouched, func(log view.VouchedLog) bool { return log.Epoch == r.Epoch }) // Those are in overruns.go.
		if r.Last == nil || r.End != 0 || vouched || !slices.Contains(slices.Concat(g.Stations(), g.Formers), holder.Station) {
			continue
		}
		limit := gm.Clock.Second(now) + epochLead
		own := view.Span{From: r.Recorded + 1, Through: min(gm.mayHaveUsed(&r), limit)}
		report := view.ForkReport{Station: holder.Station, Epoch: r.Epoch, Own: own, Limit: limit, Last: *r.Last}
		if !isNew(g, report) {
			continue
		}
		if unsaved = true; sentSince {
			gm.forkReports[r.Group] = withReport(gm.forkReports[r.Group], report)
		}
	}
	return unsaved
}

// NoteDroppedForks takes what a station's disk had of logs that were dropped while it was down.
// Such a report is as of the log's last second on that disk, so it voids nothing later, and nothing of an earlier log, whatever another station says.
func (gm *Manager) NoteDroppedForks(now node.Now, from city.StationID, forks []wire.DroppedFork) {
	for _, f := range forks {
		g := gm.View.Groups[f.Group]
		if !g.DroppedAFork(f.Epoch, from, f.Last) || !slices.Contains(slices.Concat(g.Stations(), g.Formers), from) {
			continue
		}
		f.Own.From = max(f.Own.From, gm.View.Cluster.First+reading.Second(f.Epoch)) // An epoch is numbered by its first second.
		f.Own.Through = min(gm.mayHaveUsed(&wire.GroupLoad{Sealed: f.Own.Through}), gm.Clock.Second(now)+epochLead)
		r := view.ForkReport{Station: from, Epoch: f.Epoch, Own: f.Own, Limit: f.Own.Through, Last: f.Last, Compared: true, Forked: true}
		if isNew(g, r) {
			gm.forkReports[f.Group] = withReport(gm.forkReports[f.Group], r)
		}
	}
}

// isNew reports whether a report is to replace its station's in the row.
func isNew(g view.Group, r view.ForkReport) bool {
	return !slices.ContainsFunc(g.ForkReports, func(old view.ForkReport) bool {
		same := old.Epoch == r.Epoch && old.Last == r.Last
		return old.Station == r.Station && (same || r.Limit <= old.Limit+forkReportGap)
	})
}

// withReport returns the reports with r in place of its station's earlier one.
func withReport(reports []view.ForkReport, r view.ForkReport) []view.ForkReport {
	return append(slices.DeleteFunc(slices.Clone(reports), func(old view.ForkReport) bool { return old.Station == r.Station }), r)
}

func endedTogether(a, b view.ForkReport) bool { return endsWith(a, b) || endsWith(b, a) }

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

// voidForks adds to b the new reports, the members' verdicts on earlier ones, and the seconds of any fork that those show.
func (gm *Manager) voidForks(now node.Now, b *state.Batch) {
	for id, g := range gm.View.Groups {
		for _, r := range g.ForkReports {
			if verdict, given := gm.verdict(now, id, g, r); given {
				gm.putForkReport(b, id, verdict)
			}
		}
		for _, r := range gm.forkReports[id] {
			if isNew(g, r) {
				gm.putForkReport(b, id, r)
			}
		}
	}
	clear(gm.forkReports)
	if gm.Registry.AnyLogInTrouble(now) {
		for _, id := range slices.Sorted(maps.Keys(gm.View.Groups)) {
			for log := range gm.View.Groups[id].Logs {
				gm.takeFoundForks(now, b, id, log)
			}
		}
	}
}

// takeFoundForks adds the reports of members that have found a fork as they started (replica/forks.go), which need no verdict.
// Such a member takes no more part, so the log is stopped for a successor.
func (gm *Manager) takeFoundForks(now node.Now, b *state.Batch, id city.StationID, log view.Group) {
	for _, station := range log.Members {
		load := gm.Registry.ReportIn(now, station, id, log.Epoch)
		if load == nil || load.ForkedAt == 0 {
			continue
		}
		if g := gm.row(b, id); g.Epoch == log.Epoch && !g.Stopping {
			gm.Log.Error("stopping a log that has forked", "group", id, "epoch", g.Epoch, "station", station)
			g.Stopping = true
			state.Put(&b.Groups, id, g)
		}
		limit := gm.Clock.Second(now) + epochLead
		own := view.Span{From: max(load.ForkedAt, log.First), Through: min(gm.mayHaveUsed(load), limit)}
		if r := (view.ForkReport{Station: station, Epoch: log.Epoch, Own: own, Limit: limit, Compared: true, Forked: true}); isNew(gm.row(b, id), r) {
			gm.putForkReport(b, id, r)
		}
	}
}

// isLost reports whether most members say that a log is lost. If one has just found a fork, the others first get time to report it
// too, which they cannot once the log is dropped.
func (gm *Manager) isLost(now node.Now, id city.StationID, g, log view.Group) bool {
	justFound := func(r view.ForkReport) bool {
		return r.Epoch == log.Epoch && r.Last == view.SavedTerm{} && gm.Clock.Second(now) < r.Limit
	}
	return !slices.ContainsFunc(g.ForkReports, justFound) && gm.Registry.MostReport(now, id, log, func(r *wire.GroupLoad) bool { return r.Lost })
}

// verdict returns a report that was waiting for one, as the members of its log have returned it.
// A log that cannot be compared is taken to have forked, since the other error is a wrong answer.
func (gm *Manager) verdict(now node.Now, id city.StationID, g view.Group, r view.ForkReport) (_ view.ForkReport, given bool) {
	if r.Compared {
		return r, false
	}
	r.Compared = true
	log, kept := g.Log(r.Epoch)
	if !kept {
		r.Forked = !slices.ContainsFunc(g.DroppedLogs, func(d view.DroppedLog) bool { return d.Epoch == r.Epoch && view.HaveSaved(d.Terms, r.Last) })
		return r, true
	}
	forked := r
	forked.Forked = true
	findsFork := func(load *wire.GroupLoad) bool { return slices.Contains(load.Compared, forked) }
	findsNone := func(load *wire.GroupLoad) bool { return slices.Contains(load.Compared, r) }
	if gm.Registry.MostReport(now, id, log, findsFork) {
		return forked, true
	}
	mostFindNone := gm.Registry.MostReport(now, id, log, findsNone)
	i := slices.IndexFunc(g.ForkReports, func(other view.ForkReport) bool { return endedTogether(r, other) })
	if i < 0 {
		return r, mostFindNone
	}

	// The copies may have been switched off, and the originals started again in their places. Those would find their own entries.
	// So the word of one member that is no original is enough, unless both copies are there, as readings of a later term show.
	other := g.ForkReports[i]
	pair := []city.StationID{r.Station, other.Station}
	beforeCopies := func(load *wire.GroupLoad) bool { return load.SavedIn <= max(r.Last.Term, other.Last.Term) }
	copies := slices.DeleteFunc(gm.Registry.Reports(now, id, view.Group{Epoch: log.Epoch, Members: pair}), beforeCopies)
	if len(copies) == len(pair) {
		return r, mostFindNone
	}
	third := without(log.Members, func(s city.StationID) bool { return slices.Contains(pair, s) })
	judges := append(copies, gm.Registry.Reports(now, id, view.Group{Epoch: log.Epoch, Members: third})...)
	// Nobody may be left who has what the copies saved.
	noWitness := len(slices.DeleteFunc(slices.Clone(judges), beforeCopies)) == 0 && gm.restartedSince(pair, min(r.Limit, other.Limit)-epochLead)
	if slices.ContainsFunc(judges, findsFork) || noWitness && slices.ContainsFunc(gm.Registry.Reports(now, id, log), findsNone) {
		return forked, true
	}
	return r, mostFindNone && len(slices.DeleteFunc(judges, findsNone)) == 0
}

// restartedSince reports whether any of the stations has started in a second or after it.
func (gm *Manager) restartedSince(stations []city.StationID, second reading.Second) bool {
	return slices.ContainsFunc(stations, func(s city.StationID) bool {
		m := gm.Registry.ByID[s]
		return m != nil && m.Incarnation >= int64(second) // No incarnation is below the second in which it was given.
	})
}

// withDropped returns a row's dropped logs with one more, if most of its members have closed it and none has other terms:
// that one may have the other side of a fork.
func (gm *Manager) withDropped(now node.Now, id city.StationID, dropped []view.DroppedLog, log view.Group) []view.DroppedLog {
	closed := slices.DeleteFunc(gm.Registry.Reports(now, id, log), func(r *wire.GroupLoad) bool { return len(r.Terms) == 0 })
	if 2*len(closed) <= len(log.Members) {
		return dropped
	}
	terms := closed[0].Terms
	if len(terms) > view.MaxDroppedTerms || slices.ContainsFunc(closed, func(r *wire.GroupLoad) bool { return !slices.Equal(r.Terms, terms) }) {
		return dropped
	}
	dropped = append(slices.Clip(dropped), view.DroppedLog{Epoch: log.Epoch, Terms: terms})
	return dropped[max(0, len(dropped)-view.MaxDroppedLogs):]
}

func (gm *Manager) putForkReport(b *state.Batch, id city.StationID, r view.ForkReport) {
	g := gm.row(b, id)
	g.ForkReports = withReport(g.ForkReports, r)
	state.Put(&b.Groups, id, g)
	for _, other := range g.ForkReports {
		if r.Forked && other.Forked && endedTogether(r, other) {
			gm.voidFork(b, id, view.Span{From: max(r.Own.From, other.Own.From), Through: max(r.Own.Through, other.Own.Through) + forkReportGap})
		}
	}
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
