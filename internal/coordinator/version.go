package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/version"
)

// finalize raises the cluster version, if every node that may run is listed with a program that knows the new one.
// A node that is down counts too: it may be only cut off, and still act on what the others send it.
func (l *leader) finalize(b *state.Batch, to version.Cluster) *control.Failure {
	cluster := *cmp.Or(b.Cluster, &l.state.View.Cluster)
	if to <= cluster.Version.OrFirst() {
		return nil
	}
	listed := maps.Clone(l.state.View.Nodes)
	maps.Copy(listed, b.Nodes.Put)
	listed[l.config.Self.Name] = l.config.Self
	var behind []string
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if n := listed[name]; !n.Banned && n.Versions.Check(to) != nil {
			behind = append(behind, name)
		}
	}
	if len(behind) > 0 {
		return control.ErrConflict.WithDetail("the programs of these nodes do not know version %d, so upgrade or forget them first: %s", to, someOf(behind))
	}
	l.config.Log.Info("finalizing an upgrade", "version", to)
	cluster.Version = to
	b.Cluster = &cluster
	return nil
}

func someOf(names []string) string {
	const most = 10
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}
