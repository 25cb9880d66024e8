package httpapi

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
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
}

func (h *questionHandlers) register(rs *routes) {
	register(rs, operation{
		route: "POST /v1/ask", right: Read | Manage, longRunning: true, id: "ask", summary: "Ask once about a window within retention",
		maxBody: maxQueryBytes,
	}, h.ask)
}

// ask makes a query with a single window, waits for its answer, and deletes it.
func (h *questionHandlers) ask(ctx context.Context, in *struct{ Body api.Question }) (*reply[api.Answer], error) {
	c, err := h.backend.city()
	if err != nil {
		return nil, err
	}
	if err := h.acquireQuota(ctx); err != nil { // first, or any number of questions could wait to be compiled
		return nil, err
	}
	q, err := h.compileQuestion(ctx, in.Body, c)
	if err != nil {
		h.releaseQuota(ctx)
		return nil, err
	}
	defer func() { go h.deleteQuestion(context.WithoutCancel(ctx), q.ID) }()
	if err := h.backend.chargeHistory(ctx, q); err != nil {
		return nil, err
	}
	f, err := h.backend.subscribe(gateway.Subscription{Queries: []string{q.ID}})
	if err != nil {
		return nil, err
	}
	defer f.close()
	if _, err := h.backend.control.PutQuery(ctx, &q); err != nil {
		return nil, err
	}
	timeout := time.After(time.Duration(c.Schedule.Wait(q.Patience))*time.Millisecond + answerMargin)
	for {
		select {
		case <-f.wake:
		case <-timeout:
			return nil, errors.New("the question was not answered in time")
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if events, err := f.read(); err != nil {
			return nil, err
		} else if len(events) > 0 {
			return &reply[api.Answer]{answerOf(&events[0])}, nil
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
func (h *questionHandlers) deleteQuestion(ctx context.Context, id string) {
	_ = h.backend.control.DeleteQuery(ctx, id)
	h.releaseQuota(ctx)
}

func (h *questionHandlers) releaseQuota(ctx context.Context) {
	<-h.asking
	access.PrincipalOf(ctx).Release(access.Questions, 1)
}

func (h *questionHandlers) compileQuestion(ctx context.Context, question api.Question, c *city.City) (q view.Query, err error) {
	if err := checkMillis("body.end_ms", question.EndMS); err != nil {
		return q, err
	}
	if question.PatienceS == nil {
		question.PatienceS = new(questionPatienceS)
	}
	q, err = compileWithinLimits(ctx, "ask-"+rand.Text(), api.Query{
		Area: question.Area, WidthM: question.WidthM, Quantiles: question.Quantiles, WindowS: question.WindowS, RefreshS: 1,
		Epsilon: question.Epsilon, PatienceS: question.PatienceS, MinSpeedMPS: question.MinSpeedMPS, MinCount: question.MinCount,
		Measures: question.Measures,
	}, "body.area", c)
	if err != nil {
		return q, err
	}
	var millis int64
	if err := h.backend.do(func(now node.Now) error { millis = h.backend.Millis(now); return h.backend.Ready(now) }); err != nil {
		return q, err
	}
	q.Once = true
	q.FirstEnd = reading.SecondOf(question.EndMS)
	if question.EndMS == 0 {
		q.FirstEnd = c.Schedule.Open(millis)
	}
	q.Delay = c.Schedule.RecentEnd(q.FirstEnd, millis) - q.FirstEnd
	switch present := reading.SecondOf(millis); {
	case q.FirstEnd > present+2:
		return q, invalid("body.end_ms", "%d is in the future; the cluster's time is %d", question.EndMS, millis)
	case question.EndMS != 0 && q.FirstEnd-reading.Second(q.Window) < present-c.Schedule.Retention():
		return q, invalid("body.end_ms", "the window begins over %d s ago, and older readings are not kept", c.Schedule.Retention())
	}
	return q, nil
}
