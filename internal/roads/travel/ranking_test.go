package travel

import (
	"runtime"
	"testing"
	"weak"
)

func TestAQueueWithFewVehiclesIsJudgedByQuarterHours(t *testing.T) {
	town := newTown(t)
	on := func(traffic Traffic) []Slow { return []Slow{{town.eastbound("a"), traffic}} }
	rank := func(quarter Traffic, steps ...[]Slow) *Ranking {
		r := &Ranking{Roads: town}
		for i := range int64(4) {
			r.AddQuarter(on(quarter), steps, i*1000*QuarterHourS)
		}
		return r
	}
	twoVehicles := trafficOf(300, 6, 1, 1)

	worst, _ := rank(trafficOf(900, 6, 1, 1, 1, 1, 1), on(twoVehicles), nil, on(twoVehicles)).Worst(9)
	if len(worst) != 1 || worst[0].Events != 1 || worst[0].DurationS != 3600 || !worst[0].Thin {
		t.Errorf("five vehicles in each quarter of an hour give %+v", worst)
	}
	tooFew := rank(trafficOf(900, 6, 1, 1), on(twoVehicles), nil, nil)
	worst, _ = tooFew.Worst(9)
	if len(worst) != 0 || tooFew.Unjudged != 4 {
		t.Errorf("two give %+v, and %d are unjudged", worst, tooFew.Unjudged)
	}
	many := []float64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
	worst, _ = rank(trafficOf(900, 100, many...), nil, on(trafficOf(300, 100, many...)), nil).Worst(9)
	if len(worst) != 1 || worst[0].Events != 4 || worst[0].DurationS != 1200 || worst[0].Thin {
		t.Errorf("a dense queue of five minutes in each gives %+v", worst)
	}
}

func TestARankingHoldsNoEarlierMap(t *testing.T) {
	r := &Ranking{Roads: newTown(t)}
	earlier := weak.Make(r.Roads.Map)
	r.Add([]Slow{{r.Roads.eastbound("a"), trafficOf(300, 100, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1)}}, 0, 300_000)
	r.Roads = newTown(t)
	runtime.GC()
	if earlier.Value() != nil {
		t.Error("the earlier map is held")
	}
	if worst, _ := r.Worst(9); len(worst) != 1 || len(worst[0].Lines) != 1 {
		t.Errorf("got %+v", worst)
	}
}
