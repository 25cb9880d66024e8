package alert

import (
	"cmp"
	"strings"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/labels"
)

// A Subject is the query or the segment that an alert is about.
type Subject struct {
	Query   string     `json:"query"`
	Segment string     `json:"segment,omitempty"`
	Name    string     `json:"name,omitempty"`
	Labels  labels.Set `json:"labels,omitzero"`
	// Unlabelled says that Alertmanager knows the alert without the label of its episode.
	Unlabelled bool `json:"unlabelled,omitempty"`
}

// SubjectOf describes a place.
func SubjectOf(p gateway.Place) Subject {
	return Subject{Query: p.Query.ID, Segment: p.SegmentID(), Name: p.Name(), Labels: p.Labels()}
}

// Key tells the subjects of one rule apart. A query's key is its id.
func (s *Subject) Key() string {
	if s.Segment == "" {
		return s.Query
	}
	return string(AppendKey(nil, s.Query, s.Segment))
}

// AppendKey adds a segment's Key. No id has a control character.
func AppendKey(b []byte, query, segment string) []byte {
	return append(append(append(b, query...), 0), segment...)
}

// SubjectOfKey is the inverse of Key.
func SubjectOfKey(key string) (s Subject) {
	s.Query, s.Segment, _ = strings.Cut(key, "\x00")
	return s
}

// An Event is the raising or the resolving of an alert. It becomes a Notification only when it is posted.
type Event struct {
	Subject
	Alert   string `json:"alert"`
	SinceMS int64  `json:"since_ms"`
	EndMS   int64  `json:"end_ms,omitempty"` // when it was resolved, or 0
	Reason  Reason `json:"reason,omitempty"`
	State   State  `json:"state"`             // in which it fired
	Queries int    `json:"queries,omitempty"` // how many lack data, of which the Subject was the first

	OverLimit bool `json:"over_limit,omitempty"` // they lack it because the rule has come to match too many places
}

// Raising returns the event for one of a state's alerts.
func (s *State) Raising(alert string, subject Subject) Event {
	e := Event{Subject: subject, Alert: alert, SinceMS: s.Speed.SinceMS, State: *s}
	if s.Queue != nil { // An outbox may hold many events, and a notification names only the head.
		e.State.Queue = new(*s.Queue)
		e.State.Queue.Segments = nil
	}
	if alert == NoDataAlert {
		e.SinceMS = s.Data.SinceMS
	}
	return e
}

// ResolvedBy returns the event for the alert's end, in the step that has led to a state.
func (e Event) ResolvedBy(s *State) Event {
	e.EndMS, e.Reason = max(s.EndMS, e.SinceMS), s.reason
	return e
}

// TimeMS is when the event happened.
func (e *Event) TimeMS() int64 { return cmp.Or(e.EndMS, e.State.EndMS) }

// A Reason is why an alert was resolved. Its number is saved.
type Reason uint8

const (
	byTraffic Reason = iota
	noReadings
	notWatched
	queryReplaced
	notAnswered
	limitChanged
	roadMixed
	// Superseded ends an alert whose cause, if it lasts, is reported by another alert.
	Superseded
	joined
	usualChanged
)

var reasons = map[Reason]string{
	noReadings:    "no vehicles report from there, or too few: the road is empty, or its feed is down",
	notWatched:    "the rule no longer watches this query",
	queryReplaced: "the query was deleted, and another has taken its id",
	notAnswered:   "the query was changed, and no longer has the percentile or threshold that the rule is on",
	limitChanged:  "the query's limit was changed or removed",
	roadMixed:     "the query was changed, and can no longer be told apart from another road",
	usualChanged:  "the usual speed for the new hour is lower, and traffic is not slow against that",
	joined:        "its queue has joined that of an earlier bottleneck, whose alert goes on",
	Superseded:    "if the cause lasts, it has an alert with another id",
}
