package travel

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
)

// lately gives traffic its newest readings, ten seconds apart, the newest first.
func lately(t Traffic, speeds ...float64) Traffic {
	for i, mps := range speeds {
		t.Recent = append(t.Recent, Moment{10 * i, mps})
	}
	return t
}

func TestABlockageAndItsEndGiveNoNumberWhileTheWindowsMeanLags(t *testing.T) {
	town := newTown(t)
	street, motorway := Route{town.WholeLeg(town.eastbound("a")), town.WholeLeg(town.eastbound("b"))}, Route{town.WholeLeg(town.eastbound("m0")), town.WholeLeg(town.eastbound("m1"))}
	mixed := func(t Traffic) Traffic { t.State = Mixed; return t }
	twoReds := dense(4)
	twoReds.Recent = []Moment{{0, 0}, {10, 0}, {90, 0}, {100, 0}}
	for _, c := range []struct {
		name, want    string
		route         Route
		first, second Traffic
	}{
		{"free", "39 s, +0, 1", street, dense(10), dense(10)},
		{"at a red", "69 s, +30, 1.77", street, lately(dense(4), 0, 0, 0, 0, 0, 0, 0, 0, 8, 8, 8, 8), dense(10)},
		{"standing for longer, while the mean is still fair", "blocked a", street, lately(dense(4), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 8, 8), dense(10)},
		{"slow, and nothing gets past", "blocked b", street, dense(1), Traffic{State: Empty}},
		{"slow, where the reporting vehicles may turn off", "few_readings b", street, dense(3), Traffic{State: Empty}},
		{"slow, before a few metres without a reading", "211 s, +189, 9.59", Route{town.WholeLeg(town.eastbound("c")), town.WholeLeg(town.eastbound("stub"))}, dense(1), Traffic{State: Empty}},
		{"standing", "blocked a", street, dense(0), dense(10)},
		{"moving again, while the mean is still a jam's", "changing a", street, lately(dense(1), 9, 9, 9, 9, 9, 9, 3), dense(10)},
		{"a steady jam", "219 s, +180, 5.62", street, lately(dense(1), 1, 0, 2, 1, 0, 2, 1), dense(10)},
		{"one car at a red", "few_readings a", street, trafficOf(300, 5, 0), dense(10)},
		{"a queue that may be another road's", "mixed b", street, dense(10), mixed(dense(1))},
		{"traffic that may be, and moves", "39 s, +0, 1", street, dense(10), mixed(dense(7))},
		{"two reds with a silence between them", "69 s, +30, 1.77", street, twoReds, dense(10)},
		{"an incomplete answer", "no_data b", street, dense(10), Traffic{}},
		{"a queue that forms on a motorway", "changing m1", motorway, dense(30), lately(dense(20), 4, 4, 4, 5)},
		{"a steady one", "117 s, +83, 3.5", motorway, dense(30), lately(dense(5), 4, 6, 5, 5)},
	} {
		estimate := c.route.Time(func(leg int) Traffic { return []Traffic{c.first, c.second}[leg] })
		got := strings.TrimSpace(estimate.Reason + " " + short(estimate.Segment))
		if estimate.EstimateS != nil {
			got += fmt.Sprintf("%.0f s, +%.0f, %v", *estimate.EstimateS, *estimate.DelayS, *estimate.TravelTimeIndex)
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

// A week of quarter hours from a Monday. Each hour has the times 20, 22, 24 and 30 s, and twice those from 16:00 to 20:00 on working days.
func TestTheIndicesFollowTheirDefinitionsByTheLocalClock(t *testing.T) {
	town := newTown(t)
	zone, _ := time.LoadLocation("Asia/Kathmandu")
	monday := time.Date(2027, 3, 1, 0, 0, 0, 0, zone)
	week := func(change func(time.Time, *api.TravelTime)) api.Reliability {
		var times []Step
		for start := monday; start.Before(monday.AddDate(0, 0, 7)); start = start.Add(15 * time.Minute) {
			estimate := api.TravelTime{StartMS: start.UnixMilli(), FreeFlowS: 20, EstimateS: new([]float64{20, 22, 24, 30}[start.Minute()/15])}
			if start.Hour()/4 == 4 && !IsWeekend(start) {
				*estimate.EstimateS *= 2
			}
			change(start, &estimate)
			times = append(times, Step{estimate, map[string]float64{api.TravelBlocked: 400}[estimate.Reason]})
		}
		return Route{town.WholeLeg(town.eastbound("a"))}.Reliability(times, zone)
	}
	expect := func(got any, want string) {
		t.Helper()
		if text, _ := json.Marshal(got); strings.ReplaceAll(string(text), `"`, "") != want {
			t.Errorf("got %s, want %s", text, want)
		}
	}
	r := week(func(time.Time, *api.TravelTime) {})
	expect(r.TravelTimes, "{quarter_hours:672,mean_s:26.9,delay_s:6.9,p50_s:24,p80_s:30,p95_s:48,travel_time_index:1.34,planning_time_index:2.4}")
	expect(r.Periods[2], "{days:mon-fri,hours:16-20,quarter_hours:80,mean_s:48,delay_s:28,p50_s:44,p80_s:60,p95_s:60,travel_time_index:2.4,planning_time_index:3,lottr:1.36}")
	expect([]any{r.LOTTR, r.Periods[0].QuarterHours, r.Periods[1].QuarterHours, r.Periods[3].QuarterHours}, "[1.36,80,120,112]")

	r = week(func(start time.Time, estimate *api.TravelTime) {
		switch {
		case start.Hour() == 7 && start.Minute() == 0:
			estimate.EstimateS, estimate.Reason = nil, api.TravelBlocked
		case start.Hour() == 8 && start.Minute() == 0:
			estimate.Doubt = []string{api.DoubtSilent}
		case IsWeekend(start) && start.Minute() > 0 || start.Weekday() == time.Sunday:
			estimate.EstimateS, estimate.Reason = nil, api.TravelFewReadings
		}
	})
	expect(r.Periods[0], "{days:mon-fri,hours:6-10,quarter_hours:70,without:{blocked:5,doubt:5},mean_s:49.6,mean_at_least:true,delay_s:29.6,p50_s:24,p80_s:30,travel_time_index:2.48,lottr:1.25}")
	expect([]any{r.LOTTR, r.Periods[3].MeanS, r.Periods[3].QuarterHours}, "[null,null,12]")
}

func TestAWorseJamNeverGivesABetterMean(t *testing.T) {
	town, last := newTown(t), 0.0
	route := Route{town.WholeLeg(town.eastbound("a")), town.WholeLeg(town.eastbound("b"))}
	for _, mps := range []float64{10, 2, 0.7, 0.6, 0.3, 0} {
		var steps []Step
		for quarter := range 60 {
			steps = append(steps, route.Step(func(leg int) Traffic { return dense([]float64{mps, 10, 10}[quarter%2+leg]) }))
		}
		r := route.Reliability(steps, time.UTC)
		if *r.MeanS < last || r.MeanAtLeast != (r.Without[api.TravelBlocked] > 0) {
			t.Errorf("at %v m/s the mean is %v s, after %v s; it is a floor: %v", mps, *r.MeanS, last, r.MeanAtLeast)
		}
		last = *r.MeanS
	}
}

func TestAJamBeyondWhichNobodyReportsStillCountsInTheIndices(t *testing.T) {
	town := newTown(t)
	route := Route{town.WholeLeg(town.eastbound("a")), town.WholeLeg(town.eastbound("b"))}
	var steps []Step
	for quarter := range 60 {
		traffic := [][]Traffic{{dense(10), dense(10)}, {dense(2), {State: Empty}}}[quarter%2]
		steps = append(steps, route.Step(func(leg int) Traffic { return traffic[leg] }))
	}
	r := route.Reliability(steps, time.UTC)
	if *r.MeanS != 79 || !r.MeanAtLeast || r.P95S != nil || r.Without[api.TravelFewReadings] != 30 {
		t.Errorf("the mean is %v s in %+v", *r.MeanS, r.TravelTimes)
	}
}

// alternating returns the figures of a route over two streets that are free in every other quarter hour, and have some traffic in the rest.
func alternating(t *testing.T, traffic ...Traffic) api.TravelTimes {
	town := newTown(t)
	route := Route{town.WholeLeg(town.eastbound("a")), town.WholeLeg(town.eastbound("b"))}
	var steps []Step
	for quarter := range 60 {
		steps = append(steps, route.Step(func(leg int) Traffic { return []Traffic{dense(10), traffic[leg]}[quarter%2] }))
	}
	return route.Reliability(steps, time.UTC).TravelTimes
}

func TestAQueueThatMayBeAnotherRoadsGivesNoPercentilesOfAFreeRoad(t *testing.T) {
	queue := dense(1)
	queue.State = Mixed
	if r := alternating(t, queue, dense(10)); r.P50S == nil || r.P80S != nil || r.P95S != nil || *r.MeanS > *r.P50S || !r.MeanAtLeast {
		t.Errorf("the mean is %v s in %+v", *r.MeanS, r)
	}
	if got, want := *alternating(t, queue, dense(0)).MeanS, *alternating(t, Traffic{State: Empty}, dense(0)).MeanS; got != want {
		t.Errorf("with a blockage beyond that queue the mean is %v s, and should be %v s", got, want)
	}
}

func TestOneVehiclesStopDoesNotRaiseTheFloorOfTheMean(t *testing.T) {
	parked := dense(0)
	parked.Evidence.Thin = true
	if got, want := *alternating(t, dense(2), parked).MeanS, *alternating(t, dense(2), Traffic{State: Empty}).MeanS; got != want {
		t.Errorf("the mean is at least %v s, and without that vehicle %v s", got, want)
	}
}
