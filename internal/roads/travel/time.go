package travel

import (
	"math"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/roads"
)

const (
	// A slow segment that takes longer than blockedS is more likely closed than passable.
	blockedS = 300
	// A queue that may be gone, or may be another road's, matters if it adds muchS to the estimate.
	muchS = 45
	// A segment that is shorter than shortM can be empty though traffic passes.
	shortM = 50
	// Traffic that is no faster than creepMPS stands.
	creepMPS = 0.5
	// A queue that is quicker than crawlMPS leads somewhere, even if nobody reports from the route's next segment.
	crawlMPS = 1
)

var noJam = math.Inf(1)

// Describe returns the route as the API shows it.
func (route Route) Describe() api.Route {
	t := route.Time(func(int) Traffic { return Traffic{} })
	d := api.Route{Streets: []string{}, Line: api.StreetLine{Type: "LineString"}, LengthM: t.LengthM, FreeFlowS: t.FreeFlowS, AssumedLimit: t.AssumedLimit}
	for _, leg := range route {
		d.Segments, d.Line.Coordinates = append(d.Segments, leg.Roads.ID(leg.Segment)), append(d.Line.Coordinates, leg.Line()...)
		if name := leg.Roads.StreetName(leg.Segment); name != "" {
			d.Streets = append(d.Streets, name)
		}
	}
	d.Streets, d.Line.Coordinates = slices.Compact(d.Streets), slices.Compact(d.Line.Coordinates)
	return d
}

// Time estimates how long the route takes, given each leg's traffic in one window or step. A measured leg takes its length over its mean
// speed, and any other is taken at free flow. There is no estimate, but a Reason, if some leg rules one out (see whyNoTime) or less than
// half of the length has readings.
func (route Route) Time(trafficOf func(leg int) Traffic) (t api.TravelTime) {
	var seconds, withReadings, thin float64
	jamMPS := noJam
	for i, leg := range route {
		traffic, metres, freeMPS := trafficOf(i), leg.metres(), leg.Roads.FreeFlowMPS(leg.Segment)
		t.LengthM, t.FreeFlowS = t.LengthM+metres, t.FreeFlowS+metres/freeMPS
		t.AssumedLimit = t.AssumedLimit || leg.Roads.Limit(leg.Segment, leg.Roads.Classes) == 0
		t.Doubt = append(t.Doubt, traffic.Doubt...)
		if whyNot := leg.Roads.whyNoTime(leg.Segment, &traffic, jamMPS); whyNot != "" && t.Reason == "" {
			t.Reason, t.Segment = whyNot, leg.Roads.ID(leg.Segment)
		}
		if traffic.State != Measured {
			seconds += metres / freeMPS
			if leg.Roads.LengthM(leg.Segment) >= shortM {
				jamMPS = noJam
			}
			continue
		}
		seconds, withReadings = seconds+metres/traffic.MeanMPS, withReadings+metres
		if traffic.Evidence.Thin {
			thin += metres
		}
		jamMPS = noJam
		if traffic.isJam(freeMPS) {
			jamMPS = traffic.MeanMPS
		}
	}
	slices.Sort(t.Doubt)
	t.Doubt, t.Thin = slices.Compact(t.Doubt), 2*thin > t.LengthM
	t.LengthWithReadings = inHundredths(withReadings / max(t.LengthM, 0.01))
	if t.Reason == "" && t.LengthWithReadings < 0.5 {
		t.Reason = api.TravelFewReadings
	} else if t.Reason == "" {
		t.EstimateS, t.DelayS, t.TravelTimeIndex = new(inTenths(seconds)), new(inTenths(max(seconds-t.FreeFlowS, 0))), new(inHundredths(seconds/t.FreeFlowS))
	}
	t.LengthM, t.FreeFlowS = inTenths(t.LengthM), inTenths(t.FreeFlowS)
	return t
}

// isJam reports whether the traffic is measured as a jam that one vehicle's stop cannot explain.
func (t *Traffic) isJam(freeMPS float64) bool {
	return t.State == Measured && !t.Evidence.Thin && t.MeanMPS < api.JamShare*freeMPS && t.Evidence.StaysBelow(api.JamShare*freeMPS)
}

func inTenths(x float64) float64     { return math.Round(10*x) / 10 }
func inHundredths(x float64) float64 { return math.Round(100*x) / 100 }

// whyNoTime returns the reason why a route over a segment can have no travel time, or "" if the segment gives none. jamMPS is the speed of
// the jam from which the route comes to the segment, or noJam.
func (r Roads) whyNoTime(s roads.Segment, t *Traffic, jamMPS float64) string {
	switch {
	case t.State == Unknown:
		return api.TravelNoData
	case t.State == Empty && jamMPS <= crawlMPS && r.LengthM(s) >= shortM: // An empty road beyond a queue that hardly moves is more likely closed than free.
		return api.TravelBlocked
	case t.State == Empty && jamMPS != noJam && r.LengthM(s) >= shortM: // Either it is closed, or the reporting vehicles turn off.
		return api.TravelFewReadings
	case t.State == Mixed && !t.Evidence.Thin && r.costsMuch(s, t.MeanMPS):
		return api.TravelMixed
	case t.State != Measured:
		return ""
	case r.isOneStop(s, t):
		return api.TravelFewReadings
	case r.isImpassable(s, t.MeanMPS):
		return api.TravelBlocked
	case !r.NeedsRecent(s, t):
		return ""
	case t.standsNow():
		return api.TravelBlocked
	case r.isChanging(s, t):
		return api.TravelChanging
	}
	return ""
}

// costsMuch reports whether a segment takes over muchS longer at a speed than at free flow.
func (r Roads) costsMuch(s roads.Segment, mps float64) bool {
	return r.LengthM(s)/mps > r.LengthM(s)/r.FreeFlowMPS(s)+muchS
}

// isImpassable reports whether a speed is a jam in which the segment would take longer than blockedS.
func (r Roads) isImpassable(s roads.Segment, mps float64) bool {
	return mps < api.JamShare*r.FreeFlowMPS(s) && r.LengthM(s) > blockedS*mps
}

// isOneStop reports whether a segment seems impassable, but one vehicle's stop can explain that.
func (r Roads) isOneStop(s roads.Segment, t *Traffic) bool {
	return t.Evidence.Thin && r.isImpassable(s, t.MeanMPS)
}

// NeedsRecent reports whether a segment's earlier windows can matter, given its newest readings. They do only where traffic is slow, or has been.
func (r Roads) NeedsRecent(s roads.Segment, t *Traffic) bool {
	if t.State != Measured || len(t.Recent) == 0 {
		return false
	} else if r.isFreeway(s) {
		return min(t.MeanMPS, t.Recent[0].MPS) < r.SlowMPS(s)
	}
	return t.Recent[0].MPS <= creepMPS || r.costsMuch(s, t.MeanMPS)
}

// standsNow reports whether the newest readings have stood for longer than a signal's red. The window's mean shows that minutes later.
func (t *Traffic) standsNow() bool {
	const longestSilenceS = 60 // Across a longer one, the readings may be of two reds.
	lastAgeS := 0
	for _, m := range t.Recent {
		if m.MPS > creepMPS || m.AgeS-lastAgeS > longestSilenceS {
			return false
		} else if m.AgeS-t.Recent[0].AgeS >= answer.StopS {
			return true
		}
		lastAgeS = m.AgeS
	}
	return false
}

// isChanging reports whether the last minute's readings give quite another time than the window's mean.
// A street's traffic slows at each red, so there only a queue that has cleared can be told.
func (r Roads) isChanging(s roads.Segment, t *Traffic) bool {
	var sum, moments float64
	for _, m := range t.Recent {
		if m.AgeS <= 60 {
			sum, moments = sum+m.MPS, moments+1
		}
	}
	if moments < 2 {
		return false
	}
	byWindow, byRecent := r.LengthM(s)/t.MeanMPS, r.LengthM(s)*moments/sum
	if r.isFreeway(s) {
		return max(byWindow, byRecent) > max(1.5*min(byWindow, byRecent), min(byWindow, byRecent)+15)
	}
	return byWindow > 3*byRecent && r.costsMuch(s, t.MeanMPS)
}
