package coordinator

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// succeed records which earlier clusters' history this cluster continues. That list cannot be changed afterwards, though the rest
// of the succession can.
func (l *leader) succeed(b *state.Batch, s *view.Succession) *control.Failure {
	cluster := *cmp.Or(b.Cluster, &l.state.View.Cluster)
	if was := cluster.Succession.Earlier; len(was) > 0 && !slices.Equal(was, s.Earlier) {
		return control.ErrConflict.WithDetail("this cluster already continues the history of cluster %s", was[len(was)-1].Cluster)
	}
	cluster.Succession = *s
	b.Cluster = &cluster
	return nil
}

// agreeOnMasks clears the cluster's MasksUnsure, since a gateway has compared the view's masks with the history store's. unsure
// is the value that the gateway saw. If it has changed since, the masks must be compared again.
func (l *leader) agreeOnMasks(b *state.Batch, unsure reading.Second) {
	cluster := *cmp.Or(b.Cluster, &l.state.View.Cluster)
	if cluster.MasksUnsure == unsure {
		cluster.MasksUnsure = 0
		b.Cluster = &cluster
	}
}
