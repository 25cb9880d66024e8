package control

import (
	"encoding/json"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Answers reports whether a query's answers have what a rule is on.
func Answers(q *view.Spec, r *api.Rule) bool {
	if r.ThresholdMPS != nil {
		speed, _ := reading.SpeedOf(*r.ThresholdMPS)
		return slices.Contains(q.Thresholds, speed)
	}
	return r.Mean || slices.Contains(q.Quantiles, r.Quantile)
}

// CheckKept refuses a query that lacks what a rule is on, if the query whose place it takes had that.
func CheckKept(old, q *view.Spec, ruleID string, r *api.Rule) *Failure {
	if Answers(old, r) && !Answers(q, r) {
		return ErrConflict.WithDetail("alert rule %q needs a quantile or a threshold that this takes away; keep that until the rule is changed", ruleID)
	}
	return nil
}

// A Retirement is the record that a deleted or replaced rule leaves, until its webhook has been told all that it is owed.
type Retirement struct {
	Rule  json.RawMessage `json:"rule"`
	AtMS  int64           `json:"at_ms"`
	Saved json.RawMessage `json:"saved,omitempty"` // its state; with a selector, the shards' records stay instead
}

// RuleKeys names the records of a rule's state and of its Retirement.
type RuleKeys struct{ State, Retirement string }

// Encode returns the record, or nil if its parts are not JSON.
func (r Retirement) Encode() []byte {
	record, _ := json.Marshal(r)
	return record
}
