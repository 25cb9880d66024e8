// Package budget shares a merger's CPU and memory among its queries, so that none can hurt another.
//
// A query's cost is counted from its shape and the traffic of the newest second, before the work is done. Once a second the
// Scheduler places the queries, cheapest first, until the capacity is used. Most are prompt. An expensive one is deferred,
// which delays only itself. One for which there is no room is suspended: its windows become gaps, and it
// is resumed when it fits again. Work on the past gets what is left.
//
// Queries that are being served keep their place against newcomers. Otherwise anyone could evict them by
// registering cheaper ones, and after the overload their windows would all have to be filled again.
package budget

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/parallel"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
)

const (
	// A query is always deferred if it takes more than maxPromptWork each second. One that takes more than smallWork
	// becomes prompt only while the prompt queries together take at most joinSpan on all cores, and stays so up to promptSpan.
	maxPromptWork = 10 * time.Millisecond
	smallWork     = 500 * time.Microsecond
	joinSpan      = 25 * time.Millisecond
	promptSpan    = 120 * time.Millisecond
	// One query's second is built by one core, which must keep up.
	maxWork = 600 * time.Millisecond

	// Each query is counted again after this many seconds.
	recountEvery = 4
	// Costs are reported as often as they are counted, unless that would be more than this many each second.
	reportsPerSecond = 2500
	// One goroutine counts the costs of up to this many queries.
	queriesPerWorker = 10_000
	// A query is a newcomer until it has been served for this many seconds.
	newcomerSeconds = 15
	// A suspended query is resumed only into this part of the capacity, so that it is not suspended again at once.
	resumeShare = 0.9
)

// Config is what a Scheduler shares out, and how it sees the real machine. A simulation leaves the functions nil.
type Config struct {
	Cores       float64
	WorkScale   float64 // by which counted work is multiplied
	QueryBytes  int
	MemoryLimit int
	Busy        func() time.Duration // for how long in all the merger's logic has run
	Starved     func() bool          // whether other programs have kept it from the cores since the last call
	Heap        func() int           // the bytes that were live at the last collection
}

// A Scheduler decides how each query of a merger is served.
type Scheduler struct {
	config   Config
	meter    trafficMeter
	traffic  pane.Traffic
	capacity capacity
	used     load
	held     int // of used.bytes, those that are not only reserved
	past     pastBudget
	passing  time.Duration // of the logic's time; see Passing
}

// A Decision changes how a query is served.
type Decision struct {
	Query    *query.State
	Service  answer.Service
	Shortage answer.Shortage
}

// New returns a scheduler for a city's grid.
func New(c Config, g *grid.Grid) *Scheduler {
	s := &Scheduler{config: c, meter: make(trafficMeter, g.Cells()), capacity: newCapacity(&c)}
	s.traffic, _ = s.meter.snapshot()
	return s
}

// Observe notes the traffic in a frame that has just been sealed.
func (s *Scheduler) Observe(f *form.Frame) { s.meter.observe(f) }

// Passing runs work that will end by itself, such as taking in new queries or backfilling them.
// Its time says nothing of how many queries the merger can serve, and suspending queries would only make more of it.
func (s *Scheduler) Passing(work func()) {
	if s.config.Busy == nil {
		work()
		return
	}
	before := s.config.Busy()
	work()
	s.passing += s.config.Busy() - before
}

// Due reports whether it is a query's turn, among so many, to have its cost reported in a second.
func Due(q *query.State, second reading.Second, queries int) bool {
	return isTurnOf(q, second, recountEvery*uint64(1+queries/(recountEvery*reportsPerSecond)))
}

func isTurnOf(q *query.State, second reading.Second, every uint64) bool {
	return (q.Key+uint64(second))%every == 0
}

// Admit places new queries in the room that is left. They must be suspended, and there is a decision for each.
func (s *Scheduler) Admit(queries []*query.State) []Decision {
	for _, q := range queries {
		s.count(q)
		s.used.bytes += q.Account.Fixed
	}
	return s.placeAll(queries, s.cheapestFirst(queries), 0)
}

// Plan places all queries afresh. It is called once a second, with the number of deferred seconds that wait to be built.
func (s *Scheduler) Plan(now node.Now, second reading.Second, queries []*query.State, waiting int) []Decision {
	s.adjustCapacity(now, waiting)
	var surged bool
	s.traffic, surged = s.meter.snapshot()
	s.past.bytes = 0
	s.held = 0
	s.used = load{}
	var demand load
	allPrompt := true
	parallel.ForChunked(min(int(s.config.Cores), 1+len(queries)/queriesPerWorker), len(queries), func(_, i int) {
		if q := queries[i]; surged || isTurnOf(q, second, recountEvery) || q.Done() {
			s.count(q)
		}
	})
	for _, q := range queries {
		a := &q.Account
		s.used.bytes += a.Fixed
		s.held += a.Fixed + a.Held
		demand.bytes += a.Fixed + a.Reserved
		demand.prompt += standingWork(q)
		allPrompt = allPrompt && a.Service == answer.Prompt && a.Work <= maxPromptWork
	}
	if allPrompt && demand.bytes <= s.capacity.bytes && demand.prompt <= min(s.capacity.prompt, s.onAllCores(promptSpan)) {
		s.used = demand
		return nil
	}
	return s.placeAll(queries, s.cheapestFirst(queries), second-newcomerSeconds)
}

func (s *Scheduler) adjustCapacity(now node.Now, waiting int) {
	starved := (s.capacity.behind || waiting > 0) && s.config.Starved != nil && s.config.Starved()
	s.capacity.adjustDeferred(s.used.deferred, waiting, starved)
	if s.config.Busy != nil {
		s.capacity.adjustPrompt(s.used.prompt, now.Mono, s.config.Busy(), s.passing, starved)
	}
	if s.config.Heap != nil {
		s.capacity.adjustMemory(s.held, s.config.Heap(), s.config.MemoryLimit)
	}
}

// count brings a query's costs up to date.
func (s *Scheduler) count(q *query.State) {
	a := &q.Account
	cost := q.Compiled.Cost(s.traffic)
	memory := q.Memory()
	a.PaneBytes = int(float64(cost.PaneBytes) * cmp.Or(a.Scale, 1))
	if memory.Seconds > 0 {
		a.PaneBytes = memory.Panes / memory.Seconds
		// Panes that are much larger than counted are from a busier time, and say nothing of those to come.
		a.Scale = min(float64(a.PaneBytes)/float64(cost.PaneBytes), 2)
	}
	a.Work = time.Duration(s.config.WorkScale * float64(cost.Work))
	a.Fixed = memory.Fixed
	a.Held = memory.Lists + memory.Panes
	a.Reserved = memory.Lists + max(memory.Panes, a.PaneBytes*q.Window)
	if q.Done() {
		a.Reserved = 0
	}
}

// standingWork leaves out one-off questions, whose work is all on the past.
func standingWork(q *query.State) time.Duration {
	if q.Once {
		return 0
	}
	return q.Account.Work
}

func (s *Scheduler) onAllCores(span time.Duration) time.Duration {
	return time.Duration(s.config.Cores * float64(span))
}

// cheapestFirst returns a query's cost in the resource that some queries are shortest of.
func (s *Scheduler) cheapestFirst(queries []*query.State) func(*query.State) int {
	var work, bytes float64
	for _, q := range queries {
		work += float64(standingWork(q))
		bytes += float64(q.Account.Reserved)
	}
	if bytes/float64(1+s.capacity.bytes) > max(1, work/float64(s.capacity.prompt)) {
		return func(q *query.State) int { return q.Account.Reserved }
	}
	return func(q *query.State) int { return int(standingWork(q)) }
}

// placeAll places first the queries that have been served since a second, then the newcomers and the suspended, and last the redundant.
func (s *Scheduler) placeAll(queries []*query.State, cost func(*query.State) int, since reading.Second) (decisions []Decision) {
	type ranked struct {
		query *query.State
		class int // 0 if established, 1 for a newcomer, 2 if redundant
		cost  int
	}
	order := make([]ranked, 0, len(queries))
	for _, q := range queries {
		r := ranked{query: q, cost: cost(q)}
		if q.Suspended() || q.Account.Since > since {
			r.class = 1
		}
		if q.Account.Redundant {
			r.class = 2
		}
		if q.Suspended() {
			r.cost += r.cost / 8 // or queries of nearly equal cost would keep changing places
		}
		if !q.Done() {
			order = append(order, r)
		}
	}
	slices.SortFunc(order, func(a, b ranked) int { return cmp.Or(a.class-b.class, a.cost-b.cost) })
	for _, r := range order {
		q := r.query
		if d := s.place(q, r.class > 0); d.Service != q.Account.Service || q.Suspended() && d.Shortage != q.Account.Shortage {
			decisions = append(decisions, d)
		}
	}
	return decisions
}

// place decides how to serve one query, and adds it to what is used.
func (s *Scheduler) place(q *query.State, newcomer bool) Decision {
	a := &q.Account
	share := 1.0
	if q.Suspended() {
		share = resumeShare
	}
	memory := int(share * float64(s.capacity.bytes))
	if newcomer {
		memory = min(memory, limits.MemoryFor(a.Reserved, s.capacity.bytes))
	}
	if s.used.bytes+a.Reserved > memory {
		return Decision{q, answer.Suspended, answer.ShortOfMemory}
	}

	span := joinSpan
	if a.Service == answer.Prompt {
		span = promptSpan
	}
	service, used, capacity := answer.Prompt, &s.used.prompt, s.capacity.prompt
	if a.Work > maxPromptWork || a.Work > smallWork && s.used.prompt+a.Work > s.onAllCores(span) {
		service, used, capacity = answer.Deferred, &s.used.deferred, s.capacity.deferred
	}
	free := time.Duration(min(share*float64(capacity)-float64(*used), share*float64(s.capacity.most.prompt)-float64(s.used.prompt+s.used.deferred)))
	if work := standingWork(q); work > max(0, min(free, maxWork)) {
		s.used.bytes += a.Held // it keeps its panes, so that only the seconds that it misses must be filled later
		return Decision{q, answer.Suspended, answer.ShortOfCPU}
	}
	*used += standingWork(q)
	s.used.bytes += a.Reserved
	return Decision{Query: q, Service: service}
}

// Room says what is left for new queries.
func (s *Scheduler) Room() wire.MergerRoom {
	free := min(resumeShare*float64(s.capacity.prompt)-float64(s.used.prompt), resumeShare*float64(s.capacity.most.prompt)-float64(s.used.prompt+s.used.deferred))
	return wire.MergerRoom{Memory: s.capacity.bytes, MemoryUsed: s.used.bytes, ShortOfCPU: free < float64(smallWork)}
}

// Cores returns the counted work of the queries that are served, and the capacity for it.
func (s *Scheduler) Cores() (used, capacity float64) {
	return (s.used.prompt + s.used.deferred).Seconds(), s.capacity.prompt.Seconds()
}
