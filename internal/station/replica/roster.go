package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A change is one step from a roster towards the members that the view wants.
type change struct {
	kind    raftpb.ConfChangeType
	station city.StationID
}

const (
	admit   = raftpb.ConfChangeAddLearnerNode
	promote = raftpb.ConfChangeAddNode
	remove  = raftpb.ConfChangeRemoveNode

	// A voter that was removed can still win an election, by the old roster, until a later change
	// has been committed by the new one. Until then recovery needs its word. Settle is that change, when no other is due.
	settle = raftpb.ConfChangeUpdateNode
)

func changeIn(e *raftpb.Entry) (change, bool) {
	if e.GetType() != raftpb.EntryConfChange {
		return change{}, false
	}
	var c raftpb.ConfChange
	if err := proto.Unmarshal(e.Data, &c); err != nil {
		return change{kind: settle}, true // Every member reads it alike.
	}
	return change{c.GetType(), stationOf(c.GetNodeId())}, true
}

func (c change) raft() *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: c.kind.Enum(), NodeId: new(raftID(c.station))}
}

// apply returns the next roster. Rosters are shared, so none is changed in place.
func (c change) apply(r wire.Membership) wire.Membership {
	next := wire.Membership{Voters: r.Voters, Learners: r.Learners}
	switch c.within(r).kind {
	case admit:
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

func (g *Group) changeRoster(now node.Now, c change) {
	c = c.within(g.roster)
	g.roster = c.apply(g.roster)
	g.raisePin(g.applied)
	if g.node == nil {
		return
	}
	g.node.ApplyConfChange(c.raft())
	if g.lead != nil {
		g.logger.Info("changed the roster", "voters", g.roster.Voters, "learners", g.roster.Learners)
		g.lead.changing = false
		g.listFollowers(now)
	}
	// A member that restarts should not take those who have left for witnesses, so the commit index is saved.
	g.log.unsaved = true
	g.host.saver.touch(now, false)
	g.collect(now)
}

// mendRoster proposes the next change, if one is due and none is under way.
func (g *Group) mendRoster() {
	if g.lead.changing {
		return
	}
	if c, ok := g.nextChange(); ok && g.node.ProposeConfChange(c.raft()) == nil {
		g.lead.changing, g.stirred = true, true
	}
}

// nextChange never takes away a voter before there is one that has caught up to take its place.
func (g *Group) nextChange() (change, bool) {
	r := g.roster
	if len(g.wanted) == 0 {
		return change{}, false
	}
	for _, s := range r.Learners {
		if !slices.Contains(g.wanted, s) {
			return change{remove, s}, true
		}
	}
	ready := slices.IndexFunc(r.Learners, g.well)
	surplus := len(r.Voters) > len(g.wanted)
	// A voter that is away goes before its successor comes: of four voters, all the other three would be needed.
	if s, ok := g.dispensable(); ok && (surplus || ready >= 0 && !g.well(s) && len(r.Voters) > 2) {
		return change{remove, s}, true
	}
	if ready >= 0 && !surplus {
		return change{promote, r.Learners[ready]}, true
	}
	for _, s := range g.wanted {
		if !slices.Contains(r.Voters, s) && !slices.Contains(r.Learners, s) {
			return change{admit, s}, true
		}
	}
	return change{settle, g.host.Self}, len(r.Leaving) > 0
}

// dispensable returns an unwanted voter, if possible one that is away, without which a majority is well.
// A leader that is unwanted passes the lead instead.
func (g *Group) dispensable() (found city.StationID, ok bool) {
	for _, s := range g.roster.Voters {
		if s == g.host.Self || slices.Contains(g.wanted, s) || ok && g.well(s) {
			continue
		}
		rest, well := without(g.roster.Voters, s), 0
		for _, o := range rest {
			if g.well(o) {
				well++
			}
		}
		if well > len(rest)/2 {
			found, ok = s, true
		}
	}
	return found, ok
}

func enrolled(r wire.Membership, s city.StationID) bool {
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
