package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Stations keep frames beyond the retention until history and the archive have what they need of them. This file works out from
// the mergers' reports how far both are written, and commits that, which releases the older frames. To commit too late a second
// would lose readings for good.
//
// One group whose frames are out of reach should not fill every station's disk. So beside the second up to which everything is
// written, the view has a lead: a later second that holds for all groups but the few that it lists.

// mostGroupsBehind bounds the groups that a lead lists, since every node is sent that row. If more are behind, the lead does not
// move, and all groups hold their frames.
const mostGroupsBehind = 512

// tendHolds commits how far history is written, and the leads of history and of the archive. It must run after tendArchive.
func (l *leader) tendHolds(now node.Now, b *state.Batch) {
	v := &l.state.View
	if v.City == nil || l.catalog.MigrateDeleted(b, l.clock.Millis(now)) {
		return
	}
	cluster := *cmp.Or(b.Cluster, &v.Cluster)
	// Frames within the retention are kept anyway, so progress is committed only in steps of a quarter of it, and not for each
	// bin.
	step := reading.Second(v.City.RetentionS / 4)
	recorded, others, reports := l.layouts.recorded(l.state.LastKey())
	if cluster.Recorded == 0 { // The cluster is new, or a version up to 0.9.0 has left it without a hold.
		if stop, known := l.epochs.LastRan(); known {
			cluster.Recorded, b.Cluster = v.FirstHold(cmp.Or(stop, l.clock.Second(now))), &cluster
		}
		return
	}
	unheld := l.historyGivenUp(now, cluster.Recorded+step)
	if unheld > max(recorded, cluster.Recorded+step) {
		l.auditGivingUp(now, max(recorded, cluster.Recorded), unheld, "history_hold_s lets their frames be held no longer", nil)
		recorded = unheld
	}
	if recorded > cluster.Recorded+step {
		l.auditReports(now, reports, cluster.Recorded, recorded)
		cluster.Recorded, b.Cluster = recorded, &cluster
	}
	if lead := &cluster.HistoryLead; others > max(recorded, lead.Before)+step {
		from := max(lead.Before, cluster.Recorded)
		if moveLead(v, lead, cluster.Recorded, others, reports, func(p *wire.Written) []city.StationID { return p.Unrecorded }) {
			l.auditReports(now, reports, from, others)
			b.Cluster = &cluster
		}
	} else if lead.Before != 0 && lead.Before <= cluster.Recorded {
		*lead, b.Cluster = view.Lead{}, &cluster
	}
	others, reports = l.layouts.written(func(p *wire.Written) reading.Second { return p.OthersArchived })
	if lead := &cluster.ArchiveLead; cluster.Archive.On() && others > cluster.MostlyArchived() {
		if moveLead(v, lead, cluster.Archive.Before, others, reports, func(p *wire.Written) []city.StationID { return p.Waiting }) {
			b.Cluster = &cluster
		}
	} else if lead.Before != 0 && (!cluster.Archive.On() || lead.Before <= cluster.Archive.Before) {
		*lead, b.Cluster = view.Lead{}, &cluster
	}
}

// auditReports logs the bins that mergers have given up making among some seconds of arrival. The entries go in the commit that
// releases those seconds' frames.
func (l *leader) auditReports(now node.Now, reports []wire.Written, from, to reading.Second) {
	for i := range reports {
		for _, g := range reports[i].GivenUp {
			why := "their readings could not be had"
			if g.Suspended {
				why = "their queries were suspended, and they could not be made in time"
			}
			if g.From < to && from < g.To {
				l.auditGivingUp(now, max(g.From, from), min(g.To, to), why, g.IDs)
			}
		}
	}
}

func (l *leader) auditGivingUp(now node.Now, from, to reading.Second, why string, ids []string) {
	e := control.AbandonedBins(from, to, why, ids)
	l.ownNote(now)(e.Action, e.Detail, e.Subjects...)
}

// A keyCheckpoint says that all queries with later keys were registered after a second.
type keyCheckpoint struct {
	key    uint64
	second reading.Second
}

// recorded returns the second of arrival before which history is written for all shards, the second before which it is for most,
// and the reports that name the other shards.
//
// A merger knows nothing of the queries that it has not heard of, as when it was cut off, and their bins may be missing. So a
// report counts in full only if it covers the newest query's key. New queries may keep coming faster than reports. So a report
// that covers the last checkpoint's key counts too, up to the checkpoint's second.
func (lm *layoutManager) recorded(lastKey uint64) (all, most reading.Second, reports []wire.Written) {
	covered := func(p *wire.Written, second reading.Second) reading.Second {
		switch hold := lm.View.Cluster.Recorded; {
		case hold != 0 && hold < p.Began:
		case p.Counted >= lastKey:
			return second
		case p.Counted >= lm.checkpoint.key:
			return min(second, lm.checkpoint.second)
		}
		return 0
	}
	all, _ = lm.written(func(p *wire.Written) reading.Second { return covered(p, p.Recorded) })
	most, reports = lm.written(func(p *wire.Written) reading.Second { return covered(p, p.OthersRecorded) })
	if most > 0 || lm.checkpoint.second == 0 {
		passed, _ := lm.written(func(p *wire.Written) reading.Second { return p.OthersRecorded })
		lm.checkpoint = keyCheckpoint{lastKey, passed}
	}
	return all, most, reports
}

// historyGivenUp returns the second of arrival before which frames are no longer held for history, written or not, since
// history_hold_s has run out. It returns 0 if there is no such limit, if the stations' time is unknown, or if that second would
// not be later than after.
func (l *leader) historyGivenUp(now node.Now, after reading.Second) reading.Second {
	c, hold := l.state.View.City, reading.Second(l.config.City.HistoryHoldS)
	bin := reading.Second(c.HistoryBinS)
	before := func(millis int64) reading.Second {
		return c.Schedule.Retained(reading.SecondOf(millis)-hold) / bin * bin
	}
	if hold == 0 || before(l.clock.Millis(now)) <= after {
		return 0
	}
	if millis, known := l.catalog.StationTime(now); known {
		return before(millis)
	}
	return 0
}

// moveLead moves a lead on to a second of arrival. The groups that may have readings of the shards which the reports call behind
// are listed as exceptions, and stay where they were. all is the second that every group has reached. moveLead reports false, and
// changes nothing, if there would be too many exceptions.
func moveLead(v *view.View, lead *view.Lead, all, to reading.Second, reports []wire.Written, homes func(*wire.Written) []city.StationID) bool {
	var groups []city.StationID
	for i := range reports {
		for _, shard := range homes(&reports[i]) {
			groups = append(groups, shard) // The lead also says how far each shard is written.
			for _, home := range v.Homes.Since(shard, all) {
				groups = append(append(groups, home), v.Groups[home].Destinations...)
			}
		}
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	if len(groups) > mostGroupsBehind {
		return false
	}
	moved := view.Lead{Before: to}
	for _, group := range groups {
		moved.Behind = append(moved.Behind, view.GroupBehind{Group: group, From: lead.Of(group, all)})
	}
	*lead = moved
	return true
}

// awaitReadings reports whether mergers say that history or the archive waits for readings which are out of reach.
func (lm *layoutManager) awaitReadings() bool {
	_, ofHistory := lm.written(func(p *wire.Written) reading.Second { return p.OthersRecorded })
	_, ofArchive := lm.written(func(p *wire.Written) reading.Second { return p.OthersArchived })
	return slices.ContainsFunc(ofHistory, func(p wire.Written) bool { return len(p.Unrecorded) > 0 }) ||
		slices.ContainsFunc(ofArchive, func(p wire.Written) bool { return len(p.Waiting) > 0 })
}

// written returns the second before which history or the archive, as measure chooses, is written in every territory of some
// layout. For each territory the further of its mergers counts, and the layout that has got furthest is used. reports has those
// mergers' reports.
func (lm *layoutManager) written(measure func(*wire.Written) reading.Second) (before reading.Second, reports []wire.Written) {
	for _, id := range slices.Sorted(maps.Keys(lm.View.Layouts)) {
		territories := lm.View.Layouts[id].Territories
		least, furthest := view.NoHold, make([]wire.Written, len(territories))
		for i, t := range territories {
			for _, name := range t.Mergers {
				if p := lm.writtenBy[name][id]; measure(&p) > measure(&furthest[i]) {
					furthest[i] = p
				}
			}
			least = min(least, measure(&furthest[i]))
		}
		if len(territories) > 0 && least > before {
			before, reports = least, furthest
		}
	}
	return before, reports
}
