package replica

import (
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Copies of two members' machines can fork a log (coordinator/groups/forks.go). If an original then starts again with its own disk,
// two members have committed different entries, which Raft cannot mend. A leader would probe the other without end, or, if both
// sides have used one term, continue the other's entries with its own. So a member that finds that in recovery stays out of the log.

// A copy remembers the first openingLen entries of its last maxOpenings terms. By then a leader has sealed a second, or saved readings.
const (
	maxOpenings = 8
	openingLen  = 8
)

// noteOpenings is called with the entries that have just become the last of the copy.
func (c *logCopy) noteOpenings(entries []*raftpb.Entry) {
	for _, e := range entries {
		at := wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		c.openings = slices.DeleteFunc(c.openings, func(o wire.Opening) bool { return o.Start.Index >= at.Index })
		if c.at(at.Index-1).Term != at.Term {
			c.openings = append(c.openings[max(0, len(c.openings)+1-maxOpenings):], wire.Opening{Start: at})
		}
		for i, o := range c.openings {
			// Statuses share the digests, so none is overwritten.
			if before := at.Index - o.Start.Index; before <= uint64(len(o.Digests)) && before < openingLen {
				if c.openings[i].Digests = slices.Clip(o.Digests[:before]); o.Start.Term == at.Term {
					c.openings[i].Digests = append(c.openings[i].Digests, uint32(xxhash.Sum64(e.Data)))
				}
			}
		}
	}
}

// findFork compares the member's status with the other voters'. What it has once found stands until the process ends.
func (j *rejoiner) findFork(best wire.LogStatus) {
	own := j.host.status(j.ID, j.Epoch)
	for _, id := range recentVoters(best) {
		other := j.recovery.statuses[id]
		if j.forkedAt == 0 && (contradicts(own, other) || contradicts(other, own)) {
			j.forkedAt = firstUnshared(own, other)
			j.logger.Error("the log has forked: another member has committed other entries", "station", id, "from", j.forkedAt)
		}
	}
}

// contradicts reports whether a member has got beyond something that another has applied, and yet does not have it,
// or whether they have begun a term in different ways.
func contradicts(s, other wire.LogStatus) bool {
	lacksReadings := func(t view.SavedTerm) bool {
		beyond := s.Applied.Index >= t.Through || s.Applied.Term > t.Term
		return beyond && len(s.SavedTerms) > 0 && t.Term >= s.SavedTerms[0].Term && !view.HaveSaved(s.SavedTerms, t)
	}
	lacksSeals := func(jump view.Jump) bool {
		overwritten := other.Applied.Term < jump.Term && other.Applied.Index >= jump.TermStart
		passedOver := slices.ContainsFunc(other.Jumps, func(o view.Jump) bool { return jump.From <= o.Through && o.Through < jump.Through })
		return jump.Term != 0 && (overwritten || passedOver) // One without a term is from an older program, and may be several.
	}
	begunOtherwise := func(first view.Jump) bool {
		earlier := other.Applied.Term >= first.Term && other.Applied.Index < first.TermStart
		return earlier || slices.ContainsFunc(firstSeals(other.Jumps), func(o view.Jump) bool { return o.Term == first.Term && o.Through != first.Through })
	}
	ledTwice := func(own wire.Opening) bool {
		return slices.ContainsFunc(other.Openings, func(o wire.Opening) bool {
			n := min(len(own.Digests), len(o.Digests))
			differ := o.Start != own.Start || !slices.Equal(o.Digests[:n], own.Digests[:n])
			return o.Start.Term == own.Start.Term && differ && !endsBefore(o, own) && !endsBefore(own, o)
		})
	}
	return slices.ContainsFunc(other.SavedTerms, lacksReadings) || slices.ContainsFunc(s.Jumps, lacksSeals) ||
		slices.ContainsFunc(firstSeals(s.Jumps), begunOtherwise) || slices.ContainsFunc(s.Openings, ledTwice)
}

// endsBefore reports whether one log's entries of a term end before another's begin. Raft then tells them apart by itself.
// Originals that have only elected a leader, and committed nothing, leave such entries.
func endsBefore(o, other wire.Opening) bool {
	return len(o.Digests) < openingLen && o.Start.Index+uint64(len(o.Digests)) <= other.Start.Index
}

// firstSeals returns the jumps that are known to be the first seals of their terms. Each side of a fork may have a term of one number.
// Their TermStart is exact: every snapshot ends with a seal, so none lies between it and them.
func firstSeals(jumps []view.Jump) (first []view.Jump) {
	for i := 1; i < len(jumps); i++ {
		if before := jumps[i-1].Term; before != 0 && before < jumps[i].Term {
			first = append(first, jumps[i])
		}
	}
	return first
}

// firstUnshared returns the first second that either side of a fork has sealed in a term after their last common one.
// The other member's word cannot put it before all that this one remembers.
func firstUnshared(own, other wire.LogStatus) reading.Second {
	var common uint64
	for _, t := range own.SavedTerms {
		if t.Through = 0; view.HaveSaved(other.SavedTerms, t) {
			common = t.Term
		}
	}
	first := reading.Second(math.MaxInt64)
	for _, jump := range slices.Concat(own.Jumps, other.Jumps) {
		if jump.Term > common {
			first = min(first, jump.From)
		}
	}
	if len(own.Jumps) > 0 {
		first = max(first, own.Jumps[0].From)
	}
	return max(first, 1)
}

// ForkedAt is the first second that the member has found its log not to share with another's, or 0. It may be one that is yet to come.
func (g *Group) ForkedAt() reading.Second { return g.rejoiner.forkedAt }

// Recorded is the last seal that the coordinators had recorded while the member took part in the log.
// No fork is earlier, whatever a peer says, which may have been stolen.
func (g *Group) Recorded() reading.Second { return g.log.recorded }

// Received yields the entries that are acknowledged and not yet applied, if this process has had its last entry from another member.
func (g *Group) Received(yield func(wire.Position, []byte) bool) {
	if g.raft.received && g.given == g.applied {
		g.log.between(g.applied, g.raft.acked)(yield)
	}
}

// Uncompared yields what is left of a group's logs that were dropped before the member had compared them with the others', oldest first.
func (h *Host) Uncompared(group city.StationID) iter.Seq[wire.DroppedFork] {
	return func(yield func(wire.DroppedFork) bool) {
		for _, c := range h.store.copies {
			if c.group == group && c.lastSaved != nil &&
				!yield(wire.DroppedFork{Group: group, Epoch: c.epoch, Own: view.Span{From: c.recorded + 1, Through: c.lastUsed}, Last: *c.lastSaved}) {
				return
			}
		}
	}
}

// lastUncompared returns the newest term in which a copy has committed readings, unless the member has rejoined the log.
func (h *Host) lastUncompared(c *logCopy) *view.SavedTerm {
	g := h.member(c.group, c.epoch)
	if !c.exists() || h.LastSaved == nil || g != nil && g.raft.node != nil {
		return c.lastSaved
	}
	base, given := c.base, c.base.At.Index
	if g != nil && g.given > given {
		base, given = nil, g.given
	}
	if last := h.LastSaved(c.group, c.epoch, base, c.between(given, c.commit)); last.Through != 0 {
		return &last
	}
	return nil
}
