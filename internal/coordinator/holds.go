package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// mostGroupsBehind bounds a row that every node is sent. If the archive waits for more, all groups hold their frames.
const mostGroupsBehind = 512

// tendHolds commits how far history is written, and the archive of the groups that it does not wait for. It follows tendArchive.
func (l *leader) tendHolds(b *state.Batch) {
	v := &l.state.View
	if v.City == nil {
		return
	}
	cluster := *cmp.Or(b.Cluster, &v.Cluster)
	// Nothing is held for a second that is within the retention, so that need not be committed for each bin.
	if recorded, _ := l.layouts.written(func(p *wire.Written) reading.Second { return p.Recorded }); recorded > cluster.Recorded+reading.Second(v.City.RetentionS/4) {
		cluster.Recorded, b.Cluster = recorded, &cluster
	}
	others, reports := l.layouts.written(func(p *wire.Written) reading.Second { return p.OthersArchived })
	if cluster.Archive.On() && others > cluster.MostlyArchived() {
		if behind := groupsBehind(v, &cluster, reports); len(behind) <= mostGroupsBehind {
			cluster.ArchiveLead, b.Cluster = view.ArchiveLead{Before: others, Behind: behind}, &cluster
		}
	} else if lead := cluster.ArchiveLead.Before; lead != 0 && (!cluster.Archive.On() || lead <= cluster.Archive.Before) {
		cluster.ArchiveLead, b.Cluster = view.ArchiveLead{}, &cluster
	}
}

// groupsBehind returns those that may have readings of a home for which the archive waits.
func groupsBehind(v *view.View, cluster *view.Cluster, reports []wire.Written) (behind []view.GroupBehind) {
	var groups []city.StationID
	for _, p := range reports {
		for _, home := range p.Waiting {
			groups = append(append(groups, home), v.Groups[home].Destinations...)
		}
	}
	slices.Sort(groups)
	for _, group := range slices.Compact(groups) {
		behind = append(behind, view.GroupBehind{Group: group, From: cluster.Archived(group)})
	}
	return behind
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
