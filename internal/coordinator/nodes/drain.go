package nodes

import (
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// Drain starts or stops moving a node's work to others. It refuses to drain a node if too few would be left.
func (r *Registry) Drain(now node.Now, b *state.Batch, name string, draining bool) *control.Failure {
	n, exists := state.LookUp(r.view.Nodes, &b.Nodes, name)
	if !exists {
		return control.ErrNotFound.WithDetail("there is no node %q", name)
	}
	if n.Draining == draining {
		return nil
	}
	others := 0
	for _, m := range r.All {
		if other, _ := state.LookUp(r.view.Nodes, &b.Nodes, m.Name); other.Role == n.Role && !other.Draining && m.Name != name && r.Health(now, m) != plan.Dead {
			others++
		}
	}
	needed := map[view.Role]int{view.Station: city.GroupSize, view.Merger: 1}[n.Role]
	if draining && others < needed {
		return control.ErrConflict.WithDetail("%d other nodes could take the work of %s, and %d are needed", others, name, needed)
	}
	n.Draining = draining
	state.Put(&b.Nodes, name, n)
	return nil
}

// Forget removes a stopped node that has no work from the view.
func (r *Registry) Forget(now node.Now, b *state.Batch, name string) *control.Failure {
	m := r.ByName[name]
	switch {
	case m == nil || !m.Listed && !m.Alive(now):
		return nil
	case now.Mono-m.LastSeen <= limits.NodeTimeout:
		return control.ErrConflict.WithDetail("%s may still be running: stop it, and wait a few seconds", name)
	case r.HasWork(now, m):
		return control.ErrConflict.WithDetail("%s still has work: drain it first", name)
	}
	state.Drop(&b.Nodes, name)
	return nil
}
