package replica

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A folder that was moved cannot be told from a copy whose original still runs beyond a cut. One such member does no harm, since
// the other two fence its original before it takes part (fencing.go). But two would be a majority here, and their originals another there.
//
// So each log remembers the site at which the member last took part in it. A member that is at another site counts as moved until it has
// started Raft. While two voters are moved, or one is and another has lost entries, nobody starts Raft, until an operator says that a folder is no copy.

// markMoved works out, at the first view, which logs the station last took part in somewhere else.
func (h *Host) markMoved(now node.Now) {
	elsewhere := func(site uint64) bool { return site != 0 && site != h.Site }
	var formerSite, holderSite uint64
	if i := slices.IndexFunc(h.groups, func(g *Group) bool { return elsewhere(g.log.site) }); i >= 0 {
		formerSite = h.groups[i].log.site
	}
	if h.ReplacedSite != nil {
		holderSite = h.ReplacedSite()
	}
	for _, g := range h.groups {
		switch {
		case h.vouched:
			g.log.setSite(h.Site)
		case elsewhere(holderSite) && !h.emptied: // The folder may be the one that was left behind when the station moved.
			g.log.setSite(holderSite)
		case !h.emptied && slices.Contains(h.view.Groups[g.ID].Moved, h.Self): // The last start may have died before it wrote that.
			g.log.setSite(view.UnknownSite)
		case g.log.site == 0 && formerSite != 0: // The log may be newer than the copy.
			g.log.setSite(formerSite)
		default:
			continue
		}
		h.store.markDirty(now, true)
	}
	if h.vouched {
		h.removeOnceDurable(now, city.MovedFile)
	}
}

// markLeftBehind is called when a peer knows of a run that this folder has never held. So the station has since run with another,
// and may still do. Without the coordinators nothing else would show that.
func (h *Host) markLeftBehind() {
	if h.emptied || h.restored || h.vouched {
		return
	}
	for _, g := range h.groups {
		g.log.setSite(view.UnknownSite)
	}
}

// moved reports whether an earlier process may still be adding to a log from another site. Nobody can add to one that has an end.
func (h *Host) moved(c *logCopy) bool { return c.site != 0 && c.site != h.Site && c.stop.end == 0 }

// awaitsOperator reports whether too few voters are sure to have the only folders in their names.
func (j *rejoiner) awaitsOperator(best wire.LogStatus) bool {
	return j.twoVoters(best, func(s wire.LogStatus) bool { return s.Moved || s.LostEntries })
}
