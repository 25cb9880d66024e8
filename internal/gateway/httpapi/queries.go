package httpapi

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/area"
)

const (
	maxQueryBytes      = 4 << 20
	maxCollectionBytes = 32 << 20
)

func (s *Server) registerQueries() {
	register(s, operation{
		route: "PUT /v1/queries/{id}", right: Manage, id: "put-query", summary: "Register a standing query",
		details:  "The reply comes once the query is durable. The same body again is harmless; another body under the same id is a conflict.",
		refusals: []int{http.StatusConflict}, maxBody: maxQueryBytes,
		replies: map[string]*huma.Response{"201": content[api.Registered](s, "The query is new.", "application/json")},
	}, s.putQuery)
	register(s, operation{
		route: "GET /v1/queries/{id}", right: Read, id: "get-query", summary: "Show a query", refusals: []int{http.StatusNotFound},
	}, s.getQuery)
	register(s, operation{
		route: "DELETE /v1/queries/{id}", right: Manage, id: "delete-query", summary: "End a query", refusals: []int{http.StatusNotFound},
	}, s.deleteQuery)
	register(s, operation{route: "GET /v1/queries", right: Read, id: "list-queries", summary: "List the queries"}, s.listQueries)
	register(s, operation{
		route: "POST /v1/queries", right: Manage, id: "put-collection", summary: "Register a query for each feature of a FeatureCollection",
		details:  "Every feature is checked before any is registered. The same body again is harmless, and completes one that was cut short.",
		refusals: []int{http.StatusConflict}, maxBody: maxCollectionBytes,
	}, s.putCollection)
	register(s, operation{
		route: "POST /v1/ask", right: Read | Manage, lasting: true, id: "ask", summary: "Ask once about a window within retention",
		maxBody: maxQueryBytes,
	}, s.ask)
}

// content describes a reply whose body is a T.
func content[T any](s *Server, description string, mediaTypes ...string) *huma.Response {
	r := &huma.Response{Description: description, Content: map[string]*huma.MediaType{}}
	for _, mediaType := range mediaTypes {
		r.Content[mediaType] = &huma.MediaType{Schema: s.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[T](), true, "")}
	}
	return r
}

// Named is a request for the query or the rule whose id is in the path.
type Named struct {
	ID string `path:"id" minLength:"1" maxLength:"200" pattern:"^[^\\x00-\\x1f\\x7f-\\x9f]+$" patternDescription:"free of control characters"`
}

// Resolve checks that the id is UTF-8, which a schema cannot.
func (n *Named) Resolve(huma.Context) []error {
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

func (s *Server) city() (*city.City, error) {
	return inspect(s, func(node.Now) *city.City { return s.View().City })
}

func (s *Server) putQuery(ctx context.Context, in *struct {
	Named
	Body api.Query
}) (*putReply[api.Registered], error) {
	c, err := s.city()
	if err != nil {
		return nil, err
	}
	q, err := compileFor(ctx, in.ID, in.Body, "body.area", c)
	if err == nil {
		err = s.chargeHistory(ctx, q)
	}
	if err != nil {
		return nil, err
	}
	fresh, err := s.Control.PutQuery(ctx, &q)
	if errors.Is(err, control.ErrConflict) {
		return nil, taken("path.id", in.ID)
	} else if err != nil {
		return nil, err
	}
	r, err := registered(&q, area.Digest(q.Area))
	return &putReply[api.Registered]{putStatus(fresh), r}, err
}

func taken(field, id string) error {
	return refuse(http.StatusConflict, field, "%q is another query's; delete that first, or choose another id", id)
}

func anothers(id string) error {
	return refuse(http.StatusForbidden, "path.id", "%q was made with another token, so deleting it needs the right to administer", id)
}

func unknownQuery(field, id string) error {
	return refuse(http.StatusNotFound, field, "there is no query %q", id)
}

// standing returns a standing query from the view, or nil.
func (s *Server) standing(id string) *gateway.Query {
	if q := s.Query(id); q != nil && !q.Once {
		return q
	}
	return nil
}

// know makes sure that the view shows the queries. It asks the leader only if one is missing.
func (s *Server) know(ctx context.Context, field string, ids ...string) error {
	check := func(node.Now) error {
		for _, id := range ids {
			if s.standing(id) == nil {
				return unknownQuery(field, id)
			}
		}
		return nil
	}
	if s.do(check) == nil {
		return nil
	}
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	return s.do(check)
}

func (s *Server) getQuery(ctx context.Context, in *Named) (*reply[api.Registered], error) {
	stale := s.catchUp(ctx)
	q, err := inspect(s, func(node.Now) *gateway.Query { return s.standing(in.ID) })
	switch {
	case err != nil:
		return nil, err
	case q == nil && stale != nil:
		return nil, stale
	case q == nil:
		return nil, unknownQuery("path.id", in.ID)
	}
	r, err := registered(&q.Query, q.Digest)
	r.Stale = stale != nil
	return &reply[api.Registered]{r}, err
}

func (s *Server) deleteQuery(ctx context.Context, in *Named) (*struct{}, error) {
	q, err := s.Control.GetQuery(ctx, in.ID)
	if err == nil && !access.PrincipalOf(ctx).Owns(q.Owner) {
		return nil, anothers(in.ID)
	} else if err == nil {
		_, err = s.Control.Call(ctx, &control.Request{DeleteQuery: &control.QueryRef{ID: q.ID, Key: q.Key}})
	}
	if errors.Is(err, control.ErrNotFound) {
		return nil, unknownQuery("path.id", in.ID)
	} else if err != nil {
		return nil, err
	}
	_ = s.catchUp(ctx) // so that its answers end here before the reply; it is deleted either way
	return nil, nil
}

func (s *Server) listQueries(ctx context.Context, _ *struct{}) (*reply[api.QueryList], error) {
	stale := s.catchUp(ctx)
	queries, err := inspect(s, func(node.Now) []*gateway.Query { return s.Queries() })
	if err != nil {
		return nil, err
	}
	slices.SortFunc(queries, func(a, b *gateway.Query) int { return strings.Compare(a.ID, b.ID) })
	list := api.QueryList{Queries: make([]api.Registered, len(queries)), Stale: stale != nil}
	for i, q := range queries {
		if list.Queries[i], err = registered(&q.Query, q.Digest); err != nil {
			return nil, err
		}
	}
	return &reply[api.QueryList]{list}, nil
}
