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

// A ruleIndex has what each committed alert rule is on. Gateways hold a rule against its query too,
// but only the leader sees both of two changes that are made at once.
type ruleIndex struct {
	queryOf map[string]string               // by the record's key
	byQuery map[string]map[string]*api.Rule // and then by that key
}

// ruleIn returns what a record's rule is on, or nil unless it is a rule on one query.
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

// checkKept refuses to take from a query what one of its rules is on. A rule that b removes still counts, since a commit may be cut short.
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

// lacksQuery reports whether a rule is on something that no query answers, once b is committed.
func lacksQuery(b *state.Batch, w *control.RecordWrite) bool {
	r := ruleIn(w.Key, w.Value)
	if r == nil {
		return false
	}
	q := b.Queries.Peek(r.Query)
	return q == nil || !control.Answers(&q.Spec, r)
}
