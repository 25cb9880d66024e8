package build

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Binner adds the delayed readings of open queries to their bins. It runs one job at a time, in the background.
type Binner struct {
	Config
	Env       node.Env
	Store     *arrivals.Store
	BinLength reading.Second

	running bool
	pile    pane.Pile
}

// A binJob is some seconds of arrival, within one bin, for the queries that need them next. It touches only immutable values.
type binJob struct {
	query.ToBin
	queries []*query.State
	panes   []sketch.Aged // for each query
	givenUp []bool

	patches []pane.Patch
	young   []youngOfBin
	old     func() []pane.Delayed
}

// youngOfBin is the young readings of one bin.
type youngOfBin struct {
	start  reading.Second
	slices [][]pane.Slice // by patch
}

// mostCohorted is the most readings that a job may add to one bin of a query, and still find their cohorts. It is a little more than a
// vehicle that reports 100 times a second sends in five minutes.
const mostCohorted = 60 * pane.MostCohortedPerSecond

// mostFiledOld is the number of old readings up to which it is quicker to file them for each query than to count one pile for each of
// their bins.
const mostFiledOld = 200_000

// Start starts a job for the oldest seconds that any of some open queries can add, unless one is running. It calls done when that has ended.
func (b *Binner) Start(queries []*query.State, done func()) {
	if b.running {
		return
	}
	j := &binJob{ToBin: query.ToBin{From: query.LastSecond}}
	for _, q := range queries {
		switch next, ok := q.NextToBin(); {
		case !ok:
		case next == j.ToBin:
			j.queries = append(j.queries, q)
		case next.From < j.From:
			j.ToBin, j.queries = next, append(j.queries[:0], q)
		}
	}
	if len(j.queries) == 0 {
		return
	}
	b.prepare(j)
	b.running = true
	b.Env.Background(func() { b.run(j) }, func(node.Now) {
		for i, q := range j.queries {
			if j.givenUp[i] {
				q.GiveUpBinning(j.To - 1)
			} else {
				q.AddToBins(j.ToBin, j.panes[i])
			}
		}
		b.running = false
		done()
	})
}

func (b *Binner) prepare(j *binJob) {
	j.panes, j.givenUp = make([]sketch.Aged, len(j.queries)), make([]bool, len(j.queries))
	j.patches, _ = PatchesOf(b.Tiling, j.queries)
	j.old = b.Store.Old(j.OldFrom, j.OldTo, j.patches)
	for start := (j.From - pane.SettleAge) / b.BinLength * b.BinLength; start < j.To; start += b.BinLength {
		bin, some := youngOfBin{start, make([][]pane.Slice, b.Tiling.Patches())}, false
		region := arrivals.Region{From: start, To: start + b.BinLength, ArrivedFrom: j.From, ArrivedTo: j.To}.Clipped()
		for _, p := range j.patches {
			bin.slices[p] = b.Store.AppendSlices(nil, region, p)
			some = some || len(bin.slices[p]) > 0
		}
		if some {
			j.young = append(j.young, bin)
		}
	}
}

func (b *Binner) run(j *binJob) {
	workers, last := (b.Workers+3)/4, j.To-1
	countPile := func(start reading.Second) {
		if len(j.queries) >= sharedClass {
			b.pile.Tally(workers)
		}
		b.each(j, workers, func(q *query.State, c *pane.Counter, box *timebox.Box, panes sketch.Aged) sketch.Aged {
			var cohorts *reading.Cohorts
			if n := c.Count(&b.pile, q.Compiled, box).Count; n > 0 && n <= mostCohorted {
				cohorts = new(c.Cohorts(&b.pile, q.Compiled, box))
			}
			return panes.Append(last-start, c.Pane(c.Builder, q.PaneEpsilon).WithCohorts(cohorts))
		})
	}
	for _, bin := range j.young {
		b.pile.Load(b.Tiling, j.patches, func(list []pane.Slice, p pane.Patch) []pane.Slice { return append(list, bin.slices[p]...) }, true, workers)
		countPile(bin.start)
	}
	old := j.old()
	starts, readings := j.binsOfOld(old, b.BinLength)
	switch {
	case readings > mostFiledOld:
		for _, start := range starts {
			b.pile.LoadShares(b.Tiling, old, start, start+b.BinLength)
			countPile(start)
		}
	case readings > 0:
		b.pile.LoadShares(b.Tiling, old, 0, j.To)
		b.each(j, workers, func(q *query.State, _ *pane.Counter, box *timebox.Box, panes sketch.Aged) sketch.Aged {
			return append(panes, b.pile.File(q.Compiled, pane.ByBin(last, b.BinLength), box)...)
		})
	}
}

// binsOfOld returns the starts of the bins to which the old readings belong, and the number of old readings.
func (j *binJob) binsOfOld(old []pane.Delayed, length reading.Second) (starts []reading.Second, readings int) {
	var seen [math.MaxUint16 + 1]bool // by age at the job's end
	for _, d := range old {
		for i := range d.Shares {
			readings += len(d.Shares[i].Ages)
			for _, age := range d.Shares[i].Ages {
				seen[age+uint16(j.To-d.Arrival)] = true
			}
		}
	}
	for age := range seen {
		if seen[age] {
			starts = append(starts, (j.To-reading.Second(age))/length*length)
		}
	}
	return slices.Compact(starts), readings
}

// each lets a function add to each query's panes, within a time limit.
func (b *Binner) each(j *binJob, workers int, add func(*query.State, *pane.Counter, *timebox.Box, sketch.Aged) sketch.Aged) {
	parallel.ForChunked(workers, len(j.queries), func(_, i int) {
		if j.givenUp[i] {
			return
		}
		c := pane.GetCounter()
		defer c.Release()
		box := timebox.New(b.Clocks.Wall, b.Clocks.Wall.Now(), limits.MaxWork, false)
		j.panes[i] = add(j.queries[i], c, &box, j.panes[i])
		j.givenUp[i] = box.Expired()
	})
}
