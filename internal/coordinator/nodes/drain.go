package nodes

import (
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// Needed returns how many nodes of a role a drain must leave.
func Needed(role view.Role) int {
	return map[view.Role]int{view.Station: city.GroupSize, view.Merger: 1, view.Gateway: 1}[role]
}

// Drain starts or stops moving a node's work to others. It refuses to drain a node if too few would be left.
func (r *Registry) Drain(now node.Now, b *state.Batch, name string, draining bool) *control.Failure {
	n, exists := state.LookUp(r.view.Nodes, &b.Nodes, name)
	if !exists {
		return control.ErrNotFound.WithDetail("there is no node %q", name)
	}
	if n.Draining == draining {
		return nil
	}
	if draining && n.Role == view.Coordinator {
		return CoordinatorIsNeeded(name)
	}
	others := 0
	for _, m := range r.All {
		if other, _ := state.LookUp(r.view.Nodes, &b.Nodes, m.Name); other.Role == n.Role && !other.Draining && m.Name != name && r.Health(now, m) != plan.Dead {
			others++
		}
	}
	needed := Needed(n.Role)
	if m := r.ByName[name]; n.Role == view.Station && m != nil && m.silentFor >= r.replaceAfter {
		// The station is dead and does no work. But while it counts, its machine may keep the last two stations from saving on
		// their one machine.
		needed = epoch.Copies
	}
	if draining && others < needed {
		return control.ErrConflict.WithDetail("%d other nodes could take the work of %s, and %d are needed", others, name, needed)
	}
	n.Draining, n.Drained, n.Removing = draining, false, false
	state.Put(&b.Nodes, name, n)
	return nil
}

// Remove drains a node, and has FinishRemovals do the rest.
func (r *Registry) Remove(now node.Now, b *state.Batch, name string) *control.Failure {
	if refusal := r.Drain(now, b, name, true); refusal != nil {
		return refusal
	}
	if n, _ := state.LookUp(r.view.Nodes, &b.Nodes, name); !n.Removing {
		n.Removing = true
		state.Put(&b.Nodes, name, n)
	}
	return nil
}

// FinishRemovals takes the next step for each node that is being removed and is drained. It first takes the name away from the
// node's process, which stops that for good, and forgets the node once it is silent.
func (r *Registry) FinishRemovals(now node.Now, b *state.Batch) {
	for _, m := range r.All {
		switch {
		case !m.Removing || m.Banned || state.Touches(&b.Nodes, m.Name) || !r.Drained(now, m):
		case m.Run != 0:
			n := r.view.Nodes[m.Name]
			n.Run, n.Incarnation = 0, b.NextIncarnation(now.Wall/1000)
			state.Put(&b.Nodes, m.Name, n)
		case now.Mono-m.LastSeen > limits.NodeTimeout:
			state.Drop(&b.Nodes, m.Name)
		}
	}
}

// CoordinatorIsNeeded is the refusal to drain or forget a coordinator. The other coordinators might wait for it after their next restart.
func CoordinatorIsNeeded(name string) *control.Failure {
	return control.ErrConflict.WithDetail("%s is needed for as long as it is one of the coordinators: gridline coordinators remove %[1]s", name)
}

// NoteDrained records which draining stations have handed off everything. Only a live station's own report counts, since one that
// is silent may hold the last copy of some frames.
func (r *Registry) NoteDrained(now node.Now, b *state.Batch) {
	for _, m := range r.All {
		if !m.Draining || m.Drained || !m.Alive(now) || m.Load == nil || r.HasWork(now, m) {
			continue
		}
		if _, changing := b.Nodes.Put[m.Name]; !changing && len(m.Load.Groups) == 0 {
			n := r.view.Nodes[m.Name]
			n.Drained = true
			state.Put(&b.Nodes, m.Name, n)
		}
	}
}

// Drained reports whether a node that is being drained may be stopped for good.
func (r *Registry) Drained(now node.Now, m *Member) bool {
	return m.Draining && m.Role != view.Coordinator && (m.Drained || m.Role != view.Station) && !r.HasWork(now, m)
}

// Forget removes a stopped node that has no work from the view. A station's row gets a tombstone even if the view has no such
// row: the store may have lost the station's join, and the groups that it has fed would go on calling it silent.
func (r *Registry) Forget(now node.Now, b *state.Batch, name string) *control.Failure {
	m := r.ByName[name]
	switch {
	case m == nil || !m.Listed && !m.Alive(now):
		if _, isStation := city.StationNamed(name); !isStation {
			return nil
		}
	case m.Banned:
		return control.ErrConflict.WithDetail("%s is banned, and would be accepted again if it were forgotten", name)
	case now.Mono-m.LastSeen <= limits.NodeTimeout:
		return control.ErrConflict.WithDetail("%s may still be running: stop it, and wait a few seconds", name)
	case r.HasWork(now, m) && m.Role == view.Merger:
		return control.ErrConflict.WithDetail("%s still has work: try again once a spare merger has caught up in its place, or drain it if there is none", name)
	case r.HasWork(now, m):
		return control.ErrConflict.WithDetail("%s still has work: drain it first", name)
	case m.Draining && !r.Drained(now, m):
		return control.ErrConflict.WithDetail("%s has not reported that others have its frames, and may hold the last copy: start it again, and wait until it is drained. "+
			"If its disk is lost for good, undo the drain, and then forget it", name)
	}
	state.Drop(&b.Nodes, name)
	return nil
}
