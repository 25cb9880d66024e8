package api

// Why a TravelTime has no estimate.
const (
	TravelNoData      = "no_data"      // a segment's answer is missing, incomplete or stale
	TravelBlocked     = "blocked"      // a segment's vehicles stand, or none gets past a jam
	TravelFewReadings = "few_readings" // under half of the length has readings
)

// A TravelTime is an estimate for a route of segments. It has no proved bound.
type TravelTime struct {
	StartMS            int64    `json:"start_ms"`
	EndMS              int64    `json:"end_ms"`
	EstimateS          *float64 `json:"estimate_s,omitempty" doc:"The sum of each segment's length over its mean speed by time. One without readings of its own takes its limit."`
	Reason             string   `json:"reason,omitempty" enum:"no_data,blocked,few_readings" doc:"Why there is no estimate."`
	Segment            string   `json:"segment,omitempty" doc:"With no_data or blocked: the first segment that is so."`
	FreeFlowS          float64  `json:"free_flow_s" doc:"At the limits."`
	AssumedLimit       bool     `json:"assumed_limit,omitempty" doc:"Some segment has no posted limit, and takes the lowest that its kind of road usually has."`
	LengthM            float64  `json:"length_m"`
	LengthWithReadings float64  `json:"length_with_readings" doc:"As a share of the length."`
	Thin               bool     `json:"thin,omitempty" doc:"One vehicle can account for the readings of over half of the length."`
	Doubt              []string `json:"doubt,omitempty" doc:"The reasons for doubt of all the answers that it rests on."`
}
