package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
	"unsafe"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
)

const (
	// A question about a period gets a job in place of its answer after questionWait. A request for a job waits up to jobWait for the answer.
	questionWait, jobWait = 3 * time.Second, time.Second
	// leastSpanDays may be asked about whatever the archive's length, though most of that may be incomplete.
	leastSpanDays = 400
)

// An askReply has an api.Answer, an api.History or an api.Job.
type askReply struct {
	Status   int
	Location string `header:"Location" doc:"With 202: the path of the job, at this gateway."`
	Body     any
}

// answerFromArchive answers a question about a period, by place and then by step. It first waits for the period's end, if that is about to
// be sealed.
func (h *questionHandlers) answerFromArchive(ctx context.Context, q question, progress func(float64)) (answers historyEvents, _ error) {
	unconfirmed, failure := h.history.UnconfirmedMasks(ctx)
	s, err := h.history.Source()
	for _, end := q.Period.Span(q.Period.Steps() - 1); s != nil && s.SealsSoon(end) && ctx.Err() == nil; s, err = h.history.Source() {
		time.Sleep(50 * time.Millisecond)
	}
	if s == nil {
		return nil, cmp.Or(err, invalid("body.to_ms", "this cluster keeps no archive; ask about a window_s, or set archive_days in the city file"))
	}
	s.Patience = time.Duration(q.Query.Patience) * time.Millisecond
	s.MaskEverywhere(unconfirmed)
	found, err := s.Answer(ctx, q.Question, progress)
	if err = cmp.Or(err, failure); err != nil {
		return nil, fmt.Errorf("the archive cannot be read: %w", err)
	}
	answers = make(historyEvents, len(found))
	for i, a := range found {
		step, place := i/q.places(), i%q.places()
		start, _ := q.Period.Span(step)
		e := &answers[place*q.Period.Steps()+step]
		*e = gateway.Event{Query: q.shown, Answer: a.Answer, Step: &gateway.Step{Start: start, CutoffMS: a.CutoffMS, MostInStop: a.MostInStop}}
		if q.Segments != nil {
			e.Row, e.Step.Version = gateway.Row{Map: q.segments, Segment: q.Segments.Chosen[place], Left: gateway.NotInStream, CloseCalls: a.CloseCalls}, q.segments.Version()
		}
	}
	return answers, nil
}

// periodAnswers are the result of a job. Their memory is held by the job, and by each reply that is being written.
type periodAnswers struct {
	events historyEvents
	memory *reservation
}

// reserveAnswers takes the memory of a question's answers.
func (h *questionHandlers) reserveAnswers(p *access.Principal, q question) (*reservation, error) {
	const ofStep, ofFigure = int(unsafe.Sizeof(ask.Answer{}) + unsafe.Sizeof(gateway.Event{}) + unsafe.Sizeof(gateway.Step{}) + unsafe.Sizeof(pane.Sum{})), 8
	bytes := q.Period.Steps() * q.places() * (ofStep + ofFigure*(len(q.Query.Quantiles)+len(q.Query.Thresholds)))
	held := &reservation{pool: h.memory, principal: p}
	return held, held.add(bytes)
}

// askAboutPeriod starts a job for a question, and replies with its answers or, after questionWait, with the job. It releases the quota that
// the caller has acquired, at the latest when the job ends.
func (h *questionHandlers) askAboutPeriod(ctx context.Context, in api.Question, c *city.City) (*askReply, error) {
	principal := access.PrincipalOf(ctx)
	var held *reservation
	q, err := h.compileAboutPeriod(ctx, in, c)
	if err == nil {
		held, err = h.reserveAnswers(principal, q)
	}
	if err != nil {
		h.releaseQuota(ctx)
		return nil, err
	}
	job := h.jobs.Start(h.history.ctx, principal.Name, func(jobCtx context.Context, progress func(float64)) (periodAnswers, error) {
		defer h.releaseQuota(ctx)
		working, done := context.WithCancel(context.Background()) // A job that is cancelled has its memory until it has stopped.
		defer done()
		held.holdUntil(working)
		held.holdUntil(jobCtx)
		if q.Segments != nil {
			q.Segments.Meter = meterFor(context.WithValue(jobCtx, reservationKey{}, held), "body.segments", "matching readings to these segments").take
		}
		events, err := h.answerFromArchive(jobCtx, q, progress)
		return periodAnswers{events, held}, err
	})
	h.jobs.RemoveAfter(principal.Lifetime(), job)
	r, err := replyOf(ctx, job, questionWait)
	if err != nil || r.Status == http.StatusOK {
		h.jobs.Remove(job)
	}
	return r, err
}

func (h *questionHandlers) compileAboutPeriod(ctx context.Context, in api.Question, c *city.City) (q question, err error) {
	if in.Period == (api.Period{}) { // A network's window may have as many answers, and take as long.
		q, _, err = h.compileQuestion(ctx, in, c)
		return q, err
	}
	switch days := max(h.backend.archive().Days, leastSpanDays) + 1; {
	case in.WindowS != 0 || in.EndMS != 0:
		return q, invalid("body.window_s", "give window_s and end_ms, or from_ms and to_ms, but not both")
	case in.ToMS-in.FromMS > (time.Duration(days) * 24 * time.Hour).Milliseconds():
		return q, invalid("body.from_ms", "the period is over %d days long", days)
	}
	if err := cmp.Or(checkMillis("body.from_ms", in.FromMS), checkMillis("body.to_ms", in.ToMS)); err != nil {
		return q, err
	}
	if in.TZ, err = h.backend.timeZone(in.TZ); err != nil {
		return q, err
	}
	period, err := history.NewPeriod(&api.HistoryRequest{FromMS: in.FromMS, ToMS: in.ToMS, StepS: in.StepS, GroupBy: in.GroupBy, Days: in.Days, Hours: in.Hours, TZ: in.TZ}, c.HistoryBinS)
	if bad, ok := errors.AsType[*history.FieldError](err); ok {
		return q, invalid("body."+bad.Field, "%s", bad.Problem)
	}
	in.WindowS = min(int(c.ArchivePiece()), c.RetentionS) // which is what the mergers are asked for, and the token is charged
	query, err := h.compileArea(ctx, in, c)
	if err == nil {
		q, err = h.newQuestion(ctx, in, &query)
	}
	q.Period = period
	return q, err
}

func replyOf(ctx context.Context, job *ask.Job[periodAnswers], wait time.Duration) (*askReply, error) {
	switch answers, done, err := job.Wait(ctx, wait); {
	case err != nil:
		return nil, err
	case done:
		answers.memory.holdUntil(ctx)
		return &askReply{Status: http.StatusOK, Body: answers.events}, nil
	}
	return &askReply{http.StatusAccepted, "/v1/ask/" + job.ID, api.Job{ID: job.ID, Progress: job.Progress()}}, nil
}

type jobRequest struct {
	ID string `path:"id" maxLength:"100"`
}

func (h *questionHandlers) findJob(ctx context.Context, id string) (*ask.Job[periodAnswers], error) {
	job := h.jobs.Find(id)
	if job == nil || !access.PrincipalOf(ctx).Owns(job.Owner) {
		return nil, refuse(http.StatusNotFound, "path.id", "this gateway has no job %q; it was cancelled, has expired, or is another gateway's, so ask again", id)
	}
	return job, nil
}

func (h *questionHandlers) getJob(ctx context.Context, in *jobRequest) (*askReply, error) {
	job, err := h.findJob(ctx, in.ID)
	if err != nil {
		return nil, err
	}
	return replyOf(ctx, job, jobWait)
}

func (h *questionHandlers) deleteJob(ctx context.Context, in *jobRequest) (*struct{}, error) {
	job, err := h.findJob(ctx, in.ID)
	if err == nil {
		h.jobs.Remove(job)
	}
	return nil, err
}

func (b *backend) archive() view.Archive {
	state, _ := inspect(b, func(node.Now) view.Archive { return b.View().Cluster.Archive })
	return state
}

// leastCount returns the fewest readings of which the caller may be told anything.
func (b *backend) leastCount(ctx context.Context) uint64 {
	if access.PrincipalOf(ctx).Has(Administer) {
		return 0
	}
	return b.archive().MinCount
}

// checkBackfill refuses a new query whose past cannot be made. A query that exists may be repeated or changed, however old it is.
func (b *backend) checkBackfill(id string, q *api.Query) error {
	if err := checkBackfillAlone(q); err != nil || q.BackfillFromMS == 0 {
		return err
	}
	return b.do(func(node.Now) error {
		if b.Query(id) == nil && !b.View().Cluster.Archive.On() {
			return invalid(backfillField, "this cluster keeps no archive; set archive_days in the city file")
		}
		return nil
	})
}

const backfillField = "body.backfill_from_ms"

// checkBackfillAlone is the part of checkBackfill that needs no cluster.
func checkBackfillAlone(q *api.Query) error {
	if q.BackfillFromMS != 0 && q.History != nil && !*q.History {
		return invalid(backfillField, "the query keeps no history")
	}
	return checkMillis(backfillField, q.BackfillFromMS)
}

// backfillBytes estimates the size of a new query's old bins.
func (b *backend) backfillBytes(now node.Now, q *view.Query) int {
	const binBytes = 150
	if q.BackfillFrom == 0 {
		return 0
	}
	v := b.View()
	seconds := min(int(reading.SecondOf(b.Millis(now))-q.BackfillFrom), v.Cluster.Archive.Days*24*int(past.Hour))
	return max(0, seconds) / v.City.HistoryBinS * binBytes
}
