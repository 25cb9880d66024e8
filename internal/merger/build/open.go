package build

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Stepper advances the queries that hold delayed readings open, as exact counts, by one second of arrival at a time (see package query).
type Stepper struct {
	Config
	Store *arrivals.Store
	// A query that gets fewer than Sparse delayed readings a second is better served by filing them in panes.
	Sparse int

	piles []*pane.Pile // kept so that their memory is reused
}

// mostPiles are loaded at a time. With fewer, workers would more often wait for each other.
const mostPiles = 16

// A class is the queries that take the same step.
type class struct {
	query.Step
	queries []*query.State
	piles   query.Piles
}

// A part is one of query.Step.Parts.
type part = [2]arrivals.Region

// sharedClass is how many queries make it worthwhile to share a pile.
const sharedClass = 8

// classes groups the queries by the step that each can take next, leaving out steps that wanted rejects. The newest seconds' steps come first.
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

// CatchUp takes one further step for as many queries as a live second can wait for, and returns all
// queries that had a step to take. With prepare, queries that are not behind are included.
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
	readers := map[part][]*query.State{}
	for _, c := range classes {
		for _, p := range c.Parts() {
			if p != (part{}) {
				readers[p] = append(readers[p], c.queries...)
			}
		}
	}
	for len(classes) > 0 {
		var parts []part
		var lone, sharing []*class
		for ; len(classes) > 0 && len(parts)+len(query.Piles{}) <= mostPiles; classes = classes[1:] {
			c := classes[0]
			for i, p := range c.Parts() {
				if len(readers[p]) < sharedClass {
					continue
				}
				if !slices.Contains(parts, p) {
					parts = append(parts, p)
				}
				if len(s.piles) < len(parts) {
					s.piles = append(s.piles, new(pane.Pile))
				}
				c.piles[i] = s.piles[slices.Index(parts, p)]
			}
			if c.piles == (query.Piles{}) {
				lone = c.appendChunks(lone)
			} else {
				sharing = c.appendChunks(sharing)
			}
		}
		s.takeAll(lone, newest, func() {
			parallel.For(s.Workers, len(parts), func(i int) { s.load(s.piles[i], parts[i], readers[parts[i]]) })
		})
		s.takeAll(sharing, newest, func() {})
	}
}

// appendChunks divides the class among goroutines.
func (c *class) appendChunks(chunks []*class) []*class {
	neighbours := 16
	if len(c.queries) < sharedClass { // Each takes long.
		neighbours = 1
	}
	for queries := range slices.Chunk(c.queries, neighbours) {
		chunks = append(chunks, &class{c.Step, queries, c.piles})
	}
	return chunks
}

// takeAll takes the steps of some chunks, and does some other work beside them. The large areas that read the store themselves go first.
func (s *Stepper) takeAll(chunks []*class, newest reading.Second, beside func()) {
	size := func(c *class) int {
		if len(c.queries) > 1 {
			return 0
		}
		return len(c.queries[0].Patches())
	}
	slices.SortStableFunc(chunks, func(a, b *class) int { return size(b) - size(a) })
	parallel.For(s.Workers, 1+len(chunks), func(i int) {
		if i == 0 {
			beside()
		} else {
			s.takeEach(chunks[i-1], chunks[i-1].Arrival >= newest)
		}
	})
}

func (s *Stepper) load(pile *pane.Pile, p part, readers []*query.State) {
	patches, attributes := PatchesOf(s.Tiling, readers)
	s.Store.Load(pile, patches, attributes, s.Workers, p[:]...)
	pile.Tally(s.Workers)
}

func (s *Stepper) takeEach(c *class, live bool) {
	counter, clock := pane.GetCounter(), s.Clocks.Stopwatch()
	defer counter.Release()
	began := clock.Now()
	for _, q := range c.queries {
		box := timebox.New(clock, began, maxShared, live)
		entered := q.TakeStep(&c.Step, c.piles, counter, &box)
		if live && c.Kind != query.Prepares {
			q.CheckSparse(entered, s.Sparse)
		}
		ended := clock.Now()
		if live {
			q.Account.Charge(ended - began)
		}
		began = ended
	}
}

// PatchesOf returns, in order, the patches that some open queries touch, and whether any of the queries reads attributes.
func PatchesOf(t *pane.Tiling, queries []*query.State) (patches []pane.Patch, attributes bool) {
	if len(queries) == 1 {
		return queries[0].Patches(), queries[0].ReadsAttributes()
	}
	wanted := make([]bool, t.Patches())
	for _, q := range queries {
		attributes = attributes || q.ReadsAttributes()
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
