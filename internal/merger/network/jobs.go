package network

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A job takes about 10 ms of one core, so that a second which is being sealed soon has all the cores.
const (
	jobRowBytes   = 600 << 10 // of blocks that it matches
	jobPieceBytes = 1 << 20   // of sources that it sums
	bytesPerPiece = 4 << 10   // the fixed cost of a piece, in bytes of sources

	jobTime = 10 * time.Millisecond
	// Only the merger's own goroutine starts jobs. When other queries keep that busy, cores would stand idle between two jobs, so each
	// job is made longer by up to this factor.
	mostStretch = 20
)

// A task sums some sources, a few pieces in each job.
type task struct {
	series  *series
	sources []keyed.Source
	pieces  int
	work    func(summer *keyed.Summer, piece int) // in the background
	worked  func(now node.Now, piece int)         // may be nil
	done    func(now node.Now)

	backward       bool // it begins with the last piece
	next, finished int  // pieces
}

// piece returns the index of the piece that is worked on after the given number of others.
func (k *task) piece(after int) int {
	if k.backward {
		return k.pieces - 1 - after
	}
	return after
}

func (k *task) waits() bool { return k != nil && k.next < k.pieces }

// startJobs gives the free cores to the most pressing work.
func (t *Territory) startJobs(now node.Now) {
	most := (t.Workers + 1) / 2
	if slices.ContainsFunc(t.queries, func(q *query) bool { return q.answering != nil || q.awaited }) {
		most = max(most, t.Workers-1)
	}
	for started := true; started && t.jobs < most; {
		started = t.startTask(now, dueTask) ||
			t.startCount(now, liveLane, &t.jobs) ||
			t.startTask(now, func(_ *query, s *series) *task { return s.summing }) ||
			t.startTask(now, func(_ *query, s *series) *task { return s.rounding }) ||
			t.startTask(now, func(q *query, _ *series) *task { return q.binning }) ||
			t.startCount(now, pastLane, &t.jobs)
	}
	for started := true; started && t.costlyJobs < max(1, t.Workers/2); {
		started = t.startCount(now, costlyLane, &t.costlyJobs)
	}
}

// startJob runs some work, and notes how long its result then waits for the main loop. It is counted in jobs meanwhile.
func (t *Territory) startJob(began node.Now, jobs *int, work func(), then func(node.Now)) {
	var took time.Duration
	wall := t.Clocks.Wall
	*jobs++
	t.Env.Background(func() {
		before := wall.Now()
		work()
		took = wall.Now() - before
	}, func(now node.Now) {
		*jobs--
		t.stretch = min(max(int((now.Mono-began.Mono-took)/jobTime), 0), mostStretch)
		then(now)
	})
}

// dueTask returns the task that a query's due window waits for: its sum while its last readings are still being counted, and then its
// answer.
func dueTask(q *query, s *series) *task {
	if q.awaited {
		return s.summing
	}
	return q.answering
}

// startTask starts a job of the smallest task of a kind, so that a large query does not hold up the others.
func (t *Territory) startTask(now node.Now, of func(*query, *series) *task) bool {
	var k *task
	for _, q := range t.queries {
		for _, s := range q.series {
			if other := of(q, s); other.waits() && (k == nil || other.pieces-other.next < k.pieces-k.next) {
				k = other
			}
		}
	}
	if k == nil {
		return false
	}
	first := k.next
	share := (k.pieces + t.Workers - 1) / t.Workers
	for bytes := 0; k.next < k.pieces && (bytes < jobPieceBytes || bytes < jobPieceBytes*(1+t.stretch) && k.next < first+share); k.next++ {
		bytes += bytesPerPiece
		for i := range k.sources {
			bytes += k.sources[i].PieceSize(k.piece(k.next))
		}
	}
	end, clocks := k.next, t.Clocks
	var took time.Duration
	t.startJob(now, &t.jobs, func() {
		clock, summer := clocks.Stopwatch(), keyed.NewSummer()
		defer summer.Release()
		began := clock.Now()
		for i := first; i < end; i++ {
			k.work(summer, k.piece(i))
		}
		took = clock.Now() - began
	}, func(now node.Now) {
		if k.series.ended {
			return
		}
		k.series.query.charge(took)
		for i := first; i < end && k.worked != nil; i++ {
			k.worked(now, k.piece(i))
		}
		k.finished += end - first
		if k.finished == k.pieces {
			k.done(now)
		}
	})
	return true
}

// startCount starts a job that matches some blocks, once for all the series of a region.
func (t *Territory) startCount(now node.Now, lane int, jobs *int) bool {
	queue, n := &t.uncounted[lane], 0
	for bytes := 0; n < len(*queue) && bytes < jobRowBytes*(1+t.stretch); n++ {
		bytes += (*queue)[n].bytes + bytesPerPiece
	}
	if n == 0 {
		return false
	}
	arrivals := slices.Clone((*queue)[:n])
	*queue = slices.Delete(*queue, 0, n)
	var all []*series
	counters := map[*series]*tally.Counter{}
	for _, a := range arrivals {
		for _, s := range a.read.series {
			if counters[s] == nil && !s.ended {
				all, counters[s] = append(all, s), s.counter()
			}
		}
	}
	c, masks, clocks, costs := t.View.City, t.masks, t.Clocks, matchingCosts{}
	lacking, lots := make([][]*read, n), make([][]*tally.Lot, len(all))
	t.startJob(now, jobs, func() {
		clock := clocks.Stopwatch()
		for i, a := range arrivals {
			lacking[i] = a.count(c, masks, counters, func(region *tally.Region, count func() int) {
				began := clock.Now()
				readings := count()
				costs.add(a, region, clock.Now()-began, readings)
			})
		}
		for i, s := range all {
			lots[i] = counters[s].Lots()
		}
	}, func(now node.Now) {
		for i, a := range arrivals {
			t.counted(now, a, lacking[i])
		}
		for i, s := range all {
			s.add(lots[i])
		}
		costs.book(all)
	})
	return true
}

// count matches the block's readings to segments, gives them to the counters of its series, and returns new reads for what the block
// lacks. timed runs each region's part.
func (a *arrival) count(c *city.City, masks map[city.StationID]view.Masks, counters map[*series]*tally.Counter, timed func(*tally.Region, func() int)) []*read {
	if a.read.series[0].query.remake != nil {
		masks = nil
	}
	gaps := gapsOf(c, a.read, a.block, masks)
	byRegion := map[*tally.Region][]*tally.Counter{}
	for _, s := range a.read.series {
		if counters[s] != nil {
			byRegion[s.region] = append(byRegion[s.region], counters[s])
		}
	}
	for region, counters := range byRegion {
		timed(region, func() int { return region.Count(a.block, a.read.takes(gaps), counters) })
	}
	return a.read.again(c, a.block.Home, gaps, a.mayCome)
}
