package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A member that has started cannot rejoin while another is away. The log must then wait, but later seconds need
// not: they go to a successor log. Two logs must never save the same second, so the old one is stopped first.
//
//  1. The view asks the members to stop. Each leaves Raft at once, and writes that to its disk. A member
//     also stops when it hears that another has. One that starts must hear from all the others, so it stops
//     too, even if its disk and its view have both forgotten.
//  2. A member reports which stations may not have stopped. If that is at most one, nothing more can be
//     committed, and the coordinators start a successor from a second that is still to come.
//  3. That second is the old log's end. A member that knows it takes part in Raft again, but only with members
//     that know it too. They all apply nothing from the end on, so it is harmless if the absent member comes
//     back with entries that it appended meanwhile.
//
// From there the old log follows the usual rules. When the absent member answers, recovery
// finishes, and a leader is elected that has every committed entry.

// A stopState is how far a station has got in stopping one log.
type stopState struct {
	stopped bool
	saved   bool           // stopped is on the disk
	end     reading.Second // 0 until it is known
}

// suspended reports whether the member is out of Raft, between the first step and the third.
func (s stopState) suspended() bool { return s.stopped && s.end == 0 }

// admits reports whether the member may take a Raft message.
func (s stopState) admits(m *wire.RaftMessage) bool { return !s.suspended() && m.Ended == s.stopped }

// End is the first second of the log's successor, or 0 if the member knows of none. The machine must
// save nothing from that second on. No entry that was applied while End was 0 does.
func (g *Group) End() reading.Second { return g.log.stop.end }

// Stopped reports whether the log saves no more readings.
func (g *Group) Stopped() bool { return g.log.stop.stopped }

func (h *Host) stopLog(now node.Now, c *logCopy) {
	if c.stop.stopped {
		return
	}
	g := h.member(c.group, c.epoch)
	if g != nil && g.raft.node != nil {
		g.raft.start(now) // as a follower
	}
	c.stop.stopped = true
	h.saveStopState(now, c)
	h.store.whenDurable(now, func(node.Now) {
		h.store.copy(c.group, c.epoch).stop.saved = true
		if g != nil {
			g.logger.Warn("stopped the log, so that a successor can begin", "epoch", g.Epoch)
			g.rejoiner.pollNow()
		}
	})
}

func (h *Host) endLog(now node.Now, c *logCopy, end reading.Second) {
	if c.stop.end == 0 {
		c.lastUsed = h.LastUsedSecond(c.group, c.epoch)
		c.stop.end = end
		h.saveStopState(now, c)
	}
}

func (h *Host) saveStopState(now node.Now, c *logCopy) {
	c.unsaved, c.baseUnsaved = true, true
	h.store.markDirty(now, true)
	if g := h.member(c.group, c.epoch); g != nil {
		g.dirty = true
	}
}

// needsPeers reports whether the member can be held up by the absence of one other station.
func (j *rejoiner) needsPeers() bool {
	return j.log.stop.suspended() || !j.recovery.reached || j.raft.soft.Lead == raft.None && len(j.membership.Voters) < city.GroupSize
}

// awaited returns the stations that hold the member up, if any.
//
// It considers all that may be voters. A member that is behind, or has lost its disk, cannot tell those from its log,
// but the view lists every station that it has ever asked for and that is not known to have left.
func (j *rejoiner) awaited(now node.Now) []city.StationID {
	if p := j.raft.leader.onlyOtherVoter(); p != nil && !j.host.heardRecently(now, p.id) {
		return []city.StationID{p.id} // The leader is slow to step down, and a successor need not wait for that.
	}
	if !j.needsPeers() {
		return nil
	}
	best := j.summary().best
	current := best.Last.Index >= j.recovery.committed
	others := union(j.wanted, j.leaving)
	if current && best.Last.Index > 0 {
		others = union(others, recentVoters(best))
	}
	others = without(others, j.self)
	if j.log.stop.suspended() {
		return slices.DeleteFunc(others, func(s city.StationID) bool { return slices.Contains(j.stoppedPeers, s) })
	}
	silent := slices.DeleteFunc(others, func(s city.StationID) bool {
		_, answered := j.recovery.statuses[s]
		return j.host.heardRecently(now, s) && (answered || j.raft.node != nil)
	})
	if current && !slices.ContainsFunc(silent, func(s city.StationID) bool { return slices.Contains(recentVoters(best), s) }) {
		return nil
	}
	return silent
}
