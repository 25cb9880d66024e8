package epochs

import (
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// This file has an operator's two commands for a station that may have been stolen. Neither can cause a wrong number, and both can be undone.

// maxMasks bounds a group's row. Masks are kept for good, since they also hide bins of history.
const maxMasks = 64

// Ban refuses a station's name. Its epochs are then fenced and closed without it, and other stations take its seats.
func (m *Manager) Ban(b *state.Batch, ban control.Ban) *control.Failure {
	n, exists := state.LookUp(m.View.Nodes, &b.Nodes, ban.Node)
	switch {
	case !exists:
		return control.ErrNotFound.WithDetail("there is no node %q", ban.Node)
	case n.Role != view.Station:
		return control.ErrConflict.WithDetail("%s is a %s, and only a station can be banned", n.Name, n.Role)
	case n.Banned == ban.Undo:
		n.Banned = !ban.Undo
		m.Log.Warn("changing a ban", "name", n.Name, "banned", n.Banned)
		state.Put(&b.Nodes, n.Name, n)
	}
	return nil
}

// Mask makes some seconds of a group incomplete.
func (m *Manager) Mask(b *state.Batch, mask control.Mask) *control.Failure {
	g, exists := state.LookUp(m.View.Groups, &b.Groups, mask.Group)
	if !exists {
		return control.ErrNotFound.WithDetail("there is no group %d", mask.Group)
	}
	masks := g.Masks.With(mask.Seconds, !mask.Undo)
	if len(masks.Spans) > maxMasks {
		return control.ErrConflict.WithDetail("group %d has %d masks, which is the most: lift some, or cover several with one", mask.Group, maxMasks)
	}
	if masks.Changes != g.Masks.Changes {
		g.Masks = masks
		m.Log.Warn("changing a mask", "group", mask.Group, "from", mask.Seconds.From, "through", mask.Seconds.Through, "masked", !mask.Undo)
		state.Put(&b.Groups, mask.Group, g)
	}
	return nil
}
