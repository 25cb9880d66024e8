// Package travel turns the answers of a network's segments into routes' travel times and into bottlenecks.
//
// Its inputs are exact, and its results are estimates. It treats a live window and a step of history alike.
// journal/travel-times.md and journal/bottlenecks.md say how its constants were chosen, and how often it is right.
//
// The package's own words:
//   - A segment's free flow is its speed limit, or a low guess at it. Delay is time taken beyond the time at free flow.
//   - A freeway is a fast road without signals. Any other road is a street, where some queueing is normal.
//   - A queue is a chain or tree of slow segments in one window or step. Its head is the segment farthest downstream, and a hole is a short
//     stretch within it that is not slow.
//   - An event is a bottleneck: a queue that is followed through time. Only a sure queue, one that a red light or a parked vehicle cannot
//     explain, begins one.
//   - Passing readings are those of all vehicles but a segment's slowest, which may be parked. Evidence is thin if too few readings remain
//     without one vehicle's stop (see answer.Evidence).
//   - A route is a list of legs, each a segment or a part of one. An end is a place that the user names for it to begin, pass or finish.
package travel

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// Roads are a map, as the vehicles of some classes may drive it.
type Roads struct {
	*roads.Map
	Classes reading.Classes
}

// LowestLimits stand in for a street's limit where none is posted or known, by its kind of road, in m/s.
// Traffic that is a jam against one of these is a jam against any limit that such a road usually has.
var LowestLimits = map[string]float64{"motorway": 22.22, "trunk": 13.89, "primary": 8.33, "secondary": 8.33, "tertiary": 8.33, "minor": 5.56}

// FreeFlowMPS is a segment's limit, or else the lowest of its kind.
func (r Roads) FreeFlowMPS(s roads.Segment) float64 {
	if limit := r.Limit(s, r.Classes); limit > 0 {
		return limit.MPS()
	}
	return r.LowestLimitMPS(s)
}

// LowestLimitMPS is that of a segment's kind of road. A ramp may bend as sharply as a town's street.
func (r Roads) LowestLimitMPS(s roads.Segment) float64 {
	lowest := LowestLimits[streets.Kinds[r.Kind(s)]]
	if r.IsRamp(s) {
		return min(lowest, LowestLimits["primary"])
	}
	return lowest
}

// isFreeway reports whether a segment is of a road that has no signals, where traffic that crawls is never waiting its turn.
func (r Roads) isFreeway(s roads.Segment) bool {
	const trunk, leastMPS = 1, 22 // 80 km/h, which a ramp has only if it is posted
	return r.Kind(s) <= trunk && r.FreeFlowMPS(s) >= leastMPS
}

// A State says what a segment's answer shows.
type State uint8

const (
	Unknown  State = iota // it is missing, incomplete or stale
	Withheld              // it has too few readings to show them
	Mixed                 // its readings may be another road's
	Empty                 // it has no readings
	Measured              // it has readings of its own
)

// Traffic is what one window or step shows of a segment.
type Traffic struct {
	State State
	Doubt []string // as in its answer

	// If Measured or Mixed.
	Count, Standing uint64
	Seconds         int     // of the window or step
	MeanMPS         float64 // by time, which is the space-mean speed
	Vehicles        int     // an estimate
	Evidence        answer.Evidence

	// Recent has the newest readings of the windows of the last RecentS, newest first. Only a live travel time needs it.
	Recent []Moment
}

// RecentS is longer than a signal's red.
const RecentS = 130

// A Moment is the mean speed of the readings that were taken AgeS seconds before a window's end.
type Moment struct {
	AgeS int
	MPS  float64
}

// TrafficOf returns the traffic that an answer shows over the given seconds. The answer must be complete, and not withheld.
func TrafficOf(a *answer.Answer, evidence answer.Evidence, weight reading.Weight, seconds int) Traffic {
	if a.Count == 0 {
		return Traffic{State: Empty}
	}
	t := Traffic{State: Measured, Count: a.Count, Standing: a.Standing, Seconds: seconds, MeanMPS: MeanByTime(a, weight), Vehicles: int(a.Flow.Fleet.Sampling.Vehicles), Evidence: evidence}
	if t.Vehicles == 0 && !evidence.Thin { // The readings name no vehicles, so the readings that remain without one stop stand in for the other vehicles' readings.
		t.Vehicles, t.Evidence.Passing, t.Evidence.PassingMPS = leastVehicles, evidence.Others, evidence.MeanMPS
	}
	return t
}

// MeanByTime returns an answer's mean speed by time in m/s, whichever weight its query has.
func MeanByTime(a *answer.Answer, weight reading.Weight) float64 {
	if weight == reading.ByDistance {
		return a.Flow.MeanByTime.MPS()
	}
	return a.Mean.MPS()
}

// inDoubt reports whether an answer's reasons for doubt say that readings may be missing, as all but api.DoubtMixed do.
func inDoubt(doubt []string) bool {
	return slices.ContainsFunc(doubt, func(reason string) bool { return reason != api.DoubtMixed })
}
