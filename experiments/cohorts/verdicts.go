package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// A rule is a way to judge. It may change the evidence.
type rule struct {
	name        string
	withCohorts bool
	change      func(*answer.Answer)
	crawlShare  float64 // of the limit, which others must reach to refute a vehicle that crawls
	loneShare   float64 // of the limit, from which the mean by distance of readings that are all of one cohort refutes their jam
}

var rules = []rule{
	{name: "without cohorts", loneShare: 9},
	{name: "any other vehicle refutes", withCohorts: true, loneShare: 9},
	{name: "three other readings refute", withCohorts: true, loneShare: 9, change: func(a *answer.Answer) {
		if f := &a.Flow.Fleet; f.Others < answer.LeastOthers {
			f.Others, f.MeanAside = 0, 0
		}
	}},
	{name: "any, or its own pace at 80%", withCohorts: true, loneShare: 0.8},
	{name: "the same, but a vehicle that crawls needs others at 80%", withCohorts: true, loneShare: 0.8, crawlShare: 0.8},
}

// judge follows the gateway's verdict.
func (r rule) judge(steps [][]report, limit float64) (jam bool, delay float64) {
	a := answerOf(steps, reading.ByTime, 0, r.withCohorts)
	if r.change != nil {
		r.change(&a)
	}
	if f := &a.Flow.Fleet; f.Others > 0 && f.MeanAside.MPS() < r.crawlShare*limit {
		if own := (float64(a.Count)*a.Mean.MPS() - float64(f.Others)*f.MeanAside.MPS()) / float64(a.Count-f.Others); own > 0.5 {
			f.MeanAside = 0
		}
	}
	e := a.Evidence(300)
	if a.Count == 0 || e.Thin {
		return false, 0
	}
	standstill := 10*a.Standing >= 9*a.Count
	jam = standstill || a.Mean.MPS() < api.JamShare*limit
	if jam && e.Passing == 0 && e.PassingMPS >= r.loneShare*limit {
		return false, 0
	}
	if jam && !e.StaysBelow(api.JamShare*limit) {
		if jam = false; standstill || 2*e.Others < a.Count {
			return false, 0
		}
	}
	return jam, max(1-e.MeanMPS/limit, 0) * float64(e.Others) / 300
}

// with returns some steps with more reports of one vehicle that stands.
func with(steps [][]report, counts ...int) [][]report {
	steps = slices.Clone(steps)
	for i, n := range counts {
		steps[i] = append(slices.Clone(steps[i]), slices.Repeat([]report{{vehicle: 7}}, n)...)
	}
	return steps
}

// judgeVerdicts takes five minutes at each minute, on four feeds of one vehicle in twenty that reports every 3 to 30 s.
// A jam is false if the true mean is over half the limit. A large queue has 20 vehicles' delay, at under 30% of the limit.
func (s *scene) judgeVerdicts(all feed) {
	const seeds = 4
	type place struct {
		segment int
		delay   float64
	}
	worst := func(places []place, n int) []place {
		slices.SortFunc(places, func(a, b place) int { return cmp.Compare(b.delay, a.delay) })
		return places[:min(n, len(places))]
	}
	shares, delays := make([][minutes]float64, len(all)), [minutes][]place{}
	for segment, limit := range s.limits {
		for m := 0; m+5 <= minutes && limit > 0; m++ {
			a := answerOf(all[segment][m:m+5], reading.ByTime, 0, false)
			shares[segment][m] = a.Mean.MPS() / limit
			delays[m] = append(delays[m], place{segment, (1 - shares[segment][m]) * float64(a.Count) / 300})
		}
	}
	fmt.Println("| rule | jams | false | large queues found | top five in true top ten | false with a parked car | with a stop at 10 Hz |")
	for _, r := range rules {
		var jams, wrong, large, found, top, topRight, free, parked, stopped int
		for seed := range uint64(seeds) {
			f := s.sample(seed+1, 0.05, 3, 30)
			for m := range minutes - 4 {
				var ranked []place
				for _, truth := range delays[m] {
					steps, limit, share := f[truth.segment][m:m+5], s.limits[truth.segment], shares[truth.segment][m]
					jam, delay := r.judge(steps, limit)
					jams, wrong = jams+count(jam), wrong+count(jam && share > 0.5)
					if truth.delay >= 20 && share < 0.3 {
						large, found = large+1, found+count(jam)
					}
					if delay > 0 {
						ranked = append(ranked, place{truth.segment, delay})
					}
					if a := answerOf(steps, reading.ByTime, 0, false); share > 0.8 && a.Mean.MPS() > 0.8*limit {
						withParked, _ := r.judge(with(steps, 12, 12, 12, 12, 12), limit)
						withStop, _ := r.judge(with(steps, 0, 0, 400), limit)
						free, parked, stopped = free+1, parked+count(withParked), stopped+count(withStop)
					}
				}
				trueTop := worst(delays[m], 10)
				for _, p := range worst(ranked, 5) {
					top, topRight = top+1, topRight+count(slices.ContainsFunc(trueTop, func(t place) bool { return t.segment == p.segment }))
				}
			}
		}
		fmt.Printf("| %s | %d | %d | %d of %d | %d%% | %d of %d | %d |\n", r.name, jams, wrong, found, large, 100*topRight/max(top, 1), parked, free, stopped)
	}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
