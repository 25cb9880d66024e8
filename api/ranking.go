package api

import "iter"

// The orders of a ranking.
const (
	ByDelay        = "delay"
	ByShareOfLimit = "share_of_limit"
)

// JamShare is the share of its limit below which a road's mean speed by time is a jam.
const JamShare = 0.4

// The values of Verdict.Traffic. Only the first two are claims about the road.
const (
	TrafficStandstill = "standstill"
	TrafficMoving     = "moving"
	TrafficNone       = "no_traffic" // there are no readings, and nothing explains that
	TrafficThin       = "thin"       // one vehicle can account for the figures
	TrafficMixed      = "mixed"
	TrafficUnobserved = "unobserved" // the answer is in doubt
	TrafficStale      = "stale"
	TrafficNoData     = "no_data"
)

// A Verdict is what an answer shows of its road, or why it shows nothing.
type Verdict struct {
	Traffic string `json:"traffic" enum:"standstill,moving,no_traffic,thin,mixed,unobserved,stale,no_data" doc:"It is moving also in a jam that crawls. It is thin if one vehicle's stop can explain the answer, and unobserved if the answer is in doubt. It is no_traffic only if a final answer has no readings and no doubt. It is stale if the next answer is over 10 s overdue, and no_data for any other answer without a figure."`
	Jam     bool   `json:"jam" doc:"The readings show a standstill, or a mean speed under 40% of the limit, which is at most 50% without one stop. If traffic is unobserved, other readings may be missing."`

	ShareOfLimit    *float64 `json:"share_of_limit,omitempty" doc:"As in a ranking. Absent if the answer has no rank."`
	Delay           *float64 `json:"delay,omitempty" doc:"As in a ranking."`
	AssumedLimitMPS float64  `json:"assumed_limit_mps,omitempty" doc:"As in a ranking."`
	MeanByTimeMPS   *float64 `json:"mean_by_time_mps,omitempty" doc:"The mean of the readings, each counted once, whatever the query's weight. Only if traffic is moving or standstill, or it is a jam."`
}

// A Rank is one query's place among the worst jams.
type Rank struct {
	Query           string  `json:"query" doc:"The query's id."`
	Segment         string  `json:"segment,omitempty" doc:"For a query on a network."`
	Name            string  `json:"name" doc:"The segment's or the query's name, or else its id."`
	LimitMPS        float64 `json:"limit_mps,omitempty" doc:"The posted limit, if the place has one."`
	AssumedLimitMPS float64 `json:"assumed_limit_mps,omitempty" doc:"For a jam on a street without a limit: the lowest that its kind of road usually has, which the other figures go by. That is 80 km/h for a motorway, 50 for a trunk road, 20 for a minor one, and otherwise 30."`
	Delay           float64 `json:"delay" doc:"Readings a second, times the share of their time that they lose against the limit, with one stop left out. If every vehicle reports each second, it is the vehicle-hours lost in an hour."`
	ShareOfLimit    float64 `json:"share_of_limit" doc:"The mean speed, with standing vehicles counted, over the limit. It is 0 in a standstill."`
	Jam             bool    `json:"jam" doc:"It is a standstill, or share_of_limit is under 0.4, and at most 0.5 without one stop."`
	Standstill      bool    `json:"standstill" doc:"Nine readings in ten stand still."`
	Doubtful        bool    `json:"doubtful,omitempty" doc:"The saved readings show a jam, but others may be missing. The answer's doubt says why."`
}

// LeftOut counts the queries that match and have no rank, by the reason.
type LeftOut struct {
	Thin       int `json:"thin" doc:"One vehicle can account for the figures."`
	Doubtful   int `json:"doubtful" doc:"Readings may be missing, and those that were saved show no jam."`
	Mixed      int `json:"mixed" doc:"Another road's readings are among the road's own."`
	NoLimit    int `json:"no_limit" doc:"The traffic moves, and the query has no limit."`
	NoReadings int `json:"no_readings" doc:"No vehicle reported."`
	NoData     int `json:"no_data" doc:"The answer is incomplete, withheld, a gap, overdue or not there yet."`
}

// Reasons yields each reason that applies, in words that follow its count.
func (l *LeftOut) Reasons() iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		for _, reason := range []struct {
			words string
			count int
		}{
			{"with too few readings", l.Thin}, {"whose readings may be missing", l.Doubtful}, {"mixed with another road", l.Mixed},
			{"without a limit", l.NoLimit}, {"with no readings", l.NoReadings}, {"without an answer", l.NoData},
		} {
			if reason.count > 0 && !yield(reason.words, reason.count) {
				return
			}
		}
	}
}
