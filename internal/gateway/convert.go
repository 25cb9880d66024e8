package gateway

import (
	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Converter converts one event after another to the public type, in the same memory.
type Converter struct {
	last     api.Answer
	standing float64
	sampling api.Sampling
	left     int
}

// Answer returns an answer that is valid until the next call.
func (c *Converter) Answer(e *Event) *api.Answer {
	q, from, a := e.Query, &e.Answer, &c.last
	*a = api.Answer{
		Values: a.Values[:0], Above: a.Above[:0],
		Query: q.ID, Status: e.Status(), StartMS: e.Start().Millis(), EndMS: from.End.Millis(),
		Area: api.Area{Digest: q.Digest, BBox: q.BBox}, Generation: q.Key, Epsilon: q.Epsilon,
	}
	if row := &e.Row; row.Map != nil {
		a.Segment, a.NetworkVersion = e.Place().SegmentID(), e.networkVersion()
		a.Area = api.Area{Digest: row.Map.Version()[:digestLength], BBox: e.segmentBounds().Degrees()}
		if row.Left != NotInStream {
			c.left, a.RowsLeft = int(row.Left), &c.left
		}
		if e.Gap == "" {
			a.Unmatched, a.CloseCalls = row.Unmatched, row.CloseCalls
		}
	}
	if e.Gap == "" && from.Complete() {
		a.CutoffMS, a.Final, a.Thin = e.CutoffMS(), !from.MayGrow, e.Evidence().Thin
		e.DescribeLacks(a)
		e.describeSampling(a, &c.sampling)
	}
	if share, known := e.Standing(); known {
		c.standing, a.Standing = share, &c.standing
	}
	switch {
	case e.Gap != "":
		a.FirstEndMS = e.GapFrom.Millis()
		a.Reason = string(e.Gap)
	case from.Status == answer.Incomplete:
		a.Covered = from.Covered
		a.Missing = Ints(from.Missing)
		if e.Step != nil && e.Step.Suspended {
			a.Reason = api.SuspendedReason
		}
	case from.Status == answer.OK:
		a.Count = from.Count
		a.Error = from.Error
		for i, v := range from.Values {
			a.Values = append(a.Values, api.Value{Quantile: q.Quantiles[i], SpeedMPS: v.Speed.MPS(), LowMPS: v.Low.MPS(), HighMPS: v.High.MPS()})
		}
		a.MeanMPS = from.Mean.MPS()
		var room [1]reading.Speed
		thresholds := e.Place().Thresholds(&room)
		for i, share := range from.Above {
			low, high := from.Band(share)
			a.Above = append(a.Above, api.Share{SpeedMPS: thresholds[i].MPS(), Share: share, Low: low, High: high})
		}
	case from.Status == answer.Empty:
		a.Count = from.Count
	}
	return a
}

// Ints returns ids as the API has them.
func Ints[T ~int32](ids []T) []int {
	list := make([]int, len(ids))
	for i, id := range ids {
		list[i] = int(id)
	}
	return list
}
