package coordinator

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// addGraces gives the cluster those of some later graces that it lacks, or else none of them.
func (l *leader) addGraces(now node.Now, b *state.Batch, gracesMS []int) *control.Failure {
	millis, known := l.catalog.StationTime(now)
	if !known { // A wrong clock could put their beginning off for good.
		return control.ErrUnavailable.WithDetail("too few stations have confirmed the time")
	}
	cluster, times := *cmp.Or(b.Cluster, &l.state.View.Cluster), l.state.View.City.Schedule
	for _, uncommitted := range cluster.AddedGraces[len(l.state.View.Cluster.AddedGraces):] {
		times, _ = times.With(uncommitted.GracesMS, uncommitted.From) // It was checked when it joined the batch.
	}
	added := view.AddedGraces{From: reading.SecondOf(millis) + view.GraceNotice}
	for _, ms := range slices.Sorted(slices.Values(gracesMS)) {
		delay, err := times.DelayOf(ms)
		if err != nil {
			return control.ErrInvalid.WithDetail("%v", err)
		}
		if _, exists := times.Find(delay); exists {
			continue
		}
		if times, err = times.With([]int{ms}, added.From); err != nil {
			return control.ErrConflict.WithDetail("%v", err)
		}
		added.GracesMS = append(added.GracesMS, int(times.GraceMS(delay)))
	}
	if len(added.GracesMS) > 0 {
		l.config.Log.Info("adding later graces", "graces_ms", added.GracesMS, "from", added.From)
		cluster.AddedGraces = append(slices.Clip(cluster.AddedGraces), added)
		b.Cluster = &cluster
	}
	return nil
}

// confirmGraces states from which second added graces hold, once every group has an epoch with them.
func (l *leader) confirmGraces(b *state.Batch) {
	for i, added := range l.state.View.Cluster.AddedGraces {
		if added.Everywhere != 0 {
			continue
		}
		if from, lacking := l.state.View.TakenUp(added.GracesMS[0]); len(lacking) == 0 {
			added.Everywhere = max(added.From, from)
			l.config.Log.Info("every group has the added graces", "graces_ms", added.GracesMS, "from", added.Everywhere)
			b.Cluster = new(*cmp.Or(b.Cluster, &l.state.View.Cluster))
			b.Cluster.AddedGraces = slices.Clone(b.Cluster.AddedGraces)
			b.Cluster.AddedGraces[i] = added
		}
	}
}
