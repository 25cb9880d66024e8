package alert

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// firing returns whether a rule fires after each second of a quarter of an hour. Each traffic is that of one cohort.
func firing(rule Rule, cohorts ...traffic) (fires []bool) {
	q, s := street(300), rule.Start()
	q.Weight = reading.ByTime
	all := traffic(func(second int) (speeds []reading.Speed) {
		for _, at := range cohorts {
			speeds = append(speeds, at(second)...)
		}
		return speeds
	})
	for end := 1; end <= 900; end++ {
		a, flow := all.answer(q, end)
		var moments reading.Cohorts
		for second := max(end-q.Window, 0); second < end; second++ {
			for i, at := range cohorts {
				for _, speed := range at(second) {
					moments.Note(reading.Cohort(i+1), speed)
				}
			}
		}
		flow.Fleet = answer.FleetOf(&moments, a.Count, answer.Mean(1000*a.MeanMPS), q.Weight)
		s = rule.Judge(s, gateway.Place{Query: q}, a, flow)
		fires = append(fires, s.Speed.Firing)
	}
	return fires
}

func TestOneVehicleRaisesNoAlertAndKeepsNoneFiring(t *testing.T) {
	parked, passing := every(5, 1), while(func(s int) bool { return s%50 == 0 }, free)
	fastStop := while(func(s int) bool { return s < 70 }, make([]reading.Speed, 10)...)
	queue := while(func(s int) bool { return s < 200 }, crawl)
	onMean := Rule{ID: "mean", Rule: api.Rule{Selector: "a=b", Mean: true, BelowShareOfLimit: new(0.4)}}
	for _, rule := range []Rule{anyJam, onMean, reportingEvery(5)} {
		if slices.Contains(firing(rule, parked, passing), true) {
			t.Errorf("%+v fires for a parked car that others pass", rule)
		}
		if slices.Contains(firing(rule, fastStop), true) {
			t.Errorf("%+v fires for one stop at ten reports a second", rule)
		}
		if !firing(rule, parked)[899] {
			t.Errorf("%+v does not fire for a vehicle that stands for good", rule)
		}
		if fires := firing(rule, parked, passing, queue, queue); !fires[199] || fires[899] {
			t.Errorf("%+v fires in a queue: %v, and for the parked car that is left of it: %v", rule, fires[199], fires[899])
		}
	}
}
