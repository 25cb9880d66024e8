package gateway

import (
	"strconv"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/reading"
)

// DescribeLacks gives the public form of a complete answer the fields that say what its readings may not show, and their Doubt.
func (e *Event) DescribeLacks(to *api.Answer) {
	a := &e.Answer
	to.Status, to.Count = statusNames[a.Status], a.Count
	to.Observed, to.Refused, to.RefusedShare = a.Observed, a.Refused, a.RefusedShare()
	to.SilentStations, to.SilentShare = a.SilentStations, a.SilentShare
	unstated := &to.WithoutClass
	if e.Query.NeedsTag() {
		unstated = &to.WithoutTag
	}
	to.WithoutHeading, *unstated = int64(a.Unjudged.Heading), int64(a.Unjudged.Class)
	if to.Count > 0 { // Readings that were counted are a reason, even where their number cannot be given.
		to.Doubt = to.FindDoubt(e.leastObserved())
	}
	to.WithoutHeading, *unstated = e.stated(a.Unjudged.Heading, e.Query.NeedsHeading()), e.stated(a.Unjudged.Class, e.Query.NeedsClass() || e.Query.NeedsTag())
	if to.Count == 0 {
		to.Doubt = to.FindDoubt(e.leastObserved())
	}
	if e.Mixed() {
		to.Doubt = append(to.Doubt, api.DoubtMixed)
	}
	if e.limitChanged() && to.Count > 0 {
		to.Doubt = append(to.Doubt, api.DoubtLimitChanged)
	}
}

// Mixed reports whether the answer's road cannot be told apart from another road, such as a street above a tunnel. Nearly all
// readings of such a segment are close calls, against under half for a segment that merely has junctions.
func (e *Event) Mixed() bool { return e.Query.Mixed || 3*e.Row.CloseCalls > 2*e.Answer.Count }

// stated returns the publishable number of readings that one of the query's filters could not judge. The number is withheld if it is below
// the query's min_count, and also whenever the answer is withheld, since it would help to work out the answer's count.
func (e *Event) stated(readings uint64, filtered bool) int64 {
	q := e.Query
	withheld := e.Answer.Status == answer.Withheld || readings < q.MinCount
	if withheld && readings > 0 || filtered && (withheld && q.Floored || e.lacksUnjudged()) {
		return api.NotKnown
	}
	return int64(readings)
}

func (e *Event) lacksUnjudged() bool { return e.Step != nil && e.Step.UnjudgedUnknown }

func (e *Event) leastObserved() float64 {
	if e.Step != nil { // Rows without a heading or class are a reason of their own, from the same share as in recorded time.
		return api.WholePeriod - e.Step.LoweredForUnjudged
	}
	if e.Answer.Count > 0 { // The readings are of the time since the cluster began, and only that can lack any.
		return api.WholeWindow * (1 - e.Query.ShareBeforeCluster(e.Start(), e.Answer.End))
	}
	return api.WholeWindow
}

// ShareBeforeCluster returns how much of a window lies before the cluster began. That part is unobserved, although nothing has failed.
func (q *Query) ShareBeforeCluster(start, end reading.Second) float64 {
	if start >= q.clusterFirst {
		return 0
	}
	return float64(q.clusterFirst-start) / float64(end-start)
}

// EmptyUnnoticedS returns for how many seconds the query's windows can be empty, and in no doubt, only because a source has just died.
func (q *Query) EmptyUnnoticedS() int {
	if q.hasSources == nil || !q.hasSources.Load() {
		return 0
	}
	return max(0, lease.NoticedWithinS-q.Window)
}

// appendLacks adds those fields as JSON.
func (e *Event) appendLacks(b []byte) []byte {
	from := &e.Answer
	b = appendObserved(append(b, `,"observed":`...), from.Observed)
	if from.LacksNothing() && !e.lacksUnjudged() && !e.Query.Floored && !e.Mixed() && !e.limitChanged() {
		return b
	}
	var a api.Answer
	e.DescribeLacks(&a)
	if a.Refused > 0 {
		b = strconv.AppendUint(append(b, `,"refused":`...), a.Refused, 10)
	}
	if a.RefusedShare > 0 {
		b = appendObserved(append(b, `,"refused_share":`...), a.RefusedShare)
	}
	if a.SilentStations > 0 {
		b = strconv.AppendInt(append(b, `,"silent_stations":`...), int64(a.SilentStations), 10)
	}
	if a.SilentShare > 0 {
		b = appendObserved(append(b, `,"silent_share":`...), a.SilentShare)
	}
	if a.WithoutHeading != 0 {
		b = strconv.AppendInt(append(b, `,"without_heading":`...), a.WithoutHeading, 10)
	}
	if a.WithoutClass != 0 {
		b = strconv.AppendInt(append(b, `,"without_class":`...), a.WithoutClass, 10)
	}
	if a.WithoutTag != 0 {
		b = strconv.AppendInt(append(b, `,"without_tag":`...), a.WithoutTag, 10)
	}
	if !a.InDoubt() {
		return b
	}
	b = append(b, `,"doubt":[`...)
	for i, reason := range a.Doubt {
		b = append(append(append(appendComma(b, i), '"'), reason...), '"')
	}
	return append(b, ']')
}

func (e *Event) limitChanged() bool { return e.Step != nil && e.Step.LimitChanged }
