package gateway

import (
	"math"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// MeanByTime returns the mean in m/s of an OK answer's readings, each counted once, whatever the query's weight.
func (q *Query) MeanByTime(a *api.Answer, flow answer.Flow) float64 {
	if q.Weight == reading.ByDistance {
		return flow.MeanByTime.MPS()
	}
	return a.MeanMPS
}

// Evidence is Event.Evidence for the public form of a window's answer.
func (q *Query) Evidence(a *api.Answer, flow answer.Flow) answer.Evidence {
	own := answer.Answer{Count: a.Count, Flow: flow, Mean: answer.Mean(math.Round(1000 * a.MeanMPS))}
	if a.Standing != nil {
		own.Standing = uint64(math.Round(*a.Standing * float64(a.Count)))
	}
	return own.Evidence(q.Window)
}
