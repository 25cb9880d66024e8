package replica

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Copies of two members' machines can fork a log (coordinator/groups/forks.go). If an original then starts again with its own disk,
// two members have committed different entries, which Raft cannot mend. A leader would probe the other without end, or, if both
// sides have used one term, continue the other's entries with its own. So a member that finds that in recovery stays out of the log.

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

// contradicts reports whether a member has got beyond something that another has applied, and yet does not have it.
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
		return slices.ContainsFunc(firstSeals(other.Jumps), func(o view.Jump) bool { return o.Term == first.Term && o.Through != first.Through })
	}
	return slices.ContainsFunc(other.SavedTerms, lacksReadings) || slices.ContainsFunc(s.Jumps, lacksSeals) ||
		slices.ContainsFunc(firstSeals(s.Jumps), begunOtherwise)
}

// firstSeals returns the jumps that are known to be the first seals of their terms. Each side of a fork may have a term of one number.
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
