package replica

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Members exchange log statuses for two purposes: to rejoin Raft after a start, by the rules
// in recovery.go, and to learn that they have been removed or that their log is stopped (stop.go) or dropped.

// status says how far the station's copy of a group's log goes, to a peer that asks about an epoch.
func (h *Host) status(group city.StationID, epoch uint32) wire.LogStatus {
	c := h.store.copy(group, epoch)
	if dropped := h.hasDropped(group, epoch); c == nil || dropped {
		return wire.LogStatus{Group: group, Epoch: epoch, Dropped: dropped}
	}
	s := wire.LogStatus{Group: group, Epoch: epoch, Term: c.term, Stopped: c.stop.saved, LostEntries: c.lostEntries, Moved: h.moved(c)}
	if g := h.member(group, epoch); g != nil && !g.closing {
		s.Last, s.Applied = c.last(), c.at(g.applied)
		s.Membership, s.Openings = g.membership, slices.Clone(c.openings)
		s.Leading = g.raft.leader != nil
		s.Resuming = g.recovery.interrupted && g.recovery.resumedIn == 0
		if g.raft.node != nil { // It has recovered its pins.
			s.Pin = new(g.raft.pin)
		}
		if g.given == g.applied && g.applied > 0 {
			s.SavedTerms, s.Jumps = g.machine.History()
		}
		for _, e := range c.after(g.applied) {
			change, ok := changeIn(e)
			if ok && change.kind == promote {
				s.Promoted = append(s.Promoted, change.station)
			}
		}
	}
	// Without this, stations that have all left a group could be taken for the initial members of a new one.
	if old := c.statusAtRemoval; old != nil && compareStatuses(*old, s) >= 0 {
		s.Last, s.Applied = old.Last, old.Applied
		s.Membership = old.Membership
		s.Promoted = nil
		s.SavedTerms, s.Jumps, s.Openings = nil, nil, nil
	}
	return s
}

// hasDropped reports whether the station knows that a log is no longer needed.
func (h *Host) hasDropped(group city.StationID, epoch uint32) bool {
	c := h.store.copy(group, epoch)
	return c != nil && c.dropped || h.view.Groups[group].HasDropped(epoch)
}

func (h *Host) sendStatus(to *peer, group city.StationID, epoch uint32, ask bool) {
	s := h.status(group, epoch)
	s.Ask = ask
	to.out.Statuses = append(to.out.Statuses, s)
}

// receiveStatus takes a status that was addressed to this run. Fenced says that its sender has saved the run number.
func (h *Host) receiveStatus(now node.Now, from *peer, s wire.LogStatus, fenced bool) {
	g := h.member(s.Group, s.Epoch)
	switch {
	case g == nil || g.closing:
	case s.Dropped:
		h.drop(g.log)
	case s.WantChunk:
		g.rejoiner.sendChunk(from, s)
	case g.removedBy(s) && !g.log.stop.suspended() && s.Stopped == g.log.stop.stopped:
		final := &wire.LogStatus{Last: s.Applied, Applied: s.Applied, Membership: s.Membership}
		if old := g.log.statusAtRemoval; old != nil && compareStatuses(*old, *final) > 0 {
			final = old
		}
		term := max(g.log.term, s.Term)
		h.replaceCopy(&logCopy{group: g.ID, epoch: g.Epoch, statusAtRemoval: final, stop: g.log.stop, term: term, vote: raftID(h.Self)})
	default:
		g.rejoiner.receive(now, from.id, s, fenced)
	}
}

// removedBy reports whether the member may delete its copy: the view does not want it, and it is left
// out of a committed membership that is no older than everything that it has acknowledged.
// A peer that has applied nothing knows only the first membership, which proves no removal.
func (m *member) removedBy(s wire.LogStatus) bool {
	return m.wanted != nil && !m.isWanted(m.self) &&
		len(s.Membership.Voters) > 0 && !inMembership(s.Membership, m.self) && s.Applied.Index >= max(1, m.log.last().Index)
}
