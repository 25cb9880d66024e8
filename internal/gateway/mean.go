package gateway

import (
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
