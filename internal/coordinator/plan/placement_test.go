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
		top := NewTopology(c)
		top.UpdateLayout(top.Layout(testMergers(n%8+1, 1)))
		groups, memberships, alike := top.Place(ids, 0), map[city.StationID]int{}, 0
		sorted := func(id city.StationID) []city.StationID { return slices.Sorted(slices.Values(groups[id].Members)) }
		for _, id := range ids {
			members := groups[id].Members
			if members[0] != id || len(slices.Compact(sorted(id))) != 3 {
				t.Fatalf("%d stations: group %d is %v", n, id, members)
			}
			for _, m := range members {
				memberships[m]++
			}
			alike += btoi(slices.Equal(sorted(id), sorted(members[1])))
		}
		if slices.Max(slices.Collect(maps.Values(memberships))) != 3 || alike < n-8 {
			t.Fatalf("%d stations: %d are in triples, and the memberships are %v", n, alike, memberships)
		}
	}
}

func TestCopiesAreKeptApart(t *testing.T) {
	c, ids := testCity(t, 400)
	top := NewTopology(c)
	for _, id := range ids {
		top.UpdateNode(view.Node{Role: view.Station, Station: id, Machine: fmt.Sprint(id / 10), Zone: fmt.Sprint(id / 10 % 4)})
	}
	top.UpdateLayout(top.Layout(testMergers(8, 8)))
	crossTerritory := 0
	for id, g := range top.Place(ids, 0) {
		cost := ring{top.site(g.Members[0]), top.site(g.Members[1]), top.site(g.Members[2])}.cost()
		if crossTerritory += btoi(cost > 0); cost >= sameZone {
			t.Errorf("group %d, %v, costs %d", id, g.Members, cost)
		}
	}
	if crossTerritory > len(ids)/10 {
		t.Errorf("%d groups span territories", crossTerritory)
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

func TestAFormerMemberThatStillHoldsTheLogReplacesOneThatIsDown(t *testing.T) {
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

func BenchmarkBootstrap(b *testing.B) {
	c, ids := testCity(b, 4000)
	for b.Loop() {
		top := NewTopology(c)
		top.UpdateLayout(top.Layout(testMergers(20, 20)))
		top.Place(ids, 0)
	}
}
