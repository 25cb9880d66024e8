package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

func (h *historyHandlers) findDeleted(ctx context.Context, field, id string, generation uint64) (*history.Deleted, error) {
	found, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) ([]*history.Deleted, error) {
		wanted := func(first, last uint64) bool { return first <= generation && generation <= last }
		if found, err := kept.ListDeleted(ctx, id, 1, wanted); len(found) > 0 || err != nil {
			return found, err
		}
		if _, err := h.noteDeletions(ctx, kept, h.backend.catchUp(ctx) == nil); err != nil {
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

// standingKeys returns the first key of each query that exists. The store may have such a query as deleted, if the coordinators were restored.
func (h *historyHandlers) standingKeys() (map[uint64]bool, error) {
	listing, err := h.backend.listing()
	return historyKeysOf(listing), err
}

func (h *historyHandlers) listDeleted(ctx context.Context, in *struct {
	Query  string `query:"query" maxLength:"200" doc:"Only those that had this id."`
	Before int64  `query:"before" minimum:"0" doc:"Only those of an earlier generation."`
}) (*reply[api.DeletedQueries], error) {
	const page = 200
	current := h.backend.catchUp(ctx) == nil // without a leader the list is as old as the view
	found, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) ([]*history.Deleted, error) {
		if _, err := h.noteDeletions(ctx, kept, current); err != nil {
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
	standing, err := h.standingKeys()
	if err == nil {
		err = h.backend.control.Audit(ctx, "history.delete", fmt.Sprint("generation ", in.Generation), in.ID)
	}
	if err != nil {
		return nil, err
	}
	return useStore(ctx, h, func(ctx context.Context, kept *history.History) (*struct{}, error) {
		defer h.noteChange()
		kept.Standing = standing
		if err := h.migrate(ctx, kept); err != nil { // No older copy of its definition may be left.
			return nil, err
		}
		return nil, kept.Remove(ctx, d)
	})
}

func (h *historyHandlers) noteChange() { h.changedMS.Store(time.Now().UnixMilli()) }

// keepCompacting compacts the store from time to time. Each gateway leaves files alone for longer
// than the one before it by name, so the first that is up does the work.
//
// A bucket charges for each listing. So it looks at the old days only a few times a day, and after it has changed some.
func (h *historyHandlers) keepCompacting() {
	const every, settle, stagger = 5 * time.Minute, time.Minute, 20 * time.Minute
	const allDaysEvery, recent = 6 * time.Hour, 24 * 3600
	var allDaysDue time.Time
	var definedAt int64 // the revision of the queries that the store has the descriptions of
	for ticker := time.NewTicker(every); ; {
		select {
		case <-ticker.C:
		case <-h.ctx.Done():
			return
		}
		var gateways []string
		var now time.Time
		var firstUnreleased reading.Second
		var revision int64
		err := h.backend.do(func(at node.Now) error {
			if err := h.backend.Ready(at); err != nil {
				return err
			}
			for name, n := range h.backend.View().Nodes {
				if n.Role == view.Gateway {
					gateways = append(gateways, name)
				}
			}
			for _, d := range h.backend.View().Deleted {
				if end := d.End(h.backend.View().City); firstUnreleased == 0 || end < firstUnreleased {
					firstUnreleased = end
				}
			}
			now, revision = time.UnixMilli(min(h.backend.Millis(at), at.Wall)), h.backend.QueriesRevision()
			return nil
		})
		kept, c, noStore := h.open()
		if err != nil || noStore != nil {
			continue
		}
		if kept.Standing, err = h.standingKeys(); err != nil {
			continue
		}
		slices.Sort(gateways)
		rank, _ := slices.BinarySearch(gateways, h.name)
		began, wait := time.Now(), time.Duration(rank)*stagger
		kept.GrowsFor, kept.FirstUnreleased = c.Schedule.Last().Delay, firstUnreleased
		if began.After(allDaysDue) || began.Sub(time.UnixMilli(h.changedMS.Load())) < wait+settle+3*every {
			allDaysDue = began.Add(allDaysEvery)
		} else {
			kept.TendFrom = reading.Second(now.Unix()) - recent
		}
		if revision != definedAt || kept.TendFrom == 0 {
			if err = h.defineAll(kept); err == nil {
				definedAt = revision
			}
		}
		err = errors.Join(err, kept.Compact(h.ctx, now.Add(-settle-wait), now.AddDate(0, 0, -c.HistoryDays)))
		if err = errors.Join(err, kept.Sum(h.ctx, now.Add(time.Since(began)-wait))); err != nil && h.ctx.Err() == nil {
			h.log.Error("cannot compact history", "error", err)
		}
	}
}
