package history

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// Queries are summed a chunk at a time, to bound memory. A chunk has at most chunkQueries queries, and at most
// chunkSteps steps in all, unless a single query has more.
const chunkQueries, chunkSteps = 256, 2048

// workerBytes is enough for the files of a large city's day that one goroutine has open, if that day is compacted by the hour.
const workerBytes = 64 << 20

// maxWeight keeps a step's sums from overflowing. Only made-up counts come near it, and a bin that would exceed it is taken as missing.
const maxWeight = 1 << 62

// ErrTooLarge is the error of a request whose sums and open files would exceed MaxBytes.
var ErrTooLarge = errors.New("it needs more memory than this gateway has for one request")

// An Answer is one query's result for one step of a Period, such as one hour of a week that is asked for by the hour.
type Answer struct {
	answer.Answer
	Query, Step int     // indexes into the request's queries and steps
	Imported    float64 // the fraction of the step's bins that were imported

	CutoffMS        int64 // when it is complete
	StandingUnknown bool  // some of its bins do not say how many readings stood still
}

// Answer calls emit once for each step of each query, in any order and from several goroutines. The queries must all differ.
func (h *History) Answer(ctx context.Context, queries []*view.Query, p *Period, emit func(*Answer)) error {
	midnights, err := h.days(ctx, p.from, p.to)
	if err != nil {
		return err
	}
	listings := make([]func() ([]file, error), len(midnights))
	for i, midnight := range midnights {
		listings[i] = sync.OnceValues(func() ([]file, error) { return h.files(ctx, midnight) })
	}
	order := make([]int, len(queries))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(queries[a].FirstKey(), queries[b].FirstKey()) })
	chunks := slices.Collect(slices.Chunk(order, max(1, min(chunkQueries, chunkSteps/p.Steps()))))

	// Half of the cores are left to live answers.
	workers := max(2, min(8, runtime.GOMAXPROCS(0)/2))
	if h.MaxBytes > 0 {
		workers = min(workers, max(1, h.MaxBytes/workerBytes))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	memory := &allowance{most: int64(h.MaxBytes), cancel: cancel}
	all, chunkCtx := errgroup.WithContext(ctx)
	all.SetLimit(workers)
	for _, indexes := range chunks {
		all.Go(func() error {
			c := newChunk(queries, indexes, p, emit, memory)
			days, ctx := errgroup.WithContext(chunkCtx)
			days.SetLimit(max(1, workers/len(chunks)))
			for i, midnight := range midnights {
				days.Go(func() error {
					files, err := listings[i]()
					if err != nil {
						return err
					}
					return h.read(ctx, midnight, files, &c.want, h.Masked.leaveOut((&chunkDay{chunk: c}).add))
				})
			}
			err := days.Wait()
			if err == nil {
				c.finish()
			}
			return err
		})
	}
	if err := all.Wait(); !memory.exceeded.Load() {
		return err
	}
	return ErrTooLarge
}

// An allowance limits the memory that one request's sums and open files take, and cancels it when they exceed that. A complete sum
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

// A chunk is the sums of some queries. Several goroutines may add to it, each for a day of its own.
type chunk struct {
	queries []*view.Query
	indexes []int // into queries, in order of generation
	period  *Period
	want    selection
	emit    func(*Answer)
	memory  *allowance
	sums    []sum // by query and step
}

// A sum is the bins of one query in one step, added up.
type sum struct {
	sync.Mutex
	window          sketch.Window
	bins, imported  int // of those that are whole
	mayGrow         bool
	facts           observation.Facts
	standingUnknown bool
}

func newChunk(queries []*view.Query, indexes []int, p *Period, emit func(*Answer), memory *allowance) *chunk {
	c := &chunk{queries: queries, indexes: indexes, period: p, want: selection{from: p.from, to: p.to, memory: memory}, emit: emit, memory: memory, sums: make([]sum, len(indexes)*p.Steps())}
	for _, i := range indexes {
		c.want.generations = append(c.want.generations, queries[i].FirstKey())
	}
	return c
}

// A chunkDay adds one day's rows to a chunk. They come in order, so a bin's additions follow it.
type chunkDay struct {
	*chunk
	awaited key               // the addition that the last bin needs next
	facts   observation.Facts // of that bin
}

// add counts a row. A step is answered as soon as all its bins are whole, which frees its memory.
func (c *chunkDay) add(b *Bin) {
	if b.DueMS != 0 && b.key() != c.awaited {
		return
	}
	query, _ := slices.BinarySearch(c.want.generations, b.Generation)
	step, selected := c.period.StepOf(b.Start())
	if !selected || b.Query != c.queries[c.indexes[query]].ID || reading.Second(b.Seconds) != c.period.bin {
		return
	}
	s := &c.sums[query*c.period.Steps()+step]
	s.Lock()
	defer s.Unlock()
	if b.Weight > maxWeight-s.window.Totals().Weight || c.memory.exceeded.Load() {
		return
	}
	before := s.window.Size()
	standing, known := b.standing()
	s.standingUnknown = s.standingUnknown || !known
	s.window.AddEntries(b.Speeds, b.Weights, b.Slack, sketch.Totals{Count: b.Count, Standing: standing, Weight: b.Weight, Sum: b.Sum})
	c.memory.add(s.window.Size() - before)
	if b.DueMS == 0 {
		c.facts = b.facts()
	}
	if b.NextDueMS != 0 && b.NextDueMS < c.period.dueBefore(step).Millis() {
		c.awaited = key{b.Generation, b.StartMS, b.NextDueMS}
		return
	}
	s.mayGrow = s.mayGrow || b.NextDueMS != 0
	s.facts.Add(c.facts)
	if b.ImportedMS != 0 {
		s.imported++
	}
	if s.bins++; s.bins == c.period.selected[step] {
		c.answer(query, step, s)
	}
}

// finish answers the steps that lack bins, or that have none selected.
func (c *chunk) finish() {
	steps := c.period.Steps()
	for i := range c.sums {
		if s := &c.sums[i]; s.bins == 0 || s.bins < c.period.selected[i%steps] {
			c.answer(i/steps, i%steps, s)
		}
	}
}

func (c *chunk) answer(query, step int, s *sum) {
	a := &Answer{Query: c.indexes[query], Step: step}
	selected := c.period.selected[step]
	share := func(bins float64) float64 { return bins / float64(max(selected, 1)) }
	if s.bins < selected && (!c.period.partial || s.bins == 0) {
		a.Status, a.Covered = answer.Incomplete, share(float64(s.bins))
	} else {
		a.Imported, a.StandingUnknown = share(float64(s.imported)), s.standingUnknown
		s.window.Answer(&c.queries[a.Query].Spec, &a.Answer)
		a.CutoffMS = c.period.times.Cutoff(c.period.dueBefore(step), 0)
		a.MayGrow = s.mayGrow || s.bins < selected && len(c.period.times.Later()) > 0
		s.facts.Unobserved += float64(selected - s.bins)
		s.facts.Describe(&a.Answer, float64(selected), s.window.Totals().Count)
		a.Observed = answer.Observed(answer.Unobserved(a.Observed))
	}
	c.memory.add(-s.window.Size())
	s.window.Reset()
	c.emit(a)
}
