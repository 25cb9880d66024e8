package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	usualKeepAliveMS = 5000
	leastKeepAliveMS = 20
	maxWatchBytes    = 32 << 20
	// stallLimit is how long a subscriber may read nothing. It is well beyond the answers kept, so that it can see its gap.
	stallLimit = 20 * time.Minute
)

func (s *Server) registerAnswers() {
	events := func() map[string]*huma.Response {
		return map[string]*huma.Response{"200": content[string](s, "Server-sent events. The data of each is one Answer in JSON.", "text/event-stream")}
	}
	register(s, operation{
		route: "GET /v1/answers", right: Read, lasting: true, id: "watch", summary: "Stream answers",
		details:  "Every window of each query comes once and in order. The stream ends when all the queries named have been deleted.",
		refusals: []int{http.StatusNotFound}, replies: events(),
	}, s.watchByURL)
	register(s, operation{
		route: "POST /v1/answers", right: Read, lasting: true, id: "watch-many", summary: "Stream answers, from a place for each query",
		refusals: []int{http.StatusNotFound}, replies: events(), maxBody: maxWatchBytes,
	}, func(ctx context.Context, in *struct{ Body api.WatchRequest }) (*huma.StreamResponse, error) {
		if err := checkStarts(in.Body); err != nil {
			return nil, err
		}
		return s.watch(ctx, in.Body, "body.queries", "body.last_event_id")
	})
	register(s, operation{
		route: "GET /v1/queries/{id}/latest", right: Read, id: "latest", summary: "Show a query's newest answer", refusals: []int{http.StatusNotFound},
	}, s.latest)
}

// Chosen is the part of a URL that chooses queries.
type Chosen struct {
	Queries []string `query:"query,explode" doc:"Ids of queries. None means all of them."`
}

// Selection is the part of a URL that chooses queries and where to start.
type Selection struct {
	Chosen
	AfterMS int64 `query:"after_ms" doc:"Start with the windows that end after this time."`

	after *int64
}

// Resolve tells a time of 0 from none, and checks its unit.
func (in *Selection) Resolve(ctx huma.Context) []error {
	if ctx.Query("after_ms") != "" {
		in.after = &in.AfterMS
	}
	if advice := mistake.TimeUnit(in.AfterMS); advice != "" {
		return []error{&huma.ErrorDetail{Location: "query.after_ms", Message: advice}}
	}
	return nil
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

func (s *Server) watchByURL(ctx context.Context, in *struct {
	Selection
	KeepAliveMS int    `query:"keep_alive_ms" minimum:"20" maximum:"60000" doc:"Write a comment after so much silence. By default 5000."`
	LastEventID string `header:"Last-Event-ID" pattern:"^[0-9]{1,18}(-[0-9]{1,19}){0,4}$" doc:"Resumes exactly for one query. For several it may repeat answers."`
}) (*huma.StreamResponse, error) {
	request := api.WatchRequest{Queries: in.Queries, AfterMS: in.after, LastEventID: in.LastEventID, KeepAliveMS: in.KeepAliveMS}
	return s.watch(ctx, request, "query.query", "header.Last-Event-ID")
}

func (s *Server) watch(ctx context.Context, r api.WatchRequest, queriesField, idField string) (*huma.StreamResponse, error) {
	wants, err := subscriptionOf(r)
	if err != nil {
		return nil, invalid(idField, "%v", err)
	}
	if r.UnlessIsolated && s.Isolated() {
		return nil, huma.Error503ServiceUnavailable("this gateway is out of touch with the mergers")
	}
	// A subscriber that resumes is not refused because some of its queries have been deleted meanwhile.
	if r.LastEventID == "" {
		err = s.know(ctx, queriesField, r.Queries...)
	} else if len(r.Queries) > 0 && !s.knowsAny(r.Queries) {
		if err = s.catchUp(ctx); err == nil && !s.knowsAny(r.Queries) {
			err = unknownQuery(queriesField, r.Queries[0])
		}
	}
	if err != nil {
		return nil, err
	}
	f, err := s.followFor(ctx, wants)
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		defer f.close()
		request, w := humago.Unwrap(ctx)
		st := stream{feed: f, w: w, control: http.NewResponseController(w), single: len(r.Queries) == 1}
		if st.begin() == nil && request.Method != http.MethodHead {
			st.run(ctx.Context(), time.Duration(max(leastKeepAliveMS, cmp.Or(r.KeepAliveMS, usualKeepAliveMS)))*time.Millisecond)
		}
	}}, nil
}

func (s *Server) knowsAny(ids []string) bool {
	known, _ := inspect(s, func(node.Now) bool {
		return slices.ContainsFunc(ids, func(id string) bool { return s.standing(id) != nil })
	})
	return known
}

func subscriptionOf(r api.WatchRequest) (wants gateway.Subscription, err error) {
	wants = gateway.Subscription{Queries: r.Queries, Live: r.AfterMS == nil && r.LastEventID == ""}
	if r.AfterMS != nil {
		wants.After = reading.SecondOf(*r.AfterMS)
	}
	if r.LastEventID != "" {
		wants.Offset, err = gateway.ParseOffset(r.LastEventID)
	}
	wants.AfterOf = make(map[string]gateway.Position, len(r.AfterMSOf))
	for id, millis := range r.AfterMSOf {
		wants.AfterOf[id] = gateway.Position{After: reading.SecondOf(millis), Key: r.GenerationOf[id]}
	}
	return wants, err
}

// A stream writes a feed as server-sent events.
type stream struct {
	*feed
	w       http.ResponseWriter
	control *http.ResponseController
	single  bool // it follows one query, so each event's id can be exact
	text    []byte
}

func (s *stream) begin() error {
	h := s.w.Header()
	h.Set("Content-Type", "text/event-stream")
	h.Set("Cache-Control", "no-store")
	h.Set("X-Accel-Buffering", "no") // or nginx holds events back
	h.Set(api.StartHeader, string(s.mark.Append(nil)))
	s.w.WriteHeader(http.StatusOK)
	return s.control.Flush()
}

func (s *stream) run(ctx context.Context, keepAlive time.Duration) {
	quiet := time.NewTimer(keepAlive)
	defer quiet.Stop()
	for checked := false; ; {
		events, err := s.read()
		if err != nil || len(events) > 0 && s.write(s.format(events), !s.full(events)) != nil {
			return
		}
		if len(events) > 0 {
			quiet.Reset(keepAlive)
			checked = false
		}
		switch {
		case s.full(events):
			continue
		case s.ended && (checked || s.server.catchUp(ctx) != nil):
			return
		case s.ended: // the view may have been between a query's deletion and its return
			checked = true
			continue
		case len(events) == 0 && s.control.Flush() != nil:
			return
		}
		if !s.idle(ctx, quiet, keepAlive) {
			return
		}
	}
}

// idle waits for more to read, and meanwhile shows the subscriber and any proxy that the stream is alive.
func (s *stream) idle(ctx context.Context, quiet *time.Timer, keepAlive time.Duration) bool {
	for {
		select {
		case <-s.wake:
			return true
		case <-ctx.Done():
			return false
		case <-quiet.C:
			if quiet.Reset(keepAlive); s.write(s.comment(nil), true) != nil {
				return false
			}
		}
	}
}

// comment adds a line that is no event. It warns the subscriber if another gateway may do better.
func (s *stream) comment(text []byte) []byte {
	if s.server.Isolated() {
		return append(text, api.IsolatedComment+"\n\n"...)
	}
	return append(text, ":\n\n"...)
}

func (s *stream) format(events []gateway.Event) []byte {
	var room [96]byte
	id, text := s.mark.Append(room[:0]), s.text[:0]
	if s.server.Isolated() {
		text = s.comment(text)
	}
	for i := range events {
		if s.single {
			id = gateway.Offset{Position: events[i].Position()}.Append(room[:0])
		}
		text = append(append(append(text, "id: "...), id...), "\ndata: "...)
		text = append(events[i].AppendJSON(text), "\n\n"...)
	}
	s.text = text
	return text
}

func (s *stream) write(text []byte, flush bool) error {
	_ = s.control.SetWriteDeadline(time.Now().Add(stallLimit)) // a writer without deadlines just has none
	if _, err := s.w.Write(text); err != nil || !flush {
		return err
	}
	return s.control.Flush()
}

func (s *Server) latest(ctx context.Context, in *Named) (*reply[api.Answer], error) {
	if err := s.know(ctx, "path.id", in.ID); err != nil {
		return nil, err
	}
	var out reply[api.Answer]
	return &out, s.do(func(node.Now) error {
		e, ok := s.Latest(in.ID)
		if !ok {
			return refuse(http.StatusNotFound, "path.id", "query %q has no answer yet", in.ID)
		}
		out.Body = answerOf(&e)
		return nil
	})
}
