package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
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
	if v.City == nil {
		return
	}
	cluster := *cmp.Or(b.Cluster, &v.Cluster)
	// Nothing is held for a second that is within the retention, so that need not be committed for each bin.
	step := reading.Second(v.City.RetentionS / 4)
	recorded, others, reports := l.layouts.recorded(l.state.LastKey())
	if cluster.Recorded == 0 { // Versions up to 0.8.0 had no hold, and a merger's first does not reach back beyond a long stop.
		switch stop, known := l.epochs.LastRan(); {
		case !known:
			recorded, others = 0, 0
		case stop != 0 && stop+max(step, epoch.ShortCeilingMS/1000) < reading.SecondOf(l.clock.Millis(now)):
			recorded, others = v.FirstHold(stop), 0
		}
	}
	if recorded = max(recorded, l.historyGivenUp(now, cluster.Recorded+step)); recorded > cluster.Recorded+step {
		cluster.Recorded, b.Cluster = recorded, &cluster
	}
	l.catalog.NoteRecorded(now, b, max(recorded, cluster.Recorded))
	if lead := &cluster.HistoryLead; others > max(recorded, lead.Before)+step {
		if moveLead(v, lead, cluster.Recorded, others, reports, func(p *wire.Written) []city.StationID { return p.Unrecorded }) {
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

// A keyCheckpoint says that all queries with later keys were registered after a second.
type keyCheckpoint struct {
	key    uint64
	second reading.Second
}

// recorded returns how far history is written for all homes and for most, and the reports that name the rest.
//
// A merger that was cut off has found nothing missing of the queries that it has not heard of. So a report counts in full only if it covers
// the newest key. New queries may keep coming, so one that covers the last checkpoint counts up to that.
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

// historyGivenUp returns the due second before which history_hold_s lets no frames be held for history, or 0. It is of use only if it is after some second.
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

// moveLead moves a lead on to a due second, but for the groups that may have readings of the homes which the reports name. It fails if they are too many.
func moveLead(v *view.View, lead *view.Lead, all, to reading.Second, reports []wire.Written, homes func(*wire.Written) []city.StationID) bool {
	var groups []city.StationID
	for i := range reports {
		for _, home := range homes(&reports[i]) {
			groups = append(append(groups, home), v.Groups[home].Destinations...)
		}
	}
	slices.Sort(groups)
	if groups = slices.Compact(groups); len(groups) > mostGroupsBehind {
		return false
	}
	moved := view.Lead{Before: to}
	for _, group := range groups {
		moved.Behind = append(moved.Behind, view.GroupBehind{Group: group, From: lead.Of(group, all)})
	}
	*lead = moved
	return true
}

// written returns how far, by some measure, every territory of some layout has been written by one of its mergers, and the reports of those.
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
