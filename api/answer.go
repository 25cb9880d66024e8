package api

import (
	"encoding/json"
)

// The statuses of an answer.
const (
	OK         = "ok"         // Count is exact, and each value is within Error
	Empty      = "empty"      // no data is missing, and no readings were saved, or none has any weight; see Observed
	Withheld   = "withheld"   // no data is missing, but there are fewer readings than the query's MinCount
	Incomplete = "incomplete" // some data is out of reach
	Gap        = "gap"        // no answer can be given for the windows ending from FirstEndMS to EndMS
)

// SuspendedReason is the reason given for an incomplete step of history whose bins were given up while its query was suspended.
const SuspendedReason = "suspended"

// RelabelledReason is the reason in the last gap of a query that has stopped matching a stream's selector.
const RelabelledReason = "the labels of the query no longer match, and these answers were not made yet or are no longer kept"

// An Answer is about one window of one query, [StartMS, EndMS), or is a gap of one or more windows.
type Answer struct {
	Query   string  `json:"query" doc:"The query's id."`
	Status  string  `json:"status" enum:"ok,empty,withheld,incomplete,gap" doc:"See the manual's page on queries and answers. Only ok has values."`
	StartMS int64   `json:"start_ms" doc:"The window's start."`
	EndMS   int64   `json:"end_ms" doc:"The window's end, which is not part of it."`
	Area    Area    `json:"area" doc:"Identifies the query's area."`
	Epsilon float64 `json:"epsilon" doc:"The query's own."`

	Generation uint64 `json:"generation" doc:"Tells apart queries that have had the same id. One that was made later has a greater one. In a cluster that replaces another, it is greater than those that were given out before that cluster was founded."`

	Segment        string  `json:"segment,omitempty" doc:"For a query on a network: the id of the segment that this is about. A gap without one is of all segments."`
	NetworkVersion string  `json:"network_version,omitempty" doc:"With segment: the version of the map to which the readings were matched. A step of history that may have several has none."`
	RowsLeft       *int    `json:"rows_left,omitempty" doc:"With segment, in a stream: how many more segments' answers to this window follow. It is 0 in the last."`
	Unmatched      *uint64 `json:"unmatched,omitempty" doc:"With segment: how many of the window's readings, in the whole city, pass the query's filters and fit no segment. Absent if that is not known, or is below min_count."`
	CloseCalls     uint64  `json:"close_calls,omitempty" doc:"With segment, when ok or empty: how many of the readings fit another segment nearly as well. Absent if none."`

	Observed       float64 `json:"observed,omitempty" doc:"When ok, empty or withheld: at least this share of the area's cell-seconds had a writer, times the share of vehicles that were not shed. Where the refused readings outnumber those that were saved there, it is at most the share that was saved. It is 1 in normal running. It is lower for time before the cluster began, and stays low for an outage whose readings were all saved later. An outage also lowers it for the seconds before, whose late readings were then to come. It can be far below the truth, since it goes by whole cells and groups, and counts a reading each time that it is shed. The share that was shed is partly an estimate."`
	Refused        uint64  `json:"refused,omitempty" doc:"When ok, empty or withheld: how many readings of the query's cells and classes were turned away during the window, as late, early or expired. Absent if none. A reading counts each time that it is refused, in the second of the refusal and by the class that it states, whatever its tag."`
	SilentStations int     `json:"silent_stations,omitempty" doc:"When ok, empty or withheld: how many stations and sources that serve the area were out of touch during the window, or while its late readings were to come. Their senders may have reached nobody. Absent if none. A station serves the area if it is nearest to one of its cells, or has sent its groups readings in the last two minutes. Every source serves every area. Each counts until it is back, banned or forgotten."`

	RefusedShare   float64 `json:"refused_share,omitempty" doc:"When ok or empty: at most this share of the area's readings was refused. It is refused over refused plus count, since a refusal's place is known only by its cell. Absent if none."`
	SilentShare    float64 `json:"silent_share,omitempty" doc:"In history: the share of the selected bins in which a station or source was silent. In the archive: at most this share of the cell-seconds had one. Absent if none."`
	WithoutHeading int64   `json:"without_heading,omitempty" doc:"When ok, empty or withheld, for a query with a direction: the exact number of saved readings in its area and window that pass its other filters, and state no heading. Absent if none. It is -1 where the number is not known or not told: in history that was recorded without it, if it is below min_count, and in a withheld answer."`
	WithoutClass   int64   `json:"without_class,omitempty" doc:"Likewise, for a query whose classes leave out other: those of the class other, which is that of a reading that states none, unless their speed or a stated heading rules them out."`
	WithoutTag     int64   `json:"without_tag,omitempty" doc:"In place of without_class, for a query with tags: those that it leaves out only because they state no tag, or no class where it needs one."`

	Doubt []string `json:"doubt,omitempty" enum:"unobserved,refused,silent,without_heading,without_class,without_tag,mixed,limit_changed" doc:"When ok, empty or withheld: why these readings may not be those of the road. The reasons are unobserved, refused, silent, without_heading, without_class, without_tag, mixed and limit_changed. Without readings, one refusal or one reading that lacks a field is enough. The figures are true of the saved readings, but no verdict, rank or end of an alert rests on them. Absent if there is no doubt."`

	CutoffMS int64 `json:"cutoff_ms,omitempty" doc:"When ok, empty or withheld: it counts each saved reading of its area and window whose counted_from_ms is at most this, and no other. In a live answer it is the window's end plus the query's grace_ms. In history it is the seal of the last bin that ended 30 s ago, or of the step's end if that is later."`
	Final    bool  `json:"final,omitempty" doc:"When ok, empty or withheld: no late reading can add to it, since its cut-off is late_s past its seal."`

	Error  float64 `json:"error,omitempty" doc:"When ok: the rank error proved for every value, at most epsilon."`
	Count  uint64  `json:"count,omitempty" doc:"When ok or empty: the exact number of saved readings."`
	Values []Value `json:"values,omitempty" doc:"When ok: one for each of the query's quantiles."`

	Standing *float64 `json:"standing,omitempty" doc:"When ok or empty: the exact share of the readings whose speed is 0, whatever the query's weight. From 0.9 on the traffic is at a standstill. Absent if the query has min_speed_mps, which leaves those readings out, and for history that was recorded without it."`

	Thin bool `json:"thin,omitempty" doc:"When ok or empty: one vehicle can account for the readings, but for at most two. The figures are true of them, but show no standstill, and get no rank or verdict. Absent if not. It sets aside the most readings that one stop can send within 90 s. In history, that may be all that two neighbouring bins have."`

	Vehicles uint32    `json:"vehicles,omitempty" doc:"When ok or empty: an estimate of how many vehicles sent the readings. From about 40 on it is how many that report alike would tell as much. Absent where there are none, over 512 readings a second, or readings without ids or from before 0.10.0. Nine times in ten it is between half and twice the true number, and for up to 30 vehicles 0.6 to 1.5 times."`
	Sampling *Sampling `json:"sampling,omitempty" doc:"When ok: how far the figures of all traffic may be from these, which are of the vehicles that report. Absent without vehicles, or if nearly all the weight is one vehicle's."`

	Verdict *Verdict `json:"verdict,omitempty" doc:"Only in a list that was asked for with verdicts=true."`

	MeanMPS float64 `json:"mean_mps,omitempty" doc:"When ok: the mean speed under the query's weight, exact to the nearest 0.001."`
	Above   []Share `json:"above,omitempty" doc:"When ok: one for each of the query's thresholds."`

	Imported float64 `json:"imported,omitempty" doc:"In history: the share of the selected bins that were imported from a file."`

	Covered float64 `json:"covered,omitempty" doc:"When incomplete: the fraction of the area's cell-seconds whose data is available."`
	Missing []int   `json:"missing,omitempty" doc:"When incomplete: the ids of the stations whose data is out of reach."`

	FirstEndMS int64  `json:"first_end_ms,omitempty" doc:"When a gap: the end of its first window. start_ms and end_ms are those of its last."`
	Reason     string `json:"reason,omitempty" doc:"When a gap: why. When an incomplete step of history: suspended, if bins of it were given up while the query was."`
}

// Sampling has an interval for each of an answer's figures, which holds that of all traffic about nine times in ten,
// if the vehicles that report are a fair sample. Unlike the answer's bound, these are estimates.
type Sampling struct {
	MeanMPS   Interval   `json:"mean_mps" doc:"A low and a high end, which hold the mean of all traffic about nine times in ten."`
	ValuesMPS []Interval `json:"values_mps" nullable:"false" doc:"One for each of the answer's values."`
	Above     []Interval `json:"above,omitempty" doc:"One for each of its shares."`
}

// An Interval is a low and a high end.
type Interval [2]float64

// StandstillShare is the least Standing at which traffic is at a standstill.
const StandstillShare = 0.9

// Standstill reports whether the traffic stands: nearly all of the readings do, they are more than one vehicle's stop, and of one road.
func (a *Answer) Standstill() bool {
	return a.ReadingsStand() && !a.Thin && !a.IsMixed()
}

// ReadingsStand reports whether all or nearly all of the readings are of standing vehicles, however few. The values then say little:
// weighed by distance, those vehicles count for nothing, and the values are of the few that move.
func (a *Answer) ReadingsStand() bool {
	return a.Status == Empty && a.Count > 0 || a.Standing != nil && *a.Standing >= StandstillShare
}

// MarshalJSON writes the fields that the answer's status has, also where they are zero.
func (a Answer) MarshalJSON() ([]byte, error) {
	type plain Answer
	full := struct {
		plain
		Observed *float64 `json:"observed,omitempty"`
		Final    *bool    `json:"final,omitempty"`
		Error    *float64 `json:"error,omitempty"`
		Count    *uint64  `json:"count,omitempty"`
		MeanMPS  *float64 `json:"mean_mps,omitempty"`
		Covered  *float64 `json:"covered,omitempty"`
		Missing  []int    `json:"missing,omitzero"`
	}{plain: plain(a)}
	switch a.Status {
	case OK:
		full.Observed, full.Final = &a.Observed, &a.Final
		full.Error, full.Count, full.MeanMPS = &a.Error, &a.Count, &a.MeanMPS
	case Empty:
		full.Observed, full.Final = &a.Observed, &a.Final
		full.Count = &a.Count
	case Withheld:
		full.Observed, full.Final = &a.Observed, &a.Final
	case Incomplete:
		full.Covered, full.Missing = &a.Covered, append([]int{}, a.Missing...)
	}
	return json.Marshal(full)
}

// LatestAnswers is the newest answers of some queries.
type LatestAnswers struct {
	LeftOut *LeftOut `json:"left_out,omitempty" doc:"In a ranking."`
	Answers []Answer `json:"answers" nullable:"false"`
	Ranking []Rank   `json:"ranking,omitzero" doc:"With order=delay or share_of_limit: one for each answer."`
	Total   int      `json:"total" doc:"How many queries match, and in a ranking have a rank. That may be more than the limit."`
}

// Area identifies the area that an answer is about.
type Area struct {
	Digest string     `json:"digest" doc:"A hash of the area."`
	BBox   [4]float64 `json:"bbox" doc:"West, south, east, north."`
}

// A Value is one percentile. The exact one lies from LowMPS to HighMPS.
type Value struct {
	Quantile float64 `json:"quantile" doc:"One of the query's quantiles."`
	SpeedMPS float64 `json:"speed_mps" doc:"The percentile, within the answer's error."`
	LowMPS   float64 `json:"low_mps" doc:"The exact percentile is at least this."`
	HighMPS  float64 `json:"high_mps" doc:"The exact percentile is at most this."`
}

// A Share is the part of the readings' weight, from 0 to 1, that is strictly above a speed. The exact one lies from Low to High.
type Share struct {
	SpeedMPS float64 `json:"speed_mps" doc:"One of the query's thresholds, rounded to 0.01."`
	Share    float64 `json:"share" doc:"The share of the weight that is strictly faster, from 0 to 1."`
	Low      float64 `json:"low" doc:"The exact share is at least this."`
	High     float64 `json:"high" doc:"The exact share is at most this, which is within twice epsilon of low."`
}
