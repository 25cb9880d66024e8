package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/compactor"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A reply is built in memory, so its size is bounded. maxHistoryValues allows any request for a single query.
	maxHistoryAnswers = 250_000
	maxHistoryValues  = 256 * history.MaxSteps

	maxHistoryBytes = 32 << 20
	// maxStoreUsers bounds the requests that use the store at once, and so the threads that one which hangs can hold.
	maxStoreUsers = 4
	storeTimeout  = 5 * time.Minute
	// briefTimeout is the length of one more turn, which is for short requests.
	briefTimeout = 2 * time.Second
)

// historyHandlers read, import and remove history.
type historyHandlers struct {
	*compactor.Handle
	backend *backend
	maps    networkfiles.Copies
	ctx     context.Context // ends the jobs that outlive their requests
	users   chan struct{}   // a semaphore of the full turns
	brief   chan struct{}   // and one of the brief turn
	times   timeLocks

	readsUsual sync.Mutex
}

func newHistoryHandlers(ctx context.Context, b *backend, handle *compactor.Handle) *historyHandlers {
	return &historyHandlers{Handle: handle, backend: b, ctx: ctx, users: make(chan struct{}, maxStoreUsers), brief: make(chan struct{}, 1)}
}

func (h *historyHandlers) register(rs *routes) {
	notFound := []int{http.StatusNotFound}
	register(rs, operation{
		route: "GET /v1/queries/{id}/history", right: Read, id: "get-history", summary: "Answer for any choice of a query's bins", refusals: notFound,
		details: "The times and the step are multiples of the city's history_bin_s, and the step divides the span into at most 10,000. " +
			"A request that needs over an eighth of the gateway's memory gets 422. A gateway reads the store for four requests at a time, one for each token, and one that has waited for 30 s gets 503.",
		replies: orGeoJSON[api.History](rs),
	}, h.getHistory)
	register(rs, operation{
		route: "GET /v1/history", right: Read, compress: true, id: "find-history", summary: "Answer for any choice of bins, for the queries that a search finds",
		details: "Queries that keep no history are left out. It gives at most 250,000 answers.", refusals: notFound, replies: orGeoJSON[api.History](rs),
	}, h.findHistory)
	register(rs, operation{
		route: "POST /v1/history", right: Read, id: "post-history", summary: "Answer for any choice of bins, for many queries",
		details: "It gives at most 250,000 answers.", refusals: notFound, maxBody: maxHistoryBytes, replies: orGeoJSON[api.History](rs),
	}, h.postHistory)
	h.registerImports(rs)
	register(rs, operation{
		route: "GET /v1/history/deleted", right: Read, id: "list-deleted", summary: "List the deleted queries whose history is kept",
	}, h.listDeleted)
	register(rs, operation{
		route: "DELETE /v1/queries/{id}/history", right: Manage, id: "remove-history", summary: "Remove the history of a deleted query, for good",
		refusals: []int{http.StatusNotFound, http.StatusConflict},
	}, h.removeHistory)
}

// A turn is the right to use the store.
type turn struct {
	leave  func()
	time   time.Duration
	memory int // bytes; 0 for no limit
	brief  bool
}

// takeTurn waits for a turn to use the store of history. If brief is not nil, the request may take that short turn when the full ones are
// in use. A token has one turn at a time, since its requests may take minutes.
func (h *historyHandlers) takeTurn(ctx context.Context, brief chan struct{}) (turn, error) {
	const longestWait = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	busy := errors.New("the store of history is busy or slow; try again later")
	own := make(chan struct{}, 1)
	if p := access.PrincipalOf(ctx); p.Limited() {
		own = p.StoreTurn
	}
	select {
	case own <- struct{}{}:
	case <-ctx.Done():
		return turn{}, busy
	}
	full := turn{leave: func() { <-h.users; <-own }, time: storeTimeout, memory: h.backend.Memory / maxStoreUsers}
	select {
	case h.users <- struct{}{}:
		return full, nil
	default:
	}
	select {
	case h.users <- struct{}{}:
		return full, nil
	case brief <- struct{}{}:
		return turn{leave: func() { <-brief; <-own }, time: briefTimeout, memory: full.memory / 4, brief: true}, nil
	case <-ctx.Done():
		<-own
		return turn{}, busy
	}
}

// A storeUse is what a request does in its turn.
type storeUse[T any] = func(context.Context, *history.History) (T, error)

// useStore calls f in a full turn.
func useStore[T any](ctx context.Context, h *historyHandlers, f storeUse[T]) (none T, _ error) {
	t, err := h.takeTurn(ctx, nil)
	if err != nil {
		return none, err
	}
	return inTurn(ctx, h, t, f)
}

// readStore is useStore for an f that changes nothing. While all full turns are taken, it is tried once in the brief one,
// so that no number of long requests shuts out a short one.
func readStore[T any](ctx context.Context, h *historyHandlers, f storeUse[T]) (none T, _ error) {
	t, err := h.takeTurn(ctx, h.brief)
	if err != nil {
		return none, err
	}
	if result, err := inTurn(ctx, h, t, f); err == nil || !t.brief {
		return result, err
	}
	return useStore(ctx, h, f)
}

// inTurn calls f, and ends the turn. A folder that hangs ignores contexts, so f runs on a goroutine that can be left behind.
func inTurn[T any](ctx context.Context, h *historyHandlers, t turn, f storeUse[T]) (none T, _ error) {
	_, _, err := h.Open()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		t.leave()
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, t.time)
	defer cancel()
	var result T
	done := make(chan error, 1)
	go func() {
		defer t.leave()
		unconfirmed, err := h.UnconfirmedMasks(ctx)
		kept, _, failure := h.Open()
		if err = cmp.Or(err, failure); err == nil {
			kept.MaxBytes, kept.Masked = t.memory, append(kept.Masked, unconfirmed...)
			kept.Floor = h.backend.leastCount(ctx) // here, so that no reader can go round it
			result, err = f(ctx, kept)
		}
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return none, fmt.Errorf("the store of history failed: %w", err)
		}
		return result, nil
	case <-ctx.Done():
		return none, errors.New("the store of history did not answer in time")
	}
}

// fieldNames are what the forms of a request call their fields.
type fieldNames struct{ prefix, queries, segments, quantiles, thresholds string }

// A historyRequest is any form of a request for answers.
type historyRequest struct {
	api.HistoryRequest
	fields fieldNames
	format Output
	ranked *ranking // nil unless it asks for a ranking

	choice gateway.Choice             // selects segments of networks, besides the segments that are named
	found  map[string][]gateway.Place // by query: the segments, if a search has found them already

	deletedMS int64 // if it names a deleted query
}

// rankedAtOnce segments of a network are read at a time for a ranking, which keeps only the worst.
const rankedAtOnce = 50_000

func (h *historyHandlers) answer(ctx context.Context, r *historyRequest) (*huma.StreamResponse, error) {
	answers, err := h.answers(ctx, r)
	if err != nil {
		return nil, err
	}
	return answers.reply(ctx, r.format, r.GroupBy, r.ranked)
}

// prepare returns the request's queries as its caller may see them, and a function that checks the request's period, or a part of the period.
func (h *historyHandlers) prepare(ctx context.Context, r *historyRequest) (_ []gateway.Query, periodOf func(*api.HistoryRequest) (*history.Period, error), _ error) {
	if _, _, err := h.Open(); err != nil {
		return nil, nil, err
	}
	nowMS, err := inspect(h.backend, h.backend.Millis)
	if err != nil {
		return nil, nil, err
	}
	queries, deletedMS, err := h.find(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	r.deletedMS = deletedMS
	if r.TZ, err = h.backend.timeZone(r.TZ); err != nil {
		return nil, nil, err
	}
	least := h.backend.leastCount(ctx)
	for i := range queries {
		queries[i].RaiseToFloor(least) // The store applies the floor. What is shown beside an answer goes by this.
	}
	return queries, func(times *api.HistoryRequest) (*history.Period, error) {
		period, err := h.periodOf(ctx, times, r.fields, nowMS)
		if err == nil && deletedMS != 0 {
			period.Deleted(deletedMS)
		}
		return period, err
	}, askOf(queries, r)
}

// periodOf checks the times of a request for history that has been recorded until some time.
func (h *historyHandlers) periodOf(ctx context.Context, times *api.HistoryRequest, fields fieldNames, untilMS int64) (period *history.Period, _ error) {
	_, c, err := h.Open()
	if err != nil {
		return nil, err
	}
	access.PrincipalOf(ctx).RunExpensive(func() { period, err = history.NewPeriod(times, c.HistoryBinS) }) // centuries take seconds
	if bad, ok := errors.AsType[*history.FieldError](err); ok {
		return nil, invalid(fields.prefix+bad.Field, "%s", bad.Problem)
	}
	period.CutOff(c.Schedule, untilMS)
	return period, nil
}

// answers returns all steps of each place in turn. For a ranking it returns only the answers that it has not yet added to the ranking.
func (h *historyHandlers) answers(ctx context.Context, r *historyRequest) (historyEvents, error) {
	queries, periodOf, err := h.prepare(ctx, r)
	if err != nil {
		return nil, err
	}
	period, err := periodOf(&r.HistoryRequest)
	if err != nil {
		return nil, err
	}
	if r.ranked != nil && period.Steps() != 1 {
		return nil, invalid("query.order", "a ranking is of one period; leave out step_s and group_by")
	}
	places, err := h.placesOf(ctx, r, queries)
	if err != nil {
		return nil, err
	}
	for r.ranked != nil && len(places) > rankedAtOnce && len(queries) <= maxHistoryAnswers {
		answers, err := h.read(ctx, r, places[:rankedAtOnce], period, false)
		if err != nil {
			return nil, err
		}
		answers.rank(r.ranked)
		places = places[rankedAtOnce:]
	}
	return h.read(ctx, r, places, period, true)
}

// read returns the answers of the given places. If keeps is set they stay for the reply, and count against the request's memory.
func (h *historyHandlers) read(ctx context.Context, r *historyRequest, places []gateway.Place, period *history.Period, keeps bool) (historyEvents, error) {
	replyBytes, err := replyBytesOf(places, period.Steps(), r.fields)
	if err == nil && keeps {
		err = reserve(ctx, replyBytes)
	}
	if err != nil {
		return nil, err
	}
	answers, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) (historyEvents, error) {
		if kept.MaxBytes > 0 {
			kept.MaxBytes -= replyBytes
			if kept.MaxBytes <= 0 {
				return nil, history.ErrTooLarge
			}
		}
		return h.readPlaces(ctx, kept, places, period)
	})
	if errors.Is(err, history.ErrTooLarge) {
		return nil, invalid(r.fields.queries, "%v; ask for fewer queries or steps at a time", history.ErrTooLarge)
	}
	return answers, err
}

// HistoryAnswer converts the answer for one step to the public type.
func HistoryAnswer(q *gateway.Query, period *history.Period, a *history.Answer) api.Answer {
	return answerOf(new(historyEvent(q, period, a)))
}

func historyEvent(q *gateway.Query, period *history.Period, a *history.Answer) gateway.Event {
	e := gateway.Event{Query: q, Answer: a.Answer, Step: &gateway.Step{CutoffMS: a.CutoffMS, Imported: a.Imported, MostInStop: a.MostInStop, StandingUnknown: a.StandingUnknown, Suspended: a.Suspended, UnjudgedUnknown: a.UnjudgedUnknown, LoweredForUnjudged: a.LoweredForUnjudged}}
	e.Step.Start, e.Answer.End = period.Span(a.Step)
	e.Step.Seconds = int(period.Seconds(a.Step))
	return e
}

// askOf gives the queries the request's quantiles and thresholds.
func askOf(queries []gateway.Query, r *historyRequest) error {
	if err := checkQuantiles(r.fields.quantiles, r.Quantiles); err != nil {
		return err
	}
	thresholds, err := speedsOf(r.fields.thresholds, r.ThresholdsMPS)
	for i := range queries {
		queries[i] = queries[i].Asking(r.Quantiles, thresholds)
	}
	return err
}

// replyBytesOf returns the memory of some places' answers, and refuses too many.
func replyBytesOf(places []gateway.Place, steps int, fields fieldNames) (int, error) {
	values, room := 0, new([1]reading.Speed)
	for _, p := range places {
		values += steps * (len(p.Query.Quantiles) + len(p.Thresholds(room)))
	}
	answers := steps * len(places)
	if answers > maxHistoryAnswers || values > maxHistoryValues {
		return 0, invalid(fields.queries, "that makes %d answers with %d values, and the most are %d and %d; ask for fewer queries or segments at a time",
			answers, values, maxHistoryAnswers, maxHistoryValues)
	}
	return answers*int(unsafe.Sizeof(api.Answer{})) + values*int(unsafe.Sizeof(api.Value{})), nil
}

// find returns copies of the queries that a request names, and the time of deletion if it names a deleted one.
func (h *historyHandlers) find(ctx context.Context, r *historyRequest) (found []gateway.Query, deletedMS int64, err error) {
	fields := r.fields
	if r.Generation != 0 && len(r.Queries) != 1 {
		return nil, 0, invalid(fields.prefix+"generation", "it goes with exactly one query")
	}
	ordinary := r.Queries
	if r.Selector != "" && h.backend.namesNetwork(r.Queries, true) {
		ordinary = nil
	}
	if r.choice.Selector, err = selectorOf(fields.prefix+"selector", r.Selector, ordinary); err != nil {
		return nil, 0, err
	}
	found, err = h.standing(ctx, fields.queries, r.Queries, r.choice.Selector, len(r.Segments) > 0)
	stands := r.Generation != 0 && err == nil && hasHad(&found[0].Query, r.Generation)
	if r.Generation == 0 || stands && found[0].Continues.Key == 0 {
		return found, 0, err
	}
	d, err := h.findDeleted(ctx, fields.prefix+"generation", r.Queries[0], r.Generation)
	if stands && !hasLeft(&found[0].Query, d) {
		return found, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	q := gateway.Query{Digest: d.Digest, BBox: d.BBox, Query: view.Query{
		ID: d.ID, Key: d.Generation, Changed: &view.Change{FirstKey: d.FirstGeneration},
		Spec: view.Spec{Quantiles: d.Quantiles, Epsilon: d.Epsilon, MinCount: d.MinCount, Network: d.Network},
	}}
	q.Created, q.Changed.FirstCreated = d.CreatedMS, d.CreatedMS
	q.SetLabels(d.Labels)
	if d.ContinuesHistory {
		q.Continues.Key = d.FirstGeneration
	}
	q.Request = []byte(`{"area":null}`) // its record has no coordinates
	q.LimitMPS, q.Mixed, q.Name = d.LimitMPS, d.MixedWith != "", d.Name
	if d.Weight == api.ByDistance {
		q.Weight = reading.ByDistance
	}
	q.MinSpeed, q.Classes = minSpeedOf(d.MinSpeedMPS), classesOf(d.Classes)
	q.Tags, _ = reading.TagsOf(d.Tags...)         // which were checked when it was registered
	if d.HeadingDeg != nil || d.Direction != "" { // Its answers depend only on whether it needs a heading.
		q.Headings = reading.HeadingsOf(0, 359)
	}
	q.Thresholds, err = speedsOf(fields.thresholds, d.ThresholdsMPS)
	return []gateway.Query{q}, d.DeletedMS, err
}

// hasHad reports whether a generation of a query's id is this query's, before or after some change.
func hasHad(q *view.Query, generation uint64) bool {
	return generation == q.HistoryKey() || q.FirstKey() <= generation && generation <= q.Key
}

// hasLeft reports whether d is the history that the query had of its own, before a restore gave it an earlier query's history.
func hasLeft(q *view.Query, d *history.Deleted) bool {
	return d != nil && d.FirstGeneration >= q.FirstKey() && d.FirstGeneration != q.HistoryKey()
}

// standing returns copies of the queries with some ids, which must all keep history. Without ids it returns all that do and that match.
func (h *historyHandlers) standing(ctx context.Context, field string, ids []string, selector labels.Selector, onlyNetworks bool) (found []gateway.Query, err error) {
	stale := h.backend.catchUp(ctx) // or the history might be that of a query which has been replaced
	queries, err := inspect(h.backend, func(node.Now) []*gateway.Query {
		queries := make([]*gateway.Query, len(ids))
		for i, id := range ids {
			queries[i] = h.backend.standingQuery(id)
		}
		return queries
	})
	if len(ids) == 0 {
		var listing gateway.Listing
		listing, err = h.backend.listing()
		queries = listing.Where(func(row *gateway.Listed) bool {
			if row.OnNetwork {
				return row.KeepsHistory() && row.Query.MayMatch(selector)
			}
			return row.KeepsHistory() && !onlyNetworks && selector.Matches(row.Labels)
		})
		slices.SortFunc(queries, func(a, b *gateway.Query) int { return strings.Compare(a.ID, b.ID) })
	}
	named := make(map[*gateway.Query]bool, len(queries))
	for i, q := range queries {
		switch {
		case q == nil && stale != nil:
			return nil, huma.Error503ServiceUnavailable(stale.Error())
		case q == nil:
			return nil, unknownQuery(field, ids[i])
		case q.NoHistory:
			return nil, refuse(http.StatusNotFound, field, "query %q keeps no history", q.ID)
		case named[q]:
			return nil, invalid(field, "query %q is named twice", q.ID)
		}
		named[q] = true
		found = append(found, *q)
	}
	return found, err
}
