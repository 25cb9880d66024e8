package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/model/labels"
)

// moves returns, by query, the steps that replace a rule which tests a figure that the query has now and is about to lose.
func (p *Plan) moves() map[string][]Step {
	stepped, moves := map[string]bool{}, map[string][]Step{}
	for _, s := range p.Steps {
		if s.Kind == queryKind && s.Action != Delete {
			stepped[s.ID] = true
		}
	}
	for _, s := range p.Steps {
		old := p.present.Rules[s.ID]
		if s.Kind == ruleKind && s.Action == Replace && stepped[old.Query] &&
			httpapi.Answers(p.present.Queries[old.Query], old) && !httpapi.Answers(p.wanted.Queries[old.Query], old) {
			moves[old.Query] = append(moves[old.Query], s)
		}
	}
	return moves
}

// moveTogether takes the steps of queries whose rules move with them, say to another percentile. Neither can go first, because a rule
// must test a figure that its query has. So it works in three stages: each query is widened by the figures that the new rules test,
// the rules are replaced, and the query takes its wanted form. If the cluster refuses a query's last stage, the first two are undone.
func (a *applier) moveTogether(ctx context.Context, queries []Step, moves map[string][]Step) error {
	widened := newFolder()
	var widening, rules []Step
	arriving := map[string][]*api.Rule{} // by query; a rule may come from another
	for _, s := range queries {
		for _, rule := range moves[s.ID] {
			r := a.wanted.Rules[rule.ID]
			rules, arriving[r.Query] = append(rules, rule), append(arriving[r.Query], r)
			for _, id := range a.selected(r, queries) {
				arriving[id] = append(arriving[id], r)
			}
		}
	}
	for _, s := range queries {
		q := *a.present.Queries[s.ID]
		for _, r := range arriving[s.ID] {
			if !httpapi.Answers(&q, r) {
				q, widened.Queries[s.ID] = answering(q, r), &q
			}
		}
		if widened.Queries[s.ID] != nil {
			widening = append(widening, Step{Action: Change, Kind: queryKind, ID: s.ID})
		}
	}
	widener := newApplier(&Plan{present: a.present, wanted: widened}, a.client)
	if err := widener.take(ctx, widening); err != nil {
		return err
	} else if err := a.take(ctx, rules); err != nil {
		return err
	} else if err := a.take(ctx, queries); err != nil {
		return err
	}

	var moved, narrowing []Step
	for _, s := range slices.DeleteFunc(queries, a.taken) {
		moved = append(moved, slices.DeleteFunc(slices.Clone(moves[s.ID]), func(rule Step) bool { return !a.taken(rule) })...)
		s.Action = Change
		if widener.taken(s) {
			narrowing = append(narrowing, s)
		}
	}
	return a.undo(ctx, moved, narrowing)
}

// selected returns the ids of the given queries that a rule's selector matches now, and that will still answer with the figure that the rule tests.
func (p *Plan) selected(r *api.Rule, queries []Step) (ids []string) {
	selector, err := labels.ParseSavedSelector(r.Selector)
	if r.Selector == "" || err != nil { // The cluster reports the invalid selector when the rule is applied.
		return nil
	}
	for _, s := range queries {
		if selector.Matches(labels.SetOf(p.present.Queries[s.ID].Labels)) && httpapi.Answers(p.wanted.Queries[s.ID], r) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// undo puts some rules, and then some queries, back as the plan found them, and records why their steps have failed.
func (a *applier) undo(ctx context.Context, rules, queries []Step) error {
	back := newApplier(&Plan{present: a.present, wanted: a.present}, a.client)
	if err := back.take(ctx, rules); err != nil {
		return err
	} else if err := back.take(ctx, queries); err != nil {
		return err
	}
	for _, s := range rules {
		if back.taken(s) {
			a.record(s, fmt.Errorf("its query %q was refused", a.present.Rules[s.ID].Query))
		}
	}
	for _, s := range slices.DeleteFunc(queries, back.taken) {
		a.record(s, fmt.Errorf("%w; it has only gained what its new rules are on", a.outcomes[s.item()]))
	}
	return nil
}

// answering returns a copy of a query that also gives the percentile or threshold that a rule tests.
func answering(q api.Query, r *api.Rule) api.Query {
	if r.ThresholdMPS != nil {
		q.ThresholdsMPS = append(slices.Clip(q.ThresholdsMPS), *r.ThresholdMPS)
	} else {
		q.Quantiles = append(slices.Clip(q.Quantiles), r.Quantile)
	}
	return q
}
