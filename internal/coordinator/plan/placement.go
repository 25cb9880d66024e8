package plan

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A ring is a cycle of stations in which each one's log is replicated to the next two. Nearly all rings have three stations.
// Their three logs then have the same members, so one message and one sync serve all three. Leftover stations make rings of
// four, or one of five.
type ring []*site

func (r ring) cost() (cost int) {
	for i, s := range r {
		for _, t := range r[:i] {
			cost += s.cost(t)
		}
	}
	return cost
}

// Place makes the first groups: one for each station that is present, of which there must
// be three, and one for each absent station of the city file, so that its cells are served.
func (top *Topology) Place(present []city.StationID, first reading.Second) map[city.StationID]view.Group {
	groups := map[city.StationID]view.Group{}
	memberships := map[city.StationID]int{}
	for _, r := range top.rings(present) {
		for i, s := range r {
			groups[s.id] = NewGroup([]city.StationID{s.id, r[(i+1)%len(r)].id, r[(i+2)%len(r)].id}, 0, first)
			memberships[s.id] = city.GroupSize
		}
	}
	candidates := slices.Sorted(maps.Keys(memberships))
	for _, s := range top.mapped {
		if memberships[s.id] == 0 {
			groups[s.id] = NewGroup(top.fill(nil, candidates, memberships), 0, first)
		}
	}
	return groups
}

// NewGroup is a group at the start of an epoch.
func NewGroup(members []city.StationID, epoch uint32, first reading.Second) view.Group {
	return view.Group{Members: members, InitialMembers: slices.Clone(members), Epoch: epoch, First: first, Bootstrapping: true}
}

// bandSize is how many stations make a band across the city. It is a multiple of a ring's size.
const bandSize = 8 * city.GroupSize

// rings builds rings from stations that are far apart in the same band of a territory, and then improves them by swaps.
// A round reaches a whole band at about the same time, so a ring's members need not wait for each other (package rounds).
func (top *Topology) rings(present []city.StationID) []ring {
	var sites []*site
	for _, id := range present {
		sites = append(sites, top.site(id))
	}
	slices.SortFunc(sites, func(s, t *site) int {
		return cmp.Or(cmp.Compare(s.territory, t.territory), cmp.Compare(s.along, t.along), cmp.Compare(s.id, t.id))
	})

	var rings []ring
	for len(sites) >= city.GroupSize {
		size := city.GroupSize
		for size+city.GroupSize <= len(sites) && sites[size+city.GroupSize-1].territory == sites[city.GroupSize-1].territory {
			size += city.GroupSize
		}
		if size >= 2*bandSize-city.GroupSize {
			size = bandSize
		}
		divide(sites[:size], size) // puts neighbours next to each other
		step := size / city.GroupSize
		for i := range step {
			rings = append(rings, ring{sites[i], sites[i+step], sites[i+2*step]})
		}
		sites = sites[size:]
	}
	for i, s := range sites {
		r := &rings[max(0, len(rings)-1-i)]
		*r = append(*r, s)
	}
	improve(rings)
	return rings
}

// improve swaps stations between rings wherever that costs less.
func improve(rings []ring) {
	const passes, tries = 8, 48
	random := rand.New(rand.NewPCG(1, 2))
	for pass := range passes {
		for i, r := range rings {
			for try := 0; try < tries && r.cost() > 0; try++ {
				// The first passes look among the rings nearby in the list, which are of the same territory.
				j := random.IntN(len(rings))
				if pass < passes/2 || try%2 == 0 {
					j = (i + len(rings)*16 + random.IntN(32) - 16) % len(rings)
				}
				if j != i && (pass >= passes/2 || rings[j][0].territory == r[0].territory) {
					trySwap(r, random.IntN(len(r)), rings[j], random.IntN(len(rings[j])))
				}
			}
		}
	}
}

func trySwap(r ring, i int, s ring, j int) {
	before := r.cost() + s.cost()
	r[i], s[j] = s[j], r[i]
	if r.cost()+s.cost() >= before {
		r[i], s[j] = s[j], r[i]
	}
}

// fill adds the best of the candidates to members until they make a group, and counts their new memberships.
// It returns nil if there are too few.
func (top *Topology) fill(members, candidates []city.StationID, memberships map[city.StationID]int) []city.StationID {
	for len(members) < city.GroupSize {
		best, found := top.bestPartner(members, members, candidates, memberships)
		if !found {
			return nil
		}
		members = append(members, best)
		memberships[best]++
	}
	return members
}

// membershipCost makes a station with two more memberships worse than one in another territory.
const membershipCost = 6

// bestPartner returns the candidate, not among taken, that suits the given members best.
func (top *Topology) bestPartner(members, taken, candidates []city.StationID, memberships map[city.StationID]int) (best city.StationID, found bool) {
	least := 0
	for _, id := range candidates {
		if slices.Contains(taken, id) {
			continue
		}
		if cost := top.placementCost(id, members) + membershipCost*memberships[id]; !found || cost < least {
			best = id
			least = cost
			found = true
		}
	}
	return best, found
}

func (top *Topology) placementCost(id city.StationID, members []city.StationID) (cost int) {
	for _, m := range members {
		cost += top.site(id).cost(top.site(m))
	}
	return cost
}
