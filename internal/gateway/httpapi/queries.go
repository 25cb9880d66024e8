package httpapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/area"
)

const (
	maxQueryBytes      = 4 << 20
	maxCollectionBytes = 32 << 20
)

// queryHandlers register, show, change and delete standing queries.
type queryHandlers struct {
	backend *backend
	alerts  *alertHandlers
	history *historyHandlers
}

func (h *queryHandlers) register(rs *routes) {
	register(rs, operation{
		route: "PUT /v1/queries/{id}", right: Manage, changes: true, id: "put-query", summary: "Register a standing query",
		details: "The reply comes once the query is durable. The same body again is harmless; another body under the same id is a conflict. " +
			"An id has up to 200 characters, but no control characters.",
		refusals: []int{http.StatusConflict}, maxBody: maxQueryBytes,
		replies: map[string]*huma.Response{"201": content[api.Registered](rs, "The query is new.", "application/json")},
	}, h.putQuery)
	register(rs, operation{
		route: "GET /v1/queries/{id}", right: Read, id: "get-query", summary: "Show a query", refusals: []int{http.StatusNotFound},
	}, h.getQuery)
	register(rs, operation{
		route: "PATCH /v1/queries/{id}", right: Manage, changes: true, id: "change-query", summary: "Change a query, and keep its history",
		details: "Its answers go on from the new first_end_ms, with a new generation. The same body again is harmless. " +
			"A quantile or threshold that an alert rule uses cannot be removed.",
		refusals: []int{http.StatusNotFound, http.StatusConflict}, maxBody: maxRuleBytes,
	}, h.changeQuery)
	register(rs, operation{
		route: "DELETE /v1/queries/{id}", right: Manage, changes: true, id: "delete-query", summary: "End a query", refusals: []int{http.StatusNotFound},
		details: "Its history is kept. Its id and its cost are free at once, but its area takes room at the mergers until its last bins are stored.",
	}, h.deleteQuery)
	register(rs, operation{
		route: "POST /v1/queries", right: Manage, changes: true, id: "put-collection", summary: "Register a query for each feature of a FeatureCollection",
		details:  "Every feature is checked before any is registered. The same body again is harmless, and completes one that was cut short.",
		refusals: []int{http.StatusConflict}, maxBody: maxCollectionBytes,
	}, h.putCollection)
	register(rs, operation{
		route: "PATCH /v1/queries", right: Manage, changes: true, id: "edit-queries", summary: "Delete, register and change many queries",
		details: "Each succeeds or is refused by itself. The same body again is harmless, and completes one that was cut short.",
		maxBody: maxCollectionBytes,
	}, h.editQueries)
	register(rs, operation{
		route: "POST /v1/history/continue", right: Administer, id: "continue-history", summary: "Continue an earlier cluster's history and archive, and give queries their bins",
		details: "This is what gridline restore calls. It can be repeated.", refusals: []int{http.StatusNotFound, http.StatusConflict}, maxBody: maxHistoryBytes,
	}, h.continueHistory)
}

// Named is a request for the query or the rule whose id is in the path.
type Named struct {
	ID string `path:"id" minLength:"1" maxLength:"200" pattern:"^[^\\x00-\\x1f\\x7f-\\x9f]+$" patternDescription:"free of control characters"`
}

// Resolve checks that the id is UTF-8, which a schema cannot.
func (n *Named) Resolve(ctx huma.Context) []error {
	if n.ID == "/" && ctx.Method() != http.MethodPut { // no new query may have this id, but an old query may
		return nil
	}
	if problem, ok := errors.AsType[*huma.ErrorModel](checkID("path.id", n.ID)); ok {
		return []error{problem.Errors[0]}
	}
	return nil
}

// A putReply has status 201 if the request made something, and 200 if that was there already.
type putReply[T any] struct {
	Status int
	Body   T
}

func putStatus(fresh bool) int {
	if fresh {
		return http.StatusCreated
	}
	return http.StatusOK
}

func (h *queryHandlers) putQuery(ctx context.Context, in *struct {
	Named
	Body api.Query
}) (*putReply[api.Registered], error) {
	c, err := h.backend.city()
	if err != nil {
		return nil, err
	}
	q, err := h.backend.compileWithinLimits(ctx, in.ID, in.Body, "body.area", c)
	if err == nil {
		err = h.backend.chargeHistory(ctx, q)
	}
	if err != nil {
		return nil, err
	}
	fresh, err := h.backend.control.PutQuery(ctx, &q)
	if errors.Is(err, control.ErrConflict) {
		return nil, idTaken("path.id", in.ID)
	} else if err != nil {
		return nil, err
	}
	if !fresh {
		_ = h.backend.catchUp(ctx) // it is registered either way
		h.fillOwner(&q)
	}
	r, err := control.RegisteredOf(&q, area.Digest(q.Area))
	return &putReply[api.Registered]{putStatus(fresh), r}, err
}

// fillOwner copies into q the owner, MinCount and AsAsked of the stored query. It is needed when the query existed already, since another
// token may have made it.
func (h *queryHandlers) fillOwner(q *view.Query) {
	h.backend.host.Do(func(node.Now) {
		if stored := h.backend.Query(q.ID); stored != nil && stored.Key == q.Key {
			q.Owner, q.MinCount, q.AsAsked = stored.Owner, stored.MinCount, stored.AsAsked
		}
	})
}

func idTaken(field, id string) error {
	return refuse(http.StatusConflict, field, "%q is another query's; change that with PATCH, delete it first, or choose another id", id)
}

func notOwner(id string) error {
	return refuse(http.StatusForbidden, "path.id", "%q was made with another token, so this needs the right to administer", id)
}

func unknownQuery(field, id string) error {
	return refuse(http.StatusNotFound, field, "there is no query %q", id)
}

// A queryRequest asks for one query. Without its usage, the reply is the same as that to its registration.
type queryRequest struct {
	Named
	Usage bool `query:"usage" doc:"Add what the query takes at the mergers."`
}

func (h *queryHandlers) getQuery(ctx context.Context, in *queryRequest) (*reply[api.Registered], error) {
	stale := h.backend.catchUp(ctx)
	var usage *api.Usage
	q, err := inspect(h.backend, func(node.Now) *gateway.Query {
		usage = usageOf(h.backend.Usage(in.ID))
		return h.backend.standingQuery(in.ID)
	})
	switch {
	case err != nil:
		return nil, err
	case q == nil && stale != nil:
		return nil, stale
	case q == nil:
		return nil, unknownQuery("path.id", in.ID)
	}
	r, err := control.RegisteredOf(&q.Query, q.Digest)
	r.Stale = stale != nil
	if in.Usage {
		r.Usage = usage
	}
	return &reply[api.Registered]{r}, err
}

func (h *queryHandlers) deleteQuery(ctx context.Context, in *struct {
	Named
	Meant
}) (*struct{}, error) {
	q, err := h.backend.control.GetQuery(ctx, in.ID)
	switch {
	case errors.Is(err, control.ErrNotFound):
		return nil, unknownQuery("path.id", in.ID)
	case err != nil:
		return nil, err
	}
	if err := checkMeant(ctx, q, in.Generation); err != nil {
		return nil, err
	}
	return nil, h.deleteAll(ctx, q)
}

func (h *queryHandlers) deleteAll(ctx context.Context, queries ...*view.Query) error {
	var request control.Request
	for _, q := range queries {
		request.DeleteQueries = append(request.DeleteQueries, control.QueryRef{ID: q.ID, Key: q.Key})
	}
	if _, err := h.backend.control.Call(ctx, &request); err != nil {
		return err
	}
	_ = h.backend.catchUp(ctx) // so that their answers end here before the reply; they are deleted either way
	return nil
}
