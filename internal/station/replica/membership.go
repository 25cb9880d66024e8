package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A change is one step from a membership towards the members that the view wants.
type change struct {
	kind    raftpb.ConfChangeType
	station city.StationID
}

const (
	addLearner = raftpb.ConfChangeAddLearnerNode
	promote    = raftpb.ConfChangeAddNode
	remove     = raftpb.ConfChangeRemoveNode

	// A removed voter can still win an election under the old membership, until the new membership has committed a later
	// change. Until then it is listed as Leaving, and a member that restarts must hear from it too (recovery.go).
	// So a no-op change follows a removal, if no other is due.
	noop = raftpb.ConfChangeUpdateNode
)

func changeIn(e *raftpb.Entry) (change, bool) {
	if e.GetType() != raftpb.EntryConfChange {
		return change{}, false
	}
	var c raftpb.ConfChange
	if err := proto.Unmarshal(e.Data, &c); err != nil {
		return change{kind: noop}, true // Every member decodes it the same way.
	}
	return change{c.GetType(), stationOf(c.GetNodeId())}, true
}

func (c change) raft() *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: c.kind.Enum(), NodeId: new(raftID(c.station))}
}

// apply returns the next membership. Memberships are shared, so none is changed in place.
func (c change) apply(r wire.Membership) wire.Membership {
	next := wire.Membership{Voters: r.Voters, Learners: r.Learners}
	switch c.validFor(r).kind {
	case addLearner:
		next.Learners = with(r.Learners, c.station)
	case promote:
		next.Voters, next.Learners = with(r.Voters, c.station), without(r.Learners, c.station)
	case remove:
		next.Voters, next.Learners = without(r.Voters, c.station), without(r.Learners, c.station)
		if len(next.Voters) < len(r.Voters) {
			next.Leaving = []city.StationID{c.station}
		}
	}
	return next
}

// nextChange returns the next step towards the members that the view wants, if any. It never removes
// a voter before a replacement is in sync, which means that it keeps up with the leader's log.
func (l *leader) nextChange() (change, bool) {
	r, wanted := l.membership, l.wanted
	if len(wanted) == 0 {
		return change{}, false
	}
	for _, s := range r.Learners {
		if !l.isWanted(s) {
			return change{remove, s}, true
		}
	}
	ready := slices.IndexFunc(r.Learners, l.inSync)
	surplus := len(r.Voters) > len(wanted)
	// A voter that is out of sync goes before its replacement is promoted: of four voters, the other three would all be
	// needed.
	if s, ok := l.removableVoter(); ok && (surplus || ready >= 0 && !l.inSync(s) && len(r.Voters) > 2) {
		return change{remove, s}, true
	}
	if ready >= 0 && !surplus {
		return change{promote, r.Learners[ready]}, true
	}
	for _, s := range wanted {
		if !l.isVoter(s) && !slices.Contains(r.Learners, s) {
			return change{addLearner, s}, true
		}
	}
	return change{noop, l.self}, len(r.Leaving) > 0
}

// removableVoter returns an unwanted voter, preferably one that is out of sync, without which a majority is in sync.
// An unwanted leader transfers leadership instead.
func (l *leader) removableVoter() (found city.StationID, ok bool) {
	for _, s := range l.membership.Voters {
		if s == l.self || l.isWanted(s) || ok && l.inSync(s) {
			continue
		}
		rest, inSync := without(l.membership.Voters, s), 0
		for _, o := range rest {
			if l.inSync(o) {
				inSync++
			}
		}
		if inSync > len(rest)/2 {
			found, ok = s, true
		}
	}
	return found, ok
}

func inMembership(r wire.Membership, s city.StationID) bool {
	return slices.Contains(r.Voters, s) || slices.Contains(r.Learners, s) || slices.Contains(r.Leaving, s)
}

func union(lists ...[]city.StationID) []city.StationID {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

func with(list []city.StationID, s city.StationID) []city.StationID {
	return union(list, []city.StationID{s})
}

func without(list []city.StationID, s city.StationID) []city.StationID {
	return slices.DeleteFunc(slices.Clone(list), func(o city.StationID) bool { return o == s })
}
