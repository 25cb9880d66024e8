package httpapi

import (
	"context"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// recordOf returns what is needed to read a query's bins once it is deleted.
func recordOf(q *view.Query) *history.Deleted {
	d := &history.Deleted{BBox: area.Bounds(q.Area).Degrees()}
	d.Registered, _ = registered(q, area.Digest(q.Area))
	d.Area.Coordinates = []byte("[]") // they can be a megabyte, and reading the bins needs only the digest and the box
	return d
}

// recorded returns the standing queries that keep history.
func (h *historyHandlers) recorded() (queries []*view.Query, _ error) {
	listing, err := h.backend.listing()
	for row := range listing.All() {
		if row.Query.KeepsHistory() {
			queries = append(queries, &row.Query.Query)
		}
	}
	return queries, err
}

// census is a history.Census.
func (h *historyHandlers) census(ctx context.Context) ([]*view.Query, int64, error) {
	if err := h.backend.catchUp(ctx); err != nil {
		return nil, 0, err
	}
	millis, _ := inspect(h.backend, h.backend.Millis)
	queries, err := h.recorded()
	return queries, millis, err
}

// recoverDeleted gives a store that was put back the records that it lacks. If that fails, those that it has can still be read.
func (h *historyHandlers) recoverDeleted(ctx context.Context, kept *history.History) {
	if err := h.roster.Recover(ctx, kept, h.census, false); err != nil && ctx.Err() == nil {
		h.log.Warn("cannot look for deleted queries that the store has no record of", "error", err)
	}
}

// enrolAfter follows an import that may have failed, so that its queries are in any backup that has their bins. Or else keepEnrolling sees to it.
func (h *historyHandlers) enrolAfter(ctx context.Context, kept *history.History, to *destination, failure error) {
	if failure == nil {
		_ = h.roster.Enrol(ctx, kept, to.Queries)
	}
}

// keepEnrolling adds new queries to the store's roster. It uses the store only when there are some.
// Changes wait for tendRoster, since a record of each could fill the store.
func (h *historyHandlers) keepEnrolling(every time.Duration) {
	var newest uint64
	for sleep(h.ctx, every) {
		kept, _, err := h.open()
		if err != nil {
			continue
		}
		queries, _ := h.recorded()
		if queries = slices.DeleteFunc(queries, func(q *view.Query) bool { return q.HistoryKey() <= newest }); len(queries) == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(h.ctx, storeTimeout)
		if h.roster.Enrol(ctx, kept, queries) == nil {
			for _, q := range queries {
				newest = max(newest, q.HistoryKey())
			}
		}
		cancel()
	}
}

// tendRoster makes the roster that of the standing queries.
func (h *historyHandlers) tendRoster(kept *history.History) error {
	if err := h.roster.Recover(h.ctx, kept, h.census, true); err != nil {
		return err
	}
	queries, err := h.recorded()
	if err != nil {
		return err
	}
	return h.roster.Enrol(h.ctx, kept, queries)
}
