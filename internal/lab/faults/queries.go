//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/grid"
)

const (
	drawnQueries, stadiumQueries = 16, 6
	shortQueryEvery              = 400 * time.Millisecond
	maxShortQueries              = 100
)

// Windows are short, so that each episode's windows are soon past.
var windows = []int{1, 2, 5, 8}

// A standingQuery exists from a run's start to its end.
type standingQuery struct {
	*audit.Query
	box *grid.Box // its area, if that is a rectangle
}

// addStandingQueries registers exact queries of the whole city, of a part of it and of each station's
// own cell, whose covered fractions can be worked out, some of the default mix, and some with filters and weights.
func (t *workload) addStandingQueries() error {
	g := &t.run.city.Grid
	part := g.Box
	part.Min.X, part.Max.Y = part.Min.X+(part.Max.X-part.Min.X)*3/7, part.Max.Y-(part.Max.Y-part.Min.Y)*2/7
	errs := []error{t.addStandingBox("city-1s", g.Box, 1), t.addStandingBox("city-8s", g.Box, 8), t.addStandingBox("part", part, 2)}
	for _, s := range t.run.city.Stations {
		cells := t.run.city.CellsOf(s.ID)
		inner := g.Bounds(cells[len(cells)/2])
		inner.Min.X = inner.Min.X + 9
		inner.Min.Y = inner.Min.Y + 9
		inner.Max.X = inner.Max.X - 9
		inner.Max.Y = inner.Max.Y - 9
		errs = append(errs, t.addStandingBox("at-"+s.ID.Name(), inner, 1))
	}
	for n := range drawnQueries + stadiumQueries {
		draw := t.model.Query
		if n >= drawnQueries {
			draw = t.model.StadiumQuery
		}
		q := draw(n, traffic.Mix{Window: windows[n%len(windows)]})
		q.Refresh = min(q.Refresh, 2)
		errs = append(errs, t.addStanding(q.ID, q.Request(), nil))
	}
	return errors.Join(append(errs, t.addMeasuredQueries())...)
}

// measures are the filters, weights and thresholds that are asked for.
var measures = []api.Measures{
	{HeadingDeg: []int{315, 135}, Classes: []string{"car", "bus"}, Weight: api.ByDistance, ThresholdsMPS: []float64{8.94, 13.41}},
	{Weight: api.ByDistance, ThresholdsMPS: []float64{0, 13.889}},
	{HeadingDeg: []int{90, 270}, ThresholdsMPS: []float64{0, 8.94}},
	{Classes: []string{"other", "truck"}},
	{Tags: []string{"0", "2"}},
}

// addMeasuredQueries registers each of the measures for the whole city and for a drawn area, and some stretches of street by direction.
func (t *workload) addMeasuredQueries() error {
	var errs []error
	for n, m := range measures {
		box, window := t.run.city.Grid.Box, windows[n%len(windows)]
		city := api.Query{Area: geometryOf(box), Quantiles: []float64{0, 0.5, 0.85, 1}, WindowS: window, RefreshS: 1, Epsilon: 0.01 * float64(n), Measures: m}
		drawn, street := t.model.StadiumQuery(n, traffic.Mix{Window: window}), t.model.StreetQuery(n, traffic.Mix{Window: window})
		drawn.Refresh, drawn.Measures = 1, m
		street.Refresh, street.Measures.Weight = 1, m.Weight
		errs = append(errs, t.addStanding(fmt.Sprint("measured-city", n), city, &box),
			t.addStanding("measured-"+drawn.ID, drawn.Request(), nil), t.addStanding(street.ID, street.Request(), nil))
	}
	return errors.Join(errs...)
}

func (t *workload) addStandingBox(id string, box grid.Box, window int) error {
	return t.addStanding(id, api.Query{Area: geometryOf(box), Quantiles: []float64{0, 0.5, 0.99, 1}, WindowS: window, RefreshS: 1}, &box)
}

func geometryOf(b grid.Box) api.Geometry {
	return api.Box(float64(b.Min.X)/1e7, float64(b.Min.Y)/1e7, float64(b.Max.X)/1e7, float64(b.Max.Y)/1e7)
}

func (t *workload) addStanding(id string, asked api.Query, box *grid.Box) error {
	ctx, cancel := context.WithTimeout(t.clientContext, recoveryTimeout)
	defer cancel()
	q, _, err := t.register(ctx, id, asked)
	t.standing = append(t.standing, &standingQuery{q, box})
	return err
}

// retry calls one gateway after another until the call succeeds or is permanently refused. clean is false if an earlier attempt failed
// and may still take effect.
func (t *workload) retry(ctx context.Context, call func(*client.Client) error) (clean bool, err error) {
	for tries, at := 0, rand.IntN(len(t.single)); ; tries++ {
		err := call(t.single[(at+tries)%len(t.single)])
		if status := client.StatusOf(err); err == nil || status/100 == 4 && status != http.StatusTooManyRequests {
			return tries == 0, err
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return false, errors.Join(ctx.Err(), err)
		}
	}
}

func (t *workload) register(ctx context.Context, id string, asked api.Query) (q *audit.Query, clean bool, err error) {
	var ack api.Registered
	began := time.Now()
	clean, err = t.retry(ctx, func(c *client.Client) (err error) {
		ack, err = c.PutQuery(ctx, id, asked)
		return err
	})
	if err != nil {
		return nil, false, fmt.Errorf("registering query %s: %w", id, err)
	}
	if q, err = audit.NewQuery(asked, ack); err != nil {
		return nil, false, err
	}
	if fault := q.CheckFirstEnd(began.UnixMilli(), time.Now().UnixMilli()); fault != nil {
		t.run.violation(fault.Kind, "query %s: %d %s", id, fault.EndMS, fault.Detail)
	}
	return q, clean, nil
}

func (t *workload) startShortQueries() {
	for sleep(t.clientContext, rand.N(2*shortQueryEvery)) {
		t.startShortQuery()
	}
}

// startShortQuery starts one more short-lived query, unless there are too many.
func (t *workload) startShortQuery() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.shortRunning == maxShortQueries {
		return
	}
	n := drawnQueries + t.shortStarted
	t.shortStarted++
	t.shortRunning++
	t.present.Go(func() {
		if err := t.runShortQuery(n); err != nil && t.clientContext.Err() == nil {
			t.run.violation(LostQuery, "%v", err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.shortRunning--
	})
}

// runShortQuery registers a query, subscribes for a while, checks that the query is still as it was acknowledged, and deletes it.
func (t *workload) runShortQuery(n int) error {
	drawn := t.model.Query(n, traffic.Mix{Window: windows[n%len(windows)]})
	drawn.Refresh = min(drawn.Refresh, 3)
	q, clean, err := t.register(t.clientContext, drawn.ID, drawn.Request())
	if err != nil {
		return err
	}
	lastMS := q.FirstEndMS + int64(n%16)*1000
	if err := t.listen(t.clients[n%len(t.clients)], []*audit.Query{q}, 0, func(a *api.Answer) bool { return a.EndMS < lastMS }); err != nil {
		return err
	}
	kept, err := t.lookUp(q.ID)
	if err != nil || kept.FirstEndMS != q.FirstEndMS {
		return fmt.Errorf("query %s was acknowledged with the first window %d, and now has %d: %v", q.ID, q.FirstEndMS, kept.FirstEndMS, err)
	}
	once, err := t.retry(t.clientContext, func(c *client.Client) error { return c.DeleteQuery(t.clientContext, q.ID) })
	if err != nil && (once || client.StatusOf(err) != http.StatusNotFound) {
		return fmt.Errorf("deleting query %s: %w", q.ID, err)
	}
	sleep(t.clientContext, time.Duration(n%8)*time.Second)
	if _, err := t.lookUp(q.ID); err == nil && clean {
		return fmt.Errorf("query %s was deleted, and is back", q.ID)
	}
	return nil
}

func (t *workload) lookUp(id string) (kept api.Registered, err error) {
	_, err = t.retry(t.clientContext, func(c *client.Client) (err error) {
		if kept, err = c.Query(t.clientContext, id); kept.Stale {
			return errors.New("the gateway says that it may be out of date")
		}
		return err
	})
	return kept, err
}

// listen subscribes to queries, and records their answers until more returns false. If the run ends first, the subscriber must have
// all that the steady subscribers got.
func (t *workload) listen(c *client.Client, queries []*audit.Query, afterMS int64, more func(*api.Answer) bool) error {
	options := client.WatchOptions{AfterMS: max(afterMS, 1)}
	streams := map[string]*audit.Stream{}
	for _, q := range queries {
		options.Queries = append(options.Queries, q.ID)
		streams[q.ID] = t.record.Subscribe(q, afterMS)
	}
	var answers *client.Subscription
	_, err := t.retry(t.clientContext, func(*client.Client) (err error) {
		answers, err = c.Watch(t.clientContext, options)
		return err
	})
	for err == nil {
		var a api.Answer
		if a, err = answers.Next(); err != nil {
			break
		}
		if streams[a.Query] == nil {
			err = fmt.Errorf("it was sent an answer of query %s", a.Query)
		} else {
			streams[a.Query].Got(a)
			if !more(&a) {
				answers.Close()
				return nil
			}
		}
	}
	for _, s := range streams {
		s.Due(t.due())
	}
	if err == io.EOF {
		err = errors.New("it ended as if they had been deleted")
	}
	return fmt.Errorf("a subscription to %d queries, the first of them %s: %w", len(queries), queries[0].ID, err)
}
