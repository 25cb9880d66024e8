package gateway

import (
	"strconv"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// sampling returns what an event's cohorts say of the vehicles that did not report, and whether that gives intervals.
func (e *Event) sampling() (_ answer.Sampling, hasIntervals bool) {
	s := e.Answer.Flow.Fleet.Sampling
	return s, e.Answer.Status == answer.OK && s.HasIntervals()
}

func intervalOf(low, high reading.Speed) api.Interval { return api.Interval{low.MPS(), high.MPS()} }

// describeSampling fills in Vehicles and Sampling in the public form of a complete answer. It reuses the memory of room.
func (e *Event) describeSampling(to *api.Answer, room *api.Sampling) {
	a := &e.Answer
	s, hasIntervals := e.sampling()
	to.Vehicles = s.Vehicles
	if !hasIntervals {
		return
	}
	*room = api.Sampling{MeanMPS: intervalOf(s.OfMean(a.Mean)), ValuesMPS: room.ValuesMPS[:0], Above: room.Above[:0]}
	for i, v := range a.Values {
		room.ValuesMPS = append(room.ValuesMPS, intervalOf(s.OfQuantile(e.Query.Quantiles[i], v)))
	}
	for _, share := range a.Above {
		low, high := s.OfShare(a.Band(share))
		room.Above = append(room.Above, api.Interval{low, high})
	}
	to.Sampling = room
}

// appendSampling adds those fields as JSON.
func (e *Event) appendSampling(b []byte) []byte {
	a := &e.Answer
	s, hasIntervals := e.sampling()
	if s.Vehicles > 0 {
		b = strconv.AppendUint(append(b, `,"vehicles":`...), uint64(s.Vehicles), 10)
	}
	if !hasIntervals {
		return b
	}
	appendInterval := func(low, high reading.Speed) {
		b = append(appendSpeed(append(appendSpeed(append(b, '['), low), ','), high), ']')
	}
	b = append(b, `,"sampling":{"mean_mps":`...)
	appendInterval(s.OfMean(a.Mean))
	b = append(b, `,"values_mps":[`...)
	for i, v := range a.Values {
		b = appendComma(b, i)
		appendInterval(s.OfQuantile(e.Query.Quantiles[i], v))
	}
	if len(a.Above) > 0 {
		b = append(b, `],"above":[`...)
	}
	for i, share := range a.Above {
		low, high := s.OfShare(a.Band(share))
		b = append(appendFloat(append(appendFloat(append(appendComma(b, i), '['), low), ','), high), ']')
	}
	return append(b, "]}"...)
}
