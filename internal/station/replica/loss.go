package replica

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
)

// When several members have lost their disks, their standings agree on a log that is too short. The view is
// the check on that: it holds an index that was committed before this member asked for any standing. While
// the group has lost nothing, the most up-to-date standing reaches that index. Until one does, the member stays mute.

// committed returns the index that a log is known to have reached.
func (h *Host) committed(c *logCopy) uint64 {
	if row := h.view.Groups[c.group]; row.Epoch == c.epoch {
		return row.Committed
	}
	return 0
}

// noteLoss decides whether the log is lost: the best standing is too short, and nobody who may have more is still to answer.
func (g *Group) noteLoss(best wire.LogStatus) {
	r, asked := &g.recovery, g.wanted
	if best.Last.Index > 0 { // The witnesses of an empty log are the founders, who may have left long ago.
		asked = union(asked, witnesses(best))
	}
	silent := func(s city.StationID) bool {
		_, answered := r.standings[s]
		return !answered && s != g.host.Self
	}
	lost := g.node == nil && best.Last.Index < r.committed && !slices.ContainsFunc(asked, silent)
	if lost && !r.lost {
		g.logger.Error("the log is lost: no member has all that was committed", "committed", r.committed, "found", best.Last.Index)
	}
	r.lost = lost
}
