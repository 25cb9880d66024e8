package client

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
)

// segment escapes an id for a path. Dots are escaped too, or "." and ".." would be taken for folders.
func segment(id string) string {
	if id == "." || id == ".." {
		return strings.Repeat("%2E", len(id))
	}
	return url.PathEscape(id)
}

// PutQuery registers a query. Doing so again is harmless; another query under the same id is a Problem with status 409.
func (c *Client) PutQuery(ctx context.Context, id string, q api.Query) (r api.Registered, err error) {
	err = c.change(ctx, http.MethodPut, "/v1/queries/"+segment(id), q, &r)
	return r, err
}

// ChangeQuery changes a query and keeps its history. Its answers go on with a new generation.
func (c *Client) ChangeQuery(ctx context.Context, id string, change api.Change) (r api.Registered, err error) {
	err = c.change(ctx, http.MethodPatch, "/v1/queries/"+segment(id), change, &r)
	return r, err
}

// PutCollection registers a query for each feature. If any is invalid or conflicts, none is registered.
func (c *Client) PutCollection(ctx context.Context, collection api.Collection) ([]api.Registered, error) {
	var list api.QueryList
	err := c.changeWithin(ctx, c.options.Timeout+time.Minute, http.MethodPost, "/v1/queries", collection, &list)
	return list.Queries, err
}

// Ask answers a one-off question about a window.
func (c *Client) Ask(ctx context.Context, q api.Question) (a api.Answer, err error) {
	if q.ToMS != 0 || q.Network != "" {
		return a, errors.New("the question has a period or a network, and so several answers: use AskPeriod")
	}
	patience := 30 * time.Second
	if q.PatienceS != nil {
		patience = time.Duration(*q.PatienceS * float64(time.Second))
	}
	err = c.callWithin(ctx, c.options.Timeout+patience+c.untilSealed(ctx, q.EndMS), http.MethodPost, "/v1/ask", q, &a)
	return a, err
}

// untilSealed is the most that a window can wait for its seal. The cluster is asked only about one that is recent enough.
func (c *Client) untilSealed(ctx context.Context, endMS int64) time.Duration {
	const longestGrace = 2 * time.Minute
	if time.Since(time.UnixMilli(endMS)) > longestGrace {
		return 0
	}
	city, err := c.City(ctx)
	if err != nil {
		return longestGrace
	}
	return time.Duration(city.GraceMS) * time.Millisecond
}

// Query returns one query, with its usage.
func (c *Client) Query(ctx context.Context, id string) (r api.Registered, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries/"+segment(id)+"?usage=true", nil, &r)
	return r, err
}

// Queries returns every query, in order of id.
func (c *Client) Queries(ctx context.Context) ([]api.Registered, error) {
	list, err := c.QueryList(ctx)
	return list.Queries, err
}

// QueryList is Queries, and also says whether the newest changes may be missing.
func (c *Client) QueryList(ctx context.Context) (list api.QueryList, err error) {
	const firstPage = "/v1/queries?limit=10000"
	list.Queries = []api.Registered{}
	for path := firstPage; ; path = firstPage + "&after=" + url.QueryEscape(list.Queries[list.Total-1].ID) {
		var page api.QueryList
		if err := c.call(ctx, http.MethodGet, path, nil, &page); err != nil {
			return api.QueryList{}, err
		}
		list.Queries = append(list.Queries, page.Queries...)
		list.Total, list.Stale = len(list.Queries), list.Stale || page.Stale
		if len(page.Queries) == 0 || len(page.Queries) >= page.Total {
			return list, nil
		}
	}
}

// EditQueries deletes, registers and changes up to api.MaxEdits queries each.
func (c *Client) EditQueries(ctx context.Context, edit api.Edit) (edited api.Edited, err error) {
	err = c.changeWithin(ctx, c.options.Timeout+time.Minute, http.MethodPatch, "/v1/queries", edit, &edited)
	return edited, err
}

// DeleteQueries ends any number of queries, and says which were absent or refused.
func (c *Client) DeleteQueries(ctx context.Context, ids []string) (api.Edited, error) {
	queries := make([]api.Registered, len(ids))
	for i, id := range ids {
		queries[i].ID = id
	}
	return c.DeleteListed(ctx, queries)
}

// DeleteListed is DeleteQueries for queries from a list. It refuses to end a newer query that has taken the id of one.
func (c *Client) DeleteListed(ctx context.Context, queries []api.Registered) (all api.Edited, _ error) {
	generations := map[string]uint64{}
	for _, q := range queries {
		generations[q.ID] = q.Generation
	}
	for some := range slices.Chunk(slices.Sorted(maps.Keys(generations)), api.MaxEdits) {
		edit := api.Edit{Delete: some, GenerationOf: map[string]uint64{}}
		for _, id := range some {
			if generations[id] != 0 {
				edit.GenerationOf[id] = generations[id]
			}
		}
		edited, err := c.EditQueries(ctx, edit)
		if err != nil {
			return all, err
		}
		all.Absent, all.Refused = append(all.Absent, edited.Absent...), append(all.Refused, edited.Refused...)
	}
	return all, nil
}

// DeleteQuery ends a query. A query that does not exist is a Problem with status 404.
func (c *Client) DeleteQuery(ctx context.Context, id string) error {
	return c.change(ctx, http.MethodDelete, "/v1/queries/"+segment(id), nil, nil)
}

// Latest returns a query's newest answer. Before its first, that is a Problem with status 404.
func (c *Client) Latest(ctx context.Context, id string) (a api.Answer, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries/"+segment(id)+"/latest", nil, &a)
	return a, err
}
