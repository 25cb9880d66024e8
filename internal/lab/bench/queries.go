package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// Standing queries are spread over subscriptions, and those over the gateways, as they would be among users.
	queriesPerSubscription = 320

	// answerTimeout is how long after the run's end its windows are waited for. It is far beyond a query's patience.
	// An overloaded cluster can be later than that during the run, which is latency and not a missing window.
	answerTimeout = 30 * time.Second

	// retryTimeout is how long an API call is retried while no gateway or coordinator can serve it.
	retryTimeout = 30 * time.Second
)

// A queryLoad registers one part's queries and subscribes to their answers.
type queryLoad struct {
	profile Profile
	model   *world
	clients []*client.Client // each starts with another gateway
	scores  scores
	queries []*trackedQuery
	tables  []*tableWatcher
	bulk    Bulk
	bulkErr error // why roads were not added during the run

	troubled []grid.Box // where the traffic surges, or the power fails

	listening sync.WaitGroup
}

func newQueryLoad(p Profile, part Part, m *world, options client.Options) (*queryLoad, error) {
	a := &queryLoad{profile: p, model: m, scores: newScores(p)}
	for i := range options.API {
		rotated := options
		first := (i + part.Index) % len(options.API)
		rotated.API = slices.Concat(options.API[first:], options.API[:first])
		c, err := client.New(rotated)
		if err != nil {
			return nil, err
		}
		a.clients = append(a.clients, c)
	}
	if p.Surge {
		for _, cell := range m.SurgeCells() {
			a.troubled = append(a.troubled, m.City.Grid.Bounds(cell))
		}
	}
	if p.Roadside {
		a.troubled = append(a.troubled, districtBox(m.City))
	}
	times := timesOf(m.City)
	for i, s := range p.lifetimes() {
		if i%part.Count == part.Index {
			a.queries = append(a.queries, &trackedQuery{lifetime: s, times: times, score: a.scores.of(len(a.queries)), answered: make(chan struct{}), finished: make(chan struct{})})
		}
	}
	return a, nil
}

// registerInitial registers the queries that are there from the start, and subscribes to them until ctx ends.
func (a *queryLoad) registerInitial(ctx context.Context, callsAtOnce int) error {
	standing := slices.DeleteFunc(slices.Clone(a.queries), func(f *trackedQuery) bool { return f.isNew || f.isRoad })
	asking, failed := errgroup.WithContext(ctx)
	asking.SetLimit(callsAtOnce)
	for i, f := range standing {
		asking.Go(func() error { return a.ask(failed, a.client(i), f) })
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	subscriptions := (len(standing) + queriesPerSubscription - 1) / queriesPerSubscription
	subscriptions = max(subscriptions, min(len(standing), len(a.clients), 2))
	for i := range subscriptions {
		if err := a.subscribe(ctx, a.client(i), standing[i*len(standing)/subscriptions:(i+1)*len(standing)/subscriptions]); err != nil {
			return err
		}
	}
	began := time.Now()
	err := a.registerRoads(ctx, a.roadsThat(func(l lifetime) bool { return !l.isNew }))
	if a.profile.Country {
		a.bulk.RegisterS = rounded(time.Since(began).Seconds())
	}
	return err
}

func (a *queryLoad) client(i int) *client.Client { return a.clients[i%len(a.clients)] }

// awaitAnswers waits until every standing query that refreshes each second has had a complete answer.
func (a *queryLoad) awaitAnswers(ctx context.Context) error {
	for _, f := range a.queries {
		if f.isNew || f.Asked.RefreshS > 1 || f.waitMS() > 0 {
			continue
		}
		select {
		case <-f.answered:
		case <-ctx.Done():
			return fmt.Errorf("query %s has had no complete answer: %w", f.ID, ctx.Err())
		}
	}
	return nil
}

// ask registers a query.
func (a *queryLoad) ask(ctx context.Context, c *client.Client, f *trackedQuery) error {
	q := a.profile.query(a.model, f.number)
	asked := q.Request()
	if a.profile.NoHistory {
		asked.History = new(false)
	}
	began := time.Now()
	var ack api.Registered
	err := retry(ctx, func() (err error) {
		ack, err = c.PutQuery(ctx, q.ID, asked)
		return err
	})
	if err != nil {
		return fmt.Errorf("registering query %s: %w", q.ID, err)
	}
	query, err := audit.NewQuery(asked, ack)
	if err == nil {
		f.whole = a.isWhole(query.Area)
		f.score.admit(f, query, began, time.Now(), a.isNear(query.Area))
	}
	return err
}

func (a *queryLoad) isNear(area *audit.Area) bool {
	return slices.ContainsFunc(a.troubled, func(box grid.Box) bool { return area.Touches(box.Min, box.Max) })
}

// isWhole tells the areas that are drawn round the whole city, since no other holds its four corners.
func (a *queryLoad) isWhole(area *audit.Area) bool {
	box := a.model.City.Grid.Box
	return area.Contains(box.Min) && area.Contains(box.Max) &&
		area.Contains(client.Position{X: box.Min.X, Y: box.Max.Y}) && area.Contains(client.Position{X: box.Max.X, Y: box.Min.Y})
}

// subscribe receives some queries' answers from their first windows, in the background.
func (a *queryLoad) subscribe(ctx context.Context, c *client.Client, queries []*trackedQuery) error {
	options := client.WatchOptions{AfterMS: queries[0].FirstEndMS - 1, Columns: queries[0].InColumns, Moved: func(string, error) { moved(queries) }}
	byID := map[string]*trackedQuery{}
	for _, f := range queries {
		byID[f.ID] = f
		options.Queries = append(options.Queries, f.ID)
		options.AfterMS = min(options.AfterMS, f.FirstEndMS-1)
	}
	var answers *client.Subscription
	err := retry(ctx, func() (err error) {
		answers, err = c.Watch(ctx, options)
		return err
	})
	if err != nil {
		return fmt.Errorf("subscribing to query %s: %w", queries[0].ID, err)
	}
	a.listening.Go(func() {
		defer answers.Close()
		for {
			answer, err := answers.Next()
			if err != nil {
				if ctx.Err() == nil && err != io.EOF {
					queries[0].score.note("a subscription ended early: %v", err)
				}
				return
			}
			at := time.Now()
			f := byID[answer.Query]
			cmp.Or(f, queries[0]).score.take(f, &answer, at)
		}
	})
	return nil
}

// runChurn adds and deletes queries on schedule, and returns when every window that is due has arrived or timed out.
func (a *queryLoad) runChurn(ctx context.Context, start reading.Second) {
	a.scores.begin(start, a.queries)
	var churning sync.WaitGroup
	for i, f := range a.queries {
		if !f.isRoad {
			churning.Go(func() { a.runQuery(ctx, a.client(i), f, start) })
		}
	}
	for _, w := range a.tables {
		churning.Go(func() {
			if err := w.run(ctx, start, a.profile.Seconds); err != nil {
				a.scores.of(0).note("the subscription to %s ended early: %v", w.ID, err)
			}
		})
	}
	a.runRoads(ctx, start)
	churning.Wait()
}

func (a *queryLoad) runQuery(ctx context.Context, c *client.Client, f *trackedQuery, start reading.Second) {
	at := func(second int) time.Time { return time.UnixMilli((start + reading.Second(second)).Millis()) }
	if f.isNew {
		// New queries arrive at all phases of a second, since the wait for a first answer depends on that.
		if !load.SleepUntil(ctx, at(f.comes).Add(time.Duration(f.number*382%1000)*time.Millisecond)) {
			return
		}
		err := a.ask(ctx, c, f)
		if err == nil {
			err = a.subscribe(ctx, c, []*trackedQuery{f})
		}
		if err != nil {
			f.score.failedToAdd(err)
			return
		}
	}
	a.awaitLastWindows(ctx, start, f)
	// A query leaves only after its last window has come, so that leaving hides no lateness.
	if f.goes < a.profile.Seconds && load.SleepUntil(ctx, at(f.goes)) {
		a.remove(ctx, c, f)
	}
}

// awaitLastWindows closes each query's score, once its last window has come or has timed out.
func (a *queryLoad) awaitLastWindows(ctx context.Context, start reading.Second, queries ...*trackedQuery) {
	waiting, cancel := context.WithDeadline(ctx, time.UnixMilli((start + reading.Second(a.profile.Seconds)).Millis()).Add(answerTimeout))
	defer cancel()
	for _, f := range queries {
		select {
		case <-f.finished:
		case <-waiting.Done():
		}
		if ctx.Err() == nil {
			f.score.close(f)
		}
	}
}

func (a *queryLoad) remove(ctx context.Context, c *client.Client, f *trackedQuery) {
	err := retry(ctx, func() error {
		if err := c.DeleteQuery(ctx, f.ID); client.StatusOf(err) != http.StatusNotFound {
			return err
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		f.score.note("deleting query %s: %v", f.ID, err)
	}
}

// deleteAll deletes the queries that are left, so that the cluster can be used again.
func (a *queryLoad) deleteAll(ctx context.Context) {
	a.removeAll(ctx, slices.DeleteFunc(slices.Clone(a.queries), func(f *trackedQuery) bool { return f.StreamChecker == nil || f.goes != a.profile.Seconds }))
}

func (a *queryLoad) removeAll(ctx context.Context, queries []*trackedQuery) {
	ids := make([]string, len(queries))
	for i, f := range queries {
		ids[i] = f.ID
	}
	err := retry(ctx, func() error {
		edited, err := a.client(0).DeleteQueries(ctx, ids)
		return cmp.Or(err, edited.Err())
	})
	if err != nil && ctx.Err() == nil {
		queries[0].score.note("deleting %d queries: %v", len(ids), err)
	}
}

// retry repeats a call until it succeeds or is permanently refused.
func retry(ctx context.Context, call func() error) error {
	for giveUp := time.Now().Add(retryTimeout); ; {
		err := call()
		refused := client.StatusOf(err)/100 == 4 && client.StatusOf(err) != http.StatusTooManyRequests
		if err == nil || refused || time.Now().After(giveUp) {
			return err
		}
		if !load.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return errors.Join(ctx.Err(), err)
		}
	}
}
