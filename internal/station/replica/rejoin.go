package replica

import (
	"slices"
	"time"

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
	s := wire.LogStatus{Group: group, Epoch: epoch, Term: c.term, Stopped: c.stop.saved}
	if g := h.member(group, epoch); g != nil && !g.closing {
		s.Last, s.Applied = c.last(), c.at(g.applied)
		s.Membership = g.membership
		s.Leading = g.leader != nil
		s.Pin = g.knownPin()
		for _, e := range c.after(g.applied) {
			if change, ok := changeIn(e); ok && change.kind == promote {
				s.Promoted = append(s.Promoted, change.station)
			}
		}
	}
	// Without this, stations that have all left a group could be taken for the initial members of a new one.
	if old := c.statusAtRemoval; old != nil && compareStatuses(*old, s) >= 0 {
		s.Last, s.Applied = old.Last, old.Applied
		s.Membership = old.Membership
		s.Promoted = nil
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
		g.sendChunk(from, s)
	case g.removedBy(s) && !g.suspended() && s.Stopped == g.log.stop.stopped:
		final := &wire.LogStatus{Last: s.Applied, Applied: s.Applied, Membership: s.Membership}
		if old := g.log.statusAtRemoval; old != nil && compareStatuses(*old, *final) > 0 {
			final = old
		}
		term := max(g.log.term, s.Term)
		h.replaceCopy(&logCopy{group: g.ID, epoch: g.Epoch, statusAtRemoval: final, stop: g.log.stop, term: term, vote: raftID(h.Self)})
	default:
		if s.Stopped {
			h.stopLog(now, g.log)
			g.stoppedPeers = with(g.stoppedPeers, from.id)
		}
		if !s.Leading && s.Term >= g.log.term {
			g.suspectLeader(now, from.id)
		}
		if g.dirty = true; fenced && !g.recovery.reached {
			g.recovery.statuses[from.id] = s
		}
	}
}

// removedBy reports whether the member may delete its copy: the view does not want it, and it is left
// out of a committed membership that is no older than everything that it has acknowledged.
func (g *Group) removedBy(s wire.LogStatus) bool {
	self := g.host.Self
	return g.wanted != nil && !slices.Contains(g.wanted, self) &&
		len(s.Membership.Voters) > 0 && !inMembership(s.Membership, self) && s.Applied.Index >= g.log.last().Index
}

// pollStatuses advances recovery, asks for the statuses that the member needs, and returns when to ask again.
func (g *Group) pollStatuses(now node.Now) time.Duration {
	r := &g.recovery
	if !r.reached && !g.suspended() {
		g.advanceRecovery(now)
	}
	if !g.needsPeers() && slices.Contains(g.wanted, g.host.Self) {
		return never
	}
	if now.Mono >= r.pollAt {
		for _, s := range union(g.wanted, g.leaving, recentVoters(g.summary().best), g.membership.Voters) {
			if s != g.host.Self {
				g.host.sendStatus(g.host.peer(s), g.ID, g.Epoch, true)
			}
		}
		g.requestChunk(now)
		r.polled(now)
	}
	return r.pollAt
}

// pollNow makes the next advance ask for statuses.
func (g *Group) pollNow() {
	g.recovery.pollAt = 0
	g.dirty = true
}

func (g *Group) summary() statusSummary { return g.recovery.summarize(g.host.status(g.ID, g.Epoch)) }

func (g *Group) advanceRecovery(now node.Now) {
	r, sum := &g.recovery, g.summary()
	lost := g.node == nil && r.showsLoss(sum.best, g.wanted)
	if lost && !r.lost {
		g.logger.Error("the log is lost: no member has all that was committed", "committed", r.committed, "found", sum.best.Last.Index)
	}
	r.lost = lost
	switch {
	case sum.best.Last.Index < r.committed: // Going on from that log would silently drop saved entries.
	case g.node == nil && g.mayHaveStopped(sum.best):
	case sum.enough && g.node == nil:
		g.rejoin(now, sum)
	case sum.enough && sum.best.Last.Compare(r.target) < 0:
		// Any full set of statuses gives a safe target, and the first may have counted entries that were never saved.
		r.target = sum.best.Last
	}
	if g.node != nil && g.log.last().Compare(r.target) >= 0 {
		r.reached = true
		r.statuses = nil
		g.host.store.whenDurable(now, func(node.Now) {
			r.done = true
			g.dirty = true
		})
		g.logger.Debug("caught up", "term", g.log.term, "index", g.log.last().Index)
	}
}

// rejoin starts Raft, once enough members have answered.
func (g *Group) rejoin(now node.Now, sum statusSummary) {
	if sum.term > g.log.term || g.log.vote == 0 {
		g.log.term, g.log.vote = sum.term, raftID(g.host.Self)
	}
	g.log.unsaved = true
	g.host.store.markDirty(now, true)
	g.host.fence.participated = true
	g.recovery.target = sum.best.Last
	g.raisePin(g.recovery.pin())
	g.startRaft(now)
	g.election.started(now)
}

// unansweredNames names the stations whose status recovery is waiting for. The view may no longer list them.
func (g *Group) unansweredNames() (names []string) {
	for _, s := range g.recovery.unanswered(recentVoters(g.summary().best)) {
		names = append(names, s.Name())
	}
	return names
}
