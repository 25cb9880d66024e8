package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/export"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// exportLimit ends an export whose reader is too slow to finish within the answers that are kept.
const exportLimit = 10 * time.Minute

// exportBytes is about the memory that it takes to write a table.
const exportBytes = 10 << 20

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
		route: "GET /v1/metrics", right: Read, compress: true, id: "answer-metrics", summary: "Show the newest answers and the alerts' states as Prometheus metrics",
		refusals: []int{http.StatusNotFound}, replies: map[string]*huma.Response{"200": content[string](rs, "The metrics.", "text/plain")},
		details: "Each query makes about twenty series, such as gridline_answer_speed_meters_per_second, so choose among many. At most 100,000 segments are given. " +
			"A speed is absent unless its answer is ok, so look for jams in gridline_answer_standing_ratio too. Join with gridline_query_info for names, and with gridline_query_labels for labels.",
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
		millis = h.backend.Millis(now)
		if h.backend.State(now).Replaying {
			return huma.Error503ServiceUnavailable("this gateway is still fetching the recent answers; ask again shortly, or ask another")
		}
		return h.backend.Ready(now)
	})
	if err != nil {
		return nil, err
	}
	sub := gateway.Subscription{Queries: in.Queries, After: reading.SecondOf(in.AfterMS)}
	choice, err := h.backend.choose(ctx, &sub, new(in.request()), urlFields)
	if err != nil {
		return nil, err
	}
	if in.after == nil {
		sub.Offset.After = reading.SecondOf(millis - (5 * time.Minute).Milliseconds())
	}
	if err := reserveStream(ctx, exportBytes); err != nil {
		return nil, err
	}
	principal := access.PrincipalOf(ctx)
	if err := principal.Acquire(access.Exports, 1); err != nil {
		return nil, err
	}
	f, err := h.backend.subscribeWithinLimits(ctx, sub)
	if err != nil {
		principal.Release(access.Exports, 1)
		return nil, err
	}
	f.choose(ctx, sub.Queries, choice)
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		defer principal.Release(access.Exports, 1)
		defer f.close()
		_, w := humago.Unwrap(ctx)
		w.Header().Set("Content-Type", export.Formats[in.Format].MediaType)
		w.Header().Set("Content-Disposition", "attachment; filename=answers."+in.Format)
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(exportLimit))
		if f.copyTo(w, export.Formats[in.Format].New, reading.SecondOf(millis), principal) != nil {
			panic(http.ErrAbortHandler) // so that the client cannot mistake a truncated table for a complete one
		}
	}}, nil
}

// copyTo writes what is settled of the windows that end by last. Making the table counts as the token's expensive work, and waiting for the reader does not.
func (f *feed) copyTo(w io.Writer, newTable func(io.Writer) export.Writer, last reading.Second, principal *access.Principal) error {
	var made bytes.Buffer
	var converter gateway.Converter
	table := newTable(&made)
	for more := true; more; {
		var err error
		principal.RunExpensive(func() {
			var events []gateway.Event
			events, err = f.read()
			for i := 0; err == nil && i < len(events); i++ {
				if e := &events[i]; e.Answer.End <= last || e.Gap != "" && e.GapFrom <= last {
					err = table.Write(converter.Answer(e))
				}
			}
			more = f.more
			if !more && err == nil {
				err = table.Close()
			}
		})
		if err == nil {
			_, err = made.WriteTo(w)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// answerMetrics is separate from /metrics, which is about the node, because it has several series for each query.
func (h *exportHandlers) answerMetrics(ctx context.Context, in *Places) (*huma.StreamResponse, error) {
	places, err := h.backend.scraped(ctx, in)
	if err != nil {
		return nil, err
	}
	answers, err := h.backend.latestOf(ctx, places)
	if err != nil {
		return nil, err
	}
	alerts := slices.DeleteFunc(h.alerts.list(), func(a api.Alert) bool {
		_, chosen := slices.BinarySearchFunc(places, a.Query, func(p found, id string) int { return strings.Compare(p.Query.ID, id) })
		return !chosen && (len(in.Queries) > 0 || (in.narrows() || len(in.Segments) > 0) && a.Selector == "")
	})
	principal := access.PrincipalOf(ctx)
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		text := bufio.NewWriterSize(throttled{ctx.BodyWriter(), principal, access.ConnOf(ctx.Context())}, 64<<10)
		if writeMetrics(text, places, answers, alerts) == nil {
			_ = text.Flush()
		}
	}}, nil
}

// maxScrapedSegments make about two million series, which is as much as one Prometheus takes.
const maxScrapedSegments = 100_000

// scraped returns the places that a scrape chooses, in order of id.
func (b *backend) scraped(ctx context.Context, in *Places) ([]found, error) {
	places, _, err := b.find(ctx, &QuerySearch{Places: *in}, false)
	if err == nil && len(in.Queries) > 0 && in.narrows() && !b.namesNetwork(in.Queries, false) {
		return nil, invalid("query.query", "give either ids or a search")
	}
	segments := 0
	for _, p := range places {
		if p.Map != nil {
			segments++
		}
	}
	if segments > maxScrapedSegments {
		return nil, invalid("query.selector", "%d segments match, and a scrape has at most %d; narrow it, as with selector=road=~motorway|trunk", segments, maxScrapedSegments)
	}
	return places, err
}

// throttled counts text against a token's rate before it is compressed, since it is no less work to make.
type throttled struct {
	io.Writer
	principal *access.Principal
	conn      *access.Conn
}

func (t throttled) Write(text []byte) (int, error) {
	t.principal.ThrottleOutput(t.conn, len(text))
	return t.Writer.Write(text)
}
