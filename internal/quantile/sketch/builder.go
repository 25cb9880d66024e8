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

	stopped uint64
	runs    []Run
	strides []stride
}

// samplingShare is the part of the error budget that is spent on skipping readings, which
// saves time. What is left is spent on rounding the sum, which saves memory.
const samplingShare = 0.5

// NewBuilder returns an empty builder.
func NewBuilder() *Builder { return &Builder{rounded: newRoundedCounts[uint32]()} }

// AddStopped counts readings of speed 0. They are common, and cost nothing when they come this way.
func (b *Builder) AddStopped(n int) { b.stopped += uint64(n) }

// AddSpeeds counts speeds that are in ascending order. They must not change until Pane is called.
func (b *Builder) AddSpeeds(ascending []reading.Speed) {
	if len(ascending) > 0 {
		b.runs = append(b.runs, plainRun(ascending))
	}
}

// AddRun counts the readings of a run.
func (b *Builder) AddRun(r *Run) {
	if b.stopped += uint64(r.stopped); r.length > 0 {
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
	sum := &b.sum
	sum.include(summary{count: b.stopped})
	b.counts[0] += uint32(b.stopped)
	if len(b.runs) > 0 {
		sampled, roots := summarize(b.runs)
		budget := max(Budget(sum.count+sampled.count, epsilon), sum.slack) - sum.slack
		sampled.slack = b.sample(int(float64(budget)*samplingShare), roots)
		sum.include(sampled)
	}
	if sum.count == 0 {
		return Pane{}
	}
	sum.unit = sum.spendRest(epsilon)
	b.round()
	b.rounded.fill(sum)
	p := sum.encode()

	sum.summary = summary{}
	b.stopped = 0
	b.runs = b.runs[:0]
	return p
}
