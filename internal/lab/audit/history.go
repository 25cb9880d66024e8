package audit

import (
	"cmp"

	"github.com/gridline/gridline/api"
)

// Asked records the answer to a question about one window of the past, which takes a recent cut-off.
func (r *Record) Asked(q *Query, a api.Answer) {
	question := *q
	question.past = true
	r.Subscribe(&question, 0).Got(a)
}

// History records the reply to a request for a query's history, without days or hours. Its steps are checked
// as the windows of a query whose window and refresh are the step: each must come once, in order, and within the bound.
func (r *Record) History(q *Query, request api.HistoryRequest, answers []api.Answer) {
	steps := *q
	steps.past = true
	step := cmp.Or(request.StepS, (request.ToMS-request.FromMS)/1000)
	steps.Asked.WindowS, steps.Asked.RefreshS = int(step), int(step)
	steps.FirstEndMS, steps.offsetMS = request.FromMS+1000*step, request.FromMS%(1000*step)
	if len(request.Quantiles) > 0 {
		steps.Asked.Quantiles = request.Quantiles
	}
	s := r.Subscribe(&steps, 0)
	for _, a := range answers {
		s.Got(a)
	}
	s.Due(request.ToMS)
}

// CheckPresent checks that no step of a query's history lacks a bin.
func (q *Query) CheckPresent(answers []api.Answer) *Violation {
	for _, a := range answers {
		if a.Status == api.Incomplete {
			return q.violation(Missing, a.EndMS, "has only %v of its bins of history", a.Covered)
		}
	}
	return nil
}
