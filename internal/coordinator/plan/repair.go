package plan

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Health is what the leader makes of a node's reports.
type Health uint8

const (
	Dead     Health = iota // silent for so long that its work should go to others, or forgotten
	Draining               // it reports, but is to have no work
	Suspect                // silent for a while, or only just back
	Alive
)

// A ClusterState is the stations and their groups at one moment.
type ClusterState struct {
	Groups map[city.StationID]view.Group
	Health map[city.StationID]Health
	// Voters returns the stations that keep a group's log, have caught up and report, if the group has a leader.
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
	steady []city.StationID
	seats  map[city.StationID]int
	moves  []Move
}

func (a *Topology) newRepair(s ClusterState) *repair {
	r := &repair{Topology: a, ClusterState: s, seats: map[city.StationID]int{}}
	for _, id := range slices.Sorted(maps.Keys(s.Health)) {
		if s.Health[id] == Alive {
			r.steady = append(r.steady, id)
		}
	}
	for _, g := range s.Groups {
		for _, m := range g.Members {
			r.seats[m]++
		}
	}
	return r
}

// Repair replaces members that are away or draining, and then brings groups back towards their
// founders. A move changes one member, and never takes away one that the log depends on. A station that
// has no group yet gets one that begins at the given second.
func (a *Topology) Repair(s ClusterState, first reading.Second) []Move {
	r := a.newRepair(s)
	groups := slices.Sorted(maps.Keys(s.Groups))
	// Each move copies a log, so only some are under way at a time.
	budget := 16 + len(groups)/20
	for _, id := range groups {
		if r.catchingUp(id) {
			budget--
		}
	}
	for _, id := range groups {
		if len(r.moves) < max(budget, 4) {
			r.replace(id)
		}
	}
	for _, id := range groups {
		if len(r.moves) < budget {
			r.rebalance(id)
		}
	}
	for _, id := range r.steady {
		if _, has := s.Groups[id]; !has {
			if members := a.fill([]city.StationID{id}, r.steady, r.seats); members != nil {
				r.moves = append(r.moves, Move{id, NewGroup(members, 0, first), "the station is new"})
			}
		}
	}
	return r.moves
}

// PlaceNextEpoch chooses the members of a lost group's next epoch. It returns nil if there are too few stations.
func (a *Topology) PlaceNextEpoch(s ClusterState, group city.StationID) []city.StationID {
	r := a.newRepair(s)
	var members []city.StationID
	if s.Health[group] == Alive {
		members = append(members, group)
	}
	return a.fill(members, r.steady, r.seats)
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
			r.move(group, m, next, [...]string{Dead: "is away", Draining: "is being drained"}[r.Health[m]])
			return
		}
	}
}

// successor chooses who takes a member's seat. If the others do not hold the log, only a station that already does
// can help: a former member, still in the roster because the one that was to relieve it never caught up.
func (r *repair) successor(group, member city.StationID) (city.StationID, bool) {
	members, voters := r.Groups[group].Members, r.Voters(group)
	if r.holdWithout(group, member) {
		return r.bestPartner(without(members, member), members, r.steady, r.seats)
	}
	at := slices.IndexFunc(voters, func(v city.StationID) bool { return r.Health[v] == Alive && !slices.Contains(members, v) })
	if at < 0 || slices.Contains(voters, member) {
		return 0, false
	}
	return voters[at], true
}

// holdWithout reports whether the other members hold the group's log.
func (r *repair) holdWithout(group, member city.StationID) bool {
	voters := r.Voters(group)
	return !slices.ContainsFunc(r.Groups[group].Members, func(m city.StationID) bool {
		return m != member && !slices.Contains(voters, m)
	})
}

// rebalance gives a seat back to the group's own station or a founder, or else moves a stand-in's seat to an idler station.
func (r *repair) rebalance(group city.StationID) {
	g := r.Groups[group]
	rightful := func(m city.StationID) bool { return m == group || slices.Contains(g.InitialMembers, m) }
	spare := g.Members[len(g.Members)-1]
	for _, m := range g.Members {
		if r.Health[m] != Alive {
			return
		}
		if !rightful(m) {
			spare = m
		}
	}
	switch {
	case r.Health[group] == Alive && !slices.Contains(g.Members, group):
		if r.whole(group) {
			r.move(group, spare, group, "makes way for the group's own station")
		}
	case !rightful(spare) && r.whole(group):
		r.relieve(group, spare)
	}
}

// whole reports whether all three members hold the group's log.
func (r *repair) whole(group city.StationID) bool { return r.holdWithout(group, -1) }

func (r *repair) relieve(group, standIn city.StationID) {
	g := r.Groups[group]
	for _, founder := range g.InitialMembers {
		if r.Health[founder] == Alive && !slices.Contains(g.Members, founder) {
			r.move(group, standIn, founder, "stood in for a founder that is back")
			return
		}
	}
	if r.seats[standIn] <= city.GroupSize {
		return
	}
	others := without(g.Members, standIn)
	next, found := r.bestPartner(others, g.Members, r.steady, r.seats)
	if found && r.seats[next]+2 <= r.seats[standIn] && r.suitability(next, others) <= r.suitability(standIn, others) {
		r.move(group, standIn, next, "keeps more logs than others")
	}
}

func (r *repair) move(group, from, to city.StationID, why string) {
	g := r.Groups[group]
	if g.Members = without(g.Members, from); to == group {
		g.Members = slices.Insert(g.Members, 0, to)
	} else {
		g.Members = append(g.Members, to)
	}
	r.seats[from]--
	r.seats[to]++
	r.moves = append(r.moves, Move{group, g, fmt.Sprintf("%s takes the seat of %s, which %s", to.Name(), from.Name(), why)})
}

func without(members []city.StationID, m city.StationID) []city.StationID {
	return slices.DeleteFunc(slices.Clone(members), func(id city.StationID) bool { return id == m })
}
