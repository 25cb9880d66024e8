package api

import "slices"

// The reasons why an answer's readings may not represent its road.
const (
	DoubtUnobserved     = "unobserved"      // readings could not be saved, in an outage or for lack of room
	DoubtRefused        = "refused"         // readings were turned away for their time
	DoubtSilent         = "silent"          // a station or a source was out of touch
	DoubtWithoutHeading = "without_heading" // readings state no heading, and the query has a direction
	DoubtWithoutClass   = "without_class"   // readings state no class, and the query has classes
	DoubtWithoutTag     = "without_tag"     // readings state no tag, or no class, and the query has tags
	DoubtMixed          = "mixed"           // the query has MixedWith, or most of a segment's readings could be another segment's; a gateway adds this reason to FindDoubt's
	DoubtLimitChanged   = "limit_changed"   // a segment's limit changed within the period, which is judged by the last; a gateway adds this too
)

// NotKnown is the value of WithoutHeading, WithoutClass or WithoutTag where the answer cannot give the count.
const NotKnown = -1

// The least Observed that leaves no doubt.
const (
	WholeWindow = 0.9
	// A period has rush hours and nights, so it needs all of its time, but for a restart or two.
	WholePeriod = 0.999
)

const (
	// Any feed has some stragglers, and some vehicles that state little.
	mostLeftOut = 0.1
	// A silent source may have had any share of the readings, so only a restart or two is passed over.
	mostSilent = 0.01
	rounding   = 2e-6 // of two shares
)

// FindDoubt returns the reasons for which no verdict may rest on an answer, in a fixed order, or nil if there are none.
// It is the one rule for maps, rankings, comparisons and alerts. Gateways put its result in Doubt, which all others read.
//
// Where there are no readings, anything that was left out is a reason, since it may have been the whole of the traffic.
// That an answer is not Final is no reason. Neither are few readings, which are true of themselves.
func (a *Answer) FindDoubt(leastObserved float64) (reasons []string) {
	if a.Status != OK && a.Status != Empty && a.Status != Withheld {
		return nil
	}
	none := a.Count == 0
	// Refusals that outnumber the readings lower Observed too, and are then the reason.
	loweredByRefusals := a.Refused > a.Count && a.Observed+a.RefusedShare >= 1-rounding
	if a.Observed < leastObserved && !loweredByRefusals {
		reasons = append(reasons, DoubtUnobserved)
	}
	if a.Refused > 0 && (none || a.RefusedShare > mostLeftOut) {
		reasons = append(reasons, DoubtRefused)
	}
	if ofOneWindow := a.SilentShare == 0; a.SilentStations > 0 && (none || ofOneWindow || a.SilentShare > mostSilent) {
		reasons = append(reasons, DoubtSilent)
	}
	unjudged := float64(max(a.WithoutHeading, 0) + max(a.WithoutClass, 0) + max(a.WithoutTag, 0))
	if none || unjudged/(unjudged+float64(a.Count)) > mostLeftOut {
		if a.WithoutHeading > 0 || none && a.WithoutHeading == NotKnown {
			reasons = append(reasons, DoubtWithoutHeading)
		}
		if a.WithoutClass > 0 || none && a.WithoutClass == NotKnown {
			reasons = append(reasons, DoubtWithoutClass)
		}
		if a.WithoutTag > 0 || none && a.WithoutTag == NotKnown {
			reasons = append(reasons, DoubtWithoutTag)
		}
	}
	return reasons
}

// InDoubt reports whether the answer's readings may not represent its road. The answer's figures are still true of the readings.
func (a *Answer) InDoubt() bool { return len(a.Doubt) > 0 }

// IsMixed reports whether another road's readings are among the answer's.
func (a *Answer) IsMixed() bool { return slices.Contains(a.Doubt, DoubtMixed) }

// DoubtText puts a reason for doubt in words for people.
func DoubtText(reason string) string {
	switch reason {
	case DoubtUnobserved:
		return "part of the time was not recorded"
	case DoubtRefused:
		return "readings were refused as late or early"
	case DoubtSilent:
		return "a station or source was out of touch"
	case DoubtWithoutHeading:
		return "readings state no heading"
	case DoubtWithoutClass:
		return "readings state no class"
	case DoubtWithoutTag:
		return "readings state no tag"
	case DoubtMixed:
		return "another road's readings are mixed in"
	case DoubtLimitChanged:
		return "the limit changed within the period"
	}
	return reason
}
