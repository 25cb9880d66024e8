package sketch

import (
	"math"
	"sort"

	"github.com/gridline/gridline/internal/prefetch"
	"github.com/gridline/gridline/internal/reading"
)

// A Builder gathers fewer than 2^32 readings and makes a pane of them. It is large, and meant to be used again.
//
// It need not look at every reading. Of a run that is in order of speed, every kth reading
// with weight k, starting in the middle of the first k, is a sketch with slack k/2.
type Builder struct {
	counts [speeds]uint32 // zero between panes
	sum    contents
	stairs staircase[uint32]

	stopped  uint64
	runs     [][]reading.Speed
	runTotal uint64
	runRoots float64 // the sum of the square roots of their lengths
}

const (
	// samplingShare is the part of the budget that is spent on skipping readings, which
	// saves time. What is left is spent on rounding the sum, which saves memory.
	samplingShare = 0.4

	// longRun is the number of steps beyond which it is quicker to search a run for each speed's end.
	longRun = 8 * speeds
)

// NewBuilder returns an empty builder.
func NewBuilder() *Builder { return &Builder{stairs: newStaircase[uint32]()} }

// AddStopped counts readings of speed 0. They are common, and cost nothing when they come this way.
func (b *Builder) AddStopped(n int) { b.stopped += uint64(n) }

// AddRun counts speeds that are in ascending order. They must not change until Pane is called.
func (b *Builder) AddRun(run []reading.Speed) {
	if len(run) > 0 {
		b.runs = append(b.runs, run)
		b.runTotal += uint64(len(run))
		b.runRoots += math.Sqrt(float64(len(run)))
	}
}

// AddPane counts the readings of a pane, and takes over its slack.
func (b *Builder) AddPane(p Pane) {
	c := p.open()
	spread(&b.counts, &c)
	b.sum.include(c.summary)
}

// Pane returns the pane of all that was added, and empties the builder. If the panes
// that were added are within epsilon, so is the result.
func (b *Builder) Pane(epsilon float64) Pane {
	sum := &b.sum
	sum.include(summary{count: b.stopped})
	b.counts[0] += uint32(b.stopped)
	if len(b.runs) > 0 {
		budget := max(Budget(sum.count+b.runTotal, epsilon), sum.slack) - sum.slack
		sum.include(b.sample(uint64(float64(budget) * samplingShare)))
	}
	if sum.count == 0 {
		return Pane{}
	}
	sum.unit = sum.spendRest(epsilon)
	b.climb()
	b.stairs.fill(sum)
	p := sum.close()

	clear(b.runs)
	sum.summary, b.stopped, b.runs, b.runTotal, b.runRoots = summary{}, 0, b.runs[:0], 0, 0
	return p
}

// sample counts the runs, with at most the given slack. For a given total slack, the fewest
// steps are taken when each run's part is in proportion to the square root of its length.
func (b *Builder) sample(budget uint64) summary {
	counts := &b.counts
	least, greatest := reading.MaxSpeed, reading.Speed(0)
	perRoot := float64(budget) / b.runRoots
	left := int(budget)
	for i, run := range b.runs {
		if i+2 < len(b.runs) {
			prefetch.Start(b.runs[i+2])
		}
		least, greatest = min(least, run[0]), max(greatest, run[len(run)-1])
		slack := min(int(perRoot*math.Sqrt(float64(len(run)))), len(run), left)
		stride := 2*slack + 1
		if len(run) > longRun*stride {
			countTies(counts, run)
			continue
		}
		left -= slack
		for i := uint(slack); i < uint(len(run)); i += uint(stride) {
			counts[run[i]%speeds] += uint32(stride)
		}
	}
	return summary{b.runTotal, budget - uint64(left), uint64(least), uint64(greatest)}
}

// countTies counts a run exactly, in time that follows its distinct speeds.
func countTies(counts *[speeds]uint32, run []reading.Speed) {
	for len(run) > 0 {
		reach := 1
		for reach < len(run) && run[reach] == run[0] {
			reach *= 2
		}
		ties := sort.Search(min(reach, len(run)), func(i int) bool { return run[i] > run[0] })
		counts[run[0]] += uint32(ties)
		run = run[ties:]
	}
}
