package build

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Stepper moves on the open readings of the queries that count those (see package query).
type Stepper struct {
	Config
	Store *arrivals.Store
	// A query to which fewer readings than this arrive in a second is better served by filing.
	Sparse int

	piles [lanes]query.Piles
}

// lanes is how many classes are stepped side by side. One alone leaves most workers idle between its phases.
const lanes = 4

// A class is the queries that take the same step.
type class struct {
	query.Step
	queries []*query.State
}

// sharedClass is how many queries make it worthwhile to share piles.
const sharedClass = 8

// classes returns the steps that some queries can take now and that wanted is true of, those of the newest seconds first.
func (s *Stepper) classes(queries []*query.State, newest reading.Second, wanted func(*query.State, query.Step) bool) (classes []*class) {
	byStep := map[query.Step]*class{}
	for i, q := range queries {
		query.PrefetchAfter(queries, i)
		step, ok := q.NextStep(newest)
		if !ok || !wanted(q, step) {
			continue
		}
		c := byStep[step]
		if c == nil {
			c = &class{Step: step}
			byStep[step], classes = c, append(classes, c)
		}
		c.queries = append(c.queries, q)
	}
	slices.SortStableFunc(classes, func(a, b *class) int { return cmp.Compare(b.Arrival, a.Arrival) })
	return classes
}

// StepLive takes the steps of one new second of arrival for those of some queries that are prompt. The queries must be in order of place.
func (s *Stepper) StepLive(queries []*query.State, newest, arrival reading.Second) {
	s.take(s.classes(queries, newest, func(q *query.State, step query.Step) bool {
		return step.Arrival == arrival && step.Kind != query.Prepares && q.Account.Service() == answer.Prompt
	}), newest)
}

// CatchUp takes one further step for as many queries as a live second can wait for, and returns those that could take one.
// With prepare, that includes the queries that are not behind.
func (s *Stepper) CatchUp(queries []*query.State, newest reading.Second, prepare bool) (able []*query.State) {
	const workPerWorker, leastWork = 5 * time.Millisecond, 50 * time.Microsecond
	classes := s.classes(queries, newest, func(q *query.State, step query.Step) bool {
		wanted := prepare || step.Kind != query.Prepares
		if wanted {
			able = append(able, q)
		}
		return wanted
	})
	left, n := time.Duration(s.Workers)*workPerWorker, 0
	for ; n < len(classes) && left > 0; n++ {
		c := classes[n]
		for i, q := range c.queries {
			if q.Account.Service() != answer.Prompt && left <= 0 {
				c.queries = c.queries[:i]
				break
			}
			left -= max(q.Account.Work()/2, leastWork)
		}
	}
	s.take(classes[:n], newest)
	return able
}

// take charges the queries for the steps of a new second, as for its build.
func (s *Stepper) take(classes []*class, newest reading.Second) {
	var shared, lone []*class // the latter of one query each
	for _, c := range classes {
		if len(c.queries) >= sharedClass {
			shared = append(shared, c)
			continue
		}
		for i := range c.queries {
			lone = append(lone, &class{c.Step, c.queries[i : i+1]})
		}
	}
	slices.SortStableFunc(lone, func(a, b *class) int { return len(b.queries[0].Patches()) - len(a.queries[0].Patches()) })
	var taken atomic.Int64
	parallel.For(s.Workers, min(len(shared), lanes)+1, func(lane int) {
		if lane == min(len(shared), lanes) {
			parallel.For(s.Workers, len(lone), func(i int) { s.takeEach(&lone[i].Step, lone[i].queries, nil, lone[i].Arrival >= newest) })
			return
		}
		for i := taken.Add(1) - 1; i < int64(len(shared)); i = taken.Add(1) - 1 {
			s.takeShared(shared[i], &s.piles[lane], shared[i].Arrival >= newest)
		}
	})
}

func (s *Stepper) takeShared(c *class, piles *query.Piles, live bool) {
	patches, attributes := PatchesOf(s.Tiling, c.queries)
	load := func(p *pane.Pile, regions ...arrivals.Region) {
		if slices.ContainsFunc(regions, func(r arrivals.Region) bool { return r != arrivals.Region{} }) {
			s.Store.Load(p, patches, attributes, s.Workers, regions...)
			p.Tally(s.Workers)
		}
	}
	load(&piles.Entering, c.Entering)
	load(&piles.Newest, c.Newest[:]...)
	load(&piles.Leaving, c.Leaving)
	const neighbours = 16
	parallel.For(s.Workers, (len(c.queries)+neighbours-1)/neighbours, func(chunk int) {
		s.takeEach(&c.Step, c.queries[chunk*neighbours:min((chunk+1)*neighbours, len(c.queries))], piles, live)
	})
}

func (s *Stepper) takeEach(step *query.Step, queries []*query.State, piles *query.Piles, live bool) {
	counter, clock := pane.GetCounter(), s.Clocks.Stopwatch()
	defer counter.Release()
	began := clock.Now()
	for _, q := range queries {
		box := timebox.New(clock, began, maxShared, live)
		entered := q.TakeStep(step, piles, counter, &box)
		if live && step.Kind != query.Prepares && entered < uint64(s.Sparse) {
			q.CheckSparse(s.Sparse)
		}
		ended := clock.Now()
		if live {
			q.Account.Charge(ended - began)
		}
		began = ended
	}
}

// PatchesOf returns, in order, those of some open queries, and whether any of them reads attributes.
func PatchesOf(t *pane.Tiling, queries []*query.State) (patches []pane.Patch, attributes bool) {
	if len(queries) == 1 {
		return queries[0].Patches(), queries[0].Compiled.ReadsAttributes()
	}
	wanted := make([]bool, t.Patches())
	for _, q := range queries {
		attributes = attributes || q.Compiled.ReadsAttributes()
		for _, p := range q.Patches() {
			wanted[p] = true
		}
	}
	for p := range wanted {
		if wanted[p] {
			patches = append(patches, pane.Patch(p))
		}
	}
	return patches, attributes
}
