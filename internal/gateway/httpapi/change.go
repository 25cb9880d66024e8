package httpapi

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/quantile/area"
)

// changeQuery replaces a query by one that counts the same readings. The nodes treat that as
// a new query, which is why it has a new generation, but its bins stay under the first.
func (h *queryHandlers) changeQuery(ctx context.Context, in *struct {
	Named
	Meant
	Body api.Change
}) (*reply[api.Registered], error) {
	old, err := h.backend.control.GetQuery(ctx, in.ID)
	if errors.Is(err, control.ErrNotFound) || err == nil && old.Once {
		return nil, unknownQuery("path.id", in.ID)
	} else if err != nil {
		return nil, err
	}
	rules, err := h.rulesByQuery(ctx)
	if err != nil {
		return nil, err
	}
	q, err := h.compileChange(ctx, old, in.Generation, &in.Body, rules[in.ID])
	if err == nil {
		err = h.backend.chargeHistory(ctx, q)
	}
	if err == nil {
		_, err = h.backend.control.PutQuery(ctx, &q)
	}
	if err != nil {
		return nil, err
	}
	r, err := control.RegisteredOf(&q, area.Digest(q.Area))
	return &reply[api.Registered]{r}, err
}

func changed(q api.Query, c *api.Change) api.Query {
	setIfGiven(&q.Name, c.Name)
	setIfGiven(&q.MixedWith, c.MixedWith)
	q.Labels = labels.Merge(q.Labels, c.Labels)
	if c.LimitMPS != nil {
		q.ThresholdsMPS, q.LimitMPS = movedThreshold(q.ThresholdsMPS, q.LimitMPS, *c.LimitMPS), *c.LimitMPS
	}
	setIfGiven(&q.Quantiles, c.Quantiles)
	setIfGiven(&q.ThresholdsMPS, c.ThresholdsMPS)
	setIfGiven(&q.WindowS, c.WindowS)
	setIfGiven(&q.RefreshS, c.RefreshS)
	if c.PatienceS != nil {
		q.PatienceS = c.PatienceS
	}
	return q
}

// movedThreshold returns the thresholds with one at a new limit, in the place of the one at the old limit. A limit of 0 is none.
func movedThreshold(thresholds []float64, from, to float64) []float64 {
	const most = 128
	if atLimit(from)(to) && slices.ContainsFunc(thresholds, atLimit(to)) {
		return thresholds
	}
	place := slices.IndexFunc(thresholds, atLimit(from))
	thresholds = slices.DeleteFunc(slices.Clone(thresholds), atLimit(from))
	if to == 0 || len(thresholds) == most || slices.ContainsFunc(thresholds, atLimit(to)) {
		return thresholds
	} else if place < 0 {
		place = len(thresholds)
	}
	return slices.Insert(thresholds, place, to)
}

func atLimit(limit float64) func(mps float64) bool {
	return func(mps float64) bool { return limit > 0 && math.Round(100*mps) == math.Round(100*limit) }
}

func setIfGiven[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// compileChange returns the query that takes an old one's place. It refuses to take away what one of that query's rules looks at.
func (h *queryHandlers) compileChange(ctx context.Context, old *view.Query, generation uint64, change *api.Change, rules []api.Alert) (q view.Query, _ error) {
	if err := checkMeant(ctx, old, generation); err != nil {
		return q, err
	}
	c, err := h.backend.city()
	if err != nil {
		return q, err
	}
	was, err := control.RegisteredOf(old, "")
	if err == nil {
		setIfGiven(&was.MinCount, was.AskedMinCount)
		q, err = h.backend.compileWithinLimits(ctx, old.ID, changed(was.Query, change), "body.area", c)
	}
	if err != nil {
		return q, err
	}
	for _, r := range rules {
		if refusal := control.CheckKept(&old.Spec, &q.Spec, r.ID, &r.Rule); refusal != nil {
			return q, refusal
		}
	}
	q.MinCount, q.Floored, q.AsAsked = max(q.MinCount, old.MinCount), q.Floored || old.Floored, old.AsAsked
	q.Owner, q.Changed = old.Owner, &view.Change{Replaces: old.Key, FirstKey: old.FirstKey(), FirstCreated: old.FirstCreated()}
	q.Continues = old.Continues
	access.PrincipalOf(ctx).ThrottleInput(access.ConnOf(ctx), len(q.Request)) // the whole query is stored again, as if it had been sent
	return q, nil
}

// rulesByQuery catches up with the leader, and returns the rules that name each query.
func (h *queryHandlers) rulesByQuery(ctx context.Context) (map[string][]api.Alert, error) {
	if err := h.backend.catchUpToWrite(ctx); err != nil {
		return nil, err
	}
	byQuery := map[string][]api.Alert{}
	for _, r := range h.alerts.list() {
		byQuery[r.Query] = append(byQuery[r.Query], r)
	}
	return byQuery, nil
}
