package travel

import (
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
)

// QuarterHourS is the step of the travel times that the indices are defined on.
const QuarterHourS = 900

// leastQuarterHours is how many quarter hours must have an estimate before any figure is given. With fewer, p95 would be the slowest.
const leastQuarterHours = 20

// lottrPeriods are the periods of the US Level of Travel Time Reliability, 23 CFR 490.511(b)(1).
var lottrPeriods = [...]struct {
	days, hours string
	weekend     bool
	from, to    int
}{{"mon-fri", "6-10", false, 6, 10}, {"mon-fri", "10-16", false, 10, 16}, {"mon-fri", "16-20", false, 16, 20}, {"sat-sun", "6-20", true, 6, 20}}

// IsWeekend reports whether t is on a Saturday or Sunday in its own time zone.
func IsWeekend(t time.Time) bool { return t.Weekday() == time.Saturday || t.Weekday() == time.Sunday }

// A Step is a route's travel time in one step of history.
type Step struct {
	api.TravelTime
	// leastS is set if it has no estimate because of a jam: it is blocked, the jam may be another road's, or too little is known of the rest
	// of the route. It is what the route takes by the measured speeds, where traffic that stands is taken to creep. Another road's
	// possible queue and one vehicle's stop add nothing.
	leastS float64
}

// Step is like Time, for a step that is to be summed up with others.
func (route Route) Step(trafficOf func(leg int) Traffic) Step {
	s := Step{TravelTime: route.Time(trafficOf)}
	seconds, jammed := 0.0, s.Reason == api.TravelBlocked || s.Reason == api.TravelMixed
	if !jammed && s.Reason != api.TravelFewReadings {
		return s
	}
	for i, leg := range route {
		mps := leg.Roads.FreeFlowMPS(leg.Segment)
		if traffic := trafficOf(i); traffic.State == Measured && !leg.Roads.isOneStop(leg.Segment, &traffic) {
			jammed, mps = jammed || traffic.isJam(mps), max(traffic.MeanMPS, creepMPS)
		}
		seconds += leg.metres() / mps
	}
	if jammed {
		s.leastS = seconds
	}
	return s
}

// Reliability sums up a route's travel times, which are of quarter hours. Each is held against the limits of its own time.
func (route Route) Reliability(times []Step, zone *time.Location) api.Reliability {
	whole := route.Time(func(int) Traffic { return Traffic{} })
	r := api.Reliability{LengthM: whole.LengthM, FreeFlowS: whole.FreeFlowS, AssumedLimit: whole.AssumedLimit, Periods: []api.ReliabilityPeriod{}}
	r.TravelTimes = summarize(times)
	r.MapChanged = slices.ContainsFunc(times, func(t Step) bool { return t.FreeFlowS != r.FreeFlowS || t.LengthM != r.LengthM })
	worst, allHaveOne := 0.0, true
	for _, p := range lottrPeriods {
		own := slices.DeleteFunc(slices.Clone(times), func(t Step) bool {
			start := time.UnixMilli(t.StartMS).In(zone)
			return IsWeekend(start) != p.weekend || start.Hour() < p.from || start.Hour() >= p.to
		})
		if len(own) == 0 {
			continue
		}
		period := api.ReliabilityPeriod{Days: p.days, Hours: p.hours, TravelTimes: summarize(own)}
		if period.P80S != nil && math.Round(*period.P50S) > 0 { // The rule has whole seconds.
			period.LOTTR = new(inHundredths(math.Round(*period.P80S) / math.Round(*period.P50S)))
			worst = max(worst, *period.LOTTR)
		}
		r.Periods, allHaveOne = append(r.Periods, period), allHaveOne && period.LOTTR != nil
	}
	if allHaveOne && len(r.Periods) > 0 {
		r.LOTTR = &worst
	}
	return r
}

// summarize returns the mean, percentiles and indices of some quarter hours' travel times. To leave out the jammed ones would make the worst
// roads look the best. So in the percentiles they count as slower than any other, and a percentile that falls on one is nil.
// In the mean they count with the least that they took, which makes it a floor.
func summarize(times []Step) (s api.TravelTimes) {
	var sorted []float64
	var sum, freeFlowS float64
	s.Without = map[string]int{}
	for _, t := range times {
		switch {
		case t.leastS > 0:
			sorted, sum, freeFlowS = append(sorted, math.Inf(1)), sum+t.leastS, freeFlowS+t.FreeFlowS
			fallthrough
		case t.EstimateS == nil:
			s.Without[t.Reason]++
		case inDoubt(t.Doubt):
			s.Without["doubt"]++
		default:
			sorted, sum, s.QuarterHours = append(sorted, *t.EstimateS), sum+*t.EstimateS, s.QuarterHours+1
			freeFlowS += t.FreeFlowS
		}
	}
	if s.QuarterHours < leastQuarterHours || freeFlowS == 0 {
		return s
	}
	slices.Sort(sorted)
	percentile := func(percent int) *float64 { // by nearest rank
		if seconds := sorted[(percent*len(sorted)+99)/100-1]; !math.IsInf(seconds, 1) {
			return &seconds
		}
		return nil
	}
	mean := sum / float64(len(sorted))
	freeFlowS /= float64(len(sorted))
	s.MeanAtLeast = len(sorted) > s.QuarterHours
	s.MeanS, s.DelayS, s.TravelTimeIndex = new(inTenths(mean)), new(inTenths(max(mean-freeFlowS, 0))), new(inHundredths(mean/freeFlowS))
	s.P50S, s.P80S, s.P95S = percentile(50), percentile(80), percentile(95)
	if s.P95S != nil {
		s.PlanningTimeIndex = new(inHundredths(*s.P95S / freeFlowS))
	}
	return s
}
