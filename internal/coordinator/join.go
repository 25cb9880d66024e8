package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file is the leader's side of node.Registration. A node's row in the view says which process (Run) holds the name, and
// how late that process got it (Incarnation).

// A joinRequest is a process's request to be listed in the view.
type joinRequest struct {
	view.Node
	replaces int64 // the incarnation that it expects to replace
}

// valid reports whether the request may replace the listed row, which is zero if there is none.
func (j joinRequest) valid(listed view.Node) bool {
	if j.Incarnation == 0 {
		return j.Run == listed.Run || j.replaces == listed.Incarnation
	}
	// An incarnation above the row's was issued before the store was restored from a backup, or before the node was forgotten.
	return j.Run == listed.Run || j.Incarnation > listed.Incarnation
}

// requestJoin queues a process for admission, unless the view already describes it correctly.
func (r *registry) requestJoin(now node.Now, j joinRequest) {
	m := r.add(now, j.Node)
	j.Draining = m.Draining
	if (!m.listed || j.Node != m.Node) && j.valid(r.view.Nodes[j.Name]) {
		r.joining[j.Name] = j
	}
}

// admit adds the queued processes to b.
func (r *registry) admit(now node.Now, b *batch) {
	// Within one store the count is enough. The clock keeps incarnations in order when the store has lost some.
	next := max(b.head.LastIncarnation+1, now.Wall/1000)
	for name, j := range r.joining {
		listed := r.view.Nodes[name]
		if !j.valid(listed) {
			continue // another was admitted while it waited
		}
		n := j.Node
		n.Draining = listed.Draining
		if n.Run == listed.Run {
			n.Incarnation = max(n.Incarnation, listed.Incarnation)
		}
		n.Incarnation = cmp.Or(n.Incarnation, max(next, listed.Incarnation+1))
		b.head.LastIncarnation = max(b.head.LastIncarnation, n.Incarnation)
		if n != listed {
			put(&b.Nodes, name, n)
		}
	}
	clear(r.joining)
	r.nextAdmit = now.Mono + max(joinGap/5, joinGap*time.Duration(len(r.order))/1000)
}

// refusal says why a node may not be part of this cluster, or returns "".
func (r *registry) refusal(from string, h *wire.Heartbeat) string {
	n, known := h.Node, r.members[from]
	switch {
	case h.Cluster != "" && h.Cluster != r.view.Cluster.ID:
		return fmt.Sprintf("its folder belongs to cluster %s, and the coordinators' to %s",
			h.Cluster, cmp.Or(r.view.Cluster.ID, "none yet"))
	case h.City != 0 && h.City != r.cityDigest:
		return cityMismatch
	case n == nil:
		return ""
	case n.Name != from || n.Role == view.Station && (n.Station < 0 || n.Station.Name() != from):
		return fmt.Sprintf("it connected as %s, but calls itself %s", from, n.Name)
	case n.Incarnation < 0 || n.Incarnation >= 1<<62:
		return fmt.Sprintf("%d is not an incarnation", n.Incarnation)
	case !slices.Contains([]view.Role{view.Station, view.Merger, view.Gateway, view.Coordinator}, n.Role):
		return fmt.Sprintf("%q is not a role", n.Role)
	case cmp.Or(trust.RoleOf(from), n.Role) != n.Role: // certificates are issued by name, so the name limits the role
		return fmt.Sprintf("the name %s is not for a %s", from, n.Role)
	case len(n.Address)+len(n.HTTP)+len(n.Machine)+len(n.Zone) > 2048:
		return "its addresses, machine and zone are too long"
	case known != nil && known.Role != n.Role:
		return fmt.Sprintf("the name %s is taken by a %s", from, known.Role)
	case known == nil && len(r.members) >= maxNodes:
		return fmt.Sprintf("the cluster has %d nodes already", maxNodes)
	}
	return ""
}
