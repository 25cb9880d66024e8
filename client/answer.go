package client

// The statuses of an answer.
const (
	OK         = "ok"         // Count is exact, and each value is within Error
	Empty      = "empty"      // everything is accounted for, and there are no readings
	Withheld   = "withheld"   // everything is accounted for, but there are fewer readings than the query's MinCount
	Incomplete = "incomplete" // some data is out of reach
	Gap        = "gap"        // no answer can be given for the windows ending from FirstEndMS to EndMS
)

// An Answer is about one window of one query, [StartMS, EndMS), or is a gap of one or more windows.
type Answer struct {
	Query   string  `json:"query"`
	Status  string  `json:"status"`
	StartMS int64   `json:"start_ms"`
	EndMS   int64   `json:"end_ms"`
	Area    Area    `json:"area"`
	Epsilon float64 `json:"epsilon"`

	// When OK.
	Error  float64 `json:"error"` // the rank error proved for every value, at most Epsilon
	Count  uint64  `json:"count"`
	Values []Value `json:"values"`

	// When Incomplete.
	Covered float64 `json:"covered"` // the share of the area's cell-seconds that is accounted for
	Missing []int   `json:"missing"` // stations' ids

	// When Gap.
	FirstEndMS int64  `json:"first_end_ms"`
	Reason     string `json:"reason"`
}

// Area identifies the area that an answer is about.
type Area struct {
	Digest string     `json:"digest"`
	BBox   [4]float64 `json:"bbox"` // west, south, east, north
}

// A Value is one percentile. The exact one lies from LowMPS to HighMPS.
type Value struct {
	Quantile float64 `json:"quantile"`
	SpeedMPS float64 `json:"speed_mps"`
	LowMPS   float64 `json:"low_mps"`
	HighMPS  float64 `json:"high_mps"`
}
