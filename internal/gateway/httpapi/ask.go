package httpapi

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// maxQuestions bounds the one-off questions under way at a gateway, as each makes mergers fetch history.
	maxQuestions      = 16
	questionPatienceS = 30.0
	// answerMargin is how long after its patience a question must have had an answer or a gap, if its query reached this gateway.
	answerMargin = 15 * time.Second
)

// questionHandlers answer one-off questions.
type questionHandlers struct {
	backend *backend
	asking  chan struct{} // a semaphore, with an element for each question in progress
	history *historyHandlers
	mergers ask.Link
	jobs    ask.Jobs[periodAnswers]
	memory  *requestMemory
}

func newQuestionHandlers(b *backend, history *historyHandlers, memory *requestMemory) *questionHandlers {
	h := &questionHandlers{backend: b, asking: make(chan struct{}, maxQuestions), history: history, memory: memory}
	memory.makeRoom = h.jobs.RemoveFetched
	b.OnBlock = h.mergers.Receive
	h.mergers.Send = func(home city.StationID, try int, m wire.Message) bool {
		sent, _ := inspect(b, func(now node.Now) bool { return b.SendToMerger(now, home, try+1, m) }) // The first of a pair writes the archive.
		return sent
	}
	return h
}

func (h *questionHandlers) register(rs *routes) {
	const json = "application/json"
	either := content[api.Answer](rs, "The answer for a window, or the answers for a period", json)
	either.Content[json].Schema = &huma.Schema{AnyOf: []*huma.Schema{either.Content[json].Schema, content[api.History](rs, "", json).Content[json].Schema}}
	job := content[api.Job](rs, "The answers are not ready. Get them from the path in Location, at the same gateway.", json)
	job.Headers = map[string]*huma.Param{"Location": {Schema: &huma.Schema{Type: huma.TypeString}}}
	notFound := []int{http.StatusNotFound}
	register(rs, operation{
		route: "POST /v1/ask", right: Read | Manage, longRunning: true, id: "ask", summary: "Ask once about a window, or about any period in the archive",
		maxBody: maxQueryBytes, replies: map[string]*huma.Response{"200": either, "202": job},
		details: "A window gets one answer, and a period a list. A gateway takes 16 questions at a time. A question that takes over 3 s gets 202, with its job's path in Location. " +
			"A step is incomplete if the archive lacks any of its seconds, or any second in which its late readings could have arrived. So is time before the cluster began, unless it was imported or continued. " +
			"While the store fails, a period gets 503, and the stations answer a window that is within their retention.",
	}, h.ask)
	register(rs, operation{
		route: "GET /v1/ask/{id}", right: Read | Manage, id: "get-job", summary: "Get the progress of a long question, or its answers", refusals: notFound,
		details: "It waits up to a second for the answers. " +
			"Ask the gateway that has the job, with the same token. A job that nobody has asked about for ten minutes is forgotten, and so are all but the last 32 results. It is then 404: ask again.",
		replies: map[string]*huma.Response{"200": content[api.History](rs, "OK", json), "202": job},
	}, h.getJob)
	register(rs, operation{route: "DELETE /v1/ask/{id}", right: Read | Manage, id: "delete-job", summary: "Cancel a long question", refusals: notFound}, h.deleteJob)
}

func (h *questionHandlers) ask(ctx context.Context, in *struct{ Body api.Question }) (*askReply, error) {
	c, err := h.backend.city()
	if err != nil {
		return nil, err
	}
	if err := h.acquireQuota(ctx); err != nil { // first, or any number of questions could wait to be compiled
		return nil, err
	}
	if in.Body.Period != (api.Period{}) || in.Body.Network != "" {
		return h.askAboutPeriod(ctx, in.Body, c)
	}
	q, retained, err := h.compileQuestion(ctx, in.Body, c)
	if err != nil {
		h.releaseQuota(ctx)
		return nil, err
	}
	// Only the archive knows of the time before the cluster was started, which is a grace after its first second, and of an overlap that 0.9.0 copied. And it is the quicker for a long window.
	// If its store fails or hangs, the stations still have their own readings. A window up to now is then answered as a live one is.
	const longWindow = 120
	window := q.Period.(ask.Window)
	early, _ := inspect(h.backend, func(node.Now) bool {
		cluster := &h.backend.View().Cluster
		return window.Start < max(cluster.First+reading.Second(c.Schedule.First()/time.Second), cluster.AdoptedTo, cluster.MovedBy())
	})
	state := h.backend.archive()
	needed := !retained || state.On() && early && in.Body.EndMS != 0
	if needed || state.On() && (early || min(state.Before, window.End)-window.Start >= longWindow) && h.storeAnswers(ctx) {
		answers, err := h.answerFromArchive(ctx, q, func(float64) {})
		if err == nil {
			h.releaseQuota(ctx)
			return &askReply{Status: http.StatusOK, Body: answerOf(&answers[0])}, nil
		} else if needed {
			h.releaseQuota(ctx)
			return nil, err
		}
	}
	return h.askMergers(ctx, *q.Query, c)
}

// allowForOverlap makes the mergers' answer incomplete if history has readings of its window that came from another cluster as bins alone.
func (h *questionHandlers) allowForOverlap(e *gateway.Event, end reading.Second) {
	spans, _ := inspect(h.backend, func(node.Now) []view.SecondRange { return h.backend.View().Cluster.BinsAlone() })
	var lacking reading.Second
	for _, span := range spans {
		lacking += max(0, min(span.Through+1, end)-max(span.From, e.Start()))
	}
	if lacking > 0 && e.Gap == "" && e.Answer.Complete() {
		e.Answer = answer.Answer{End: e.Answer.End, Status: answer.Incomplete, Covered: 1 - float64(lacking)/float64(end-e.Start())}
	}
}

// storeAnswers reports whether a small folder of the store can be listed soon.
func (h *questionHandlers) storeAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, briefTimeout)
	defer cancel()
	kept, _, err := h.history.Open()
	if err == nil {
		_, err = kept.StoredMasks(ctx)
	}
	return err == nil
}

// askMergers makes a query with a single window, waits for its answer, and deletes it. It takes over the caller's quota.
func (h *questionHandlers) askMergers(ctx context.Context, q view.Query, c *city.City) (*askReply, error) {
	defer func() {
		go func() {
			h.backend.deleteQuestion(context.WithoutCancel(ctx), q.ID)
			h.releaseQuota(ctx)
		}()
	}()
	e, err := h.backend.askOnce(ctx, &q, c)
	if err != nil {
		return nil, err
	}
	h.allowForOverlap(&e, q.FirstEnd)
	return &askReply{Status: http.StatusOK, Body: answerOf(&e)}, nil
}

// askOnce makes a query with a single window, and returns its answer or gap. The caller deletes the query.
func (b *backend) askOnce(ctx context.Context, q *view.Query, c *city.City) (none gateway.Event, _ error) {
	f, err := b.subscribe(gateway.Subscription{Queries: []string{q.ID}})
	if err != nil {
		return none, err
	}
	defer f.close()
	if _, err := b.control.PutQuery(ctx, q); err != nil {
		return none, err
	}
	timeout := time.After(time.Duration(c.Schedule.Wait(q.Patience))*time.Millisecond + answerMargin)
	for {
		select {
		case <-f.wake:
		case <-timeout:
			return none, errors.New("the question was not answered in time")
		case <-ctx.Done():
			return none, ctx.Err()
		}
		if events, err := f.read(); err != nil {
			return none, err
		} else if len(events) > 0 {
			e := events[0]
			events[0] = gateway.Event{} // or the feed would use its memory again
			return e, nil
		}
	}
}

// acquireQuota counts a question against the token's limit and the gateway's.
func (h *questionHandlers) acquireQuota(ctx context.Context) error {
	principal := access.PrincipalOf(ctx)
	if err := principal.Acquire(access.Questions, 1); err != nil {
		return err
	}
	select {
	case h.asking <- struct{}{}:
		return nil
	default:
		principal.Release(access.Questions, 1)
		return huma.Error429TooManyRequests("this gateway is answering as many one-off questions as it can; ask again shortly")
	}
}

// deleteQuestion deletes a question's query. If that fails, the leader deletes it later.
func (b *backend) deleteQuestion(ctx context.Context, id string) { _ = b.control.DeleteQuery(ctx, id) }

func (h *questionHandlers) releaseQuota(ctx context.Context) {
	<-h.asking
	access.PrincipalOf(ctx).Release(access.Questions, 1)
}

// compileArea compiles all of a question but its time.
func (h *questionHandlers) compileArea(ctx context.Context, question api.Question, c *city.City) (q view.Query, err error) {
	if question.PatienceS == nil {
		question.PatienceS = new(questionPatienceS)
	}
	q, err = h.backend.compileWithinLimits(ctx, "ask-"+rand.Text(), api.Query{
		Network: question.Network, Area: question.Area, WidthM: question.WidthM, Quantiles: question.Quantiles, WindowS: question.WindowS, RefreshS: 1,
		Epsilon: question.Epsilon, PatienceS: question.PatienceS, MinSpeedMPS: question.MinSpeedMPS, MinCount: question.MinCount,
		Measures: question.Measures,
	}, "body.area", c)
	q.Once = true
	return q, err
}

// compileQuestion compiles one about a window, and reports whether the stations still have that.
func (h *questionHandlers) compileQuestion(ctx context.Context, in api.Question, c *city.City) (q question, retained bool, _ error) {
	compiled, retained, err := h.compileWindow(ctx, in, c)
	if err == nil {
		q, err = h.newQuestion(ctx, in, &compiled)
	}
	q.Period = ask.Window{Start: compiled.FirstEnd - reading.Second(compiled.Window), End: compiled.FirstEnd}
	return q, retained, err
}

func (h *questionHandlers) compileWindow(ctx context.Context, question api.Question, c *city.City) (q view.Query, retained bool, err error) {
	if question.WindowS == 0 {
		return q, false, invalid("body.window_s", "give window_s, or from_ms and to_ms")
	}
	if err := checkMillis("body.end_ms", question.EndMS); err != nil {
		return q, false, err
	}
	window, archived := question.WindowS, h.backend.archive().On()
	if archived { // It may be longer than the retention.
		question.WindowS = min(window, c.RetentionS)
	}
	if q, err = h.compileArea(ctx, question, c); err != nil {
		return q, false, err
	}
	q.Window = window
	var millis int64
	if err := h.backend.do(func(now node.Now) error { millis = h.backend.Millis(now); return h.backend.Ready(now) }); err != nil {
		return q, false, err
	}
	q.FirstEnd = reading.SecondOf(question.EndMS)
	if question.EndMS == 0 {
		q.FirstEnd = c.Schedule.Open(millis)
	}
	q.Delay = c.Schedule.RecentEnd(q.FirstEnd, millis) - q.FirstEnd
	present := reading.SecondOf(millis)
	retained = question.EndMS == 0 && window <= c.RetentionS || q.FirstEnd-reading.Second(q.Window) >= c.Schedule.Retained(present)
	switch {
	case q.FirstEnd > present+2:
		err = invalid("body.end_ms", "%d is in the future; the cluster's time is %d", question.EndMS, millis)
	case !retained && !archived:
		err = invalid("body.end_ms", "the window begins over %d s ago, and older readings are not kept", present-c.Schedule.Retained(present))
	}
	return q, retained, err
}
