package control

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Answers reports whether a query's answers have the quantile, threshold or mean that an alert rule watches.
func Answers(q *view.Spec, r *api.Rule) bool {
	if r.ThresholdMPS != nil {
		speed, _ := reading.SpeedOf(*r.ThresholdMPS)
		return slices.Contains(q.Thresholds, speed) || q.Network != "" && len(q.Thresholds) == 0 // some segments may have it as their limit
	}
	return r.Mean || r.Bottleneck || slices.Contains(q.Quantiles, r.Quantile)
}

// CheckKept refuses to replace the query old by q, if old has the figure that an alert rule watches and q does not. Otherwise it returns
// nil.
func CheckKept(old, q *view.Spec, ruleID string, r *api.Rule) *Failure {
	if Answers(old, r) && !Answers(q, r) {
		return ErrConflict.WithDetail("alert rule %q needs a quantile or a threshold that this takes away; keep that until the rule is changed", ruleID)
	}
	return nil
}
