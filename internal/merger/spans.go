package merger

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/build"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// All queries with the same cadence above one second share one growing span. The span collects the frames of new
// seconds without looking at any query, and is built for the queries that are being served when it ends.

const (
	// A step is usually built in two spans, of which the second has its last build.FinalSeconds. A cadence is crowded if it has more than
	// crowdedWorker queries for each worker. The first span's build would then not be done by the end of the step, so a further span ends
	// leadSeconds before that end.
	crowdedWorker = 16_000
	leadSeconds   = 3 * build.FinalSeconds
)

func (e *engine) isCrowded(cadence reading.Second) bool {
	return e.served[cadence].Len() > crowdedWorker*e.workers
}

// inRush reports whether very many answers are being prepared or given in a second, or will be in a moment. Copying the partner's windows is a rush too.
func (e *engine) inRush(s reading.Second) bool {
	const before, after = 4, 2
	return e.restorer.Busy() || slices.ContainsFunc(view.Steps[:], func(cadence reading.Second) bool {
		passed := (s + 1) % cadence
		return e.isCrowded(cadence) && cadence > leadSeconds+before+after && (passed <= after || cadence-passed <= leadSeconds+before)
	})
}

// extendSpans adds a new second to the growing spans, and ends the spans that are long enough.
func (e *engine) extendSpans(now node.Now, s reading.Second) {
	for _, cadence := range view.Steps {
		p, served := e.growing[cadence], &e.served[cadence]
		if p == nil && served.Len() == 0 {
			continue
		}
		if p == nil {
			p = e.pending.Begin(s, cadence)
			e.growing[cadence] = p
		}
		_, end := query.StepAround(cadence, s)
		left := end - s - 1
		prepares := left == build.FinalSeconds || left == leadSeconds && e.isCrowded(cadence)
		if left == 0 || left >= build.FinalSeconds && p.Data.Bytes > e.maxHeld || prepares && p.Data.Bytes > e.maxHeld/8 {
			delete(e.growing, cadence)
			e.pending.Finish(now, p, served.All())
		} else {
			e.pending.Extend(now, p)
		}
	}
}

// logCrowded says how long after its seal a span of very many queries had been counted. That shows how much slack the merger has.
func (e *engine) logCrowded(now node.Now, p *pending.Span, lacking int) {
	if p.Priority == fetch.Live && p.Cadence > leadSeconds && e.isCrowded(p.Cadence) {
		e.log.Info("counted a span", "step_s", p.Cadence, "seconds", len(p.Seconds), "due_in_s", p.Left,
			"took_ms", e.clock.Millis(now)-e.clock.Schedule.SealTime(p.To()-1), "lacking", lacking)
	}
}

// abandonSpans ends the growing spans, once their seconds have been left to backfill.
func (e *engine) abandonSpans() {
	for _, p := range e.growing {
		p.Abandon()
	}
	clear(e.growing)
}

// growingFrom returns the first second that a served query is still to get from a growing span, or else the given one.
func (e *engine) growingFrom(q *query.State, otherwise reading.Second) reading.Second {
	if p := e.growing[q.Cadence]; p != nil {
		return p.From
	}
	return otherwise
}

// quicken has a served query built every second, since many seconds at once take it too long.
func (e *engine) quicken(q *query.State) {
	if q.Cadence == 1 {
		return
	}
	next := e.pending.Newest() + 1
	e.backfill.Add(q, e.growingFrom(q, next), next)
	e.served[q.Cadence].Remove(q)
	q.Cadence = 1
	e.served[1].Add(q)
}

// slacken undoes quicken, once the query has been measured to be cheap. It can do so only between two steps.
func (e *engine) slacken(q *query.State) {
	step := q.StepLength()
	if q.Cadence == step || q.Done() || q.Account.Service() != answer.Prompt || q.Account.Work()*time.Duration(step) > limits.HeavyWork/2 || (e.pending.Newest()+1)%step != 0 {
		return
	}
	e.served[1].Remove(q)
	q.Cadence = step
	e.served[step].Add(q)
}
