package httpapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/klauspost/compress/gzhttp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	defaultKeepAliveMS = 5000
	minKeepAliveMS     = 20
	maxWatchBytes      = 32 << 20
)

// answerHandlers stream answers.
type answerHandlers struct{ backend *backend }

func (h *answerHandlers) register(rs *routes) {
	events := func() map[string]*huma.Response {
		return map[string]*huma.Response{"200": content[string](rs, "Server-sent events, the data of each being one Answer in JSON; or Arrow record batches with a row for each answer.", "text/event-stream", api.ArrowStream)}
	}
	register(rs, operation{
		route: "GET /v1/answers", right: Read, longRunning: true, id: "watch", summary: "Stream answers",
		details:  "Every window of each query comes once and in order. The stream ends when all the queries named have been deleted.",
		refusals: []int{http.StatusNotFound}, replies: events(),
	}, h.watchByURL)
	register(rs, operation{
		route: "POST /v1/answers", right: Read, longRunning: true, id: "watch-many", summary: "Stream answers, from a position for each query",
		refusals: []int{http.StatusNotFound}, replies: events(), maxBody: maxWatchBytes,
	}, func(ctx context.Context, in *struct{ Body api.WatchRequest }) (*huma.StreamResponse, error) {
		if err := checkStarts(in.Body); err != nil {
			return nil, err
		}
		return h.watch(ctx, in.Body, watchFields{"body.", "body.queries", "body.segments", "body.last_event_id"})
	})
}

// QueryIDs is the part of a URL that chooses queries.
type QueryIDs struct {
	Queries []string `query:"query,explode" doc:"Ids of queries. None means all of them."`
}

// SegmentChoice is the part of a URL that chooses among the segments of queries on a network.
type SegmentChoice struct {
	SegmentIDs
	Selector string    `query:"selector" maxLength:"1000" doc:"Only the segments whose labels match. In a stream or an export that names no queries, also each query for as long as its labels do."`
	BBox     []float64 `query:"bbox" minItems:"4" maxItems:"4" doc:"Only the segments whose own box touches this one: west, south, east, north."`
	Search   string    `query:"search" maxLength:"200" doc:"Only the segments whose name or id contains each of these words."`
}

// choiceOf reads a request's bbox and search.
func choiceOf(prefix string, bbox []float64, words string) (choice gateway.Choice, _ error) {
	choice.Terms = search.Parse(words)
	if len(bbox) == 0 {
		return choice, nil
	}
	box, ok := boxOf(bbox)
	if !ok {
		return choice, invalid(prefix+"bbox", boxOrder)
	}
	choice.Box = &box
	return choice, nil
}

// Selection is the part of a URL that chooses queries and where to start.
type Selection struct {
	QueryIDs
	SegmentChoice
	AfterMS int64 `query:"after_ms" doc:"Start with the windows that end after this time."`

	after *int64
}

// Resolve tells an after_ms of 0 from an absent one, and checks its unit.
func (in *Selection) Resolve(ctx huma.Context) []error {
	if ctx.Query("after_ms") != "" {
		in.after = &in.AfterMS
	}
	if advice := mistake.TimeUnit(in.AfterMS); advice != "" {
		return []error{&huma.ErrorDetail{Location: "query.after_ms", Message: advice}}
	}
	return nil
}

func (in *Selection) request() api.WatchRequest {
	return api.WatchRequest{Queries: in.Queries, Selector: in.Selector, Segments: in.Segments, BBox: in.BBox, Search: in.Search, AfterMS: in.after}
}

// watchFields are what the two forms of a request call their fields.
type watchFields struct{ prefix, queries, segments, eventID string }

var urlFields = watchFields{"query.", "query.query", "query.segment", "header.Last-Event-ID"}

// choose gives a subscription the request's selector, and returns its choice of segments.
func (b *backend) choose(ctx context.Context, sub *gateway.Subscription, r *api.WatchRequest, fields watchFields) (choice gateway.Choice, err error) {
	if choice, err = choiceOf(fields.prefix, r.BBox, r.Search); err != nil {
		return choice, err
	}
	choice.IDs = r.Segments
	// The queries and segments of a subscriber that resumes may have gone.
	resumes, ordinary := r.LastEventID != "", r.Queries
	if narrows := r.Selector != "" || len(r.Segments) > 0 || choice.Box != nil || r.Search != ""; narrows && b.namesNetwork(r.Queries, resumes) {
		ordinary = nil
	}
	if choice.Selector, err = selectorOf(fields.prefix+"selector", r.Selector, ordinary); err != nil {
		return choice, err
	}
	if len(r.Queries) == 0 {
		sub.Selector = choice.Selector
	}
	sub.OnlyNetworks = len(r.Segments) > 0 || choice.Box != nil || r.Search != ""
	if sub.OnlyNetworks && len(ordinary) > 0 {
		return choice, invalid(fields.queries, "segment, bbox and search choose among the segments of a query on a network, and none of these queries is on one")
	}
	if resumes {
		return choice, nil
	}
	return choice, b.requireSegments(ctx, fields.segments, r.Queries, r.Segments)
}

// namesNetwork reports whether one of some queries is on a network or, if that counts, is gone.
func (b *backend) namesNetwork(ids []string, orIsGone bool) bool {
	found, _ := inspect(b, func(node.Now) bool {
		return slices.ContainsFunc(ids, func(id string) bool {
			q := b.Query(id)
			return q == nil && orIsGone || q != nil && q.Network != ""
		})
	})
	return found
}

func checkStarts(r api.WatchRequest) error {
	for _, ms := range r.AfterMSOf {
		if err := checkMillis("body.after_ms_of", ms); err != nil {
			return err
		}
	}
	if r.AfterMS == nil {
		return nil
	}
	return checkMillis("body.after_ms", *r.AfterMS)
}

func (h *answerHandlers) watchByURL(ctx context.Context, in *struct {
	Selection
	KeepAliveMS int    `query:"keep_alive_ms" minimum:"20" maximum:"60000" doc:"Write a comment after so much silence. By default 5000."`
	Format      string `query:"format" enum:"events,arrow" doc:"Server-sent events, which is the default, or an Apache Arrow stream."`
	LastEventID string `header:"Last-Event-ID" pattern:"^[0-9]{1,18}(-[0-9]{1,19}){0,9}$" doc:"Resumes exactly for one query. For several it may repeat answers."`
}) (*huma.StreamResponse, error) {
	request := in.request()
	request.LastEventID, request.KeepAliveMS, request.Format = in.LastEventID, in.KeepAliveMS, in.Format
	return h.watch(ctx, request, urlFields)
}

func (h *answerHandlers) watch(ctx context.Context, r api.WatchRequest, fields watchFields) (*huma.StreamResponse, error) {
	sub, err := subscriptionOf(r)
	if err != nil {
		return nil, invalid(fields.eventID, "%v", err)
	}
	if r.UnlessIsolated && h.backend.Isolated() {
		return nil, huma.Error503ServiceUnavailable("this gateway is out of touch with the mergers")
	}
	// A subscriber that resumes is not refused because some of its queries have been deleted meanwhile.
	if r.LastEventID == "" {
		err = h.backend.requireQueries(ctx, fields.queries, r.Queries...)
	} else if len(r.Queries) > 0 && !h.backend.hasAnyQuery(r.Queries) {
		if err = h.backend.catchUp(ctx); err == nil && !h.backend.hasAnyQuery(r.Queries) && !h.owesGap(sub) {
			err = unknownQuery(fields.queries, r.Queries[0])
		}
	}
	var choice gateway.Choice
	if err == nil {
		choice, err = h.backend.choose(ctx, &sub, &r, fields)
	}
	if err == nil && r.Format == api.ArrowFormat {
		err = reserveStream(ctx, columnStreamBytes)
	}
	if err != nil {
		return nil, err
	}
	sub.Ahead, _ = inspect(h.backend, func(node.Now) bool { return h.backend.MayBeBehind(&sub) })
	f, err := h.backend.subscribeWithinLimits(ctx, sub)
	if err != nil {
		return nil, err
	}
	f.choose(ctx, r.Queries, choice)
	if len(r.Queries) == 1 && len(r.AfterMSOf) == 0 {
		f.rows.From = sub.Offset
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		defer f.close()
		request, w := humago.Unwrap(ctx)
		if sub.Ahead {
			go f.confirm(request.Context())
		}
		serve := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if st := newStream(f, w, &r); st.begin() == nil && request.Method != http.MethodHead {
				st.run(ctx.Context())
			}
		})
		if r.Format == api.ArrowFormat && acceptsZstd(request) {
			compressed := newZstdResponse(w)
			defer compressed.encoder.Close()
			w = compressed
		} else if r.Format == api.ArrowFormat {
			serve = gzhttp.GzipHandler(serve)
		}
		serve(w, request)
	}}, nil
}

// owesGap is Gateway.OwesGap, but false for a subscriber that states no positions, which would be given the same gaps each time that it
// comes back.
func (h *answerHandlers) owesGap(sub gateway.Subscription) bool {
	owes, _ := inspect(h.backend, func(node.Now) bool { return len(sub.AfterOf) > 0 && h.backend.OwesGap(sub) })
	return owes
}

func subscriptionOf(r api.WatchRequest) (sub gateway.Subscription, err error) {
	sub = gateway.Subscription{Queries: r.Queries, Live: r.AfterMS == nil && r.LastEventID == "", LastGaps: true}
	if r.AfterMS != nil {
		sub.After = reading.SecondOf(*r.AfterMS)
	}
	if r.LastEventID != "" {
		sub.Offset, err = gateway.ParseOffset(r.LastEventID)
	}
	sub.AfterOf = make(map[string]gateway.Position, len(r.AfterMSOf))
	for id, millis := range r.AfterMSOf {
		sub.AfterOf[id] = gateway.Position{After: reading.SecondOf(millis), Key: r.GenerationOf[id]}
	}
	if len(r.Queries) == 1 && len(sub.AfterOf) == 0 && sub.Offset.OfOneQuery() {
		sub.AfterOf[r.Queries[0]] = sub.Offset.Position
	}
	return sub, err
}
