package plan

import (
	"fmt"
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
		slices.Sort(homes)
		if !slices.Equal(homes, ids) {
			t.Errorf("%d mergers: the homes are %v", n, homes)
		}
	}
}

func TestALayoutIsOutdatedIfAPairNeedlesslySharesAMachine(t *testing.T) {
	c, _ := testCity(t, 10)
	top, mergers := NewTopology(c), testMergers(3, 2)
	staying := func(string) bool { return false }
	together := top.Layout(mergers[:2])
	if top.Outdated(together, mergers[:2], staying) || top.Outdated(top.Layout(mergers), mergers, staying) {
		t.Error("the best layout is outdated")
	}
	if !top.Outdated(together, mergers, staying) {
		t.Error("the merger on the other machine stays a spare")
	}
}

func BenchmarkBootstrap(b *testing.B) {
	c, ids := testCity(b, 4000)
	for b.Loop() {
		top := NewTopology(c)
		top.Layout(testMergers(20, 20))
		top.FirstSeats(ids)
	}
}
