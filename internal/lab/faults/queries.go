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
	newcomerEvery                = 400 * time.Millisecond
	maxVisiting                  = 100
)

// Windows are short, so that each episode's windows are soon past.
var windows = []int{1, 2, 5, 8}

// A standing query is there from a run's start to its end.
type standing struct {
	*audit.Query
	box *grid.Box // its area, if that is a rectangle
}

// askStanding registers exact queries of the whole city, of a part of it and of each station's
// own cell, whose covered fractions can be worked out, and some of the usual mix.
func (t *town) askStanding() error {
	g := &t.run.city.Grid
	part := g.Box
	part.Min.X, part.Max.Y = part.Min.X+(part.Max.X-part.Min.X)*3/7, part.Max.Y-(part.Max.Y-part.Min.Y)*2/7
	errs := []error{t.standBox("city-1s", g.Box, 1), t.standBox("city-8s", g.Box, 8), t.standBox("part", part, 2)}
	for _, s := range t.run.city.Stations {
		cells := t.run.city.CellsOf(s.ID)
		inner := g.Bounds(cells[len(cells)/2])
		inner.Min.X, inner.Min.Y, inner.Max.X, inner.Max.Y = inner.Min.X+9, inner.Min.Y+9, inner.Max.X-9, inner.Max.Y-9
		errs = append(errs, t.standBox("at-"+s.ID.Name(), inner, 1))
	}
	for n := range drawnQueries + stadiumQueries {
		draw := t.model.Query
		if n >= drawnQueries {
			draw = t.model.StadiumQuery
		}
		q := draw(n, traffic.Mix{Window: windows[n%len(windows)]})
		q.Refresh = min(q.Refresh, 2)
		errs = append(errs, t.stand(q.ID, q.Request(), nil))
	}
	return errors.Join(errs...)
}

func (t *town) standBox(id string, box grid.Box, window int) error {
	return t.stand(id, api.Query{Area: geometryOf(box), Quantiles: []float64{0, 0.5, 0.99, 1}, WindowS: window, RefreshS: 1}, &box)
}

func geometryOf(b grid.Box) api.Geometry {
	return api.Box(float64(b.Min.X)/1e7, float64(b.Min.Y)/1e7, float64(b.Max.X)/1e7, float64(b.Max.Y)/1e7)
}

func (t *town) stand(id string, asked api.Query, box *grid.Box) error {
	ctx, cancel := context.WithTimeout(t.leave, patience)
	defer cancel()
	q, _, err := t.register(ctx, id, asked)
	t.standing = append(t.standing, &standing{q, box})
	return err
}

// persist makes a call of one gateway after another until it succeeds or is refused for good.
// Unless it was clean, an earlier try may still be on its way somewhere.
func (t *town) persist(ctx context.Context, call func(*client.Client) error) (clean bool, err error) {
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

func (t *town) register(ctx context.Context, id string, asked api.Query) (q *audit.Query, clean bool, err error) {
	var ack api.Registered
	began := time.Now()
	clean, err = t.persist(ctx, func(c *client.Client) (err error) {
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
		t.run.breach(fault.Kind, "query %s: %d %s", id, fault.EndMS, fault.Detail)
	}
	return q, clean, nil
}

func (t *town) welcomeNewcomers() {
	for sleep(t.leave, rand.N(2*newcomerEvery)) {
		t.welcome()
	}
}

// welcome starts the visit of one more query, if there is room.
func (t *town) welcome() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.visiting == maxVisiting {
		return
	}
	n := drawnQueries + t.newcomers
	t.newcomers++
	t.visiting++
	t.present.Go(func() {
		if err := t.visit(n); err != nil && t.leave.Err() == nil {
			t.run.breach(LostQuery, "%v", err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.visiting--
	})
}

// visit registers a query, follows it for a while, sees that it is still as it was acknowledged, and deletes it.
func (t *town) visit(n int) error {
	drawn := t.model.Query(n, traffic.Mix{Window: windows[n%len(windows)]})
	drawn.Refresh = min(drawn.Refresh, 3)
	q, clean, err := t.register(t.leave, drawn.ID, drawn.Request())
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
	once, err := t.persist(t.leave, func(c *client.Client) error { return c.DeleteQuery(t.leave, q.ID) })
	if err != nil && (once || client.StatusOf(err) != http.StatusNotFound) {
		return fmt.Errorf("deleting query %s: %w", q.ID, err)
	}
	sleep(t.leave, time.Duration(n%8)*time.Second)
	if _, err := t.lookUp(q.ID); err == nil && clean {
		return fmt.Errorf("query %s was deleted, and is back", q.ID)
	}
	return nil
}

func (t *town) lookUp(id string) (kept api.Registered, err error) {
	_, err = t.persist(t.leave, func(c *client.Client) (err error) {
		if kept, err = c.Query(t.leave, id); kept.Stale {
			return errors.New("the gateway says that it may be out of date")
		}
		return err
	})
	return kept, err
}

// listen subscribes to queries, and records their answers for as long as more says so.
// If the run ends first, the subscriber is owed all that the regulars got.
func (t *town) listen(c *client.Client, queries []*audit.Query, afterMS int64, more func(*api.Answer) bool) error {
	options, streams := client.WatchOptions{AfterMS: max(afterMS, 1)}, map[string]*audit.Stream{}
	for _, q := range queries {
		options.Queries, streams[q.ID] = append(options.Queries, q.ID), t.record.Subscribe(q, afterMS)
	}
	var answers *client.Subscription
	_, err := t.persist(t.leave, func(*client.Client) (err error) {
		answers, err = c.Watch(t.leave, options)
		return err
	})
	for err == nil {
		var a api.Answer
		if a, err = answers.Next(); err != nil {
			break
		}
		if streams[a.Query] == nil {
			err = fmt.Errorf("it was sent an answer of query %s", a.Query)
		} else if streams[a.Query].Got(a); !more(&a) {
			answers.Close()
			return nil
		}
	}
	for _, s := range streams {
		s.Owed(t.owed())
	}
	if err == io.EOF {
		err = errors.New("it ended as if they had been deleted")
	}
	return fmt.Errorf("a subscription to %d queries, the first of them %s: %w", len(queries), queries[0].ID, err)
}
