package control

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Answers reports whether a query's answers have what a rule is on.
func Answers(q *view.Spec, r *api.Rule) bool {
	if r.ThresholdMPS != nil {
		speed, _ := reading.SpeedOf(*r.ThresholdMPS)
		return slices.Contains(q.Thresholds, speed) || q.Network != "" && len(q.Thresholds) == 0 // some segments may have it as their limit
	}
	return r.Mean || r.Bottleneck || slices.Contains(q.Quantiles, r.Quantile)
}

// CheckKept refuses a query that lacks what a rule is on, if the query whose place it takes had that.
func CheckKept(old, q *view.Spec, ruleID string, r *api.Rule) *Failure {
	if Answers(old, r) && !Answers(q, r) {
		return ErrConflict.WithDetail("alert rule %q needs a quantile or a threshold that this takes away; keep that until the rule is changed", ruleID)
	}
	return nil
}
