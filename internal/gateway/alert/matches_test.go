package alert

import (
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

var anyJam = Rule{ID: "jam", Rule: api.Rule{Selector: "a=b", Quantile: 0.5, BelowShareOfLimit: new(0.4)}}

func roadWithLimit(id string, limit float64) *gateway.Query {
	q := &gateway.Query{LimitMPS: limit}
	q.ID, q.Quantiles, q.Refresh = id, []float64{0.5}, 1
	return q
}

func medianAt(second int64, mps float64) *api.Answer {
	return &api.Answer{Status: api.OK, EndMS: 1000 * second, Observed: 1, Count: 9, Values: []api.Value{{Quantile: 0.5, SpeedMPS: mps, LowMPS: mps, HighMPS: mps}}}
}

func TestEachMatchHasTheGuaranteesOfARuleOfItsOwn(t *testing.T) {
	standstill := func() *api.Answer { a := medianAt(1, 19); a.Standing = new(0.95); return a }
	outage := &api.Answer{Status: api.Gap, FirstEndMS: 2000, EndMS: 60_000}
	mixed, lacking := roadWithLimit("q", 20), roadWithLimit("q", 20)
	mixed.Mixed, lacking.Quantiles = true, []float64{0.85}
	for name, c := range map[string]struct {
		query   *gateway.Query
		answers []*api.Answer
		want    api.Matches
		raised  int
	}{
		"exactly the share":                  {roadWithLimit("q", 20), []*api.Answer{medianAt(1, 8)}, api.Matches{Normal: 1}, 0},
		"an outage resolves no jam":          {roadWithLimit("q", 20), []*api.Answer{medianAt(1, 7.99), outage}, api.Matches{NoData: 1}, 2},
		"a standstill":                       {roadWithLimit("q", 20), []*api.Answer{standstill()}, api.Matches{Firing: 1}, 1},
		"a standstill with no limit":         {roadWithLimit("q", 0), []*api.Answer{standstill()}, api.Matches{Firing: 1}, 1},
		"traffic moves again, with no limit": {roadWithLimit("q", 0), []*api.Answer{standstill(), medianAt(2, 1)}, api.Matches{NoVerdict: 1}, 0},
		"two roads":                          {mixed, []*api.Answer{standstill(), outage}, api.Matches{NoVerdict: 1}, 0},
		"another percentile":                 {lacking, []*api.Answer{outage}, api.Matches{NoVerdict: 1}, 0},
	} {
		r := newReceiver(anyJam, 0)
		r.step(c.query, c.answers...)
		if raised := len(anyJam.Firing(r.state)); r.counts() != c.want || raised != c.raised {
			t.Errorf("%s: %+v, with %d alerts", name, r.counts(), raised)
		}
	}
}

func TestAStreetWithoutALimitIsSlowAgainstTheLowestOfItsKind(t *testing.T) {
	street := roadWithLimit("q", 0)
	street.SetLabels(map[string]string{"road": "primary"}) // 8.33 m/s
	r := newReceiver(anyJam, 0)
	r.step(street, medianAt(1, 3.4))
	r.expect(t, "")
	r.step(street, medianAt(2, 3.3))
	r.expect(t, "Speed 2 firing")
	n := anyJam.Notification(&Event{Subject: SubjectOf(gateway.Place{Query: street}), Alert: SpeedAlert, State: r.state})
	if !strings.HasSuffix(n.Annotations["summary"], "below 12.0 km/h (7.5 mph), which is 40% of an assumed limit") || n.Annotations["assumed_limit_mps"] != "8.33" {
		t.Error(n.Annotations)
	}
	r.step(street, medianAt(3, 9))
	r.expect(t, "Speed 2 resolved")
	if r.counts() != (api.Matches{NoVerdict: 1}) {
		t.Errorf("its real limit may be much higher, but it is %+v", r.counts())
	}

	speeding := newReceiver(Rule{Rule: api.Rule{Selector: "a=b", Quantile: 0.5, AboveShareOfLimit: new(1.2)}}, 0)
	speeding.step(street, medianAt(1, 20))
	speeding.expect(t, "")
}
