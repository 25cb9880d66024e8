package replica

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A recovery decides when a member that has just started may take part in Raft again. It does no I/O: see rejoin.go.
//
// The member may have forgotten votes and entries. But each of its votes went to a candidate that had saved that
// term, and each entry that was committed with its help is on another member too. So the log statuses of all the
// other voters, taken after they have fenced this station's earlier processes, bound what it can have promised:
//
//   - It takes the highest term among them, and counts its vote in that term as used. It can then neither vote
//     twice nor help a leader that it once helped to depose, and it really has whatever it acknowledges from
//     now on. At this point it starts Raft.
//   - The most up-to-date log among them is its target. Until its own log has reached the target it does not
//     campaign, and votes only for candidates that have reached it, so no leader lacks a committed entry.
//
// The leader's status alone would not do, since that leader may have been deposed without knowing.
//
// If several members have lost their disks, their statuses agree on a log that is too short. The view guards
// against that: it holds an index that was committed before this member asked for any status. Unless the group
// has lost entries, the most up-to-date status reaches that index. Until one does, Raft is not started. See loss.go.
type recovery struct {
	self     city.StationID
	statuses map[city.StationID]wire.LogStatus // the newest of each station, until the target is reached
	target   wire.Position
	reached  bool // the log in memory has reached the target
	done     bool // and so has the log on disk

	committed uint64 // the commit index in the view with which the member started, or a witness's

	interrupted bool   // another voter had restarted too, so the log stood still
	resumedIn   uint64 // if so, the first term after the target's that has committed an entry
}

// A statusSummary is what the statuses received so far amount to.
type statusSummary struct {
	best   wire.LogStatus // the most up to date
	term   uint64         // the highest
	enough bool           // enough stations have answered for these to be safe
}

// summarize combines the statuses received with the member's own.
//
// Who must answer is read from the best status and not from the member's own disk. If a still newer membership
// were committed, one of those who answered would have it in its log, and would be the most up to date.
func (r *recovery) summarize(own wire.LogStatus) statusSummary {
	sum := statusSummary{best: own, term: own.Term}
	for _, s := range r.answered() {
		sum.term = max(sum.term, r.statuses[s].Term)
		if compareStatuses(r.statuses[s], sum.best) > 0 {
			sum.best = r.statuses[s]
		}
	}
	needed := recentVoters(sum.best)
	maySkip := 0
	if !slices.Contains(needed, r.self) {
		// A new member has promised nothing, and a majority is enough to show that it is new.
		// That is what lets it replace a member that is lost.
		maySkip = (len(sum.best.Membership.Voters) - 1) / 2
	}
	sum.enough = len(r.unanswered(needed)) <= maySkip
	return sum
}

func (r *recovery) answered() []city.StationID { return slices.Sorted(maps.Keys(r.statuses)) }

// unanswered returns those of the stations, other than this one, whose status is missing.
func (r *recovery) unanswered(stations []city.StationID) (missing []city.StationID) {
	for _, s := range stations {
		if _, ok := r.statuses[s]; !ok && s != r.self {
			missing = append(missing, s)
		}
	}
	return missing
}

// showsLoss reports whether the best log lacks committed entries, and nobody who may have more has yet to answer.
// The voters of a log that is too short may have left long ago. The view lists all that still may be voters.
func (r *recovery) showsLoss(best wire.LogStatus, wanted, leaving []city.StationID) bool {
	asked := wanted
	if best.Last.Index > 0 {
		asked = union(asked, slices.DeleteFunc(recentVoters(best), func(s city.StationID) bool { return !slices.Contains(leaving, s) }))
	}
	return best.Last.Index < r.committed && len(r.unanswered(asked)) == 0
}

// mayVoteFor reports whether a candidate whose log ends at last has all that this member may have acknowledged.
func (r *recovery) mayVoteFor(last wire.Position) bool {
	return r.reached || last.Compare(r.target) >= 0
}

// pin returns the index to start with as pinned (see pin.go). A pin that a majority took is with at least one
// of the other members too. If one of those may have forgotten as well, it is the target, which covers every commit.
func (r *recovery) pin() (pin uint64) {
	if len(r.statuses) == 0 {
		return r.target.Index
	}
	for _, s := range r.statuses {
		if s.Pin == nil {
			pin = max(pin, r.target.Index)
		} else {
			pin = max(pin, *s.Pin)
		}
	}
	return pin
}

// compareStatuses orders log statuses, the more up to date one last.
func compareStatuses(a, b wire.LogStatus) int {
	return cmp.Or(a.Last.Compare(b.Last), a.Applied.Compare(b.Applied), cmp.Compare(len(a.Membership.Voters), len(b.Membership.Voters)))
}

// recentVoters are the stations that, according to a status, may lately have campaigned or helped to commit.
func recentVoters(s wire.LogStatus) []city.StationID {
	return union(s.Membership.Voters, s.Membership.Leaving, s.Promoted)
}
