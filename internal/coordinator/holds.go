package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// mostGroupsBehind bounds a row that every node is sent. If the store waits for more, all groups hold their frames.
const mostGroupsBehind = 512

// tendHolds commits how far history is written, and how far it and the archive are for the groups that they do not wait for. It follows tendArchive.
func (l *leader) tendHolds(now node.Now, b *state.Batch) {
	v := &l.state.View
	if v.City == nil || l.catalog.MigrateDeleted(b, l.clock.Millis(now)) {
		return
	}
	cluster := *cmp.Or(b.Cluster, &v.Cluster)
	// Nothing is held for a second that is within the retention, so that need not be committed for each bin.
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

// auditReports logs what mergers have given up of some seconds of arrival, in the commit that releases their frames.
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
	l.ownNote(now)("history.abandon", fmt.Sprintf("the missing bins from %s to %s: %s", utc(from.Millis()), utc(to.Millis()), why), ids...)
}

// A keyCheckpoint says that all queries with later keys were registered after a second.
type keyCheckpoint struct {
	key    uint64
	second reading.Second
}

// recorded returns how far history is written for all homes and for most, and the reports that name the rest.
//
// A merger that was cut off has found nothing missing of the queries that it has not heard of. So a report counts in full only if it covers
// the newest key. New queries may keep coming, so a report that covers the last checkpoint's key counts up to the checkpoint's second.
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

// historyGivenUp returns the second of arrival before which history_hold_s lets no frames be held for history, or 0. It is of use only if it is after some second.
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

// moveLead moves a lead on to a second of arrival, but for the groups that may have readings of the homes which the reports name. It fails if they are too many.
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

// written returns the second before which history has been written, by the given measure, in every territory of the best
// layout. For each territory the further of its mergers counts, and reports has those mergers' reports.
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
