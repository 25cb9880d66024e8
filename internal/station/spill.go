package station

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/reading"
	"github.com/gridline/gridline/internal/view"
)

// spilling is a trial: a station lends its cells on its own word, a quarter at each round
// in which it is heading for a limit, to owners that were named beforehand. Nothing is given back.
type spilling struct {
	owners   []city.StationID
	quarters int
	heard    int
	looks    []look // of the last second
}

type look struct {
	at    time.Duration
	spent node.Spent
	heard int
}

func (s *Station) considerSpilling(now node.Now) {
	sp, l := &s.spilling, s.leaderOf(s.ID)
	if !s.Spill || l == nil {
		return
	}
	if sp.looks = append(sp.looks, look{now.Mono, s.Spent(now), sp.heard}); len(sp.looks) <= 8 {
		return
	}
	before, first, last := sp.looks[0], sp.looks[4], sp.looks[8]
	sp.looks = sp.looks[1:]
	use := float64(max(last.spent.CPU-first.spent.CPU, last.spent.Uplink-first.spent.Uplink)) / float64(last.at-first.at)
	// The planner's rule: a steep rise is expected to go on, once a quarter of a limit is used.
	if heard, earlier := float64(last.heard-first.heard), float64(first.heard-before.heard); use > 0.25 && earlier > 0 && heard-earlier > heard/8 {
		use *= 1 + 2.5*(heard-earlier)/heard
	}
	if use > 0.8 && sp.quarters < 4 {
		sp.quarters++
		s.Log.Info("spilling", "quarters", sp.quarters)
		l.reconsider(now)
	}
}

// spillOwners stands in for the coordinator's naming them: eight groups whose members are all well away.
func (s *Station) spillOwners() []city.StationID {
	if s.spilling.owners != nil {
		return s.spilling.owners
	}
	var ids []city.StationID
	stations := s.view.City.Stations
	away := func(group city.StationID) float64 {
		least := math.Inf(1)
		for _, m := range s.view.Groups[group].Members {
			least = min(least, math.Hypot((stations[m].Lon-stations[s.ID].Lon)*s.view.City.Grid.Box.Squeeze(), stations[m].Lat-stations[s.ID].Lat))
		}
		return least
	}
	for _, station := range stations {
		ids = append(ids, station.ID)
	}
	slices.SortFunc(ids, func(a, b city.StationID) int { return cmp.Compare(away(b), away(a)) })
	ids = ids[:len(ids)*2/3]
	rand.New(rand.NewPCG(uint64(s.ID), 0)).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	s.spilling.owners = ids[:min(8, len(ids))]
	return s.spilling.owners
}

func (s *Station) spillPlan(cell grid.Cell) (plan view.CellPlan) {
	for q := range s.spilling.quarters {
		owners := s.spillOwners()
		plan.Loans = append(plan.Loans, view.Loan{To: owners[(int(cell)+3*q)%len(owners)], Slots: reading.Slots(0xffff) << (16 * q)})
	}
	return plan
}
