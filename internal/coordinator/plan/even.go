package plan

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
)

// This file chooses the usual members of the groups, when stations come or go. Package epochs then moves the seats, by
// hand-overs.
//
// It is a local search. Each change lowers one sum: of the squares of each station's seats, and of the groups that each writes.
// So the changes come to an end, and none is undone.

const (
	// the weight of the groups that a station writes, since a writer does about four times a member's work
	perWriter = 4
	unfit     = 1 << 20 // the cost of a seat on a station that has left, or is too narrow for a hub
)

// A census counts the usual seats.
type census struct {
	seats, writes map[city.StationID]int
	fit           map[city.StationID]bool
	free          int // A station can have this many groups at no cost. Spreading hubs further would add syncs and wake-ups, and undo their placement.
}

func (c *census) add(members []city.StationID, n int) {
	c.writes[members[0]] += n
	for _, id := range members {
		c.seats[id] += n
	}
}

// cost returns by how much the sum rises with one more group.
func (c *census) cost(members []city.StationID) (cost int) {
	rise := func(n, free int) int { return max(0, 2*(n-free)+1) }
	cost = perWriter * rise(c.writes[members[0]], c.free)
	for _, id := range members {
		cost += rise(c.seats[id], c.free*city.GroupSize)
		if !c.fit[id] {
			cost += unfit
		}
	}
	return cost
}

// Even returns better usual members, the writer first, for a few of the groups that mayChange allows. stations is as for Regroup,
// and only the available ones get new seats.
func (p *Planner) Even(stations []city.StationID, available func(city.StationID) bool, mayChange func(city.GroupID) bool) map[city.GroupID][]city.StationID {
	const mostAtOnce = 4
	f, groups := p.survey(stations), slices.Sorted(maps.Keys(p.currentGroups()))
	if !p.places(f, stations) || f.groups != 0 && f.groups != len(groups) {
		return nil
	}
	c := census{seats: map[city.StationID]int{}, writes: map[city.StationID]int{}, fit: map[city.StationID]bool{}}
	if hasHubs := f.groups > 0 && !p.city.InDataCentre(); hasHubs || len(f.hosts) > city.GroupSize*len(groups) {
		c.free = 1
	}
	for _, s := range f.hosts {
		c.fit[s.id] = true
	}
	for _, id := range groups {
		if usual := p.view.Groups[id].InitialMembers; len(usual) == city.GroupSize {
			c.add(usual, 1)
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(f.hosts), func(s *site) bool { return !available(s.id) })
	changes, least := map[city.GroupID][]city.StationID{}, c.leastCost(candidates)
	for _, id := range groups {
		usual := p.view.Groups[id].InitialMembers
		if len(usual) != city.GroupSize || len(changes) == mostAtOnce {
			continue
		}
		c.add(usual, -1)
		if c.cost(usual) > least && mayChange(id) {
			if better := p.betterMembers(usual, candidates, &c); better != nil {
				changes[id], usual = better, better
			}
		}
		c.add(usual, 1)
	}
	return changes
}

// Places reports whether the planner chooses the groups' usual members. Otherwise each station writes the group with its own id.
func (p *Planner) Places(stations []city.StationID) bool {
	return p.places(p.survey(stations), stations)
}

// places reports whether the planner chooses the groups' usual members. It does if there are hubs, and in a data centre. It also
// does in a small city whose uplinks are all wide, once that has stations which the file lacks. Each shard then keeps a group of
// its own.
func (p *Planner) places(f fleet, stations []city.StationID) bool {
	if f.groups > 0 || p.settings.Mode == Off || len(f.hosts) < len(stations) {
		return f.groups > 0
	}
	return slices.ContainsFunc(stations, func(id city.StationID) bool { return !p.topology.Mapped(id) }) ||
		slices.ContainsFunc(p.ordered, func(g *group) bool { return p.view.Groups[g.id].Placed })
}

// leastCost returns a cost at or below which a group cannot be improved, since none of its stations has more seats than any
// candidate would.
func (c *census) leastCost(candidates []*site) int {
	if len(candidates) == 0 {
		return unfit * city.GroupSize * 2
	}
	fewest := census{seats: map[city.StationID]int{0: unfit}, writes: map[city.StationID]int{0: unfit}, fit: map[city.StationID]bool{0: true}, free: c.free}
	for _, s := range candidates {
		fewest.seats[0], fewest.writes[0] = min(fewest.seats[0], c.seats[s.id]-1), min(fewest.writes[0], c.writes[s.id]-1)
	}
	return fewest.cost(make([]city.StationID, city.GroupSize))
}

// betterMembers returns the cheapest members that differ from usual in who writes, and in at most one station, or nil if none is
// cheaper. They must share no more machines or zones than the old ones, unless one of those has to go.
func (p *Planner) betterMembers(usual []city.StationID, candidates []*site, c *census) (best []city.StationID) {
	least, apart, nearest := c.cost(usual), p.topology.sharedFate(usual)/sharedZone, 0
	mustChange := least >= unfit
	consider := func(members []city.StationID) {
		fate := p.topology.sharedFate(members)
		for range members {
			cost := c.cost(members)
			if mustChange {
				cost += fate / sharedZone * unfit / 64
			}
			if (mustChange || fate/sharedZone <= apart) && (cost < least || cost == least && fate < nearest) {
				best, least, nearest = slices.Clone(members), cost, fate
			}
			members = append(members[1:], members[0])
		}
	}
	consider(slices.Clone(usual))
	for seat := range usual {
		for _, s := range candidates {
			if !slices.Contains(usual, s.id) {
				consider(slices.Replace(slices.Clone(usual), seat, seat+1, s.id))
			}
		}
	}
	return best
}

func (top *Topology) sharedFate(members []city.StationID) (cost int) {
	for i, id := range members {
		for _, other := range members[:i] {
			cost += top.site(id).sharedFate(top.site(other))
		}
	}
	return cost
}
