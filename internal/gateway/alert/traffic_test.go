package alert

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

const noise, crawl, free reading.Speed = 10, 50, 900

// traffic gives the speeds of each second's readings.
type traffic func(second int) []reading.Speed

// byDistance returns a street's answer for the minute before a second.
func (at traffic) byDistance(end int) (*api.Answer, answer.Flow) {
	var w sketch.Window
	var flow answer.Flow
	for second := max(end-60, 0); second < end; second++ {
		if speeds := at(second); len(speeds) > 0 {
			if w.Totals().Count == 0 {
				flow.Before = second - (end - 60)
			}
			b := sketch.NewBuilder()
			b.AddUnsorted(speeds)
			pane := b.PaneByDistance(0)
			w.Add(pane)
			flow.After, flow.Newest = end-1-second, pane.Totals().MeanByTime(reading.ByDistance)
		}
	}
	totals := w.Totals()
	a := &api.Answer{Status: api.Empty, Observed: 1, Final: true, EndMS: 1000 * int64(end)}
	if totals.Weight > 0 {
		a, flow.MeanByTime = medianAt(int64(end), w.Quantile(0.5).Speed.MPS()), totals.MeanByTime(reading.ByDistance)
		a.MeanMPS = totals.Mean().MPS()
	}
	a.Count, a.Standing = totals.Count, new(float64(totals.Standing)/float64(max(totals.Count, 1)))
	return a, flow
}

// firesAt returns the first second of five minutes at which a rule fires on a street with a limit of 30 km/h, or 0.
func (at traffic) firesAt(rule Rule, holdS int) int {
	q, s := roadWithLimit("q", 8.33), rule.Start()
	q.Window, q.Weight, rule.HoldS = 60, reading.ByDistance, holdS
	for end := 1; end <= 300; end++ {
		a, flow := at.byDistance(end)
		if s = rule.Judge(s, q, a, flow); s.Speed.Firing {
			return end
		}
	}
	return 0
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

func TestOneShortStopDoesNotOutlastAHoldTime(t *testing.T) {
	for _, speed := range []reading.Speed{0, 1} {
		stop := while(func(s int) bool { return s < 11 }, speed)
		for name, c := range map[string]struct {
			traffic
			holdS, want int
		}{
			"a stop":                    {stop, 30, 0},
			"a stop, and a car passes":  {stop.and(while(func(s int) bool { return s == 40 }, free)), 30, 0},
			"a stop that outlasts":      {stop, 10, 11},
			"a stop, with no hold time": {stop, 0, 1},
			"a car that stays":          {lanes(speed, 1, 0), 30, 31},
			"a bus that seldom reports": {while(func(s int) bool { return s%30 == 0 }, speed), 45, 61},
		} {
			if got := c.firesAt(anyJam, c.holdS); got != c.want {
				t.Errorf("%s at %v m/s fires at %d s, want %d", name, speed.MPS(), got, c.want)
			}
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

func TestASilenceCountsTowardsAHoldTimeOnlyInTheRhythmOfItsFeed(t *testing.T) {
	every := func(period, seconds int) traffic { return while(func(s int) bool { return s%period < seconds }, 0) }
	for name, c := range map[string]struct {
		traffic
		want int
	}{
		"two stops of a car that reports every 2 s": {while(func(s int) bool { return s%2 == 0 && s%40 < 9 && s < 80 }, 0), 0},
		"a stop, and later a car that stays":        {while(func(s int) bool { return s < 5 || s >= 40 }, 0), 66},
		"three buses that report each minute":       {every(60, 3), 121},
		"short stops, with empty windows between":   {every(90, 5), 0},
		"two reports, with empty windows between":   {every(200, 1), 0},
		"three such reports":                        {every(120, 1), 271},
		"and a car that passes between them":        {every(120, 1).and(while(func(s int) bool { return s == 179 }, free)), 0},
	} {
		if got := c.firesAt(anyJam, 30); got != c.want {
			t.Errorf("%s: it fires at %d s, want %d", name, got, c.want)
		}
	}
}

func TestAStopAcrossTheEndOfAStepDoesNotOutlastAHoldTime(t *testing.T) {
	rule, q, s := anyJam, roadWithLimit("q", 8.33), State{}
	q.Window, q.Refresh, rule.HoldS = 300, 60, 60
	for minute := 1; minute <= 3; minute++ { // With readings in two, they may be a second apart.
		s = rule.Judge(s, q, medianAt(int64(60*minute), 0), answer.Flow{Before: 300 - 60*minute})
		if s.Speed.Firing != (minute == 3) {
			t.Errorf("with readings in %d minutes: %+v", minute, s.Speed)
		}
	}
}

func TestStopsThatAreFarApartAreNoSightingsOfOneJam(t *testing.T) {
	rule, q, s := anyJam, roadWithLimit("q", 8.33), State{}
	q.Window, rule.HoldS = 60, 30
	for end := 1; end < 2000; end++ {
		a, flow := while(func(s int) bool { return s%400 == 0 }, 0).byDistance(end)
		if s = rule.Judge(s, q, a, flow); s.Speed.Firing {
			t.Fatalf("it fires at %d s", end)
		}
	}
}

func TestThreeShortStopsDoNotOutlastAHoldTime(t *testing.T) {
	known.Bug(t, "one-stop-passes-for-a-jam")
	if got := while(func(s int) bool { return s%40 < 5 && s < 120 }, 0).firesAt(anyJam, 30); got != 0 {
		t.Errorf("three stops of 5 s fire at %d s", got)
	}
}

func TestBusesThatSeldomReportAndWithinSecondsOfEachOtherOutlastAHoldTime(t *testing.T) {
	known.Bug(t, "a-sparse-feed-never-outlasts-a-hold-time")
	if while(func(s int) bool { return s%120 < 3 }, 0).firesAt(anyJam, 30) == 0 {
		t.Error("they have stood for five minutes, and nothing fires")
	}
}

func TestAJamInAFeedThatIsAlwaysLateFiresAfterItsHoldTime(t *testing.T) {
	rule, q, s := anyJam, roadWithLimit("q", 8.33), State{}
	q.Window, rule.HoldS = 60, 30
	for end := int64(1); end <= 31; end++ {
		if s = rule.Judge(s, q, medianAt(end, 1), answer.Flow{After: 20}); s.Speed.Firing != (end == 31) {
			t.Errorf("at %d s: %+v", end, s.Speed)
		}
	}
}

func TestSpeedingEndsOnlyOnceNoLaterGraceHasFilledItsEmptyWindows(t *testing.T) {
	const settling = 20
	for lagUntil, want := range map[int64]int64{0: 2 + settling, 100: 101 + settling} {
		rule, q := Rule{Rule: api.Rule{Quantile: 0.5, AboveMPS: new(20.0)}}, roadWithLimit("q", 20)
		s := rule.Judge(State{}, q, medianAt(1, 30), answer.Flow{})
		for end := int64(2); end < 200; end++ {
			flow := answer.Flow{Settling: settling, Lagging: 15 < end && end <= lagUntil}
			s = rule.Judge(s, q, &api.Answer{Status: api.Empty, Observed: 1, EndMS: 1000 * end}, flow)
			if s.Speed.Firing != (end < want) || s.Data.Firing {
				t.Fatalf("with late readings until %d s, the state at %d s is %+v", lagUntil, end, s)
			}
		}
	}
}
