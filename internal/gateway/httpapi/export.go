package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/export"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// exportLimit ends an export whose reader is too slow to finish within the answers that are kept.
const exportLimit = 10 * time.Minute

// An answer counts this much against a token's rate, or each of its rows if that is more, besides its real bytes.
// Those may be few, but are no less work to make.
const bytesPerAnswer, bytesPerRow = 300, 100

// exportHandlers serve recent answers as tables and as Prometheus metrics.
type exportHandlers struct {
	backend *backend
	alerts  *alertHandlers
}

func (h *exportHandlers) register(rs *routes) {
	register(rs, operation{
		route: "GET /v1/export", right: Read, longRunning: true, id: "export", summary: "Download the answers that are kept, as a table",
		details:  "By default the last five minutes. A row for each percentile and each share of an ok answer, and one for each other answer.",
		refusals: []int{http.StatusNotFound},
		replies:  map[string]*huma.Response{"200": content[string](rs, "The table.", export.Formats["csv"].MediaType, export.Formats["parquet"].MediaType)},
	}, h.export)
	register(rs, operation{
		route: "GET /v1/metrics", right: Read, id: "answer-metrics", summary: "Show the newest answers and the alerts' states as Prometheus metrics",
		refusals: []int{http.StatusNotFound}, replies: map[string]*huma.Response{"200": content[string](rs, "The metrics.", "text/plain")},
	}, h.answerMetrics)
}

func (h *exportHandlers) export(ctx context.Context, in *struct {
	Selection
	Format string `query:"format" enum:"csv,parquet" default:"csv"`
}) (*huma.StreamResponse, error) {
	if err := h.backend.requireQueries(ctx, "query.query", in.Queries...); err != nil {
		return nil, err
	}
	var millis int64
	err := h.backend.do(func(now node.Now) error {
		if millis = h.backend.Millis(now); h.backend.State(now).Replaying {
			return huma.Error503ServiceUnavailable("this gateway is still fetching the recent answers; ask again shortly, or ask another")
		}
		return h.backend.Ready(now)
	})
	if err != nil {
		return nil, err
	}
	if in.after == nil {
		in.AfterMS = millis - (5 * time.Minute).Milliseconds()
	}
	principal := access.PrincipalOf(ctx)
	if err := principal.Acquire(access.Exports, 1); err != nil {
		return nil, err
	}
	f, err := h.backend.subscribeWithinLimits(ctx, gateway.Subscription{Queries: in.Queries, After: reading.SecondOf(in.AfterMS)})
	if err != nil {
		principal.Release(access.Exports, 1)
		return nil, err
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		defer principal.Release(access.Exports, 1)
		defer f.close()
		_, w := humago.Unwrap(ctx)
		w.Header().Set("Content-Type", export.Formats[in.Format].MediaType)
		w.Header().Set("Content-Disposition", "attachment; filename=answers."+in.Format)
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(exportLimit))
		if f.copyTo(export.Formats[in.Format].New(w), reading.SecondOf(millis), principal) != nil {
			panic(http.ErrAbortHandler) // so that the client cannot mistake a truncated table for a complete one
		}
	}}, nil
}

// copyTo writes what is settled of the windows that end by last.
func (f *feed) copyTo(table export.Writer, last reading.Second, principal *access.Principal) error {
	for {
		events, err := f.read()
		bytes := 0
		for i := 0; err == nil && i < len(events); i++ {
			if e := &events[i]; e.Answer.End <= last || e.Gap != "" && e.GapFrom <= last {
				err = table.Write(new(answerOf(e)))
				bytes += max(bytesPerAnswer, bytesPerRow*(len(e.Answer.Values)+len(e.Answer.Above)))
			}
		}
		if principal.ThrottleOutput(bytes); err != nil {
			return err
		}
		if !f.full(events) {
			return table.Close()
		}
	}
}

// answerMetrics is separate from /metrics, which is about the node, because it has several series for each query.
func (h *exportHandlers) answerMetrics(ctx context.Context, in *struct{ QueryIDs }) (*huma.StreamResponse, error) {
	if err := h.backend.requireQueries(ctx, "query.query", in.Queries...); err != nil {
		return nil, err
	}
	var found snapshot
	var err error
	if found.answers, err = h.newestAnswers(slices.Compact(slices.Sorted(slices.Values(in.Queries)))); err != nil {
		return nil, err
	}
	if found.alerts, err = h.alerts.list(); err != nil {
		return nil, err
	}
	found.alerts = slices.DeleteFunc(found.alerts, func(a api.Alert) bool { return len(in.Queries) > 0 && !slices.Contains(in.Queries, a.Query) })
	registry := prometheus.NewRegistry()
	registry.MustRegister(found)
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}}, nil
}

// newestAnswers takes the node's lock for a few queries at a time, so that a scrape makes no stream late.
func (h *exportHandlers) newestAnswers(ids []string) (answers []api.Answer, err error) {
	if len(ids) == 0 {
		queries, _ := inspect(h.backend, func(node.Now) []*gateway.Query { return h.backend.Queries() })
		for _, q := range queries {
			ids = append(ids, q.ID)
		}
	}
	for some := range slices.Chunk(ids, maxRead) {
		err = h.backend.do(func(node.Now) error {
			for _, id := range some {
				if e, ok := h.backend.Latest(id); ok {
					answers = append(answers, answerOf(&e))
				}
			}
			return nil
		})
	}
	return answers, err
}
