package audit

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// Truth is the readings of a run, as the senders recorded them. There were no others.
type Truth struct {
	First, End           int64           // Unix seconds: every reading is in [First, End)
	SouthWest, NorthEast client.Position // and in this box
	Rate                 int             // roughly how many there are in a second, to size an index

	// Second hands the readings of one second to take, in as many batches as it likes, each reading once.
	// Take does not keep the slice.
	// Second is called for several seconds at once, and only for those that some answer depends on.
	Second func(second int64, take func(batch []client.Reading, from CountedFrom))
}

// A Claim is an answer to be checked against the truth.
type Claim struct {
	Query  *Query
	Answer api.Answer
}

// Verify checks claims exactly, on all cores. Those that claim nothing about readings (incomplete
// answers and gaps) are skipped. It stops early, with a useless result, if ctx ends.
//
// It goes through the readings once. Each second is indexed, counted by speed for every query
// with a claim that includes it, and at once reduced to the few ranks that those claims depend on.
func Verify(ctx context.Context, claims []Claim, truth Truth) Result {
	var result Result
	for _, c := range countAll(ctx, claims, truth) {
		for i := range c.tallies {
			c.tallies[i].verify(c.query, &result)
		}
	}
	return result
}

// A Measurement is how far an answer is from the saved readings.
type Measurement struct {
	Claim
	Count     uint64  // the true one
	RankError float64 // the greatest among the answer's values
}

// BreaksBound reports whether a value is further from its quantile than the query allows, or is missing or made up.
func (m Measurement) BreaksBound() bool {
	return m.RankError > m.Query.Asked.Epsilon+roundOff || (m.Count == 0) != (len(m.Answer.Values) == 0)
}

// Measure counts as Verify does, but reports no violations. It is for the answers of other
// systems, which state no band and may miscount, and whose rank errors are wanted all the same.
func Measure(ctx context.Context, claims []Claim, truth Truth) []Measurement {
	var measurements []Measurement
	for _, c := range countAll(ctx, claims, truth) {
		for _, t := range c.tallies {
			m := Measurement{Claim: Claim{c.query, *t.answer}, Count: t.count}
			for i := 0; i < len(t.rankCounts) && t.weight > 0; i++ {
				m.RankError = max(m.RankError, t.rankError(i))
			}
			measurements = append(measurements, m)
		}
	}
	return measurements
}

// countAll tallies the readings for every claim.
func countAll(ctx context.Context, claims []Claim, truth Truth) []*queryCase {
	cases := casesOf(claims)
	grid := newBucketGrid(pointOf(truth.SouthWest), pointOf(truth.NorthEast), max(64, min(truth.Rate/4, 4<<20)))
	inParallel(ctx, int64(len(cases)), func() func(int64) {
		return func(i int64) { cases[i].footprint = grid.footprint(cases[i].query.Area) }
	})
	inParallel(ctx, truth.End-truth.First, func() func(int64) {
		c := &counter{index: index{bucketGrid: &grid}, classOf: map[CountedFrom]uint32{}}
		return func(i int64) { c.countSecond(cases, truth, truth.First+i) }
	})
	return cases
}

// inParallel does jobs 0 to n-1 with one worker for each core.
func inParallel(ctx context.Context, n int64, worker func() func(job int64)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			do := worker()
			for job := next.Add(1) - 1; job < n && ctx.Err() == nil; job = next.Add(1) - 1 {
				do(job)
			}
		})
	}
	workers.Wait()
}

// A queryCase is all the claims about one query.
type queryCase struct {
	query     *Query
	footprint footprint

	mu      sync.Mutex
	tallies []tally // in order of their windows
}

func casesOf(claims []Claim) []*queryCase {
	var cases []*queryCase
	byQuery := map[*Query]*queryCase{}
	for i := range claims {
		q := claims[i].Query
		a := &claims[i].Answer
		if a.Status == api.Incomplete || a.Status == api.Gap {
			continue
		}
		if byQuery[q] == nil {
			byQuery[q] = &queryCase{query: q}
			cases = append(cases, byQuery[q])
		}
		byQuery[q].tallies = append(byQuery[q].tallies, newTally(a))
	}
	for _, c := range cases {
		slices.SortFunc(c.tallies, func(a, b tally) int { return cmp.Compare(a.answer.EndMS, b.answer.EndMS) })
	}
	return cases
}

// including returns the tallies whose windows include a second.
func (c *queryCase) including(second int64) []tally {
	endingAfter := func(second int64) int {
		return sort.Search(len(c.tallies), func(i int) bool { return c.tallies[i].answer.EndMS > second*1000 })
	}
	return c.tallies[endingAfter(second):endingAfter(second+int64(c.query.Asked.WindowS))]
}

// A counter is one worker's memory.
type counter struct {
	index
	held        []client.Reading // that are not indexed yet
	heldClasses []uint32
	classOf     map[CountedFrom]uint32
	from        []CountedFrom // by class

	// For one query, the classes that none of its claims tells apart form a group. Each group has a row of counts.
	groups   []group
	offsets  []int // by class, of its group's row
	counts   []uint32
	unjudged [][unjudgedKinds]uint64
	upto     []uint64
}

type group struct {
	from             CountedFrom // that of any of its classes
	without, perhaps int         // how many claims cannot count it, and how many need not
}

// indexedAtOnce limits a counter's memory.
const indexedAtOnce = 1 << 21

func (c *counter) countSecond(cases []*queryCase, truth Truth, second int64) {
	cases = slices.DeleteFunc(slices.Clone(cases), func(qc *queryCase) bool { return len(qc.including(second)) == 0 })
	if len(cases) == 0 {
		return
	}
	truth.Second(second, func(batch []client.Reading, from CountedFrom) {
		class, known := c.classOf[from]
		if !known {
			class = uint32(len(c.from))
			c.classOf[from], c.from = class, append(c.from, from)
		}
		for _, r := range batch {
			c.held, c.heldClasses = append(c.held, r), append(c.heldClasses, class)
		}
		if len(c.held) >= indexedAtOnce {
			c.countHeld(cases, second)
		}
	})
	c.countHeld(cases, second)
}

func (c *counter) countHeld(cases []*queryCase, second int64) {
	c.fill(c.held, c.heldClasses)
	for _, qc := range cases {
		if c.mayHold(qc.query.Area) {
			c.countQuery(qc, qc.including(second))
		}
	}
	c.held, c.heldClasses, c.from = c.held[:0], c.heldClasses[:0], c.from[:0]
	clear(c.classOf)
}

func (c *counter) speedsInRow() int { return int(c.fastest) + 1 }

func (c *counter) groupClasses(tallies []tally) {
	c.groups, c.offsets = c.groups[:0], c.offsets[:0]
	for _, from := range c.from {
		g := group{from: from}
		for i := range tallies {
			if tallies[i].answer.CutoffMS < from.EarliestMS {
				g.without++
			}
			if tallies[i].answer.CutoffMS < from.LatestMS {
				g.perhaps++
			}
		}
		row := slices.IndexFunc(c.groups, func(other group) bool { return other.without == g.without && other.perhaps == g.perhaps })
		if row < 0 {
			row, c.groups = len(c.groups), append(c.groups, g)
		}
		c.offsets = append(c.offsets, row*c.speedsInRow())
	}
}

// countBySpeed counts, for each group, the readings of a query's area that pass a test and its least speed. The rows are valid until the next call.
func (c *counter) countBySpeed(qc *queryCase, test func(client.Position, Stated) bool) [][]uint32 {
	size := len(c.groups) * c.speedsInRow()
	c.counts = slices.Grow(c.counts[:0], size)[:size]
	clear(c.counts)
	c.count(qc.footprint, test, c.offsets, c.counts)
	rows := slices.Collect(slices.Chunk(c.counts, c.speedsInRow()))
	for _, row := range rows {
		clear(row[:min(len(row), nearestSpeed(qc.query.Asked.MinSpeedMPS))])
	}
	return rows
}

// countQuery adds the indexed readings to some of a query's tallies.
func (c *counter) countQuery(qc *queryCase, tallies []tally) {
	c.groupClasses(tallies)
	c.unjudged = append(c.unjudged[:0], make([][unjudgedKinds]uint64, len(c.groups))...)
	for kind, test := range qc.query.unjudged() {
		if test == nil {
			continue
		}
		for g, row := range c.countBySpeed(qc, test) {
			for _, n := range row {
				c.unjudged[g][kind] += uint64(n)
			}
		}
	}
	for g, row := range c.countBySpeed(qc, qc.query.Filter()) {
		s := c.sum(row, qc.query.Asked.Weight == api.ByDistance)
		s.unjudged = c.unjudged[g]
		qc.mu.Lock()
		for i := range tallies {
			tallies[i].add(&s, c.groups[g].from)
		}
		qc.mu.Unlock()
	}
}

// sum returns the sums of a row of counts. They are valid until the next call.
func (c *counter) sum(counts []uint32, byDistance bool) sums {
	c.upto = slices.Grow(c.upto[:0], len(counts))[:len(counts)]
	s, total := sums{upto: c.upto, standing: uint64(counts[0])}, uint64(0)
	for speed, n := range counts {
		weight := uint64(n)
		if byDistance {
			weight *= uint64(speed)
		}
		total += weight
		s.count += uint64(n)
		s.weighted += weight * uint64(speed)
		s.upto[speed] = total
	}
	return s
}
