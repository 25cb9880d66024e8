package catalog

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// A ruleIndex says which query each committed alert rule watches, and which of its values. A query must not be changed so that a
// rule loses its value. Gateways check that too, but only the leader sees both of two changes that are made at once.
type ruleIndex struct {
	queryOf map[string]string               // the query's id, by the key of the rule's record
	byQuery map[string]map[string]*api.Rule // the rules, by the query's id and then by that key
}

// ruleIn returns the query and the value that a record's rule watches, or nil unless the record is a rule on one query.
func ruleIn(key string, value []byte) *api.Rule {
	var r api.Rule
	if !strings.HasPrefix(key, control.RulePrefix) || json.Unmarshal(value, &r) != nil || r.Query == "" {
		return nil
	}
	return &api.Rule{Query: r.Query, Quantile: r.Quantile, Mean: r.Mean, Bottleneck: r.Bottleneck, ThresholdMPS: r.ThresholdMPS}
}

func (x ruleIndex) applyView(u *view.Update) {
	for _, key := range u.Records.Drop {
		x.forget(key)
	}
	for key, value := range u.Records.Put {
		x.forget(key)
		if r := ruleIn(key, value); r != nil {
			if x.byQuery[r.Query] == nil {
				x.byQuery[r.Query] = map[string]*api.Rule{}
			}
			x.queryOf[key], x.byQuery[r.Query][key] = r.Query, r
		}
	}
}

func (x ruleIndex) forget(key string) {
	query := x.queryOf[key]
	delete(x.queryOf, key)
	delete(x.byQuery[query], key)
	if len(x.byQuery[query]) == 0 {
		delete(x.byQuery, query)
	}
}

// checkKept refuses a change of a query that would remove a quantile or a threshold which one of its rules watches. A rule that b
// removes still counts, since a commit may be written only in part.
func (x ruleIndex) checkKept(b *state.Batch, old, q *view.Query) *control.Failure {
	if old == noQuery || slices.Equal(old.Quantiles, q.Quantiles) && slices.Equal(old.Thresholds, q.Thresholds) {
		return nil
	}
	added := map[string]*api.Rule{}
	for key, value := range b.Records.Put {
		if r := ruleIn(key, value); r != nil && r.Query == q.ID {
			added[key] = r
		}
	}
	for _, rules := range []map[string]*api.Rule{x.byQuery[q.ID], added} {
		for _, key := range slices.Sorted(maps.Keys(rules)) {
			if refusal := control.CheckKept(&old.Spec, &q.Spec, strings.TrimPrefix(key, control.RulePrefix), rules[key]); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

// lacksQuery reports whether a record is a rule whose query will not exist once b is committed, or will not have the value that
// the rule watches.
func lacksQuery(b *state.Batch, w *control.RecordWrite) bool {
	r := ruleIn(w.Key, w.Value)
	if r == nil {
		return false
	}
	q := b.Queries.Peek(r.Query)
	return q == nil || !control.Answers(&q.Spec, r)
}
