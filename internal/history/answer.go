package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// Queries are summed a chunk at a time, to bound memory. A chunk has at most chunkQueries queries, and at most chunkSteps long steps
// in all, unless a single query has more.
//
// A step is long if its bins are not read one after another: it spans several days, or is an hour of the clock over many days. Its
// total must then be kept until all its bins have been read, while a short step is answered and freed at once.
const chunkQueries, chunkSteps = 256, 2048

// workerBytes is enough for the files of a large city's day that one goroutine has open, if that day is compacted by the hour.
const workerBytes = 64 << 20

// ErrTooLarge is the error of a request whose sums and open files would exceed MaxBytes.
var ErrTooLarge = errors.New("it needs more memory than this gateway has for one request")

// An Answer is one query's result for one step of a Period, such as one hour of a week that is asked for by the hour.
type Answer struct {
	answer.Answer
	Query, Step int     // indexes into the request's queries and steps
	Imported    float64 // the fraction of the step's bins that were imported

	CloseCalls uint64 // of a segment, when OK or Empty: how many of its readings fit another nearly as well

	LoweredForUnjudged float64 // how much imports have taken off Observed for the rows that Unjudged counts

	CutoffMS        int64 // when it is complete
	StandingUnknown bool  // some of its bins do not say how many readings stood still
	UnjudgedUnknown bool  // some do not say how many the query's filter could not judge

	Suspended  bool // it is incomplete, and bins of it were given up while its query was suspended
	MostInStop int  // the most readings in any bins that one vehicle's stop can reach

	lackingFrom reading.Second // as in wholeBins, if the step lacks only additions, or its query is deleted
}

// A request is one call of answerAtCutoffs.
type request struct {
	*History
	queries []*view.Query
	period  *Period
	emit    func(*Answer)
	catalog *catalog
	memory  allowance

	long      []int // each step's number among the long ones, or -1
	longSteps int
}

// answerAtCutoffs is Answer with the cut-offs that the period has.
func (h *History) answerAtCutoffs(ctx context.Context, queries []*view.Query, p *Period, emit func(*Answer)) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &request{History: h, queries: queries, period: p, emit: emit, memory: allowance{most: int64(h.MaxBytes), cancel: cancel}}
	sources, err := r.sources(ctx)
	if err != nil {
		return err
	}
	chunks := r.chunks()

	// Half of the cores are left to live answers.
	workers := max(2, min(8, runtime.GOMAXPROCS(0)/2))
	if h.MaxBytes > 0 {
		workers = min(workers, max(1, h.MaxBytes/workerBytes))
	}
	atOnce := max(1, workers/max(1, len(chunks)))
	if store.IsRemote(h.Store) { // The sums of a few queries take far longer to come than to add.
		const requestsAtOnce = 16
		atOnce = max(atOnce, requestsAtOnce/(1+len(queries)/32))
	}
	readingBins := make(chan struct{}, workers)
	all, chunkCtx := errgroup.WithContext(ctx)
	all.SetLimit(workers)
	for _, indexes := range chunks {
		all.Go(func() error {
			c := r.newChunk(indexes)
			reads, ctx := errgroup.WithContext(chunkCtx)
			reads.SetLimit(atOnce)
			for _, s := range sources {
				reads.Go(func() error { return (&pass{chunk: c}).run(ctx, s, readingBins) })
			}
			err := reads.Wait()
			if err == nil {
				c.finish()
			}
			return err
		})
	}
	if err := all.Wait(); !r.memory.exceeded.Load() {
		return err
	}
	return ErrTooLarge
}

// sources returns what is to be read.
func (r *request) sources(ctx context.Context) (_ []source, err error) {
	list := r.History.catalog
	if r.segments != nil {
		list = r.segments.catalog
	}
	if r.catalog, err = list(ctx, r.period.from, r.period.to); err != nil {
		return nil, err
	}
	return r.plan(r.catalog, r.period), nil
}

// chunks numbers the long steps, and divides the queries' indexes in order of generation.
func (r *request) chunks() [][]int {
	r.long = slices.Repeat([]int{-1}, r.period.Steps())
	for step := range r.long {
		if start, end := r.period.Span(step); start/day != (end-1)/day || r.period.hoursInCycle > 0 {
			r.long[step], r.longSteps = r.longSteps, r.longSteps+1
		}
	}
	order := make([]int, len(r.queries))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(r.queries[a].HistoryKey(), r.queries[b].HistoryKey()) })
	return slices.Collect(slices.Chunk(order, max(1, min(chunkQueries, chunkSteps/max(1, r.longSteps)))))
}

// An allowance limits the memory that one request's long steps and open files take, and cancels it when they exceed that. A complete step
// is freed at once, but one that lacks a bin stays until its chunk ends, so a patchy history takes the most.
type allowance struct {
	most     int64
	used     atomic.Int64
	exceeded atomic.Bool
	cancel   func()
}

func (a *allowance) add(bytes int) {
	if a != nil && bytes != 0 && a.most > 0 && a.used.Add(int64(bytes)) > a.most {
		a.exceeded.Store(true)
		a.cancel()
	}
}

// A total is the terms of one query in one step, added up.
type total struct {
	window sketch.Window
	wholeBins
}

func (s *total) add(t *term) {
	if t.totals.Weight <= maxWeight-s.window.Totals().Weight {
		s.window.AddEntries(t.speeds, t.weights, t.slack, t.totals, t.unjudged, t.cohorts)
		s.wholeBins.add(&t.wholeBins)
	}
}

type sharedTotal struct {
	sync.Mutex
	total
}

// A chunk is some queries of a request. Several passes may add to it at once.
type chunk struct {
	*request
	indexes     []int // into queries
	generations []uint64
	totals      []sharedTotal // by query and long step
	answered    []bool        // by query and step
}

func (r *request) newChunk(indexes []int) *chunk {
	c := &chunk{request: r, indexes: indexes, totals: make([]sharedTotal, len(indexes)*r.longSteps), answered: make([]bool, len(indexes)*len(r.long))}
	for _, i := range indexes {
		c.generations = append(c.generations, r.queries[i].HistoryKey())
	}
	return c
}

// A pass reads one source for one chunk. Terms come in order of query and time, so it answers a step that is not long as soon as it comes to another.
type pass struct {
	*chunk
	query, step int // of the last term
	short       total
	open        bool // short has terms
}

// run reads one source. If its sums are damaged, or have gone since they were listed, it reads the bins instead, from the first query
// that the sums did not serve. Reading bins takes much memory, so it needs a place in the semaphore readingBins.
func (p *pass) run(ctx context.Context, s source, readingBins chan struct{}) (err error) {
	want := selection{from: p.period.from, to: p.period.to, generations: p.generations, forAnswers: true, memory: &p.memory}
	if s.sums != nil {
		selects := func(start reading.Second) bool {
			_, selected := p.period.StepOf(start)
			return selected && want.from <= start && start < want.to
		}
		r := sumReader{store: p.Store, want: &want, selects: selects, visit: p.add}
		if p.segments != nil {
			err = p.segments.readSums(ctx, s.sums, want, selects, p.add)
		} else {
			err = r.read(ctx, s.sums)
		}
		if err == nil {
			p.flush()
			return nil
		} else if err := p.discardIfDamaged(ctx, s.sums, err); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		want.least, err = r.done+1, nil
	}
	readingBins <- struct{}{}
	defer func() { <-readingBins }()
	var rows chain
	addRow := p.unmasked(&p.period.times, func(b *Bin) {
		if step, selected := p.period.StepOf(b.Start()); selected && b.Start() < p.period.arrivedBefore(step) {
			rows.next(b, p.period.additionsBeforeMS(step), p.add)
		}
	})
	for midnight := s.from; midnight < s.to && err == nil; midnight += day {
		if p.segments != nil {
			err = p.segments.read(ctx, midnight, p.catalog.segments[midnight], p.period, want, addRow)
		} else {
			err = p.read(ctx, midnight, p.catalog.bins[midnight], &want, addRow)
		}
	}
	if err == nil {
		rows.endBin(p.add)
		p.flush()
	}
	return err
}

func (p *pass) add(t *term) {
	step, _ := p.period.StepOf(t.start)
	if step != p.step || t.generation != p.generations[p.query] {
		p.flush()
		p.step = step
		p.query, _ = slices.BinarySearch(p.generations, t.generation)
	}
	// Up to 0.8.0, a snapshot of the coordinators could give one key to two queries. A history that is continued may have had other ids.
	q := p.queries[p.indexes[p.query]]
	if t.query != q.ID && q.Continues.Key == 0 || t.binLength != p.period.bin || p.memory.exceeded.Load() {
		return
	}
	if p.long[step] < 0 {
		p.short.add(t)
		p.open = true
		return
	}
	s := &p.totals[p.query*p.longSteps+p.long[step]]
	s.Lock()
	defer s.Unlock()
	before := s.window.Size()
	s.add(t)
	p.memory.add(s.window.Size() - before)
	if s.bins == p.period.selected[step] {
		p.answerLong(p.query, step)
	}
}

func (p *pass) flush() {
	if p.open {
		p.answer(p.query, p.step, &p.short)
		p.short.window.Clear()
		p.short.wholeBins, p.open = wholeBins{}, false
	}
}

// finish answers the steps that lack bins, or that have none selected.
func (c *chunk) finish() {
	for i, answered := range c.answered {
		switch query, step := i/len(c.long), i%len(c.long); {
		case answered || c.segments != nil && !c.segments.asks[c.indexes[query]].has(step):
		case c.long[step] < 0:
			c.answer(query, step, &total{})
		default:
			c.answerLong(query, step)
		}
	}
}

func (c *chunk) answerLong(query, step int) {
	s := &c.totals[query*c.longSteps+c.long[step]].total
	c.answer(query, step, s)
	c.memory.add(-s.window.Size())
	s.window.Reset()
}

func (c *chunk) answer(query, step int, s *total) {
	a := &Answer{Query: c.indexes[query], Step: step}
	selected := c.period.selected[step]
	if s.bins+s.unfinished == selected || c.period.deleted != 0 {
		a.lackingFrom = s.lackingFrom
	}
	share := func(bins float64) float64 { return bins / float64(max(selected, 1)) }
	if s.bins < selected && (!c.period.partial || s.bins == 0) {
		a.Status, a.Covered = answer.Incomplete, share(float64(s.bins))
	} else {
		a.Imported, a.StandingUnknown = share(float64(s.imported)), s.standingUnknown
		a.UnjudgedUnknown, a.SilentShare = s.unjudgedUnknown, answer.CeilShare(float64(s.silent), float64(selected))
		a.LoweredForUnjudged = share(s.unjudgedBins)
		a.MostInStop = answer.MostInStop(s.fullest, c.period.bin)
		s.window.Answer(&c.queries[a.Query].Spec, &a.Answer)
		if a.Status != answer.Withheld {
			a.CloseCalls = s.closeCalls
		}
		a.CutoffMS = c.period.times.Cutoff(max(c.period.arrivedBefore(step), s.additionsEnd), 0)
		a.MayGrow = s.mayGrow || s.bins < selected && c.period.times.Late() > 0
		s.facts.Unobserved += float64(selected - s.bins)
		s.facts.Describe(&a.Answer, float64(selected), s.window.Totals().Count)
		a.Observed = answer.Observed(answer.Unobserved(a.Observed))
	}
	c.answered[query*len(c.long)+step] = true
	c.emit(a)
}
