package httpapi

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
)

// judged gives the verdict on a minute of a street whose limit is 10 m/s.
func judged(weight reading.Weight, a answer.Answer) shown {
	q := &gateway.Query{LimitMPS: 10}
	q.Window, q.Weight, a.Observed = 60, weight, 1
	return shownPeriod(&gateway.Event{Query: q, Answer: a}, new(gateway.Converter))
}

func TestAnAnswerIsStaleTenSecondsAfterTheNextWasDue(t *testing.T) {
	e := &gateway.Event{Query: new(gateway.Query)}
	e.Query.Refresh = 5
	for nowMS, want := range map[int64]bool{16_000: false, 16_001: true} {
		if v := judgeLatest(e, &api.Answer{Status: api.Empty, CutoffMS: 1000}, nowMS); (v.traffic == api.TrafficStale) != want {
			t.Errorf("at %d ms it is %s", nowMS, v.traffic)
		}
	}
}

func TestACrawlBesideAFreeLaneRanksByItsMeanOverTime(t *testing.T) {
	s := judged(reading.ByDistance, answer.Answer{Count: 1200, Mean: 6167, Flow: answer.Flow{MeanByTime: 1350}})
	if s.traffic != api.TrafficMoving || !s.jam || !s.ranked || s.shareOfLimit != 0.135 {
		t.Errorf("got %+v", s.verdict)
	}
}

func TestOneShortStopDoesNotRankBeforeAQueue(t *testing.T) {
	for _, seconds := range []int{1, 5, 11, 12, 40, 60} {
		stop := judged(reading.ByTime, answer.Answer{Count: uint64(seconds), Standing: uint64(seconds), Flow: answer.Flow{Before: 60 - seconds}})
		if stop.verdict != (verdict{traffic: api.TrafficThin}) || stop.answer.Standstill() {
			t.Errorf("a car that stood for %d s gives %+v", seconds, stop.verdict)
		}
	}
	if queue := judged(reading.ByTime, answer.Answer{Count: 1200, Standing: 600, Mean: 1000}); !queue.jam || queue.delay < 16 || queue.delay > 18 {
		t.Errorf("twenty cars that crawl give %+v", queue.verdict)
	}
}

func TestAStreetWithoutALimitIsRankedOnlyInAJamThatNoUsualLimitExplains(t *testing.T) {
	for _, c := range []struct {
		road string
		mean answer.Mean
		jam  bool
	}{{"motorway", 5300, true}, {"motorway", 12_000, false}, {"primary", 5300, false}, {"primary", 2000, true}, {"", 1000, false}} {
		q := &gateway.Query{Labels: labels.SetOf(map[string]string{"road": c.road})}
		q.Window = 60
		s := shownPeriod(&gateway.Event{Query: q, Answer: answer.Answer{Observed: 1, Count: 1000, Mean: c.mean}}, new(gateway.Converter))
		if s.traffic != api.TrafficMoving || s.jam != c.jam || s.ranked != c.jam || (s.assumedLimit > 0) != c.jam || *s.public().MeanByTimeMPS != c.mean.MPS() {
			t.Errorf("%+v gives %+v", c, s.verdict)
		}
	}
}

func TestOneStopAmongPassingCarsIsNoJamAndNoDelay(t *testing.T) {
	for passing, want := range map[uint64]string{3: api.TrafficThin, 6: api.TrafficThin, 25: api.TrafficThin, 45: api.TrafficMoving, 400: api.TrafficMoving} {
		count := 40 + passing
		s := judged(reading.ByTime, answer.Answer{Count: count, Standing: 40, Mean: answer.Mean(10_000 * passing / count)})
		if s.traffic != want || s.jam || s.delay > 0.01 || s.answer.Standstill() {
			t.Errorf("with %d readings of other cars: %+v", passing, s.verdict)
		}
	}
}
