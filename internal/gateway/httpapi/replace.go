package httpapi

import (
	"bytes"
	"context"
	"net/http"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// Meant is the part of a URL that says which of the queries that have had an id is meant.
type Meant struct {
	Generation uint64 `query:"generation" minimum:"1" doc:"A generation of the query that is meant. If a newer query has its id, the request is refused with a 409."`
}

// checkMeant refuses a query that is not the caller's, or that never had a generation, if one is named.
func checkMeant(ctx context.Context, q *view.Query, generation uint64) error {
	if !access.PrincipalOf(ctx).Owns(q.Owner) {
		return notOwner(q.ID)
	} else if generation != 0 && generation != q.HistoryKey() && !(control.QueryRef{Key: generation}).Names(q) {
		return refuse(http.StatusConflict, "query.generation", "%q is now another query's, so that was left as it is", q.ID)
	}
	return nil
}

// replacements are the queries whose places new ones are to take.
type replacements []*view.Query

// add finds the query that q replaces, if a generation is named. There is none if an earlier try has done that.
func (r *replacements) add(ctx context.Context, b *backend, q *view.Query, generation uint64) error {
	if generation == 0 {
		return nil
	}
	return b.do(func(node.Now) error {
		old := b.standingQuery(q.ID)
		if old == nil || bytes.Equal(old.Request, q.Request) {
			return nil
		}
		err := checkMeant(ctx, &old.Query, generation)
		if err == nil && q.BackfillFrom != 0 && !b.View().Cluster.Archive.On() {
			err = invalid("body.backfill_from_ms", "this cluster keeps no archive")
		}
		if err == nil {
			*r = append(*r, &old.Query)
		}
		return err
	})
}

// store registers queries, and ends each of the replaced ones together with the registration under its id.
func (h *queryHandlers) store(ctx context.Context, queries []view.Query, replaced replacements) ([]control.PutResult, error) {
	if err := h.backend.chargeHistory(ctx, queries...); err != nil {
		return nil, err
	}
	ends := map[string]uint64{}
	for _, old := range replaced {
		ends[old.ID] = old.Key
	}
	puts, err := h.backend.control.ReplaceQueries(ctx, queries, ends)
	if err == nil && len(replaced) > 0 {
		_ = h.backend.catchUp(ctx) // as after a deletion
	}
	return puts, err
}
