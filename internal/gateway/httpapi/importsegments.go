package httpapi

import (
	"context"
	"errors"
	"io/fs"
	"net/http"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// networkQuery returns a standing query that is on a network and keeps history, or nil. It also gives the version that imports into its empty bins are matched with.
func (b *backend) networkQuery(id string) (q *gateway.Query, version view.NetworkVersion, err error) {
	err = b.do(func(node.Now) error {
		q = b.standingQuery(id)
		if q == nil || q.Network == "" || !q.KeepsHistory() {
			q = nil
		} else {
			version = b.View().Networks[q.Network].At(&q.Query, 0)
		}
		return nil
	})
	return q, version, err
}

// toImportTo returns the queries that an import of history names. A query on a road network is accepted only if it is the only one.
func (h *historyHandlers) toImportTo(ctx context.Context, ids []string) ([]gateway.Query, error) {
	if q, _, err := h.backend.networkQuery(ids[0]); err == nil && q != nil && len(ids) == 1 {
		return []gateway.Query{*q}, nil
	}
	queries, err := h.standing(ctx, "body.queries", ids, nil, false)
	for _, q := range queries {
		if q.Network != "" {
			return nil, invalid("body.queries", "query %q is on a network, so it must be named alone", q.ID)
		}
	}
	return queries, err
}

func (h *historyHandlers) segmentsImported(ctx context.Context, in *struct{ Body api.ImportedSegments }) (*struct{}, error) {
	to, err := h.destinationOf(ctx, []api.BatchQuery{in.Body.Query})
	if err != nil {
		return nil, err
	}
	q, first, err := h.backend.networkQuery(in.Body.Query.ID)
	if err == nil && (q == nil || q.HistoryKey() != to.Queries[0].HistoryKey()) {
		err = invalid("body.query", "query %q is not on a network", in.Body.Query.ID)
	}
	if err != nil {
		return nil, err
	}
	firstMS := in.Body.StartMS / hourMS * hourMS
	_, err = storeCharged(ctx, h, func(ctx context.Context, kept *history.History) (*struct{}, int, error) {
		defer h.times.lock(firstMS, firstMS+hourMS-1)()
		segmentsOf := func(version string) (int, error) {
			m, err := h.maps.Read(ctx, version)
			if errors.Is(err, fs.ErrNotExist) {
				return 0, history.ErrRowsLost
			} else if err != nil {
				return 0, err
			}
			return m.Segments(), nil
		}
		bytes, err := kept.WriteImportedSegments(ctx, to.archive.City, to.Queries[0], first, segmentsOf, reading.SecondOf(firstMS), reading.SecondOf(firstMS+hourMS))
		return nil, bytes, err
	})
	switch {
	case errors.Is(err, history.ErrRowsLost):
		err = refuse(http.StatusConflict, "body.start_ms", "%v", history.ErrRowsLost)
	case errors.Is(err, history.ErrMixedMaps):
		err = refuse(http.StatusConflict, "body.start_ms", "%v", err)
	case errors.Is(err, history.ErrTooLarge):
		err = refuse(http.StatusRequestEntityTooLarge, "body.start_ms", "a bin of that hour has so many readings that %v; raise the gateway's --memory-mb, and import again", history.ErrTooLarge)
	case errors.Is(err, history.ErrMalformed):
		err = invalid("body.start_ms", "%v", history.ErrMalformed)
	}
	return nil, err
}
