// Package change decides whether two periods of history can be compared, and whether the traffic changed between them.
//
// The page has the same rule in web/page/history/verdict.js. Both are tested against testdata/cases.json.
package change

import (
	"math"

	"github.com/gridline/gridline/api"
)

// The verdicts, in the order in which they are ruled out.
const (
	Mixed            = "mixed with another road"
	OtherHours       = "not the same hours"
	OtherDays        = "not the same days"
	DataMissing      = "data is missing"
	TooFew           = "too few readings"
	NotFinal         = "late readings may come"
	StandstillInBoth = "standstill in both"
	StandstillAfter  = "slower: standstill after"
	StandstillBefore = "faster: standstill before"
	Same             = "the same"
	TooClose         = "cannot tell"
	Little           = "little change"
	Chance           = "may be chance"
	Slower           = "slower"
	Faster           = "faster"
)

const (
	// A smaller change, in m/s, is under 0.1 km/h, and does not show in the figures.
	visibleMPS = 0.03
	// A change of under 1 km/h is of no consequence, however steady it is.
	notableMPS = 1 / 3.6
	// Days are taken to differ by this share of the speed, unless many of them clearly differ less.
	betweenDays = 0.1
)

// A Side is one of the two periods, for one query.
type Side struct {
	Hours  Hours
	Answer *api.Answer
}

// OfPeriods gives the verdict that holds for all the figures of two periods with readings. It is "" if the figures decide.
func OfPeriods(before, after Side, mixed bool) string {
	unlike := before.Hours.Unlike(after.Hours)
	switch was, is := before.Answer, after.Answer; {
	case mixed:
		return Mixed
	case unlike != "":
		return unlike
	case was.InDoubt() || is.InDoubt():
		return DataMissing
	case was.Thin || is.Thin:
		return TooFew
	case !was.Final || !is.Final:
		return NotFinal
	case was.Standstill() && is.Standstill():
		return StandstillInBoth
	case is.Standstill():
		return StandstillAfter
	case was.Standstill():
		return StandstillBefore
	}
	return ""
}

// OfFigures gives the verdict on one figure of both periods. Two figures alone never show more than Chance: OfParts goes on from there.
func OfFigures(was, is api.Value) string {
	switch low, high := rounded(is.LowMPS-was.HighMPS), rounded(is.HighMPS-was.LowMPS); {
	case max(-low, high) < visibleMPS:
		return Same
	case low <= 0 && 0 <= high:
		return TooClose
	case math.Abs(is.SpeedMPS-was.SpeedMPS) < notableMPS:
		return Little
	}
	return Chance
}

// OfParts tells a real change from chance, given the same figure for each part of both
// periods. The parts are days if byDays is set, and otherwise quarter hours.
func OfParts(was, is float64, byDays bool, before, after []Part) string {
	kind := quarterOfDay
	if byDays {
		kind = kindOfDay
	}
	// A city has thousands of streets, so a false verdict must be very unlikely. The bar is higher for a
	// small change, and for quarter hours, which share their day's weather and events.
	shift, sigmas := shiftOf(before, after, kind)
	least := notableMPS
	if !byDays || sigmas < 4 {
		least = max(least, betweenDays*max(was, is))
	}
	switch {
	case sigmas < 3, sigmas < 5 && !byDays:
	case rounded(min(shift, is-was)-least) >= 0:
		return Faster
	case rounded(max(shift, is-was)+least) <= 0:
		return Slower
	}
	return Chance
}

// rounded drops the error of floating point.
func rounded(x float64) float64 { return math.Round(1e6*x) / 1e6 }
