package sketch

import "github.com/gridline/gridline/internal/model/reading"

// A Builder collects fewer than 2^32 readings and makes a pane of them. It is large, so it should be reused.
//
// It need not look at every reading. Take every kth reading of a sorted run, starting in the middle of the first k, and
// give it weight k. That is a sketch of the run whose slack, or greatest error in rank, is k/2.
type Builder struct {
	counts  [speeds]uint32 // zero between panes
	sum     contents
	rounded roundedCounts[uint32]

	squared, squares uint64 // how many readings have come unsorted, and the sum of the squares of their speeds

	stopped  uint64
	unsummed []reading.Speed // the last speeds that were added, which are not in speedSum yet
	speedSum uint64          // of the speeds that were added without a sum of their own
	runs     []Run
	strides  []stride
	unsorted []reading.Speed  // from AddMoving, and not in counts yet
	listed   []reading.Speed  // a buffer
	prefix   [mostPrefix]byte // another buffer
}

// samplingShare is the part of the allowed rank error that is spent on skipping readings, which
// saves time. What is left is spent on rounding the sum, which saves memory.
const samplingShare = 0.5

// NewBuilder returns an empty builder.
func NewBuilder() *Builder { return &Builder{rounded: newRoundedCounts[uint32]()} }

// AddStopped counts readings of speed 0. They are common, and cost nothing when they come this way.
func (b *Builder) AddStopped(n int) { b.stopped += uint64(n) }

// AddSpeeds counts speeds that are in ascending order. They must not change until Pane is called.
func (b *Builder) AddSpeeds(ascending []reading.Speed) {
	for ; len(ascending) > 0 && ascending[0] == 0; ascending = ascending[1:] {
		b.stopped++
	}
	if len(ascending) == 0 {
		return
	}
	b.runs = append(b.runs, Run{})
	b.runs[len(b.runs)-1].set(ascending)
	// Short lists often lie end to end, and are summed much faster as one.
	if n := len(b.unsummed); n+len(ascending) <= cap(b.unsummed) && &b.unsummed[:n+1][n] == &ascending[0] {
		b.unsummed = b.unsummed[:n+len(ascending)]
	} else {
		b.speedSum += SumOf(b.unsummed)
		b.unsummed = ascending
	}
}

// AddUnsorted counts speeds that are in any order. None of them can be skipped.
func (b *Builder) AddUnsorted(list []reading.Speed) {
	least, greatest, stoppedBefore := reading.MaxSpeed, reading.Speed(0), b.counts[0]
	var squares uint64
	for _, speed := range list {
		b.counts[speed%speeds]++
		squares += uint64(speed) * uint64(speed)
		least, greatest = min(least, speed), max(greatest, speed)
	}
	if n := uint64(len(list)); n > 0 {
		b.squared, b.squares = b.squared+n, b.squares+squares
		totals := Totals{Count: n, Standing: uint64(b.counts[0] - stoppedBefore), Weight: n, Sum: SumOf(list)}
		b.sum.include(summary{Totals: totals, least: uint64(least), greatest: uint64(greatest)})
	}
}

// AddMoving is AddUnsorted for speeds above 0. They must not change until Pane is called.
func (b *Builder) AddMoving(list []reading.Speed) {
	if len(b.unsorted) > 0 {
		b.AddUnsorted(b.unsorted)
	}
	b.unsorted = list
}

// AddRun counts the readings of a run.
func (b *Builder) AddRun(r *Run) {
	b.stopped += uint64(r.stopped)
	if r.length > 0 {
		b.runs = append(b.runs, *r)
	}
}

// AddPane counts the readings of a pane, and adds its slack to the builder's.
func (b *Builder) AddPane(p Pane) {
	c := p.decode()
	addEntries(&b.counts, &c)
	b.sum.include(c.summary)
}

// Pane returns the pane of all that was added, and empties the builder. If the panes
// that were added are within epsilon, so is the result.
func (b *Builder) Pane(epsilon float64) Pane {
	b.count(epsilon)
	if b.sum.Count == 0 {
		return Pane{}
	}
	return b.finish(epsilon, false)
}

// finish rounds the counts, which it may first multiply by their speeds, and makes a pane of them.
func (b *Builder) finish(epsilon float64, timesSpeed bool) Pane {
	sum := &b.sum
	sum.unit = sum.spendRest(epsilon)
	b.round(timesSpeed)
	b.rounded.fill(sum)
	p := sum.encode()
	sum.summary, b.squared, b.squares = summary{}, 0, 0
	return p
}

// PaneByDistance is Pane with each reading weighing its speed. No pane may have been added.
//
// A bound on ranks by count says nothing of ranks by weight, so it skips no reading, and spends all of the allowed error on rounding.
func (b *Builder) PaneByDistance(epsilon float64) Pane {
	stopped := b.stopped // left out, so that the least speed is usually that of a moving reading
	b.stopped = 0
	b.count(0)
	if b.sum.Count+stopped == 0 {
		return Pane{}
	}
	first, last := b.sum.least, b.sum.greatest
	for b.counts[0] = 0; first < last && b.counts[first] == 0; {
		first++
	}
	totals := Totals{Count: b.sum.Count + stopped, Standing: b.sum.Standing + stopped, Weight: b.sum.Sum, Sum: b.squares}
	if b.squared < b.sum.Count {
		totals.Sum = sumOfSquares(&b.counts, first, last)
	}
	b.squared, b.squares = 0, 0
	b.sum.summary = (summary{Totals: totals, least: first, greatest: last})
	if totals.Weight <= mostNarrow {
		return b.finish(epsilon, true)
	}
	m := merging.Get().(*mergeSpace)
	defer merging.Put(m)
	for speed := first; speed <= last; speed++ {
		m.counts[speed], b.counts[speed] = speed*uint64(b.counts[speed]), 0
	}
	m.sum.summary, b.sum.summary = b.sum.summary, summary{}
	return m.pane(epsilon)
}

func sumOfSquares(counts *[speeds]uint32, first, last uint64) (sum uint64) {
	for speed := first; speed <= last; speed++ {
		sum += speed * speed * uint64(counts[speed])
	}
	return sum
}

func (b *Builder) roundPortable(timesSpeed bool) {
	for speed := b.sum.least; timesSpeed && speed <= b.sum.greatest; speed++ {
		b.counts[speed] *= uint32(speed)
	}
	b.rounded.round(&b.counts, b.sum.summary, b.sum.unit)
}

// count moves the readings that were added into counts and sum. It skips as many as samplingShare allows.
func (b *Builder) count(epsilon float64) {
	sum := &b.sum
	b.AddUnsorted(b.unsorted)
	sum.include(stoppedSummary(b.stopped))
	b.counts[0] += uint32(b.stopped)
	if len(b.runs) > 0 {
		sampled, roots := summarize(b.runs)
		sampled.Sum += b.speedSum + SumOf(b.unsummed)
		budget := max(Budget(sum.Weight+sampled.Weight, epsilon), sum.slack) - sum.slack
		sampled.slack = b.sample(int(float64(budget)*samplingShare), roots)
		sum.include(sampled)
	}
	b.forgetLists()
}

func (b *Builder) forgetLists() {
	b.stopped, b.speedSum, b.unsummed, b.unsorted, b.runs = 0, 0, nil, nil, b.runs[:0]
}

func stoppedSummary(n uint64) summary {
	return summary{Totals: Totals{Count: n, Standing: n, Weight: n}}
}
