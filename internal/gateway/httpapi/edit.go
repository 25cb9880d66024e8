package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// refusals collects the queries of an api.Edit that are left as they were.
type refusals []api.Refusal

func (r *refusals) add(id string, why error) {
	if problem, ok := errors.AsType[*huma.ErrorModel](asProblem(why)); ok {
		_, _ = tidyProblem(nil, "", problem)
		*r = append(*r, api.Refusal{ID: id, Status: problem.Status, Detail: problem.Detail})
	} else {
		*r = append(*r, api.Refusal{ID: id, Status: http.StatusServiceUnavailable, Detail: why.Error()})
	}
}

func (h *queryHandlers) editQueries(ctx context.Context, in *struct{ Body api.Edit }) (*reply[api.Edited], error) {
	var absent []string
	refused := refusals{}
	err := checkDistinct(&in.Body)
	if err == nil && len(in.Body.Delete)+len(in.Body.GenerationOf) > 0 {
		err = h.backend.catchUpToWrite(ctx)
	}
	if err == nil && len(in.Body.Delete) > 0 {
		absent, err = h.deleteEach(ctx, &in.Body, &refused)
	}
	if err == nil && len(in.Body.Put) > 0 {
		err = h.putEach(ctx, &in.Body, &refused)
	}
	if err == nil && len(in.Body.Change) > 0 {
		err = h.changeEach(ctx, &in.Body, &refused)
	}
	return &reply[api.Edited]{api.Edited{Refused: refused, Absent: absent}}, err
}

// checkDistinct refuses an edit that names an id twice. That keeps edits harmless to repeat: the repeat of one that both deleted and
// registered an id would delete the query that it had just made.
func checkDistinct(e *api.Edit) error {
	seen := make(map[string]bool, len(e.Delete)+len(e.Put))
	for i, id := range e.Delete {
		if seen[id] {
			return invalid(fmt.Sprintf("body.delete[%d]", i), "%.200q comes twice", id)
		}
		seen[id] = true
	}
	for i, q := range e.Put {
		if seen[q.ID] {
			return invalid(fmt.Sprintf("body.put[%d].id", i), "%.200q comes twice; to make a query again, give its generation in generation_of", q.ID)
		}
		seen[q.ID] = true
	}
	for i, c := range e.Change {
		if seen[c.ID] {
			return invalid(fmt.Sprintf("body.change[%d].id", i), "%.200q comes twice", c.ID)
		}
		seen[c.ID] = true
	}
	for id := range e.GenerationOf {
		if !seen[id] {
			return invalid("body.generation_of", "%.200q is not among the ids to delete, put or change", id)
		}
	}
	return nil
}

func (h *queryHandlers) deleteEach(ctx context.Context, e *api.Edit, refused *refusals) (absent []string, _ error) {
	queries, err := inspect(h.backend, func(node.Now) (owned []*view.Query) {
		for _, id := range e.Delete {
			if q := h.backend.standingQuery(id); q == nil {
				absent = append(absent, id)
			} else if err := checkMeant(ctx, &q.Query, e.GenerationOf[id]); err != nil {
				refused.add(id, err)
			} else {
				owned = append(owned, &q.Query)
			}
		}
		return owned
	})
	if err != nil {
		return nil, err
	}
	return absent, h.deleteAll(ctx, queries...)
}

func (h *queryHandlers) putEach(ctx context.Context, e *api.Edit, refused *refusals) error {
	c, err := h.backend.city()
	if err != nil {
		return err
	}
	queries := make([]view.Query, 0, len(e.Put))
	var replaced replacements
	for _, a := range e.Put {
		if err := checkID("body.id", a.ID); err != nil {
			refused.add(a.ID, err)
		} else if q, err := h.backend.compileWithinLimits(ctx, a.ID, a.Query, "body.area", c); err != nil {
			refused.add(a.ID, err)
		} else if err := replaced.add(ctx, h.backend, &q, e.GenerationOf[a.ID]); err != nil {
			refused.add(a.ID, err)
		} else {
			queries = append(queries, q)
		}
	}
	return h.storeEach(ctx, queries, replaced, refused)
}

func (h *queryHandlers) changeEach(ctx context.Context, e *api.Edit, refused *refusals) error {
	rules, err := h.rulesByQuery(ctx)
	if err != nil {
		return err
	}
	byOwner := map[string][]view.Query{} // the leader counts a request against one token's quota
	size := 0
	for _, a := range e.Change {
		old, err := inspect(h.backend, func(node.Now) *gateway.Query { return h.backend.standingQuery(a.ID) })
		if err != nil {
			return err
		} else if old == nil {
			refused.add(a.ID, unknownQuery("body.id", a.ID))
		} else {
			size += len(old.Request)
			if size > maxCollectionBytes {
				refused.add(a.ID, huma.Error429TooManyRequests("the queries to change are too large for one request; send this one again"))
			} else if q, err := h.compileChange(ctx, &old.Query, e.GenerationOf[a.ID], &a.Change, rules[a.ID]); err != nil {
				refused.add(a.ID, err)
			} else {
				byOwner[q.Owner] = append(byOwner[q.Owner], q)
			}
		}
	}
	for _, queries := range byOwner {
		if err := h.storeEach(ctx, queries, nil, refused); err != nil {
			return err
		}
	}
	return nil
}

func (h *queryHandlers) storeEach(ctx context.Context, queries []view.Query, replaced replacements, refused *refusals) error {
	puts, err := h.store(ctx, queries, replaced)
	for i, put := range puts {
		if put.Failure != nil {
			refused.add(queries[i].ID, put.Failure)
		}
	}
	return err
}
