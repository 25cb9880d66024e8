package api

// A Bottleneck is a queue of neighbouring slow segments, taken as one event. Its figures are estimates. Over a period,
// one Bottleneck stands for all events with the same head segment, and shows the worst of their queues.
type Bottleneck struct {
	Head     string         `json:"head" doc:"The id of the segment at the front of the queue."`
	Name     string         `json:"name" doc:"That segment's."`
	Segments []string       `json:"segments" nullable:"false" doc:"Those of the queue, from its front. A queue continues across holes of up to 200 m. A mixed segment is never slow."`
	Lines    [][][2]float64 `json:"lines" nullable:"false" doc:"Their lines, as the coordinates of a MultiLineString."`
	LengthM  float64        `json:"length_m" doc:"Of the queue's longest branch, in whole segments."`
	SpeedMPS float64        `json:"speed_mps" doc:"Over its segments. It is 0 if it is blocked."`
	DelayS   *float64       `json:"delay_s,omitempty" doc:"What it costs a vehicle against the limits. Absent if it is blocked."`
	Blocked  bool           `json:"blocked,omitempty" doc:"Some segment takes over five minutes."`
	Delay    float64        `json:"delay" doc:"Readings a second, times the share of their time that they lose, without each segment's slowest vehicle. The newest bottlenecks are ranked by it."`
	Doubt    []string       `json:"doubt,omitempty" doc:"The reasons for doubt of its segments' answers."`

	StartMS   int64 `json:"start_ms" doc:"When its segments began to be slow. In a period: when the event with the worst queue began."`
	DurationS int64 `json:"duration_s" doc:"Since then. In a period: of all its events."`
	AtLeast   bool  `json:"at_least,omitempty" doc:"It may have begun earlier. The gateway looks back six hours, as far as it has answers and history."`

	Events    int     `json:"events,omitempty" doc:"In a period: how many there were."`
	Thin      bool    `json:"thin,omitempty" doc:"In a period: few vehicles reported from it, so it was judged by quarter hours. Its times are rough, and parts may be missing."`
	LostHours float64 `json:"lost_hours,omitempty" doc:"In a period, which is ranked by it: delay times hours. If every vehicle reports each second, it is the vehicle-hours lost."`
}

// Bottlenecks are the worst of a window or a period, in order.
type Bottlenecks struct {
	Bottlenecks []Bottleneck `json:"bottlenecks" nullable:"false" doc:"The worst first."`
	Total       int          `json:"total" doc:"How many there are, which may be more than the limit."`
	StartMS     int64        `json:"start_ms" doc:"The start of the window or period."`
	EndMS       int64        `json:"end_ms" doc:"Its end."`
	Covered     float64      `json:"covered" doc:"The share of the chosen segments that do not lack data, or of their bins that history has. The others may hide bottlenecks."`
	Unjudged    int          `json:"unjudged,omitempty" doc:"In a period: the quarter hours of further queues, from which too few vehicles reported to tell whether they were bottlenecks."`
}
