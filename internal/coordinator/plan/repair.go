package plan

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Health is the leader's assessment of a node, from its heartbeats.
type Health uint8

const (
	Dead     Health = iota // silent or failing for so long that its work should go to others, or forgotten
	Draining               // running, but its work is to go to others
	Suspect                // silent for a while, or only just back
	Alive
)

// A ClusterState is the stations and their groups at one moment.
type ClusterState struct {
	Groups map[city.StationID]view.Group
	Health map[city.StationID]Health
	// Voters returns the stations that keep a group's log, have caught up and are alive, if the group has a leader.
	Voters func(group city.StationID) []city.StationID
}

// A Move gives one group new members.
type Move struct {
	Group  city.StationID
	To     view.Group
	Reason string
}

// A repair is one pass over the groups.
type repair struct {
	*Topology
	ClusterState
	alive       []city.StationID
	memberships map[city.StationID]int
	moves       []Move
}

func (top *Topology) newRepair(s ClusterState) *repair {
	r := &repair{Topology: top, ClusterState: s, memberships: map[city.StationID]int{}}
	for _, id := range slices.Sorted(maps.Keys(s.Health)) {
		if s.Health[id] == Alive {
			r.alive = append(r.alive, id)
		}
	}
	for _, g := range s.Groups {
		for _, m := range g.Members {
			r.memberships[m]++
		}
	}
	return r
}

// Repair replaces members that are dead or draining, and then moves groups back towards their initial members. A move
// changes one member, and never removes one that the log depends on. A station without a group gets one that starts at
// first.
func (top *Topology) Repair(s ClusterState, first reading.Second) []Move {
	r := top.newRepair(s)
	groups := slices.Sorted(maps.Keys(s.Groups))
	// Each move copies a log, so only some are under way at a time. They are counted only if another is to start.
	const alwaysAllowed = 4
	budget := sync.OnceValue(func() int {
		budget := 16 + len(groups)/20
		for _, id := range groups {
			if r.catchingUp(id) {
				budget--
			}
		}
		return budget
	})
	for _, id := range groups {
		if len(r.moves) < alwaysAllowed || len(r.moves) < budget() {
			r.replace(id)
		}
	}
	for _, id := range groups {
		if !r.hasOriginalMembers(id) && len(r.moves) < budget() {
			r.rebalance(id)
		}
	}
	for _, id := range r.alive {
		if _, has := s.Groups[id]; !has {
			if members := top.fill([]city.StationID{id}, r.alive, r.memberships); members != nil {
				r.moves = append(r.moves, Move{id, NewGroup(members, 0, first), "the station is new"})
			}
		}
	}
	return r.moves
}

// PlaceNextEpoch chooses the members of a lost group's next epoch. It returns nil if there are too few stations.
func (top *Topology) PlaceNextEpoch(s ClusterState, group city.StationID) []city.StationID {
	r := top.newRepair(s)
	var members []city.StationID
	if s.Health[group] == Alive {
		members = append(members, group)
	}
	return top.fill(members, r.alive, r.memberships)
}

func (r *repair) catchingUp(group city.StationID) bool {
	voters := r.Voters(group)
	return len(voters) > 0 && slices.ContainsFunc(r.Groups[group].Members, func(m city.StationID) bool {
		return r.Health[m] == Alive && !slices.Contains(voters, m)
	})
}

func (r *repair) replace(group city.StationID) {
	members := r.Groups[group].Members
	for _, m := range members {
		if r.Health[m] > Draining {
			continue
		}
		if next, found := r.successor(group, m); found {
			r.move(group, m, next, [...]string{Dead: "is down or failing", Draining: "is being drained"}[r.Health[m]])
			return
		}
	}
}

// successor chooses a member's replacement. If the other members do not all have the log, only a station that already has it
// can help: a former member that is still in the Raft membership because its own replacement never caught up.
func (r *repair) successor(group, member city.StationID) (city.StationID, bool) {
	members, voters := r.Groups[group].Members, r.Voters(group)
	if r.othersHoldLog(group, member) {
		return r.bestPartner(without(members, member), members, r.alive, r.memberships)
	}
	at := slices.IndexFunc(voters, func(v city.StationID) bool { return r.Health[v] == Alive && !slices.Contains(members, v) })
	if at < 0 || slices.Contains(voters, member) {
		return 0, false
	}
	return voters[at], true
}

// othersHoldLog reports whether the other members hold the group's log.
func (r *repair) othersHoldLog(group, member city.StationID) bool {
	voters := r.Voters(group)
	return !slices.ContainsFunc(r.Groups[group].Members, func(m city.StationID) bool {
		return m != member && !slices.Contains(voters, m)
	})
}

// hasOriginalMembers reports whether a group has its own station, and no substitute.
func (r *repair) hasOriginalMembers(group city.StationID) bool {
	g := r.Groups[group]
	return slices.Contains(g.Members, group) && slices.Equal(g.Members, g.InitialMembers)
}

// rebalance replaces a substitute member with the group's own station, an initial member, or a station with fewer logs.
func (r *repair) rebalance(group city.StationID) {
	g := r.Groups[group]
	original := func(m city.StationID) bool { return m == group || slices.Contains(g.InitialMembers, m) }
	spare := g.Members[len(g.Members)-1]
	for _, m := range g.Members {
		if r.Health[m] != Alive {
			return
		}
		if !original(m) {
			spare = m
		}
	}
	switch {
	case r.Health[group] == Alive && !slices.Contains(g.Members, group):
		if r.fullyReplicated(group) {
			r.move(group, spare, group, "makes way for the group's own station")
		}
	case !original(spare) && r.fullyReplicated(group):
		r.replaceSubstitute(group, spare)
	}
}

// fullyReplicated reports whether all three members hold the group's log.
func (r *repair) fullyReplicated(group city.StationID) bool { return r.othersHoldLog(group, -1) }

func (r *repair) replaceSubstitute(group, substitute city.StationID) {
	g := r.Groups[group]
	for _, initial := range g.InitialMembers {
		if r.Health[initial] == Alive && !slices.Contains(g.Members, initial) {
			r.move(group, substitute, initial, "was substituting for an initial member that is back")
			return
		}
	}
	if r.memberships[substitute] <= city.GroupSize {
		return
	}
	others := without(g.Members, substitute)
	next, found := r.bestPartner(others, g.Members, r.alive, r.memberships)
	if found && r.memberships[next]+2 <= r.memberships[substitute] && r.placementCost(next, others) <= r.placementCost(substitute, others) {
		r.move(group, substitute, next, "keeps more logs than others")
	}
}

func (r *repair) move(group, from, to city.StationID, why string) {
	g := r.Groups[group]
	g.Members = without(g.Members, from)
	g.Leaving = append(without(g.Leaving, to), from)
	if to == group {
		g.Members = slices.Insert(g.Members, 0, to)
	} else {
		g.Members = append(g.Members, to)
	}
	r.memberships[from]--
	r.memberships[to]++
	r.moves = append(r.moves, Move{group, g, fmt.Sprintf("%s replaces %s, which %s", to.Name(), from.Name(), why)})
}

func without(members []city.StationID, m city.StationID) []city.StationID {
	return slices.DeleteFunc(slices.Clone(members), func(id city.StationID) bool { return id == m })
}
