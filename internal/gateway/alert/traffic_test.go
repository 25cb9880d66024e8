package alert

import (
	"math"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

const noise, crawl, free reading.Speed = 10, 50, 900

// traffic gives the speeds of each second's readings.
type traffic func(second int) []reading.Speed

// answer returns a street's answer for the window before a second.
func (at traffic) answer(q *gateway.Query, end int) (*api.Answer, answer.Flow) {
	var speeds []reading.Speed
	var flow answer.Flow
	for second := max(end-q.Window, 0); second < end; second++ {
		some := at(second)
		if len(some) == 0 {
			continue
		}
		if len(speeds) == 0 {
			flow.Before = second - (end - q.Window)
		}
		speeds = append(speeds, some...)
		flow.After, flow.Newest = end-1-second, answer.Mean(10*sketch.SumOf(some)/uint64(len(some)))
	}
	a := &api.Answer{Status: api.Empty, Observed: 1, Final: true, EndMS: 1000 * int64(end)}
	slices.Sort(speeds)
	standing, _ := slices.BinarySearch(speeds, 1)
	var weights []uint64 // cumulative
	var weight, sum uint64
	for _, speed := range speeds {
		own := uint64(1)
		if q.Weight == reading.ByDistance {
			own = uint64(speed)
		}
		weight, sum = weight+own, sum+own*uint64(speed)
		weights = append(weights, weight)
	}
	if weight > 0 {
		i, _ := slices.BinarySearch(weights, uint64(math.Ceil(q.Quantiles[0]*float64(weight))))
		a = medianAt(int64(end), speeds[i].MPS())
		a.Values[0].Quantile, a.MeanMPS = q.Quantiles[0], float64(sum)/float64(weight)/100
		if q.Weight == reading.ByDistance {
			flow.MeanByTime = answer.Mean(max(10*weight/uint64(len(speeds)), 1))
		}
	}
	a.Count, a.Standing = uint64(len(speeds)), new(float64(standing)/float64(max(len(speeds), 1)))
	return a, flow
}

// street has a limit of 30 km/h, and is weighed by distance.
func street(window int) *gateway.Query {
	q := roadWithLimit("q", 8.33)
	q.Window, q.Weight = window, reading.ByDistance
	return q
}

// firesAt returns the first second of five minutes at which a rule fires on a street with a window of one, or 0.
func (at traffic) firesAt(rule Rule, holdS int) int { return at.firesOn(street(60), rule, holdS, 300) }

func (at traffic) firesOn(q *gateway.Query, rule Rule, holdS, seconds int) int {
	s := rule.Start()
	rule.HoldS = holdS
	for end := 1; end <= seconds; end++ {
		a, flow := at.answer(q, end)
		s = rule.Judge(s, gateway.Place{Query: q}, a, flow)
		if s.Speed.Firing {
			return end
		}
	}
	return 0
}

// every is one vehicle that stands for some seconds of each period, or as many that each report once in it.
func every(period, seconds int) traffic {
	return while(func(s int) bool { return s%period < seconds }, 0)
}

func reportingEvery(seconds int) Rule {
	rule := anyJam
	rule.ReportS = seconds
	return rule
}

// while is traffic with the same speeds in some seconds, and none in the others.
func while(has func(second int) bool, speeds ...reading.Speed) traffic {
	return func(second int) []reading.Speed {
		if has(second) {
			return speeds
		}
		return nil
	}
}

func (at traffic) and(other traffic) traffic {
	return func(second int) []reading.Speed { return slices.Concat(at(second), other(second)) }
}

func lanes(slow reading.Speed, held, passing int) traffic {
	return func(int) []reading.Speed {
		return slices.Concat(slices.Repeat([]reading.Speed{slow}, held), slices.Repeat([]reading.Speed{free}, passing))
	}
}

func TestACrawlBesideAFreeLaneRaisesAnAlert(t *testing.T) {
	onShare := Rule{Rule: api.Rule{Mean: true, ByTime: true, BelowShareOfLimit: new(0.4)}}
	onSpeed := Rule{Rule: api.Rule{Mean: true, ByTime: true, BelowMPS: new(3.0)}}
	for _, rule := range []Rule{onShare, onSpeed} {
		for _, slow := range []reading.Speed{noise, crawl} {
			for held, want := range map[int]int{18: 31, 17: 31, 10: 0, 2: 0} {
				if got := lanes(slow, held, 20-held).firesAt(rule, 30); got != want {
					t.Errorf("%d of 20 at %v m/s fire at %d s, want %d", held, slow.MPS(), got, want)
				}
			}
		}
	}
}

func TestARuleOnAFigureByDistanceGoesByThatFigure(t *testing.T) {
	for _, rule := range []Rule{anyJam, {Rule: api.Rule{Mean: true, BelowMPS: new(3.0)}}} {
		if got := lanes(crawl, 18, 2).firesAt(rule, 30); got != 0 {
			t.Errorf("%+v fires at %d s", rule.Rule, got)
		}
	}
}

func TestWaitingAtALightIsNoCrawl(t *testing.T) {
	if got := lanes(0, 17, 3).firesAt(anyJam, 30); got != 0 {
		t.Errorf("with no standstill, and all that move at the limit, it fires at %d s", got)
	}
}

func TestOneStopRaisesNoAlertWhateverTheRule(t *testing.T) {
	rules := map[string]Rule{
		"the median":         anyJam,
		"a stated interval":  reportingEvery(30),
		"the mean by time":   {Rule: api.Rule{Mean: true, ByTime: true, BelowShareOfLimit: new(0.4)}},
		"the mean by weight": {Rule: api.Rule{Mean: true, BelowMPS: new(3.0)}},
	}
	for _, speed := range []reading.Speed{0, 1} {
		for _, seconds := range []int{1, 5, 12, 40, 90} {
			stop := while(func(s int) bool { return s < seconds }, speed)
			passing := while(func(s int) bool { return seconds <= s && s < seconds+8 || s == 100 }, free)
			for name, rule := range rules {
				for _, window := range []int{10, 120} {
					for _, weight := range []reading.Weight{reading.ByTime, reading.ByDistance} {
						q := street(window)
						q.Weight = weight
						for _, holdS := range []int{0, 10} {
							if got := stop.firesOn(q, rule, holdS, 220) + stop.and(passing).firesOn(q, rule, holdS, 220); got != 0 {
								t.Errorf("%s: %d s at %v m/s fire at %d s, with a window of %d s and a hold of %d s", name, seconds, speed.MPS(), got, window, holdS)
							}
						}
					}
				}
			}
		}
	}
}

func TestWhatOutlastsAStopRaisesAnAlert(t *testing.T) {
	for name, c := range map[string]struct {
		traffic
		Rule
		holdS, want int
	}{
		"two cars that stay":                  {lanes(0, 2, 0), anyJam, 30, 31},
		"twenty cars, with no hold time":      {lanes(0, 20, 0), anyJam, 0, 1},
		"one car that stays":                  {lanes(0, 1, 0), reportingEvery(1), 30, 91},
		"a bus that reports twice a minute":   {every(30, 1), reportingEvery(30), 45, 91},
		"and a rule that does not say so":     {every(30, 1), anyJam, 45, 121},
		"a hold time of longer than the stop": {every(30, 1), reportingEvery(30), 200, 211},
	} {
		if got := c.firesAt(c.Rule, c.holdS); got != c.want {
			t.Errorf("%s: it fires at %d s, want %d", name, got, c.want)
		}
	}
}

func TestAThinBreachFiresOnceItHasLastedThoughSomeReportsAreNotBeyond(t *testing.T) {
	everyFive := func(usual, sometimes reading.Speed) traffic {
		return while(func(s int) bool { return s%5 == 0 && s%30 != 25 }, usual).and(while(func(s int) bool { return s%30 == 25 }, sometimes))
	}
	if got := everyFive(crawl, free).firesAt(Rule{Rule: api.Rule{Mean: true, ByTime: true, BelowShareOfLimit: new(0.4)}}, 50); got != 152 {
		t.Errorf("stop and go fires at %d s", got)
	}
	if got := everyFive(free, crawl).firesAt(Rule{Rule: api.Rule{Quantile: 0.5, AboveMPS: new(8.5)}}, 60); got != 152 {
		t.Errorf("speeding fires at %d s", got)
	}
}

func TestALowPercentileFiresThoughTheMeanIsHigh(t *testing.T) {
	rule, q := Rule{Rule: api.Rule{Quantile: 0.15, BelowMPS: new(3.0)}}, street(60)
	q.Weight, q.Quantiles = reading.ByTime, []float64{0.15}
	oneStop := lanes(0, 0, 3).and(while(func(s int) bool { return s < 80 }, 0))
	for name, c := range map[string]struct {
		traffic
		want int
	}{"a slow lane": {lanes(crawl, 4, 16), 31}, "one car that stays": {lanes(0, 1, 3), 152}, "one stop": {oneStop, 0}} {
		if got := c.firesOn(q, rule, 30, 300); got != c.want {
			t.Errorf("%s: it fires at %d s, want %d", name, got, c.want)
		}
	}
}

func TestOneFastVehicleRaisesNoAlertButSpeedingThatGoesOnDoes(t *testing.T) {
	rule := Rule{Rule: api.Rule{Quantile: 0.5, AboveMPS: new(8.5)}}
	for name, c := range map[string]struct {
		traffic
		want int
	}{
		"one reading":       {while(func(s int) bool { return s == 0 }, free), 0},
		"one car":           {while(func(s int) bool { return s < 25 }, free), 0},
		"a car every 20 s":  {while(func(s int) bool { return s%20 == 0 }, free), 121},
		"many cars at once": {lanes(0, 0, 6), 31},
	} {
		if got := c.firesAt(rule, 30); got != c.want {
			t.Errorf("%s: it fires at %d s, want %d", name, got, c.want)
		}
	}
}

func TestTwoShortStopsDoNotOutlastAHoldTime(t *testing.T) {
	stops := while(func(s int) bool { return s < 5 || 40 <= s && s < 45 }, 0)
	if got := stops.firesAt(anyJam, 30); got != 0 {
		t.Errorf("two stops of 5 s fire at %d s", got)
	}
}

func TestABusThatReportsLessOftenThanTheWindowOutlastsAHoldTime(t *testing.T) {
	if while(func(s int) bool { return s%120 == 0 }, 0).firesAt(anyJam, 30) == 0 {
		t.Error("it has stood for five minutes, and nothing fires")
	}
}

func TestASilenceCountsTowardsAHoldTimeOnlyWithinTheStatedInterval(t *testing.T) {
	twoCars := func(at traffic) traffic { return at.and(at) }
	for name, c := range map[string]struct {
		traffic
		reportS, want int
	}{
		"two stops of a car that reports every 2 s": {while(func(s int) bool { return s%2 == 0 && s%40 < 9 && s < 80 }, 0), 2, 0},
		"a stop, and later a car that stays":        {while(func(s int) bool { return s < 5 || s >= 40 }, 0), 1, 131},
		"three buses that report each minute":       {every(60, 3), 60, 121},
		"short stops":                               {every(40, 5), 1, 0},
		"short stops of two cars at a time":         {twoCars(every(40, 10)), 1, 0},
		"short stops, with empty windows between":   {every(90, 5), 1, 0},
		"two reports, with empty windows between":   {every(200, 1), 0, 0},
		"three such reports":                        {every(120, 1), 0, 271},
		"and a car that passes between them":        {every(120, 1).and(while(func(s int) bool { return s == 179 }, free)), 0, 0},
	} {
		if got := c.firesAt(reportingEvery(c.reportS), 30); got != c.want {
			t.Errorf("%s: it fires at %d s, want %d", name, got, c.want)
		}
	}
}

func dense(a *api.Answer) *api.Answer {
	a.Count = 1000
	return a
}

func TestAStopAcrossTheEndOfAStepDoesNotOutlastAHoldTime(t *testing.T) {
	rule, q, s := anyJam, roadWithLimit("q", 8.33), State{}
	q.Window, q.Refresh, rule.HoldS = 300, 60, 60
	for minute := 1; minute <= 3; minute++ { // With readings in two, they may be a second apart.
		s = rule.Judge(s, gateway.Place{Query: q}, dense(medianAt(int64(60*minute), 0)), answer.Flow{Before: 300 - 60*minute})
		if s.Speed.Firing != (minute == 3) {
			t.Errorf("with readings in %d minutes: %+v", minute, s.Speed)
		}
	}
}

func TestStopsThatAreFarApartAreNoSightingsOfOneJam(t *testing.T) {
	if got := every(400, 1).firesOn(street(60), anyJam, 30, 2000); got != 0 {
		t.Errorf("it fires at %d s", got)
	}
}

func TestThreeShortStopsDoNotOutlastAHoldTime(t *testing.T) {
	if got := while(func(s int) bool { return s%40 < 5 && s < 120 }, 0).firesAt(anyJam, 30); got != 0 {
		t.Errorf("three stops of 5 s fire at %d s", got)
	}
}

func TestBusesThatSeldomReportAndWithinSecondsOfEachOtherOutlastAHoldTime(t *testing.T) {
	if every(120, 3).firesAt(anyJam, 30) == 0 {
		t.Error("they have stood for five minutes, and nothing fires")
	}
}

func TestBusesFireAtTheirSecondReportIfTheRuleStatesTheirInterval(t *testing.T) {
	for _, interval := range []int{120, 400} {
		for _, buses := range []int{1, 3} {
			for _, holdS := range []int{30, interval} {
				if got := every(interval, buses).firesOn(street(interval), reportingEvery(interval), holdS, 2*interval); got != interval+1 {
					t.Errorf("%d that report every %d s fire at %d s, with a hold of %d s", buses, interval, got, holdS)
				}
			}
		}
	}
}

func TestAJamInAFeedThatIsAlwaysLateFiresAfterItsHoldTime(t *testing.T) {
	rule, q, s := anyJam, roadWithLimit("q", 8.33), State{}
	q.Window, rule.HoldS = 60, 30
	for end := int64(1); end <= 31; end++ {
		s = rule.Judge(s, gateway.Place{Query: q}, dense(medianAt(end, 1)), answer.Flow{After: 20})
		if s.Speed.Firing != (end == 31) {
			t.Errorf("at %d s: %+v", end, s.Speed)
		}
	}
}

func TestSpeedingEndsOnlyOnceNoLateReadingHasFilledItsEmptyWindows(t *testing.T) {
	const settling = 20
	for lagUntil, want := range map[int64]int64{0: 2 + settling, 100: 101 + settling} {
		rule, q := Rule{Rule: api.Rule{Quantile: 0.5, AboveMPS: new(20.0)}}, roadWithLimit("q", 20)
		s := rule.Judge(State{}, gateway.Place{Query: q}, medianAt(1, 30), answer.Flow{})
		for end := int64(2); end < 200; end++ {
			flow := answer.Flow{Settling: settling, Lagging: 15 < end && end <= lagUntil}
			s = rule.Judge(s, gateway.Place{Query: q}, &api.Answer{Status: api.Empty, Observed: 1, EndMS: 1000 * end}, flow)
			if s.Speed.Firing != (end < want) || s.Data.Firing {
				t.Fatalf("with late readings until %d s, the state at %d s is %+v", lagUntil, end, s)
			}
		}
	}
}
