package plan

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// topologyWith returns a city whose stations each have a machine, and the zone that their rank from west to east gives them.
func topologyWith(t testing.TB, n int, zone func(rank int) int) (*Topology, []city.StationID) {
	c, ids := testCity(t, n)
	top := NewTopology(c)
	slices.SortFunc(ids, func(a, b city.StationID) int {
		first, _ := c.Rank(a)
		second, _ := c.Rank(b)
		return cmp.Compare(first, second)
	})
	for rank, id := range ids {
		top.UpdateNode(view.Node{Role: view.Station, Station: id, Machine: id.Name(), Zone: fmt.Sprint(zone(rank))})
	}
	return top, ids
}

func mostSeats(groups map[city.StationID][]city.StationID) int {
	seats := map[city.StationID]int{}
	for _, members := range groups {
		for _, id := range members {
			seats[id]++
		}
	}
	return slices.Max(slices.Collect(maps.Values(seats)))
}

func TestMembersAreInDifferentZonesWheneverThreeExist(t *testing.T) {
	for _, n := range []int{3, 4, 5, 6, 7, 8, 9, 10, 23, 24, 25, 36, 400} {
		for name, zone := range map[string]func(int) int{
			"three strips":   func(rank int) int { return rank * 3 / n },
			"five, mingled":  func(rank int) int { return rank % 5 },
			"one of a half":  func(rank int) int { return []int{0, 1, 2, 0}[rank%4] },
			"one of a sixth": func(rank int) int { return []int{0, 1, 2, 0, 1, 0}[rank%6] },
		} {
			top, ids := topologyWith(t, n, zone)
			groups := top.FirstSeats(ids)
			for _, id := range ids {
				zones := map[string]bool{}
				for _, member := range groups[id] {
					zones[top.site(member).zone] = true
				}
				if len(zones) != city.GroupSize || groups[id][0] != id {
					t.Errorf("%d stations, %s: group %d is %v, in the zones %v", n, name, id, groups[id], zones)
				}
			}
		}
	}
}

func TestAZoneOfOneStationIsNotGivenEveryGroup(t *testing.T) {
	top, ids := topologyWith(t, 60, func(rank int) int { return min(rank, 1+rank%2) })
	if most := mostSeats(top.FirstSeats(ids)); most > maxSeats {
		t.Errorf("a station has %d seats", most)
	}
}

func TestWithoutZonesEveryGroupHasAMemberInEachHalfOfTheCity(t *testing.T) {
	for _, n := range []int{6, 24, 25, 26, 400} {
		top, ids := topologyWith(t, n, func(int) int { return 0 })
		groups := top.FirstSeats(ids)
		for id, members := range groups {
			western := len(slices.DeleteFunc(slices.Clone(members), func(m city.StationID) bool { return slices.Index(ids, m) >= n/2 }))
			if western == 0 || western == city.GroupSize {
				t.Errorf("%d stations: group %d is %v, of which %d are in the western half", n, id, members, western)
			}
		}
		if most := mostSeats(groups); most > city.GroupSize+1 {
			t.Errorf("%d stations: one has %d seats", n, most)
		}
	}
}

func TestAbsentStationsOfTheCityFileGetGroups(t *testing.T) {
	top, ids := topologyWith(t, 9, func(int) int { return 0 })
	groups := top.FirstSeats(ids[:4])
	for _, id := range ids {
		if members := groups[id]; len(members) != city.GroupSize || slices.ContainsFunc(members, func(m city.StationID) bool { return !slices.Contains(ids[:4], m) }) {
			t.Errorf("group %d is %v", id, members)
		}
	}
}

func BenchmarkFirstSeats(b *testing.B) {
	top, ids := topologyWith(b, 10_000, func(int) int { return 0 })
	for b.Loop() {
		top.FirstSeats(ids)
	}
}

func TestEveryStationWritesItsOwnGroupAndHasFewOtherSeats(t *testing.T) {
	for n := city.GroupSize; n < 30; n++ {
		top, ids := topologyWith(t, n, func(int) int { return 0 })
		groups := top.FirstSeats(ids)
		for _, id := range ids {
			if members := groups[id]; members[0] != id || len(slices.Compact(slices.Sorted(slices.Values(members)))) != city.GroupSize {
				t.Errorf("%d stations: group %d is %v", n, id, members)
			}
		}
		if most := mostSeats(groups); most > city.GroupSize+n%city.GroupSize {
			t.Errorf("%d stations: one has %d seats", n, most)
		}
	}
}

// losingTwo returns the greatest part of the groups that have two members in one strip of a city, of some width.
func losingTwo(c *city.City, groups map[city.StationID][]city.StationID, width float64, position func(city.Station) float64) (worst float64) {
	stations := slices.SortedFunc(slices.Values(c.Stations), func(a, b city.Station) int { return cmp.Compare(position(a), position(b)) })
	rank := map[city.StationID]float64{}
	for i, s := range stations {
		rank[s.ID] = float64(i) / float64(len(stations))
	}
	for from := 0.0; from+width <= 1; from += 0.01 {
		stopped := 0
		for _, members := range groups {
			if len(slices.DeleteFunc(slices.Clone(members), func(id city.StationID) bool { return rank[id] < from || rank[id] >= from+width })) > 1 {
				stopped++
			}
		}
		worst = max(worst, float64(stopped)/float64(len(groups)))
	}
	return worst
}

func TestFewGroupsHaveTwoMembersInAnyStripOfTheCityWhicheverWayItRuns(t *testing.T) {
	for n, most := range map[int]float64{24: 0.25, 60: 0.2, 400: 0.05, 4000: 0.02} {
		c, _ := testCity(t, n)
		top, ids := topologyWith(t, n, func(int) int { return 0 })
		groups := top.FirstSeats(ids)
		for way, position := range map[string]func(city.Station) float64{
			"north": func(s city.Station) float64 { return s.Lon },
			"east":  func(s city.Station) float64 { return s.Lat },
		} {
			part := losingTwo(c, groups, 0.25, position)
			t.Logf("%d stations, a strip that runs %s: %.3f for a quarter of them, %.3f for a third", n, way, part, losingTwo(c, groups, 1.0/3, position))
			if part > most {
				t.Errorf("%d stations: %.3f of the groups have two members in a strip that runs %s", n, part, way)
			}
		}
	}
}

func TestMostWritersHaveTheirRoundsAtAboutTheSameTimeAsTheirBackups(t *testing.T) {
	for _, n := range []int{400, 4000} {
		c, _ := testCity(t, n)
		top, ids := topologyWith(t, n, func(int) int { return 0 })
		apart := 0
		for _, members := range top.FirstSeats(ids) {
			if math.Abs(c.Phase(members[0])-c.Phase(members[1])) > 0.15 { // 20 ms, for which a sync waits
				apart++
			}
		}
		t.Logf("%d of %d are out of step", apart, n)
		if apart > n/4 {
			t.Fail()
		}
	}
}

func TestMembersAreOnDifferentMachinesHoweverTheStationsAreDealtOut(t *testing.T) {
	for _, n := range []int{108, 210, 324, 400} {
		top, ids := topologyWith(t, n, func(int) int { return 0 })
		for machines := 3; machines <= 5; machines++ {
			for rank, id := range ids {
				top.UpdateNode(view.Node{Role: view.Station, Station: id, Machine: fmt.Sprint(rank % machines)})
			}
			for group, members := range top.FirstSeats(ids) {
				if a, b, c := top.site(members[0]).machine, top.site(members[1]).machine, top.site(members[2]).machine; a == b || a == c || b == c {
					t.Fatalf("%d stations on %d machines: group %d is on %s, %s and %s", n, machines, group, a, b, c)
				}
			}
		}
	}
}
