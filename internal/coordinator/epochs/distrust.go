package epochs

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file has an operator's two commands for a station that may have been stolen. Neither can cause a wrong number, and both can be undone.

// maxMasks bounds a group's row. Masks are kept for good, since they also hide bins of history.
const maxMasks = 64

// banWait is for how long after one ban the next may be held back. A close takes a fraction of a second, unless its log is large
// or a thief stalls it.
const banWait = 8 * time.Second

// BanWaits reports whether a ban must be postponed, since its station is needed to close an epoch of which another member has
// just been banned. The station may have the only log that is left. A thief gains nothing that it would not have had if the
// operator had typed more slowly.
func (m *Manager) BanWaits(now node.Now, b *state.Batch, ban control.Ban) bool {
	n, _ := state.LookUp(m.View.Nodes, &b.Nodes, ban.Node)
	if ban.Undo || n.Role != view.Station || n.Banned || now.Mono > max(m.bannedAt, m.Registry.Started)+banWait {
		return false
	}
	isBanned := func(p epoch.Process) bool {
		other, _ := state.LookUp(m.View.Nodes, &b.Nodes, p.Station.Name())
		return other.Banned
	}
	needsIt := func(e epoch.Epoch) bool {
		return !e.Closed && e.Seat(n.Station) >= 0 && slices.ContainsFunc(e.Members, isBanned)
	}
	for _, g := range m.View.Groups {
		if slices.ContainsFunc(g.Epochs, needsIt) {
			return true
		}
	}
	return false
}

// Ban refuses a station's name. Its epochs are then fenced and closed without it, and other stations take its seats.
func (m *Manager) Ban(now node.Now, b *state.Batch, ban control.Ban) *control.Failure {
	n, exists := state.LookUp(m.View.Nodes, &b.Nodes, ban.Node)
	id, isStation := city.StationNamed(ban.Node)
	if !exists && isStation && m.View.City.HasStation(id) { // It may have been stolen before it joined.
		n, exists = view.Node{Name: ban.Node, Role: view.Station, Station: id}, true
	}
	switch {
	case !exists:
		return control.ErrNotFound.WithDetail("there is no node %q", ban.Node)
	case n.Role != view.Station:
		return control.ErrConflict.WithDetail("%s is a %s, and only a station can be banned", n.Name, n.Role)
	case n.Banned == ban.Undo:
		n.Banned, m.bannedAt = !ban.Undo, now.Mono
		m.Log.Warn("changing a ban", "name", n.Name, "banned", n.Banned)
		state.Put(&b.Nodes, n.Name, n)
	}
	return nil
}

// disbelieveBanned drops from an epoch's row the evidence of its banned members.
func (g *group) disbelieveBanned(e *epoch.Epoch) {
	for seat, p := range e.Members {
		if member := g.Registry.ByID[p.Station]; member != nil && member.Banned && e.Disbelieve(seat) {
			g.changed = true
		}
	}
}

// Mask makes some seconds of a group incomplete.
func (m *Manager) Mask(b *state.Batch, mask control.Mask) *control.Failure {
	g, exists := state.LookUp(m.View.Groups, &b.Groups, mask.Group)
	if !exists && !mask.Stored && !m.View.City.HasShard(mask.Group) && m.Registry.ByID[mask.Group] == nil {
		return control.ErrNotFound.WithDetail("there is no group %d", mask.Group)
	}
	// The mask still needs a row. The archive may have that group's readings, from before a snapshot or from an earlier cluster.
	if !exists {
		g = withoutMembers(g, epoch.ID{Group: mask.Group, Number: 1}, m.View.Cluster.First)
	}
	masks := g.Masks.With(mask.Seconds, !mask.Undo)
	// The coordinators' own masks may have passed the limit, and such a row can still be changed if it does not grow.
	if len(masks.Spans) > max(maxMasks, len(g.Masks.Spans)) {
		return control.ErrConflict.WithDetail("group %d has %d masks, which is the most: lift some, or cover several with one", mask.Group, maxMasks)
	}
	if masks.Changes != g.Masks.Changes {
		g.Masks = masks
		m.Log.Warn("changing a mask", "group", mask.Group, "from", mask.Seconds.From, "through", mask.Seconds.Through, "masked", !mask.Undo)
		state.Put(&b.Groups, mask.Group, g)
	}
	return nil
}
