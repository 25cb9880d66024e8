package httpapi

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/lab/known"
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

func TestAJamIsRankedHoweverSeldomItsVehiclesReport(t *testing.T) {
	q := &gateway.Query{LimitMPS: 10}
	q.Window = 60
	onceAMinute := answer.Flow{Before: 20, After: 30}
	for _, buses := range []uint64{1, 8} {
		for standing, want := range map[float64]verdict{1: {standstill, true, 0}, 0: {moving, true, 0.1}} {
			a := &api.Answer{Status: api.OK, Observed: 1, Count: buses, MeanMPS: 1 - standing, Standing: &standing}
			if v := judgeLatest(q, a, onceAMinute, 0, 0); v != want {
				t.Errorf("%d buses give %+v, want %+v", buses, v, want)
			}
		}
	}
}

func TestOneShortStopDoesNotRankBeforeAQueue(t *testing.T) {
	known.Bug(t, "one-stop-passes-for-a-jam")
	q := &gateway.Query{LimitMPS: 10}
	q.Window = 60
	show := func(a *api.Answer, flow answer.Flow) *shown { return &shown{q, a, judgeLatest(q, a, flow, 0, 0)} }
	stop := show(&api.Answer{Status: api.OK, Observed: 1, Count: 11, Standing: new(1.0)}, answer.Flow{Before: 20, After: 29})
	queue := show(&api.Answer{Status: api.OK, Observed: 1, Count: 1200, MeanMPS: 1, Standing: new(0.5)}, answer.Flow{})
	if stop.ranked && stop.severity() < queue.severity() {
		t.Error("a car that stood for 11 s ranks before twenty that crawl")
	}
}
