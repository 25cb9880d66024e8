package nodes

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file is the leader's side of node.Registration. A node's row in the view says which process (Run) holds the name, and
// how late that process got it (Incarnation).

// maxClaimed is the highest incarnation that a process may claim to have been given, unless the view has it. All later
// incarnations must be higher, so a false claim must leave them room. They follow the clock in seconds, which reaches maxClaimed
// in 2097.
const maxClaimed = 1<<32 - 1<<28

// A joinRequest is a process's request to be listed in the view.
type joinRequest struct {
	view.Node
	replaces int64 // the incarnation that it expects to replace
}

// valid reports whether the request may replace the listed row, which is zero if there is none. A process that has no incarnation
// yet must name the one that it replaces, so that an old request which arrives late cannot take the name back.
func (j joinRequest) valid(listed view.Node) bool {
	if j.Incarnation == 0 {
		return j.Run == listed.Run || j.replaces == listed.Incarnation
	}
	// An incarnation above the row's was issued before the node was forgotten.
	return j.Run == listed.Run || j.Incarnation > listed.Incarnation
}

// RequestJoin queues a process for admission, unless the view already describes it correctly.
func (r *Registry) RequestJoin(now node.Now, h *wire.Heartbeat) {
	j := joinRequest{*h.Node, h.Replaces}
	m := r.add(now, j.Node)
	j.Draining, j.Drained, j.Removing = m.Draining, m.Drained, m.Removing
	if (!m.Listed || j.Node != m.Node) && j.valid(r.view.Nodes[j.Name]) {
		r.joining[j.Name] = j
	}
}

// Admit adds the queued processes to b.
func (r *Registry) Admit(now node.Now, b *state.Batch) {
	for _, name := range slices.Sorted(maps.Keys(r.joining)) {
		j := r.joining[name]
		listed := r.view.Nodes[name]
		if !j.valid(listed) {
			continue // Another process was admitted while this one waited.
		}
		n := j.Node
		n.Draining, n.Drained = listed.Draining, listed.Drained && n.Run == listed.Run
		n.Banned, n.Removing = listed.Banned, listed.Removing
		if n.Run == listed.Run {
			n.Incarnation = max(n.Incarnation, listed.Incarnation)
		}
		b.NoteIncarnation(max(n.Incarnation, listed.Incarnation))
		if n.Incarnation == 0 {
			n.Incarnation = b.NextIncarnation(now.Wall / 1000)
		}
		// The station is back from a snapshot, and the coordinators may be too, in which case the view may lack masks. But if
		// this leader has heard the station before, they were not put back with it.
		if m := r.ByName[name]; n.Restored && n.Run != listed.Run && (m == nil || !m.reported) && r.view.City != nil {
			b.Cluster = new(*cmp.Or(b.Cluster, &r.view.Cluster))
			b.Cluster.MasksUnsure = max(b.Cluster.MasksUnsure+1, reading.SecondOf(now.Wall))
		}
		if n != listed {
			state.Put(&b.Nodes, name, n)
		}
	}
	clear(r.joining)
	r.nextAdmit = now.Mono + max(joinGap/5, joinGap*time.Duration(len(r.All))/1000)
}

// Refusal says why a node may not be part of this cluster, or returns "".
func (r *Registry) Refusal(from string, h *wire.Heartbeat) string {
	n, known := h.Node, r.ByName[from]
	switch {
	case h.Cluster != "" && h.Cluster != r.view.Cluster.ID:
		return fmt.Sprintf("its folder belongs to cluster %s, and the coordinators' to %s",
			h.Cluster, cmp.Or(r.view.Cluster.ID, "none yet"))
	case h.City != 0 && !slices.Contains(r.cityDigests, h.City):
		return CityMismatch
	case r.view.Nodes[from].Banned:
		return "its name is banned"
	case n == nil:
		return ""
	case n.Name != from || n.Role == view.Station && (n.Station < 0 || n.Station.Name() != from):
		return fmt.Sprintf("it connected as %s, but calls itself %s", from, n.Name)
	case r.view.City != nil && n.Versions.Check(r.view.Cluster.Version) != nil:
		return n.Versions.Check(r.view.Cluster.Version).Error()
	case n.Incarnation < 0 || n.Incarnation > max(maxClaimed, r.view.Nodes[from].Incarnation):
		return fmt.Sprintf("%d is not an incarnation", n.Incarnation)
	case !slices.Contains([]view.Role{view.Station, view.Merger, view.Gateway, view.Coordinator}, n.Role):
		return fmt.Sprintf("%q is not a role", n.Role)
	case cmp.Or(trust.RoleOf(from), n.Role) != n.Role: // certificates are issued by name, so the name limits the role
		return fmt.Sprintf("the name %s is not for a %s", from, n.Role)
	case len(n.Address)+len(n.HTTP)+len(n.Machine)+len(n.Zone) > 2048:
		return "its addresses, machine and zone are too long"
	case known != nil && known.Role != n.Role:
		return fmt.Sprintf("the name %s is taken by a %s", from, known.Role)
	case known == nil && len(r.ByName) >= maxNodes:
		return fmt.Sprintf("the cluster has %d nodes already", maxNodes)
	}
	return ""
}

// CityMismatch is why a coordinator with the wrong city file stops.
const CityMismatch = "--city: this is not the city file with which the cluster was created; put that file back, and keep the data folders. Only a new city needs others"

// NoteNewHolder forgets what came from the process that held the name until now.
func (m *Member) NoteNewHolder() {
	m.Load = nil
	m.troubles.noteRestart()
}

// NextAdmission returns when Admit should be called, and whether any process is waiting for it.
func (r *Registry) NextAdmission() (at time.Duration, waiting bool) {
	return r.nextAdmit, len(r.joining) > 0
}
