package gateway

import (
	"bytes"
	"encoding/json"
	"strconv"
	"sync/atomic"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// A Query is a query with the parts of its answers' JSON that never change. It is immutable.
type Query struct {
	view.Query
	Digest string
	BBox   [4]float64
	Mixed  bool // its request has mixed_with
	Labels labels.Set

	LimitMPS float64 // 0 if it has none

	roadLabels   []labels.Set   // on a network: those of its segments, by their kind
	clusterFirst reading.Second // the cluster has no earlier readings
	hasSources   *atomic.Bool   // whether the cluster has any; may be nil
	graceMS      int64          // from a window's end to its cut-off
	text         []byte         // length-prefixed JSON fragments: up to the status; the area, generation and epsilon; the start of each value
}

func newQuery(of view.Query, times schedule.Schedule) Query {
	q := Query{Query: of, Digest: area.Digest(of.Area), BBox: area.Bounds(of.Area).Degrees()}
	d := of.Description()
	q.LimitMPS, q.Mixed = d.LimitMPS, d.MixedWith != ""
	q.SetLabels(d.Labels)
	q.graceMS = times.GraceMS(of.Delay)
	q.prepareText()
	return q
}

// SetLabels gives a query that is being made its labels, and its segments theirs.
func (q *Query) SetLabels(own map[string]string) {
	q.Labels = labels.SetOf(own)
	if q.Network != "" {
		q.roadLabels = roadLabelsOf(own)
	}
}

// as returns the query as it was in an earlier generation, as far as a gap shows that.
func (q Query) as(g *view.Generation) *Query {
	q.Key, q.Window, q.Refresh, q.FirstEnd, q.Quantiles = g.Key, g.Window, g.Refresh, g.FirstEnd, nil
	q.prepareText()
	return &q
}

// Asking returns the query as it would be with other quantiles and thresholds. An empty list leaves its own.
func (q Query) Asking(quantiles []float64, thresholds []reading.Speed) Query {
	if len(quantiles) > 0 {
		q.Quantiles = quantiles
	}
	if len(thresholds) > 0 {
		q.Thresholds = thresholds
	}
	q.prepareText()
	return q
}

func (q *Query) prepareText() {
	var scratch, whole [256]byte
	id, _ := json.Marshal(q.ID)
	box, _ := json.Marshal(q.BBox)
	text := addFragment(whole[:0], append(append(append(scratch[:0], `{"query":`...), id...), `,"status":"`...))
	b := strconv.AppendQuote(append(scratch[:0], `,"area":{"digest":`...), q.Digest)
	b = append(append(b, `,"bbox":`...), box...)
	b = strconv.AppendUint(append(b, `},"generation":`...), q.Key, 10)
	text = addFragment(text, appendFloat(append(b, `,"epsilon":`...), q.Epsilon))
	for _, quantile := range q.Quantiles {
		text = addFragment(text, append(appendFloat(append(scratch[:0], `{"quantile":`...), quantile), `,"speed_mps":`...))
	}
	q.text = bytes.Clone(text)
}

func addFragment(fragments, fragment []byte) []byte {
	return append(le.AppendUint16(fragments, uint16(len(fragment))), fragment...)
}

// nextFragment appends the first of the fragments to b, and returns the rest.
func nextFragment(b, fragments []byte) (longer, rest []byte) {
	end := 2 + int(le.Uint16(fragments))
	return append(b, fragments[2:end]...), fragments[end:]
}

// A Reason is why there is a gap.
type Reason string

const (
	Unanswered Reason = "no merger answered in time"
	Expired    Reason = "these answers are no longer kept"
	Changed    Reason = "the query was changed, and these answers were not made yet or are no longer kept"
	Deleted    Reason = "the query was deleted, and these answers were not made yet or are no longer kept"
	Relabelled Reason = api.RelabelledReason
	NotYetMade Reason = "the query was made after these windows; an earlier one with its id may have had them"
	NotOnMap   Reason = "the network's map for these windows has no such segment; a street that is changed gets a new id"
	NoCPU      Reason = "the mergers are short of CPU for this query; a larger epsilon or a simpler area needs less"
	NoMemory   Reason = "the mergers are short of memory for this query; a shorter window or a larger epsilon needs less"
)

// An Event is what a subscriber reads: an answer or, if Gap is set, a gap over the windows from GapFrom to Answer.End.
type Event struct {
	Query   *Query
	Answer  answer.Answer
	Gap     Reason
	GapFrom reading.Second
	Step    *Step // nil unless the answer is about a step of a period, and not a window

	Table *Table // of a query on a network: the event stands for one of each segment (rows.go)
	Row   Row
}

// Prefetch loads what it takes to write events, which is quicker for many at once than for each in its turn.
func Prefetch(events []Event) {
	for i := range events {
		q := events[i].Query
		prefetch.At(&q.ID)
		prefetch.At(&q.Digest)
	}
	for i := range events {
		q := events[i].Query
		prefetch.Line(unsafe.StringData(q.ID))
		prefetch.Line(unsafe.SliceData(q.Quantiles))
		prefetch.Line(unsafe.SliceData(q.text))
	}
}

// A Step holds the further fields of an answer from history, which is about one step of a period and not about a window.
type Step struct {
	Start           reading.Second
	Seconds         int // that the request's days and hours choose of it, or 0 for all
	CutoffMS        int64
	Imported        float64
	MostInStop      int // as in history.Answer, or 0 if it is not known
	StandingUnknown bool
	Suspended       bool
	Version         string // of a segment's network, if all of the step's bins have the same
	LimitChanged    bool   // the segment had several limits in the step, which is judged by the last
	UnjudgedUnknown bool

	LoweredForUnjudged float64 // as in history.Answer
}

var statusNames = [...]string{answer.OK: "ok", answer.Empty: "empty", answer.Withheld: "withheld", answer.Incomplete: "incomplete"}

// Status is the event's status in the public API.
func (e *Event) Status() string {
	if e.Gap != "" {
		return "gap"
	}
	return statusNames[e.Answer.Status]
}

// Start is the start of the event's window, or of the last window of a gap.
func (e *Event) Start() reading.Second {
	if e.Step != nil {
		return e.Step.Start
	}
	return e.Answer.End - reading.Second(e.Query.Window)
}

// Seconds is for how long the event's readings were taken. Every rate is over this time.
func (e *Event) Seconds() int {
	if e.Step != nil && e.Step.Seconds > 0 {
		return e.Step.Seconds
	}
	return int(e.Answer.End - e.Start())
}

// CutoffMS is the time by which the readings of the event's window were due.
func (e *Event) CutoffMS() int64 {
	if e.Step != nil {
		return e.Step.CutoffMS
	}
	return e.Answer.End.Millis() + e.Query.graceMS
}

// Standing returns the share of an answer's readings that stand still. A query with a least speed cannot know it.
func (e *Event) Standing() (share float64, known bool) {
	a := &e.Answer
	known = e.Gap == "" && (a.Status == answer.OK || a.Status == answer.Empty) && e.Query.MinSpeed == 0 && (e.Step == nil || !e.Step.StandingUnknown)
	return float64(a.Standing) / float64(max(a.Count, 1)), known
}

// Evidence returns what is left of an answer without one vehicle's stop.
func (e *Event) Evidence() answer.Evidence {
	seconds := e.Seconds()
	if e.Step != nil && e.Step.MostInStop > 0 {
		return e.Answer.EvidenceWithin(seconds, e.Step.MostInStop)
	}
	return e.Answer.Evidence(seconds)
}

// AppendJSON adds the event in the form of the public API. Every query's answer is written within
// the same few milliseconds of each second, and the last waits for all the others, so it is done by hand.
// The Go client reads ok and empty answers many times faster in just this layout, so change client/parse.go with it.
func (e *Event) AppendJSON(b []byte) []byte {
	a := &e.Answer
	b, fragments := nextFragment(b, e.Query.text)
	b = append(b, e.Status()...)
	b = strconv.AppendInt(append(b, `","start_ms":`...), e.Start().Millis(), 10)
	b = strconv.AppendInt(append(b, `,"end_ms":`...), a.End.Millis(), 10)
	if e.Row.Map == nil {
		b, fragments = nextFragment(b, fragments)
	} else {
		_, fragments = nextFragment(b, fragments)
		b = e.appendSegment(b)
	}
	if e.Gap == "" && a.Status != answer.Incomplete {
		b = e.appendLacks(b)
		if share, known := e.Standing(); known {
			b = appendFloat(append(b, `,"standing":`...), share)
		}
		if e.Evidence().Thin {
			b = append(b, `,"thin":true`...)
		}
		b = strconv.AppendInt(append(b, `,"cutoff_ms":`...), e.CutoffMS(), 10)
		b = strconv.AppendBool(append(b, `,"final":`...), !a.MayGrow)
		if e.Step != nil && e.Step.Imported > 0 {
			b = appendFloat(append(b, `,"imported":`...), e.Step.Imported)
		}
	}
	switch {
	case e.Gap != "":
		b = strconv.AppendInt(append(b, `,"first_end_ms":`...), e.GapFrom.Millis(), 10)
		b = append(append(append(b, `,"reason":"`...), e.Gap...), '"')
	case a.Status == answer.OK:
		b = appendFloat(append(b, `,"error":`...), a.Error)
		b = strconv.AppendUint(append(b, `,"count":`...), a.Count, 10)
		b = e.appendValues(append(b, `,"values":[`...), fragments)
		b = appendSpeed(append(b, `,"mean_mps":`...), reading.Speed(a.Mean/10))
		b = e.appendSampling(e.appendShares(append(b, byte('0'+a.Mean%10))))
	case a.Status == answer.Empty:
		b = e.appendSampling(strconv.AppendUint(append(b, `,"count":`...), a.Count, 10))
	case a.Status == answer.Incomplete:
		if e.Step != nil && e.Step.Suspended {
			b = append(b, `,"reason":"`+api.SuspendedReason+`"`...)
		}
		b = append(appendFloat(append(b, `,"covered":`...), a.Covered), `,"missing":[`...)
		for i, id := range a.Missing {
			b = strconv.AppendInt(appendComma(b, i), int64(id), 10)
		}
		b = append(b, ']')
	}
	return append(b, '}')
}

// appendSegment adds the fields that say which segment a row is of, in the place of its query's area, generation and epsilon.
func (e *Event) appendSegment(b []byte) []byte {
	row := &e.Row
	box := e.segmentBounds()
	b = append(append(append(b, `,"area":{"digest":"`...), row.Map.Version()[:digestLength]...), `","bbox":[`...)
	for i, units := range [...]int32{box.Min.X, box.Min.Y, box.Max.X, box.Max.Y} {
		b = appendDegrees(appendComma(b, i), units)
	}
	b = strconv.AppendUint(append(b, `]},"generation":`...), e.Query.Key, 10)
	b = appendFloat(append(b, `,"epsilon":`...), e.Query.Epsilon)
	b, _ = jsontext.AppendQuote(append(b, `,"segment":`...), e.Place().SegmentID()) // what is not UTF-8 is replaced
	if version := e.networkVersion(); version != "" {
		b = append(append(append(b, `,"network_version":"`...), version...), '"')
	}
	if row.Left != NotInStream {
		b = strconv.AppendInt(append(b, `,"rows_left":`...), int64(row.Left), 10)
	}
	if row.Unmatched != nil && e.Gap == "" {
		b = strconv.AppendUint(append(b, `,"unmatched":`...), *row.Unmatched, 10)
	}
	if row.CloseCalls > 0 && e.Gap == "" {
		b = strconv.AppendUint(append(b, `,"close_calls":`...), row.CloseCalls, 10)
	}
	return b
}

// segmentBounds returns the box of a row's segment, or its query's if the map lacks the segment.
func (e *Event) segmentBounds() grid.Box {
	if e.Row.Lost != "" {
		return area.Bounds(e.Query.Area)
	}
	return e.Row.Map.Bounds(e.Row.Segment)
}

// networkVersion returns the version of the map to which a segment's readings were matched.
func (e *Event) networkVersion() string {
	if e.Step != nil {
		return e.Step.Version
	}
	return e.Row.Map.Version()
}

// digestLength is the length of an area's digest. A segment's digest is the start of its network's version.
const digestLength = 16

func appendDegrees(b []byte, units int32) []byte {
	n := int64(units)
	if n < 0 {
		b, n = append(b, '-'), -n
	}
	b = strconv.AppendInt(b, n/grid.UnitsPerDegree, 10)
	point := len(b)
	b = strconv.AppendInt(b, grid.UnitsPerDegree+n%grid.UnitsPerDegree, 10)
	b[point] = '.'
	return b
}

func (e *Event) appendValues(b, fragments []byte) []byte {
	for i, v := range e.Answer.Values {
		b, fragments = nextFragment(appendComma(b, i), fragments)
		b = appendSpeed(b, v.Speed)
		b = appendSpeed(append(b, `,"low_mps":`...), v.Low)
		b = appendSpeed(append(b, `,"high_mps":`...), v.High)
		b = append(b, '}')
	}
	return append(b, ']')
}

func (e *Event) appendShares(b []byte) []byte {
	if len(e.Answer.Above) == 0 {
		return b
	}
	b = append(b, `,"above":[`...)
	var room [1]reading.Speed
	thresholds := e.Place().Thresholds(&room)
	for i, share := range e.Answer.Above {
		low, high := e.Answer.Band(share)
		b = appendSpeed(append(appendComma(b, i), `{"speed_mps":`...), thresholds[i])
		b = appendFloat(append(b, `,"share":`...), share)
		b = appendFloat(append(b, `,"low":`...), low)
		b = append(appendFloat(append(b, `,"high":`...), high), '}')
	}
	return append(b, ']')
}

func appendComma(b []byte, i int) []byte {
	if i > 0 {
		return append(b, ',')
	}
	return b
}

func appendFloat(b []byte, f float64) []byte { return strconv.AppendFloat(b, f, 'g', -1, 64) }

func appendObserved(b []byte, observed float64) []byte {
	if observed == 1 {
		return append(b, '1')
	}
	return strconv.AppendFloat(b, observed, 'f', -1, 64)
}

func appendSpeed(b []byte, s reading.Speed) []byte {
	return append(strconv.AppendUint(b, uint64(s/100), 10), '.', byte('0'+s/10%10), byte('0'+s%10))
}
