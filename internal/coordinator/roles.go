package coordinator

import (
	"slices"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// keepToRole removes from a heartbeat what its sender cannot know: the figures of other roles, and the state of others' logs.
// A station stands by a road, and may have been stolen.
func keepToRole(v *view.View, m *nodes.Member, h *wire.Heartbeat) {
	if m.Role != view.Gateway {
		h.GatewayMemory, h.InTouch, h.InTouchMS, h.StoreFails, h.Webhooks, h.AlertLagMS = 0, false, 0, false, nil, 0
	}
	if m.Role != view.Merger {
		h.Merger = nil
	}
	if m.Role != view.Station || h.Station == nil {
		h.Station = nil
		return
	}
	for i, load := range h.Station.Groups {
		// The station has no say in this group, so its figures are dropped. The entry stays, since it may still have a log of the
		// group, and is then not drained.
		if g := v.Groups[load.Group]; !g.MayVote(m.Station) && !slices.Contains(g.InitialMembers, m.Station) {
			h.Station.Groups[i] = wire.GroupLoad{Group: load.Group}
		}
	}
}
