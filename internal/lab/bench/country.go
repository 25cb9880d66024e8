package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

// The roads of country are too many to have a request or a goroutine each. They come and go in bulk.
const (
	roadsPerCollection   = 2000
	roadsPerSubscription = 10_000
	collectionsAtOnce    = 4

	// RoadsPerPromptQuery is how many roads country has for each query that refreshes every second.
	RoadsPerPromptQuery = 50
	replacedPercent     = 3
)

// Bulk is how long the changes to the roads took, in seconds.
type Bulk struct {
	RegisterS float64 `json:"register_s,omitempty"`
	ReplaceS  float64 `json:"replace_s,omitempty"`
}

func (b *Bulk) merge(other Bulk) {
	b.RegisterS, b.ReplaceS = max(b.RegisterS, other.RegisterS), max(b.ReplaceS, other.ReplaceS)
}

func (b Bulk) print(w io.Writer, p Profile) {
	fmt.Fprintf(w, "Roads:     %d registered in %.1f s", p.Streets, b.RegisterS)
	if p.ReplaceAt > 0 {
		fmt.Fprintf(w, ", and %d%% replaced in %.1f s", replacedPercent, b.ReplaceS)
	}
	fmt.Fprintln(w)
}

// roadLifetimes lists the roads of country, and those that replace some.
func (p Profile) roadLifetimes() (roads []lifetime) {
	var successors []lifetime
	for n := range p.Streets {
		road := lifetime{number: -1 - n, isRoad: true, isNew: p.RegisterAt > 0, comes: p.RegisterAt, goes: p.Seconds}
		if p.ReplaceAt > 0 && n%100 < replacedPercent {
			road.goes = p.ReplaceAt
			successors = append(successors, lifetime{number: -1 - p.Streets - len(successors), isRoad: true, isNew: true, comes: p.ReplaceAt, goes: p.Seconds})
		}
		roads = append(roads, road)
	}
	return append(roads, successors...)
}

// startAfter returns the first second at which a run may start. The steady part of country has a whole minute's end in it, if it is long enough.
func (p Profile) startAfter(earliest reading.Second) reading.Second {
	const settle = 5 // seconds after the minute
	first, last := reading.Second(p.steadyFrom()+1), reading.Second(p.Seconds-settle)
	if !p.Country || p.Mix.Refresh > 0 && p.Mix.Refresh < 30 || last < first {
		return earliest
	}
	minute := (earliest + first + 59) / 60 * 60
	return max(earliest, minute-last)
}

// registerRoads registers roads in collections, and subscribes to them until ctx ends.
func (a *queryLoad) registerRoads(ctx context.Context, roads []*trackedQuery) error {
	alike := map[[2]int][]*trackedQuery{}
	for _, f := range roads {
		window, refresh := a.model.RoadTiming(-1-f.number, a.profile.Mix)
		alike[[2]int{window, refresh}] = append(alike[[2]int{window, refresh}], f)
	}
	asking, failed := errgroup.WithContext(ctx)
	asking.SetLimit(collectionsAtOnce)
	subscriptions := 0
	for _, roads := range alike {
		for watched := range slices.Chunk(roads, roadsPerSubscription) {
			subscriptions++
			for _, f := range watched {
				f.score = a.scores.ofRoads(subscriptions)
			}
			c := a.client(subscriptions)
			asking.Go(func() error {
				for some := range slices.Chunk(watched, roadsPerCollection) {
					if err := a.askTogether(failed, c, some); err != nil {
						return err
					}
				}
				return a.subscribe(ctx, c, watched)
			})
		}
	}
	return asking.Wait()
}

// askTogether registers roads that have one window and one refresh.
func (a *queryLoad) askTogether(ctx context.Context, c *client.Client, roads []*trackedQuery) error {
	queries := make([]traffic.Query, len(roads))
	stretches := make([]streets.Stretch, len(roads))
	for i, f := range roads {
		q := a.profile.query(a.model, f.number)
		corridor := streets.Corridor{Parts: []streets.Line{q.LineDegrees()}, WidthM: q.WidthM}
		queries[i], stretches[i] = q, streets.Stretch{ID: q.ID, Name: q.Name, LimitMPS: q.LimitMPS, Corridor: corridor}
	}
	q := queries[0]
	template := api.Collection{Quantiles: q.Quantiles, WindowS: q.Window, RefreshS: q.Refresh, Epsilon: q.Epsilon, Measures: api.Measures{Weight: q.Measures.Weight}}
	if a.profile.NoHistory {
		template.History = new(false)
	}
	began := time.Now()
	var acks []api.Registered
	err := retry(ctx, func() (err error) {
		acks, err = c.PutCollection(ctx, streets.Collection(template, stretches))
		return err
	})
	if err != nil || len(acks) != len(roads) {
		return fmt.Errorf("registering %d queries from %s on, %d were acknowledged: %w", len(roads), q.ID, len(acks), err)
	}
	acked := time.Now()
	for i, f := range roads {
		query, err := audit.NewQuery(queries[i].Request(), acks[i])
		if err != nil {
			return err
		}
		query.ForgetShape()
		query.InColumns = true
		f.score.admit(f, query, began, acked, false)
	}
	return nil
}

// runRoads adds and replaces roads on schedule, and returns when every window of theirs that is due has arrived or timed out.
func (a *queryLoad) runRoads(ctx context.Context, start reading.Second) {
	p := a.profile
	at := func(second int) time.Time { return time.UnixMilli((start + reading.Second(second)).Millis()) }
	var err error
	if p.RegisterAt > 0 && load.SleepUntil(ctx, at(p.RegisterAt)) {
		err = a.registerRoads(ctx, a.roadsThat(func(l lifetime) bool { return l.comes == p.RegisterAt }))
		a.bulk.RegisterS = rounded(time.Since(at(p.RegisterAt)).Seconds())
	}
	if p.ReplaceAt > 0 && load.SleepUntil(ctx, at(p.ReplaceAt)) {
		leaving := a.roadsThat(func(l lifetime) bool { return l.goes == p.ReplaceAt })
		a.awaitLastWindows(ctx, start, leaving...)
		began := time.Now()
		a.removeAll(ctx, leaving)
		err = a.registerRoads(ctx, a.roadsThat(func(l lifetime) bool { return l.comes == p.ReplaceAt }))
		a.bulk.ReplaceS = rounded(time.Since(began).Seconds())
	}
	if a.bulkErr = cmp.Or(err, ctx.Err()); a.bulkErr == nil {
		a.awaitLastWindows(ctx, start, a.roadsThat(func(l lifetime) bool { return l.goes == p.Seconds })...)
	}
}

func (a *queryLoad) roadsThat(match func(lifetime) bool) (roads []*trackedQuery) {
	for _, f := range a.queries {
		if f.isRoad && match(f.lifetime) {
			roads = append(roads, f)
		}
	}
	return roads
}
