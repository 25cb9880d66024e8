package plan

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A hot station needs 12.5 MB/s or 0.08 cores to cope alone, and 4.5 MB/s or 0.04 cores only to forward.
const (
	roadsideUplink = 8e6
	roadsideCores  = 0.07
)

func TestASurgeThatTheStationsCanTakeMovesNothing(t *testing.T) {
	f := newSimCluster(t, 30, Full, 1, 0)
	f.run(3 * time.Second)
	f.surge(0, 1, 2)
	f.run(20 * time.Second)
	if f.edits != 0 {
		t.Fatal(f.view.Plan)
	}
}

func TestAHubLendsASurgeThatItCouldTakeButWhichWouldMakeItsDeathSlow(t *testing.T) {
	f := newSimCluster(t, 30, Full, 1, 0)
	f.hasHubs = true
	f.run(3 * time.Second)
	f.heat(0, 20, 750_000)
	f.run(6 * time.Second)
	edits := f.edits
	f.run(time.Minute)
	for id, w := range f.history[len(f.history)-1].work {
		if w.owned > highMark*mostHubReadings || f.edits > edits || f.StillOverloaded() > 0 {
			t.Fatalf("station %d writes %.0f a second, after %d further edits", id, w.owned, f.edits-edits)
		}
	}
	clear(f.hot)
	f.run(time.Minute)
	if len(f.view.Plan) > 0 {
		t.Errorf("%d cells are still lent", len(f.view.Plan))
	}
}

func TestAHubThatCatchesUpAfterAStallLendsNothing(t *testing.T) {
	f := newSimCluster(t, 30, Full, 1, 0)
	f.hasHubs = true
	for _, second := range []float64{150_000, 150_000, 150_000, 150_000, 150_000, 20_000, 280_000, 150_000, 150_000} {
		f.heat(0, 20, second)
		f.run(time.Second)
	}
	if f.edits > 0 {
		t.Errorf("%d cells are lent", len(f.view.Plan))
	}
}

func TestAHubLendsToAnotherTerritoryOnlyIfItCouldNotCopeOtherwise(t *testing.T) {
	for name, c := range map[string]struct {
		cores, readings float64
		abroad          bool
	}{
		"room at home":  {1, 400_000, false},
		"a slow switch": {8, 3_000_000, false},
		"too few cores": {1, 3_000_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSimCluster(t, 30, Full, c.cores, 0)
			f.hasHubs = true
			const home = 12 // the stations below it are one territory, and are busier than the others
			f.topology.UpdateLayout(view.Layout{Territories: []view.Territory{{Homes: f.ids[:home]}, {Homes: f.ids[home:]}}})
			for _, id := range f.ids[:home] {
				f.heat(id, 20, 100_000)
			}
			f.run(5 * time.Second)
			f.heat(0, 20, c.readings)
			f.run(20 * time.Second)
			borrowers := slices.Sorted(maps.Keys(f.transferredIn()))
			if len(borrowers) == 0 || borrowers[len(borrowers)-1] >= home != c.abroad {
				t.Errorf("the borrowers are %v", borrowers)
			}
		})
	}
}

func TestASurgeIsSpreadKeptStableAndTakenBack(t *testing.T) {
	for name, limits := range map[string][2]float64{"uplink": {1, roadsideUplink}, "CPU": {roadsideCores, 0}} {
		t.Run(name, func(t *testing.T) {
			f := newSimCluster(t, 60, Fractions, limits[0], limits[1])
			f.run(3 * time.Second)
			rising := max(f.surge(0, 1, 2), f.run(2*time.Second))
			held := f.run(4 * time.Second)
			edits := f.edits
			held = max(held, f.run(time.Minute))
			t.Logf("utilization %.2f while rising and %.2f after; %d edits; %d destinations of %d cells", rising, held, edits, len(f.transferredIn()), len(f.view.Plan))
			if rising > 1.2 || held > 0.85 || f.edits > edits+3 {
				t.Errorf("%d further edits", f.edits-edits)
			}
			for cell, row := range f.view.Plan {
				if !strings.Contains(row.Reason, name) {
					t.Fatalf("cell %d: %+v", cell, row)
				}
			}
			clear(f.hot)
			f.run(30 * time.Second)
			if len(f.view.Plan) != 0 {
				t.Errorf("%d cells are still transferred", len(f.view.Plan))
			}
		})
	}
}

func TestASuddenOverloadIsAnsweredWithinTwoHeartbeats(t *testing.T) {
	f := newSimCluster(t, 30, Fractions, 1, roadsideUplink)
	f.run(3 * time.Second)
	f.heat(0, 20, 250_000)
	f.run(2 * time.Second)
	if len(f.view.Plan) == 0 {
		t.Fatal("nothing is transferred")
	}
}

func TestOneCellIsSplitInProportionToTheDestinationsRoom(t *testing.T) {
	f := newSimCluster(t, 9, Fractions, 1, 3e6)
	f.uplinkLimit[0] = roadsideUplink
	var large city.StationID
	for slices.Contains(f.view.Groups[0].Members, large) {
		large++
	}
	f.uplinkLimit[large] = 9e6
	f.heat(0, 1, 260_000)
	f.run(10 * time.Second)
	transferredIn := f.transferredIn()
	if len(transferredIn) < 2 || f.utilization() > highMark {
		t.Fatalf("utilization %.2f with %v", f.utilization(), transferredIn)
	}
	for id, readings := range transferredIn {
		if slices.Contains(f.view.Groups[0].Members, id) || id != large && readings*2.5 > transferredIn[large] {
			t.Errorf("station %d has three times the uplink: %v", large, transferredIn)
		}
	}
}

func TestAWeakFollowerIsRelievedToo(t *testing.T) {
	f := newSimCluster(t, 30, Fractions, 1, 0)
	f.cpuLimit[f.view.Groups[0].Members[1]] = 0.03
	f.surge(0)
	f.run(10 * time.Second)
	if f.utilization() > highMark+0.05 {
		t.Fatalf("utilization %.2f", f.utilization())
	}
}

func TestWithNoRoomAnywhereNothingIsPassedAround(t *testing.T) {
	f := newSimCluster(t, 9, Fractions, 1, 1e6)
	f.surge(0)
	f.run(10 * time.Second)
	edits := f.edits
	f.run(time.Minute)
	if f.edits > edits+2 || f.StillOverloaded() != 1 {
		t.Fatalf("%d further edits, %d stations overloaded", f.edits-edits, f.StillOverloaded())
	}
}

func TestADestinationThatSurgesOrDiesLosesItsSlots(t *testing.T) {
	for _, event := range []string{"surges", "dies"} {
		f := newSimCluster(t, 60, Fractions, 1, roadsideUplink)
		f.surge(0)
		f.run(5 * time.Second)
		var destination city.StationID
		for f.transferredIn()[destination] == 0 {
			destination++
		}
		f.dead[destination] = event == "dies"
		if event == "surges" {
			f.surge(destination)
		}
		f.run(12 * time.Second)
		if f.transferredIn()[destination] > 0 || f.utilization() > highMark+0.05 {
			t.Errorf("station %d %s: utilization %.2f with %v", destination, event, f.utilization(), f.transferredIn())
		}
	}
}

func TestANewLeaderKeepsThePlanThatItFinds(t *testing.T) {
	f := newSimCluster(t, 30, Full, 1, roadsideUplink)
	f.surge(0)
	f.run(40 * time.Second)
	edits := f.edits
	f.newLeader(Full)
	f.run(30 * time.Second)
	if f.edits != edits {
		t.Errorf("%d further edits", f.edits-edits)
	}
	f.newLeader(Off)
	f.run(2 * time.Second)
	if len(f.view.Plan) != 0 {
		t.Error("the plan outlives being turned off")
	}
}

func TestALoadThatComesAndGoesIsTakenBackEverMoreSlowly(t *testing.T) {
	f := newSimCluster(t, 12, Fractions, 1, roadsideUplink)
	overloads := 0
	for range 8 {
		f.heat(0, 20, 200_000)
		overloads += btoi(f.run(10*time.Second) > 1)
		clear(f.hot)
		f.run(25 * time.Second)
	}
	if overloads > 3 {
		t.Errorf("%d of 8 waves overloaded it", overloads)
	}
}

func TestAGroupWithASlowUplinkDeliversPanesForAsLongAsItNeedsTo(t *testing.T) {
	f := newSimCluster(t, 30, Full, 1, 25e6)
	f.heat(0, 2, 250_000)
	f.run(5 * time.Second)
	chosen := f.view.Deliveries[0]
	if chosen.Form != view.Panes || chosen.ErrorBudget != 0.5 || !strings.Contains(chosen.Reason, "uplink") || len(f.view.Deliveries) != 1 {
		t.Fatal(f.view.Deliveries)
	}
	f.run(time.Minute)
	if f.view.Deliveries[0] != chosen || len(f.view.Plan) > 0 {
		t.Fatal(f.view.Deliveries, f.view.Plan)
	}
	f.heat(0, 2, 0)
	f.run(25 * time.Second)
	if len(f.view.Deliveries) != 0 {
		t.Fatal(f.view.Deliveries)
	}
}

func TestAForcedFormAppliesToEveryGroup(t *testing.T) {
	f := newSimCluster(t, 30, Off, 1, 25e6)
	f.settings.Form = new(view.Compact)
	f.run(2 * time.Second)
	if len(f.view.Deliveries) != 30 || f.view.Deliveries[7].Form != view.Compact {
		t.Fatal(f.view.Deliveries)
	}
}

func TestTheSameHeartbeatsGiveTheSamePlan(t *testing.T) {
	var plans [2]map[grid.Cell]view.CellPlan
	for i := range plans {
		f := newSimCluster(t, 30, Full, roadsideCores, roadsideUplink)
		f.surge(0, 1)
		plans[i] = f.view.Plan
	}
	if !reflect.DeepEqual(plans[0], plans[1]) {
		t.Fatal("the plans differ")
	}
}

// BenchmarkReplan times the costliest re-plan: three stations in every 400 are found overloaded at
// once. Further re-plans that finish the job are counted in.
func BenchmarkReplan(b *testing.B) {
	for _, stations := range []int{400, 4000} {
		f := newSimCluster(b, stations, Off, 1, roadsideUplink)
		f.newLeader(Full)
		for id := range city.StationID(stations * 3 / 400) {
			f.heat(id, 50, 250_000)
		}
		f.plans = append(f.plans, nil)
		f.history = append(f.history, f.demand())
		var loads []*wire.StationLoad
		for _, id := range f.ids {
			loads = append(loads, f.load(id))
		}
		sendHeartbeats := func() {
			for id, load := range loads {
				f.RecordLoad(f.now, city.StationID(id), load)
			}
		}
		name := fmt.Sprintf("cells=%d", f.view.City.Grid.Cells())
		b.Run(name+"/surge", func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				clear(f.view.Plan)
				sendHeartbeats()
				b.StartTimer()
				for len(f.queued) > 0 {
					f.view.Apply(&view.Update{Since: 1, Plan: f.Replan(f.now)})
				}
			}
			b.ReportMetric(float64(len(f.view.Plan)), "planned-cells")
		})
		b.Run(name+"/all-heartbeats", func(b *testing.B) {
			for b.Loop() {
				sendHeartbeats()
			}
		})
	}
}
