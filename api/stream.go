package api

// StartHeader, on a stream of answers, is the Last-Event-ID with which to resume before any event has come.
const StartHeader = "Gridline-Start"

// IsolatedComment is a line in a stream of answers. It says that the gateway is out of
// touch with the mergers, and will give gaps for windows that another may have;
// or that it holds a query back, because it is behind and reaches no leading coordinator.
const IsolatedComment = ": isolated"

// PauseComment begins a line in a stream of answers. The rest is the milliseconds for which the gateway will write no keep-alives.
const PauseComment = ": pause "

// ArrowFormat asks for a stream of answers in columns, whose media type is ArrowStream.
const ArrowFormat, ArrowStream = "arrow", "application/vnd.apache.arrow.stream"

// A WatchRequest is the body of POST /v1/answers, which has room for many queries and a time for each.
type WatchRequest struct {
	Queries        []string          `json:"queries,omitempty" maxItems:"1000000" doc:"None means all of them, later ones too."`
	Selector       string            `json:"selector,omitempty" maxLength:"1000" doc:"In place of queries: each query for as long as its labels match, later ones too. With queries on a network, it chooses among their segments."`
	Segments       []string          `json:"segments,omitempty" maxItems:"100000" doc:"Of queries on a network, only the segments with these ids. If no queries are named, this, bbox and search leave out those that are on none."`
	BBox           []float64         `json:"bbox,omitempty" minItems:"4" maxItems:"4" doc:"Likewise, only the segments whose own box touches this one: west, south, east, north."`
	Search         string            `json:"search,omitempty" maxLength:"200" doc:"Likewise, only the segments whose name or id contains each of these words."`
	AfterMS        *int64            `json:"after_ms,omitempty" doc:"Start with the windows that end after this time."`
	LastEventID    string            `json:"last_event_id,omitempty" pattern:"^[0-9]{1,18}(-[0-9]{1,19}){0,9}$" doc:"The id of the last event received, as in the header Last-Event-ID."`
	AfterMSOf      map[string]int64  `json:"after_ms_of,omitempty" doc:"The end of the last window received of each query, so that none is repeated."`
	GenerationOf   map[string]uint64 `json:"generation_of,omitempty" doc:"The generation of each of those windows. A query that has since been made again then starts with its first window."`
	KeepAliveMS    int               `json:"keep_alive_ms,omitempty" minimum:"20" maximum:"60000" doc:"Write a comment after so much silence. By default 5000."`
	Pauses         bool              `json:"pauses,omitempty" doc:"In a stream of events, write no keep-alives while no window is due, and announce each such pause."`
	UnlessIsolated bool              `json:"unless_isolated,omitempty" doc:"Refuse with 503 if this gateway is out of touch with the mergers."`
	Format         string            `json:"format,omitempty" enum:"events,arrow" doc:"Server-sent events, which is the default, or an Apache Arrow stream."`
}
