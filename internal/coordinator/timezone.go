package coordinator

import (
	"cmp"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// tendTimeZone takes a new zone from the city files once all coordinators have it, so that a change of leader never changes the zone.
// Files that stay as they were do not undo an administrator's choice.
func (l *leader) tendTimeZone(now node.Now, b *state.Batch) {
	cluster, zone := *cmp.Or(b.Cluster, &l.state.View.Cluster), l.config.City.TimeZone
	if zone == "" || zone == cluster.FilesZone {
		return
	}
	for _, m := range l.registry.ByName {
		isPeer := m.Role == view.Coordinator && m.Name != l.config.Self.Name && (m.Listed || m.Alive(now))
		if isPeer && m.TimeZone != zone {
			return
		}
	}
	cluster.TimeZone, cluster.FilesZone = zone, zone
	b.Cluster = &cluster
}
