package api

// Why a TravelTime has no estimate.
const (
	TravelNoData      = "no_data"      // a segment's answer is missing, incomplete or stale
	TravelBlocked     = "blocked"      // a segment's vehicles stand, or none gets past a jam that hardly moves
	TravelChanging    = "changing"     // a queue has just formed or cleared, so the window's mean does not hold now
	TravelMixed       = "mixed"        // a segment has a queue, which may be another road's
	TravelFewReadings = "few_readings" // under half of the length has readings, or a segment has only one vehicle's stop, or none beyond a jam
)

// TravelReasonText puts why there is no estimate in words for people.
func TravelReasonText(reason string) string {
	switch reason {
	case TravelNoData:
		return "an answer is missing"
	case TravelBlocked:
		return "the road is blocked"
	case TravelChanging:
		return "a queue has just formed or cleared"
	case TravelMixed:
		return "a queue may be on the road beside it"
	case TravelFewReadings:
		return "there are too few readings"
	}
	return reason
}

// A Route is segments in the order of travel. It may take only a part of one, where it turns at a junction.
type Route struct {
	Segments     []string   `json:"segments" nullable:"false" doc:"Their ids, in the order of travel."`
	Streets      []string   `json:"streets" nullable:"false" doc:"The names of its streets, in order."`
	Line         StreetLine `json:"line" doc:"The route as a GeoJSON line."`
	LengthM      float64    `json:"length_m" doc:"The route's length."`
	FreeFlowS    float64    `json:"free_flow_s" doc:"At the limits."`
	AssumedLimit bool       `json:"assumed_limit,omitempty" doc:"Some segment has no posted limit, and takes the lowest that its kind of road usually has."`
}

// A TravelTime is an estimate for a route. It has no proved bound.
type TravelTime struct {
	StartMS            int64    `json:"start_ms" doc:"The start of the window or period."`
	EndMS              int64    `json:"end_ms" doc:"Its end."`
	EstimateS          *float64 `json:"estimate_s,omitempty" doc:"The sum of each segment's length over its mean speed by time. One without readings of its own takes its limit."`
	DelayS             *float64 `json:"delay_s,omitempty" doc:"The estimate less free_flow_s, or 0."`
	TravelTimeIndex    *float64 `json:"travel_time_index,omitempty" doc:"The estimate over free_flow_s."`
	Reason             string   `json:"reason,omitempty" enum:"no_data,blocked,changing,mixed,few_readings" doc:"Why there is no estimate."`
	Segment            string   `json:"segment,omitempty" doc:"The first segment to which the reason applies, unless that is the whole route."`
	FreeFlowS          float64  `json:"free_flow_s" doc:"At the limits."`
	AssumedLimit       bool     `json:"assumed_limit,omitempty" doc:"As for a route."`
	LengthM            float64  `json:"length_m" doc:"The route's length."`
	LengthWithReadings float64  `json:"length_with_readings" doc:"As a share of the length."`
	Thin               bool     `json:"thin,omitempty" doc:"One vehicle can account for the readings of over half of the length."`
	Doubt              []string `json:"doubt,omitempty" doc:"The reasons for doubt of all the answers that it rests on."`
}

// Reliability says how a route's estimates for quarter hours vary. It has no proved bound. Single trips vary more than quarter hours do.
type Reliability struct {
	StartMS      int64   `json:"start_ms" doc:"The start of the window or period."`
	EndMS        int64   `json:"end_ms" doc:"Its end."`
	LengthM      float64 `json:"length_m" doc:"The route's length."`
	FreeFlowS    float64 `json:"free_flow_s" doc:"At the limits."`
	AssumedLimit bool    `json:"assumed_limit,omitempty" doc:"As for a route."`
	MapChanged   bool    `json:"map_changed,omitempty" doc:"The route or its limits changed within the period. length_m and free_flow_s are then the last, and each quarter hour is held against its own."`

	TravelTimes
	LOTTR   *float64            `json:"lottr,omitempty" doc:"The level of travel time reliability: the greatest of the periods'. Under 1.5 is reliable. Absent unless each period that was selected has one."`
	Periods []ReliabilityPeriod `json:"periods" nullable:"false" doc:"Those of 23 CFR 490.511 that have a selected quarter hour, by the local clock."`
}

// TravelTimes describes the estimates of some quarter hours. A figure is absent if too few have an estimate, or if it falls on one that was blocked.
type TravelTimes struct {
	QuarterHours int            `json:"quarter_hours" doc:"How many have an estimate."`
	Without      map[string]int `json:"without,omitempty" doc:"How many have none, by the reason, or by doubt if readings may be missing. Blocked and mixed ones, and those with few readings beside a jam, count as the slowest in percentiles, and the others are left out."`

	MeanS             *float64 `json:"mean_s,omitempty" doc:"Of those that have an estimate, and of the jammed ones by their measured speeds."`
	MeanAtLeast       bool     `json:"mean_at_least,omitempty" doc:"Some had a jam, which may be another road's, and no estimate. So the mean, the delay and the travel time index may be too low."`
	DelayS            *float64 `json:"delay_s,omitempty" doc:"The mean less free_flow_s, or 0."`
	P50S              *float64 `json:"p50_s,omitempty" doc:"The median of the quarter hours' estimates. It needs 20 of them."`
	P80S              *float64 `json:"p80_s,omitempty" doc:"The 80th percentile of the quarter hours' estimates. It needs 20 of them."`
	P95S              *float64 `json:"p95_s,omitempty" doc:"The 95th percentile of the quarter hours' estimates. It needs 20 of them."`
	TravelTimeIndex   *float64 `json:"travel_time_index,omitempty" doc:"The mean over free_flow_s."`
	PlanningTimeIndex *float64 `json:"planning_time_index,omitempty" doc:"p95_s over free_flow_s."`
}

// A ReliabilityPeriod is one of the four parts of the week that have a LOTTR.
type ReliabilityPeriod struct {
	Days  string `json:"days" enum:"mon-fri,sat-sun"`
	Hours string `json:"hours" enum:"6-10,10-16,16-20,6-20"`
	TravelTimes
	LOTTR *float64 `json:"lottr,omitempty" doc:"p80_s over p50_s, each to the nearest second."`
}
