package bench

import (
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
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// Standing queries are spread over subscriptions, and those over the gateways, as they would be among users.
	queriesPerSubscription = 320

	// lastCall is how long after a window's end anything about it is waited for. It is far beyond a query's patience.
	lastCall = 30 * time.Second

	// persistence is how long a call of the API is repeated for, while no gateway or coordinator can serve it.
	persistence = 30 * time.Second
)

// An audience is the people who ask one part's queries and wait for the answers.
type audience struct {
	profile Profile
	model   *traffic.Model
	clients []*client.Client // each starts with another gateway
	score   *score
	queries []*followed

	listening sync.WaitGroup
}

func newAudience(p Profile, part Part, m *traffic.Model, options client.Options) (*audience, error) {
	a := &audience{profile: p, model: m, score: newScore(p)}
	for i := range options.API {
		rotated, first := options, (i+part.Index)%len(options.API)
		rotated.API = slices.Concat(options.API[first:], options.API[:first])
		c, err := client.New(rotated)
		if err != nil {
			return nil, err
		}
		a.clients = append(a.clients, c)
	}
	for i, s := range p.stays() {
		if i%part.Count == part.Index {
			a.queries = append(a.queries, &followed{stay: s, answered: make(chan struct{}), finished: make(chan struct{})})
		}
	}
	return a, nil
}

// gather registers the queries that are there from the start, and subscribes to them until ctx ends.
func (a *audience) gather(ctx context.Context, callsAtOnce int) error {
	standing := slices.DeleteFunc(slices.Clone(a.queries), func(f *followed) bool { return f.newcomer })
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
	return nil
}

func (a *audience) client(i int) *client.Client { return a.clients[i%len(a.clients)] }

// awaitAnswers waits until every standing query that refreshes each second has had a complete answer.
func (a *audience) awaitAnswers(ctx context.Context) error {
	for _, f := range a.queries {
		if f.newcomer || f.Asked.RefreshS > 1 {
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
func (a *audience) ask(ctx context.Context, c *client.Client, f *followed) error {
	q := a.profile.query(a.model, f.number)
	asked, began := q.Request(), time.Now()
	var ack api.Registered
	err := persist(ctx, func() (err error) {
		ack, err = c.PutQuery(ctx, q.ID, asked)
		return err
	})
	if err != nil {
		return fmt.Errorf("registering query %s: %w", q.ID, err)
	}
	query, err := audit.NewQuery(asked, ack)
	if err == nil {
		a.score.admit(f, query, began, time.Now(), a.profile.Surge && a.touchesSurge(query.Area))
	}
	return err
}

func (a *audience) touchesSurge(area *audit.Area) bool {
	for _, cell := range a.model.SurgeCells() {
		if box := a.model.City.Grid.Bounds(cell); area.Touches(box.Min, box.Max) {
			return true
		}
	}
	return false
}

// subscribe follows some queries from their first windows, in the background.
func (a *audience) subscribe(ctx context.Context, c *client.Client, queries []*followed) error {
	options := client.WatchOptions{AfterMS: queries[0].FirstEndMS - 1, Moved: func(string, error) { a.score.moved(queries) }}
	byID := map[string]*followed{}
	for _, f := range queries {
		byID[f.ID], options.Queries, options.AfterMS = f, append(options.Queries, f.ID), min(options.AfterMS, f.FirstEndMS-1)
	}
	var answers *client.Subscription
	err := persist(ctx, func() (err error) {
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
					a.score.note("a subscription ended early: %v", err)
				}
				return
			}
			a.score.take(byID[answer.Query], &answer, time.Now())
		}
	})
	return nil
}

// attend makes queries come and go on time, and returns when every window that is due has come or been waited for.
func (a *audience) attend(ctx context.Context, start reading.Second) {
	a.score.begin(start, a.queries)
	var attending sync.WaitGroup
	for i, f := range a.queries {
		attending.Go(func() { a.attendTo(ctx, a.client(i), f, start) })
	}
	attending.Wait()
}

func (a *audience) attendTo(ctx context.Context, c *client.Client, f *followed, start reading.Second) {
	at := func(second int) time.Time { return time.UnixMilli((start + reading.Second(second)).Millis()) }
	if f.newcomer {
		// Newcomers arrive at all phases of a second, since the wait for a first answer depends on that.
		if !load.SleepUntil(ctx, at(f.comes).Add(time.Duration(f.number*382%1000)*time.Millisecond)) {
			return
		}
		err := a.ask(ctx, c, f)
		if err == nil {
			err = a.subscribe(ctx, c, []*followed{f})
		}
		if err != nil {
			a.score.turnedAway(err)
			return
		}
	}
	select {
	case <-f.finished:
	case <-time.After(time.Until(at(f.goes).Add(lastCall))):
	case <-ctx.Done():
		return
	}
	a.score.close(f)
	// A query leaves only after its last window has come, so that leaving hides no lateness.
	if f.goes < a.profile.Seconds && load.SleepUntil(ctx, at(f.goes)) {
		a.remove(ctx, c, f)
	}
}

func (a *audience) remove(ctx context.Context, c *client.Client, f *followed) {
	err := persist(ctx, func() error {
		if err := c.DeleteQuery(ctx, f.ID); client.StatusOf(err) != http.StatusNotFound {
			return err
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		a.score.note("deleting query %s: %v", f.ID, err)
	}
}

// disperse deletes the queries that are left, so that the cluster can be used again.
func (a *audience) disperse(ctx context.Context, callsAtOnce int) {
	var removing errgroup.Group
	removing.SetLimit(callsAtOnce)
	for i, f := range a.queries {
		if f.Follower != nil && f.goes == a.profile.Seconds {
			removing.Go(func() error {
				a.remove(ctx, a.client(i), f)
				return nil
			})
		}
	}
	removing.Wait()
}

// persist repeats a call until it succeeds or is refused for good.
func persist(ctx context.Context, call func() error) error {
	for giveUp := time.Now().Add(persistence); ; {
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
