package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func testMergers(n, machines int) (mergers []view.Node) {
	for i := range n {
		mergers = append(mergers, view.Node{Name: fmt.Sprint("merger-", i), Machine: fmt.Sprint(i * machines / n)})
	}
	return mergers
}

func TestEveryStationLeadsOneLogAndFollowsTwo(t *testing.T) {
	for n := 3; n < 30; n++ {
		c, ids := testCity(t, n)
		a := NewTopology(c)
		a.UpdateLayout(a.Layout(testMergers(n%8+1, 1)))
		groups, seats, alike := a.Place(ids, 0), map[city.StationID]int{}, 0
		sorted := func(id city.StationID) []city.StationID { return slices.Sorted(slices.Values(groups[id].Members)) }
		for _, id := range ids {
			members := groups[id].Members
			if members[0] != id || len(slices.Compact(sorted(id))) != 3 {
				t.Fatalf("%d stations: group %d is %v", n, id, members)
			}
			for _, m := range members {
				seats[m]++
			}
			alike += btoi(slices.Equal(sorted(id), sorted(members[1])))
		}
		if slices.Max(slices.Collect(maps.Values(seats))) != 3 || alike < n-8 {
			t.Fatalf("%d stations: %d are in triples, and the seats are %v", n, alike, seats)
		}
	}
}

func TestCopiesAreKeptApart(t *testing.T) {
	c, ids := testCity(t, 400)
	a := NewTopology(c)
	for _, id := range ids {
		a.UpdateNode(view.Node{Role: view.Station, Station: id, Machine: fmt.Sprint(id / 10), Zone: fmt.Sprint(id / 10 % 4)})
	}
	a.UpdateLayout(a.Layout(testMergers(8, 8)))
	abroad := 0
	for id, g := range a.Place(ids, 0) {
		cost := ring{a.site(g.Members[0]), a.site(g.Members[1]), a.site(g.Members[2])}.cost()
		if abroad += btoi(cost > 0); cost >= sameZone {
			t.Errorf("group %d, %v, costs %d", id, g.Members, cost)
		}
	}
	if abroad > len(ids)/10 {
		t.Errorf("%d groups span territories", abroad)
	}
}

func TestALayoutNamesEveryStationOnceAndSplitsEachPair(t *testing.T) {
	c, ids := testCity(t, 100)
	for n := 2; n < 12; n++ {
		mergers, machine := testMergers(n, 2), map[string]string{}
		for _, m := range mergers {
			machine[m.Name] = m.Machine
		}
		var homes []city.StationID
		for _, territory := range NewTopology(c).Layout(mergers).Territories {
			homes = append(homes, territory.Homes...)
			if pair := territory.Mergers; machine[pair[0]] == machine[pair[1]] || len(territory.Homes) > 100/(n/2)+1 {
				t.Errorf("%d mergers: %v", n, territory)
			}
		}
		if slices.Sort(homes); !slices.Equal(homes, ids) {
			t.Errorf("%d mergers: the homes are %v", n, homes)
		}
	}
}

func TestAFormerMemberThatStillHoldsTheLogTakesTheSeatOfOneThatIsAway(t *testing.T) {
	c, _ := testCity(t, 6)
	moves := NewTopology(c).Repair(ClusterState{
		Groups: map[city.StationID]view.Group{1: {Members: []city.StationID{1, 3, 0}, InitialMembers: []city.StationID{1, 3, 5}}},
		Health: map[city.StationID]Health{0: Dead, 1: Alive, 3: Dead, 5: Alive},
		Voters: func(city.StationID) []city.StationID { return []city.StationID{1, 5} },
	}, 0)
	if len(moves) != 1 || !slices.Equal(moves[0].To.Members, []city.StationID{1, 0, 5}) {
		t.Fatal(moves)
	}
}

func BenchmarkFounding(b *testing.B) {
	c, ids := testCity(b, 4000)
	for b.Loop() {
		a := NewTopology(c)
		a.UpdateLayout(a.Layout(testMergers(20, 20)))
		a.Place(ids, 0)
	}
}
