package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// An Attack is legal requests that are meant to hurt the profile's queries. It lasts for the middle third of a run, and uses
// the root token, so no token's limit stands in its way. Its own queries count in none of the report's other figures.
type Attack struct {
	Name    string `json:"name,omitempty"` // combs, hours, questions or overload
	Queries int    `json:"queries"`        // or questions at a time; 0 for the attack's usual number
}

// AttackResult is what became of an attack, and of the other queries meanwhile.
type AttackResult struct {
	Attack
	FromS   int            `json:"from_s"`
	UntilS  int            `json:"until_s"` // by when its queries had been deleted
	Replies map[string]int `json:"replies"` // to its requests, by HTTP status
	Answers map[string]int `json:"answers"` // the newest of each of its queries at the end, or those to its questions

	Before     latency.Summary `json:"others_before_ms"`
	During     latency.Summary `json:"others_during_ms"`
	After      latency.Summary `json:"others_after_ms"`
	RecoveredS int             `json:"recovered_s"` // from its end until the last window that took over 2 s
}

const combVertices = 10_000

type attacker struct {
	runner *Runner
	client *client.Client
	mu     sync.Mutex
	result AttackResult
}

func (a Attack) run(ctx context.Context, runner *Runner, start reading.Second) *AttackResult {
	seconds := runner.Profile.Seconds
	if a.Queries == 0 {
		a.Queries = map[string]int{"combs": 12, "hours": 1500, "questions": 1, "overload": runner.Profile.Queries}[a.Name]
	}
	r := &attacker{runner: runner, client: runner.queryLoad.client(0)}
	r.result = AttackResult{Attack: a, FromS: seconds / 3, Replies: map[string]int{}, Answers: map[string]int{}}
	from := time.UnixMilli((start + reading.Second(seconds/3)).Millis())
	until := time.UnixMilli((start + reading.Second(2*seconds/3)).Millis())
	comb := r.comb(start)
	load.SleepUntil(ctx, from)
	switch a.Name {
	case "combs":
		r.hold(ctx, until, func(i int) api.Query {
			return api.Query{Area: comb(i), Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, Epsilon: 0.01}
		})
	case "hours":
		r.hold(ctx, until, func(i int) api.Query {
			q := r.moreOfTheProfile(i)
			return api.Query{Area: q.Area, Quantiles: q.Quantiles, WindowS: min(3600, runner.Target.City.RetentionS), RefreshS: 1}
		})
	case "questions":
		r.ask(ctx, until, func(i int) api.Question {
			return api.Question{Area: comb(i), Quantiles: []float64{0.5}, WindowS: max(1, seconds/4), EndMS: start.Millis() + int64(seconds/4)*1000}
		})
	case "overload":
		r.hold(ctx, until, r.moreOfTheProfile)
	}
	r.result.UntilS = int(reading.SecondOf(time.Now().UnixMilli()) - start)
	return &r.result
}

// moreOfTheProfile returns queries like the profile's own, numbered beyond any that a run uses.
func (r *attacker) moreOfTheProfile(i int) api.Query {
	q := r.runner.model.Query(10_000_000+i, r.runner.Profile.Mix)
	return q.Request()
}

// comb returns a source of different comb-shaped areas, all inside the busiest cell.
func (r *attacker) comb(start reading.Second) func(i int) api.Geometry {
	g := &r.runner.Target.City.Grid
	counts := make([]int, g.Cells())
	for _, one := range r.runner.model.Readings(nil, start, 0) {
		cell, _, _ := g.Locate(one.Position)
		counts[cell]++
	}
	box := g.Bounds(grid.Cell(slices.Index(counts, slices.Max(counts))))
	at := func(x, y int32) (p [2]float64) {
		p[0], p[1] = grid.Point{X: x, Y: y}.Degrees()
		return p
	}
	return func(i int) api.Geometry {
		const sides = (combVertices - 4) / 2 // of the teeth
		var ring [][2]float64
		for side := range int32(sides) {
			x := box.Min.X + side*(box.Max.X-box.Min.X)/sides
			ends := [2]int32{box.Min.Y + 1, box.Max.Y - int32(i%1000)}
			ring = append(ring, at(x, ends[side%2]), at(x, ends[1-side%2]))
		}
		return api.Polygon(append(ring, at(box.Max.X, box.Min.Y), at(box.Min.X, box.Min.Y), ring[0]))
	}
}

// hold registers queries, and deletes them when the time is up.
func (r *attacker) hold(ctx context.Context, until time.Time, query func(i int) api.Query) {
	registered := make([]bool, r.result.Queries)
	each := func(do func(i int, id string)) {
		var calls errgroup.Group
		calls.SetLimit(r.runner.callsAtOnce())
		for i := range registered {
			calls.Go(func() error {
				do(i, fmt.Sprint("attack-", i))
				return nil
			})
		}
		calls.Wait()
	}
	each(func(i int, id string) {
		if time.Now().Before(until) {
			_, err := r.client.PutQuery(ctx, id, query(i))
			r.countReply(err)
			registered[i] = err == nil
		}
	})
	load.SleepUntil(ctx, until)
	each(func(i int, id string) {
		if registered[i] {
			r.countAnswer(r.client.Latest(ctx, id))
			r.countReply(r.client.DeleteQuery(ctx, id))
		}
	})
}

// ask asks questions, each again as soon as it is answered, until the time is up.
func (r *attacker) ask(ctx context.Context, until time.Time, question func(i int) api.Question) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	var asking sync.WaitGroup
	for i := range r.result.Queries {
		asking.Go(func() {
			for q := question(i); load.SleepUntil(ctx, time.Now().Add(10*time.Millisecond)); {
				if answer, err := r.client.Ask(ctx, q); ctx.Err() == nil {
					r.countReply(err)
					r.countAnswer(answer, err)
				}
			}
		})
	}
	asking.Wait()
}

func (r *attacker) countReply(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.result.Replies["2xx"]++
	} else {
		r.result.Replies[fmt.Sprint(client.StatusOf(err))]++
	}
}

func (r *attacker) countAnswer(a api.Answer, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err != nil:
		r.result.Answers["none"]++
	case a.Reason != "":
		r.result.Answers[a.Status+": "+a.Reason]++
	default:
		r.result.Answers[a.Status]++
	}
}

// addOthers fills in the latencies of the profile's own queries, given those of each second of the run.
func (r *AttackResult) addOthers(p Profile, bySecond []latency.Histogram) {
	between := func(from, until int) latency.Summary {
		sum := latency.Histogram{}
		for _, h := range bySecond[min(from, len(bySecond)):min(until, len(bySecond))] {
			sum.Merge(h)
		}
		return sum.Summary()
	}
	r.Before = between(p.steadyFrom(), r.FromS)
	r.During = between(r.FromS, r.UntilS)
	r.After = between(r.UntilS, len(bySecond))
	for second := r.UntilS; second < len(bySecond); second++ {
		if bySecond[second].Summary().Max > 2000 {
			r.RecoveredS = second + 1 - r.UntilS
		}
	}
}

func (r *AttackResult) print(w io.Writer) {
	fmt.Fprintf(w, "Attack:    %d of %q from %d to %d s; the others' p99 was %v before, %v during and %v after; all on time %d s after\n",
		r.Queries, r.Name, r.FromS, r.UntilS, r.Before.P99, r.During.P99, r.After.P99, r.RecoveredS)
	for _, status := range slices.Sorted(maps.Keys(r.Replies)) {
		fmt.Fprintf(w, "           %d replies were %s\n", r.Replies[status], status)
	}
	for _, status := range slices.Sorted(maps.Keys(r.Answers)) {
		fmt.Fprintf(w, "           %d answers were %s\n", r.Answers[status], status)
	}
}
