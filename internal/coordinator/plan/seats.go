package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
)

// This file chooses the three stations of an epoch, so that no one failure takes two of them.

// Health is the leader's assessment of a node, from its heartbeats.
type Health uint8

const (
	Dead     Health = iota // silent or failing for so long that its work should go to others, or forgotten
	Draining               // running, but its work is to go to others
	Suspect                // silent for a while, or only just back
	Alive
)

// Penalties for seating two stations in one group. Each outweighs the sum of the penalties below it.
const (
	sharedMachine = 100_000
	overfull      = 30_000 // for a station that has maxSeats already, or a zone of one station would be given every group
	sharedZone    = 10_000
	narrowStation = 3000
	withinRadio   = 1000
	sameDistrict  = 30 // at most, for each direction
	perSeat       = 6
)

const (
	maxSeats = 3 * city.GroupSize
	// districtWidth is the part of the stations that one power cut is assumed to cover, in a strip that runs along the city or across it.
	districtWidth = 1.0 / city.GroupSize
	// maxCandidates bounds the stations that are compared for one seat, so that an outage costs time in proportion to its size.
	maxCandidates = 96
)

// sharedFate says how likely two stations are to fail together.
func (s *site) sharedFate(t *site) (cost int) {
	if s.machine == t.machine {
		cost += sharedMachine
	}
	if s.zone == t.zone {
		cost += sharedZone
	}
	if s.near(t) {
		cost += withinRadio
	}
	return cost + int(sameDistrict*s.sharedDistrict(t))
}

// sharedDistrict says how likely one power cut is to cover two stations. It adds up, for both directions, the fraction of the
// strips with one station that also have the other.
func (s *site) sharedDistrict(t *site) float64 {
	return max(0, 1-math.Abs(s.along-t.along)/districtWidth) + max(0, 1-math.Abs(s.across-t.across)/districtWidth)
}

// A Seating gives out seats to some stations, and counts them.
type Seating struct {
	// Running, if set, has all the stations that run. Members are then kept apart, as Allows says.
	Running *Seating

	top       *Topology
	available []*site         // in order of zone, and then along the city
	machines  map[string]bool // the machines of the available stations
	seats     map[city.StationID]int
	turn      int // varies the candidates from one seat to the next
}

// NewSeating returns a seating of the available stations, none of which has a seat yet.
func (top *Topology) NewSeating(available []city.StationID) *Seating {
	s := &Seating{top: top, machines: map[string]bool{}, seats: map[city.StationID]int{}}
	for _, id := range available {
		s.available = append(s.available, top.site(id))
		s.machines[top.site(id).machine] = true
	}
	slices.SortFunc(s.available, func(a, b *site) int {
		return cmp.Or(cmp.Compare(a.zone, b.zone), cmp.Compare(a.along, b.along), cmp.Compare(a.id, b.id))
	})
	return s
}

// Count notes that a group's seats have passed from some stations to others.
func (s *Seating) Count(before, after []city.StationID) {
	for _, id := range before {
		s.seats[id]--
	}
	for _, id := range after {
		s.seats[id]++
	}
}

// Fill adds the best available stations to members until they make a group, or none is left.
func (s *Seating) Fill(members []city.StationID) []city.StationID {
	members = slices.Clone(members)
	for len(members) < city.GroupSize {
		best := s.best(members)
		if best == nil {
			break
		}
		members = append(members, best.id)
	}
	return members
}

// best returns the available station that is cheapest to add to some members, or nil. It compares only a sample, evenly spaced in
// the list, and so of all zones and all parts of the city. The whole sample may be on the members' machines, since stations are
// dealt out to machines in turn. It then compares the next sample too.
func (s *Seating) best(members []city.StationID) (best *site) {
	step := (len(s.available) + maxCandidates - 1) / maxCandidates
	least := math.MaxInt
	s.turn++
	for shift := range step {
		for i := (s.turn + shift) % step; i < len(s.available); i += step {
			candidate := s.available[i]
			if cost := s.cost(candidate, members, s.seats[candidate.id]); cost < least && !slices.Contains(members, candidate.id) {
				best, least = candidate, cost
			}
		}
		if least < sharedMachine || !s.hasAnotherMachine(members) {
			break
		}
	}
	if best != nil && !s.Allows(best.id, members) {
		return nil
	}
	return best
}

// Allows reports whether a station may join some members. It may share a machine with one of them only if they are on two
// machines, and no station runs on a third. Without Running, any station may.
func (s *Seating) Allows(station city.StationID, members []city.StationID) bool {
	return s.Running == nil || !s.top.SharesMachine(station, members) || !s.top.OnOneMachine(members) && !s.Running.hasAnotherMachine(members)
}

// hasAnotherMachine reports whether a station is available on a machine that has none of the members.
func (s *Seating) hasAnotherMachine(members []city.StationID) bool {
	for machine := range s.machines {
		if !s.top.anyOn(machine, members) {
			return true
		}
	}
	return false
}

func (top *Topology) anyOn(machine string, stations []city.StationID) bool {
	return slices.ContainsFunc(stations, func(id city.StationID) bool { return top.site(id).machine == machine })
}

// SharesMachine reports whether a station is on the machine of one of some others.
func (top *Topology) SharesMachine(station city.StationID, others []city.StationID) bool {
	return top.anyOn(top.site(station).machine, others)
}

// OnOneMachine reports whether no two of some stations are on different machines.
func (top *Topology) OnOneMachine(stations []city.StationID) bool {
	return !slices.ContainsFunc(stations, func(id city.StationID) bool { return !top.SharesMachine(id, stations[:1]) })
}

// WouldSpread reports whether some members are on fewer machines than a group needs, and a station is on another.
func (top *Topology) WouldSpread(station city.StationID, members []city.StationID) bool {
	short := len(members) < city.GroupSize
	for i, id := range members {
		short = short || top.SharesMachine(id, members[:i])
	}
	return short && !top.SharesMachine(station, members)
}

func (s *Seating) cost(candidate *site, members []city.StationID, seats int) int {
	cost := perSeat * seats
	if candidate.narrow {
		cost += narrowStation
	}
	if seats >= maxSeats {
		cost += overfull
	}
	for _, id := range members {
		cost += candidate.sharedFate(s.top.site(id))
	}
	return cost
}

// FirstSeats returns the members of the first groups: one group for each station that is present, of which there must be three,
// and one for each absent station of the city file, so that its cells are served.
//
// Stations that are a third of the list apart share three groups, so that one connection serves all three.
// They are in different zones unless one has over a third of the stations. Where they are not, a better station takes the seat.
func (top *Topology) FirstSeats(present []city.StationID) map[city.StationID][]city.StationID {
	s := top.NewSeating(present)
	groups := s.seatEach()
	for _, own := range top.mapped {
		if groups[own.id] == nil {
			groups[own.id] = s.Fill(nil)
			s.Count(nil, groups[own.id])
		}
	}
	return groups
}

// seatEach returns the members of a group for each available station, which comes first.
func (s *Seating) seatEach() map[city.StationID][]city.StationID {
	third := len(s.available) / city.GroupSize
	sharing := staggered(s.available[:third*city.GroupSize])
	groups := map[city.StationID][]city.StationID{}
	for i, own := range sharing {
		groups[own.id] = []city.StationID{own.id, sharing[(i+third)%len(sharing)].id, sharing[(i+2*third)%len(sharing)].id}
		s.seats[own.id] = city.GroupSize
	}
	for _, own := range s.available[len(sharing):] {
		groups[own.id] = s.Fill([]city.StationID{own.id})
		s.Count(nil, groups[own.id])
	}
	for _, own := range sharing {
		s.separate(groups[own.id])
	}
	return groups
}

// staggered reorders the sites slightly. Sites that are a third of the list apart form a group, so it swaps neighbours in
// the list until such sites are far apart in the city, and have their rounds at about the same time.
func staggered(sites []*site) []*site {
	const passes, reach = 2, 48
	sites = slices.Clone(sites)
	n, third := len(sites), len(sites)/city.GroupSize
	outOfStep := 0.0 // the weight of a difference in phase; a round crosses a town so quickly that all are in step
	if n >= 100 {
		outOfStep = 0.25 // a quarter of a shared district's weight, since it costs only syncs
		sortBands(sites)
	}
	risk := func(s *site, at int) (sum float64) {
		for _, t := range [...]*site{sites[(at+third)%n], sites[(at+2*third)%n]} {
			sum += s.sharedDistrict(t) + outOfStep*math.Abs(s.phase-t.phase)
		}
		return sum
	}
	for range passes {
		for i := range sites {
			for j := i + 1; j < i+reach && j/third == i/third; j++ {
				if a, b := sites[i], sites[j]; a.zone == b.zone && risk(a, j)+risk(b, i) < risk(a, i)+risk(b, j) {
					sites[i], sites[j] = b, a
				}
			}
		}
	}
	return sites
}

// sortBands orders narrow bands of each third by their diagonals, from which few swaps are left to do.
func sortBands(sites []*site) {
	for third := range slices.Chunk(sites, len(sites)/city.GroupSize) {
		for band := range slices.Chunk(third, int(math.Sqrt(float64(len(sites))))) {
			slices.SortStableFunc(band, func(a, b *site) int { return cmp.Or(cmp.Compare(a.zone, b.zone), cmp.Compare(a.diagonal, b.diagonal)) })
		}
	}
}

// separate replaces each member but the first if it shares a machine or a zone with another, and some station would not.
func (s *Seating) separate(members []city.StationID) {
	for i := len(members) - 1; i > 0; i-- {
		if better, ok := s.FurtherApart(members, i); ok {
			s.seats[members[i]]--
			s.seats[better]++
			members[i] = better
		}
	}
}

// FurtherApart returns a station that would share fewer machines or zones with the other members than the one in some seat.
func (s *Seating) FurtherApart(members []city.StationID, seat int) (better city.StationID, ok bool) {
	others := slices.Delete(slices.Clone(members), seat, seat+1)
	shared := s.cost(s.top.site(members[seat]), others, 0) / sharedZone
	if shared == 0 {
		return 0, false
	}
	if best := s.best(others); best != nil && s.cost(best, others, s.seats[best.id])/sharedZone < shared {
		return best.id, true
	}
	return 0, false
}
