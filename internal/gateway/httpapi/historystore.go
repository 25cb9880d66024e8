package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

func (h *historyHandlers) findDeleted(ctx context.Context, field, id string, generation uint64) (*history.Deleted, error) {
	found, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) ([]*history.Deleted, error) {
		wanted := func(first, last uint64) bool { return first <= generation && generation <= last }
		if found, err := kept.ListDeleted(ctx, id, 1, wanted); len(found) > 0 || err != nil {
			return found, err
		}
		if _, err := h.NoteDeletions(ctx, kept, h.backend.catchUp(ctx) == nil); err != nil {
			return nil, err
		}
		return kept.ListDeleted(ctx, id, 1, wanted)
	})
	if err != nil {
		return nil, err
	} else if len(found) == 0 {
		return nil, refuse(http.StatusNotFound, field, "no history is kept of generation %d of query %q", generation, id)
	}
	return found[0], nil
}

func (h *historyHandlers) listDeleted(ctx context.Context, in *struct {
	Query  string `query:"query" maxLength:"200" doc:"Only those that had this id."`
	Before int64  `query:"before" minimum:"0" doc:"Only those of an earlier generation."`
}) (*reply[api.DeletedQueries], error) {
	const page = 200
	current := h.backend.catchUp(ctx) == nil // without a leader the list is as old as the view
	found, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) ([]*history.Deleted, error) {
		if _, err := h.NoteDeletions(ctx, kept, current); err != nil {
			return nil, err
		}
		return kept.ListDeleted(ctx, in.Query, page+1, func(first, last uint64) bool {
			return !kept.Standing[first] && (in.Before == 0 || last < uint64(in.Before))
		})
	})
	list := api.DeletedQueries{Queries: []api.DeletedQuery{}, More: len(found) > page}
	for _, d := range found[:min(len(found), page)] {
		list.Queries = append(list.Queries, d.DeletedQuery)
	}
	return &reply[api.DeletedQueries]{list}, err
}

func (h *historyHandlers) removeHistory(ctx context.Context, in *struct {
	Named
	Generation uint64 `query:"generation" required:"true" minimum:"1"`
}) (*struct{}, error) {
	if err := h.backend.catchUp(ctx); err != nil {
		return nil, err
	}
	d, err := h.findDeleted(ctx, "query.generation", in.ID, in.Generation)
	q, _ := inspect(h.backend, func(node.Now) *gateway.Query { return h.backend.standingQuery(in.ID) })
	switch {
	case q != nil && hasHad(&q.Query, in.Generation) && !hasLeft(&q.Query, d):
		return nil, refuse(http.StatusConflict, "query.generation", "query %q still exists; delete it first", in.ID)
	case err != nil:
		return nil, err
	case !access.PrincipalOf(ctx).Owns(d.Owner):
		return nil, notOwner(in.ID)
	}
	const lastWrite = 6 * time.Second // after a deletion, by when both mergers have written the query's last bin
	millis, _ := inspect(h.backend, h.backend.Millis)
	time.Sleep(lastWrite - time.Duration(max(millis-d.DeletedMS, 0))*time.Millisecond)
	standing, err := h.StandingKeys()
	if err == nil {
		err = h.backend.control.Audit(ctx, "history.delete", fmt.Sprint("generation ", in.Generation), in.ID)
	}
	if err != nil {
		return nil, err
	}
	return useStore(ctx, h, func(ctx context.Context, kept *history.History) (*struct{}, error) {
		defer h.noteChange()
		kept.Standing = standing
		if err := h.Migrate(ctx, kept); err != nil { // No older copy of its definition may be left.
			return nil, err
		}
		return nil, kept.Remove(ctx, d)
	})
}

// noteChange tells the compactor that a request has changed old days. It does so in the gateway's own name, and even if the request is cancelled.
func (h *historyHandlers) noteChange() {
	ctx, cancel := context.WithTimeout(h.ctx, briefTimeout)
	defer cancel()
	h.NoteChange(ctx)
}
