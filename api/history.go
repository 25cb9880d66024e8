package api

// A HistoryRequest asks for the history of some queries from FromMS up to ToMS.
// The times and the step are multiples of the city's HistoryBinS, and the step divides the span.
type HistoryRequest struct {
	Queries    []string `json:"queries,omitempty" maxItems:"250000" doc:"None means all that keep history."`
	Selector   string   `json:"selector,omitempty" maxLength:"1000" doc:"In place of queries: those whose labels match now. With queries on a network, it chooses among their segments."`
	Segments   []string `json:"segments,omitempty" maxItems:"250000" doc:"Of the queries on a network, only these segments, in this order. If no queries are named, the others are left out."`
	Generation uint64   `json:"generation,omitempty" doc:"With one query: which of those that have had its id. By default the one that exists now."`

	FromMS  int64  `json:"from_ms" minimum:"0" maximum:"7258118400000" doc:"The period's start, a multiple of the city's history_bin_s."`
	ToMS    int64  `json:"to_ms" minimum:"0" maximum:"7258118400000" doc:"The period's end, which is not part of it."`
	StepS   int64  `json:"step_s,omitempty" minimum:"1" maximum:"7258118400" doc:"By default there is one answer for the whole span."`
	GroupBy string `json:"group_by,omitempty" enum:"hour,weekday_hour" doc:"In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00, in the zone tz."`

	Days    string `json:"days,omitempty" maxLength:"100" doc:"Only the bins that start on these days, such as mon,tue or mon-fri."`
	Hours   string `json:"hours,omitempty" maxLength:"100" doc:"Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."`
	TZ      string `json:"tz,omitempty" maxLength:"100" doc:"The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none."`
	Partial bool   `json:"partial,omitempty" doc:"Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete."`

	Quantiles     []float64 `json:"quantiles,omitempty" maxItems:"128" doc:"By default each query's own."`
	ThresholdsMPS []float64 `json:"thresholds_mps,omitempty" maxItems:"128" doc:"By default each query's own."`
}

// The values of HistoryRequest.GroupBy.
const (
	ByHour        = "hour"
	ByWeekdayHour = "weekday_hour"
)

// History is an answer for each step of each query or segment that was asked for: first all the steps of the first query, and so on.
type History struct {
	LeftOut *LeftOut `json:"left_out,omitempty" doc:"In a ranking."`
	Answers []Answer `json:"answers" doc:"One for each step of each query or segment. A step with no selected bin is empty, with an observed of 0."`
	Ranking []Rank   `json:"ranking,omitzero" doc:"With an order: one for each answer."`
	Total   int      `json:"total,omitempty" doc:"With an order: how many of the queries have a rank. That may be more than the limit."`
}

// An Import is bins that were made from old readings. Each replaces an earlier import of the same bin, but never one that the cluster recorded.
type Import struct {
	Queries      []ImportedQuery `json:"queries" nullable:"false"`
	KeepReadings bool            `json:"keep_readings,omitempty" doc:"Bins without readings replace nothing. They only stand where no other bin does."`
}

// An ImportedQuery is some bins of one query.
type ImportedQuery struct {
	Query           string        `json:"query"`
	FirstGeneration uint64        `json:"first_generation,omitempty" doc:"Of the query for which the bins were made. If another has the id now, the reply is 409."`
	Bins            []ImportedBin `json:"bins" nullable:"false"`
}

// An ImportedBin counts the readings that a query's area and filters keep, by speed. Without any, it says that the road was empty.
type ImportedBin struct {
	StartMS    int64    `json:"start_ms"`
	SpeedsCMPS []uint16 `json:"speeds_cmps,omitempty" doc:"In 0.01 m/s, ascending."`
	Counts     []uint32 `json:"counts,omitempty" doc:"How many readings had each speed."`
	Observed   *float64 `json:"observed,omitempty" minimum:"0" maximum:"1" doc:"The share of the bin's readings that the counts are made from, if some could not be read. By default 1."`
}

// An ImportResult says which bins of an import were not taken.
type ImportResult struct {
	Recorded map[string][]int64 `json:"recorded" doc:"By query, the start_ms of the bins that the cluster has recorded itself, or can still record, in the order of the request."`
}

// A DeletedQuery is one whose history is still kept. Its area has no coordinates in a list.
type DeletedQuery struct {
	Registered
	DeletedMS int64 `json:"deleted_ms"`
}

// DeletedQueries lists deleted queries, the newest generation first.
type DeletedQueries struct {
	Queries []DeletedQuery `json:"queries"`
	More    bool           `json:"more,omitempty" doc:"There are older ones; ask for those before the last generation here."`
}

// A Continuation has a cluster continue another's history, which must be in the same store. It can be repeated.
type Continuation struct {
	Cluster   string           `json:"cluster" pattern:"^[A-Za-z0-9][A-Za-z0-9_-]*$" maxLength:"100" doc:"The id of the other cluster, which names its folder. It may be this one's, for a query that was deleted or has got another id."`
	MovedMS   int64            `json:"moved_ms,omitempty" minimum:"0" maximum:"7258118400000" doc:"Since when the senders have sent everything to this cluster. By default that is the time of the first request. This cluster's time up to then is incomplete."`
	WrittenMS int64            `json:"written_ms,omitempty" minimum:"0" maximum:"7258118400000" doc:"Without moved_ms, the request is refused if the other cluster's bins end before this time."`
	Waits     bool             `json:"waits,omitempty" doc:"The other cluster's status had history_waits. Without moved_ms, the request is then refused."`
	Masks     []Mask           `json:"masks,omitempty" maxItems:"100000" doc:"The other cluster's. These, and those that it has stored, are set in this one for the time before it began."`
	Queries   []ContinuedQuery `json:"queries,omitempty" maxItems:"10000"`
	AsOfMS    int64            `json:"as_of_ms,omitempty" minimum:"0" maximum:"7258118400000" doc:"A query without a generation gets the bins of the one that had its id at this time."`
	Replace   bool             `json:"replace,omitempty" doc:"Also change a query whose own bins are older than the retention. Those are kept like a deleted query's."`
}

// A ContinuedQuery takes over the bins of an earlier query. The caller must make sure that both have the same area, filters, weight and epsilon.
type ContinuedQuery struct {
	Query      string `json:"query"`
	Generation uint64 `json:"generation,omitempty" doc:"The other query's first_generation."`
}

// Continued is what a Continuation has done.
type Continued struct {
	Folders []EarlierFolder `json:"folders,omitempty" doc:"Those that the cluster now reads beside its own, oldest first."`
	Move    *Span           `json:"move,omitempty" doc:"The cluster's own time that is incomplete."`
	Queries int             `json:"queries" doc:"How many of the request's now have that history."`
	Refused []Refusal       `json:"refused,omitempty"`
	Notes   []string        `json:"notes,omitempty"`
}

// An EarlierFolder is an earlier cluster's folder in the history store.
type EarlierFolder struct {
	Cluster   string `json:"cluster"`
	UntilMS   int64  `json:"until_ms" doc:"What it has of later times does not count."`
	OtherCity bool   `json:"other_city,omitempty" doc:"Its archive has other cells or stations, and is neither read nor expired."`
}

// A Span is the time from FromMS up to ToMS.
type Span struct {
	FromMS int64 `json:"from_ms" minimum:"0" maximum:"253402300800000"`
	ToMS   int64 `json:"to_ms" minimum:"0" maximum:"253402300800000"`
}

// A Mask is a time in which a group's readings are not counted.
type Mask struct {
	Group int `json:"group" minimum:"0" maximum:"2147483647"`
	Span
}

// Covers reports whether a mask hides all that another does.
func (m Mask) Covers(other Mask) bool {
	return m.Group == other.Group && m.FromMS <= other.FromMS && other.ToMS <= m.ToMS
}
