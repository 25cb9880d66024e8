package httpapi

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestACrawlBesideAFreeLaneRanksByItsMeanOverTime(t *testing.T) {
	q := &gateway.Query{LimitMPS: 10}
	q.Window, q.Weight = 60, reading.ByDistance
	a := &api.Answer{Status: api.OK, Observed: 1, Count: 1200, MeanMPS: 6.167, Standing: new(0.0)}
	if v := judgeLatest(q, a, answer.Flow{MeanByTime: 1350}, 0, 0); v != (verdict{moving, true, 0.135}) {
		t.Errorf("got %+v", v)
	}
}

func TestOneShortStopHasNoRank(t *testing.T) {
	q := &gateway.Query{LimitMPS: 10}
	q.Window = 60
	for name, c := range map[string]struct {
		count uint64
		flow  answer.Flow
		want  string
	}{
		"one reading":               {1, answer.Flow{Before: 59}, oneStop},
		"a car that stood for 11 s": {11, answer.Flow{Before: 20, After: 29}, oneStop},
		"and another has passed":    {12, answer.Flow{Before: 20, Newest: 9000}, oneStop},
		"a car that stays":          {30, answer.Flow{Before: 30}, standstill},
		"two cars, at once":         {2, answer.Flow{Before: 59}, standstill},
		"a bus that seldom reports": {2, answer.Flow{Before: 10, After: 19}, standstill},
		"a queue that a car passes": {600, answer.Flow{Newest: 9000}, standstill},
	} {
		a := &api.Answer{Status: api.OK, Observed: 1, Count: c.count, Standing: new(0.91)}
		if v := judgeLatest(q, a, c.flow, 0, 0); v.traffic != c.want || v.ranked == (c.want == oneStop) {
			t.Errorf("%s: got %+v, want %s", name, v, c.want)
		}
	}
	if v := judgeLatest(q, &api.Answer{Status: api.OK, Observed: 1, Count: 1, MeanMPS: 9}, answer.Flow{Before: 59, Newest: 9000}, 0, 0); !v.ranked {
		t.Errorf("a car that passes freely gives %+v", v)
	}
}
