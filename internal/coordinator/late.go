package coordinator

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// raiseLate raises the cluster's late_s, unless it is that long already.
func (l *leader) raiseLate(now node.Now, b *state.Batch, late reading.Second) *control.Failure {
	if late > schedule.MaxDelay {
		return control.ErrInvalid.WithDetail("late_s can be at most %d", schedule.MaxDelay)
	}
	cluster, times := *cmp.Or(b.Cluster, &l.state.View.Cluster), l.state.View.City.Schedule
	graceMS := int(times.GraceMS(late))
	if late <= times.Late() || slices.ContainsFunc(cluster.AddedGraces, func(a view.AddedGraces) bool { return slices.Max(a.GracesMS) >= graceMS }) {
		return nil
	}
	millis, known := l.catalog.StationTime(now)
	if !known { // With a wrong clock, the raise could be dated so far ahead that it never began.
		return control.ErrUnavailable.WithDetail("too few stations have confirmed the time")
	}
	added := view.AddedGraces{GracesMS: []int{graceMS}, From: reading.SecondOf(millis) + view.GraceNotice}
	l.config.Log.Info("raising late_s", "late_s", late, "from", added.From)
	cluster.AddedGraces = append(slices.Clip(cluster.AddedGraces), added)
	b.Cluster = &cluster
	return nil
}

// tendLate raises late_s if the city file has a longer one. Once every group has an epoch with a raised late_s, it records from
// which second the raise holds everywhere.
func (l *leader) tendLate(now node.Now, b *state.Batch) {
	_ = l.raiseLate(now, b, l.config.City.Schedule.Late()) // A refusal is tried again at the next tick, until the time is known.
	for i, added := range l.state.View.Cluster.AddedGraces {
		if added.Everywhere != 0 {
			continue
		}
		if from, lacking := l.state.View.TakenUp(added.GracesMS[0]); len(lacking) == 0 {
			added.Everywhere = max(added.From, from)
			l.config.Log.Info("every group has the new late_s", "graces_ms", added.GracesMS, "from", added.Everywhere)
			b.Cluster = new(*cmp.Or(b.Cluster, &l.state.View.Cluster))
			b.Cluster.AddedGraces = slices.Clone(b.Cluster.AddedGraces)
			b.Cluster.AddedGraces[i] = added
		}
	}
}
