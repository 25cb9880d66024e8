package sketch

import (
	"math"
	"sort"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// A Run is readings in order of speed, prepared once so that the Builders of many queries can count them.
// The zero Run is empty.
// It is kept small, because a merger looks at hundreds of thousands each second.
type Run struct {
	speeds, subsample *reading.Speed
	sum               uint64 // of the speeds
	length, stopped   uint32
	least, greatest   reading.Speed
	root              float32 // the square root of the length
}

// SubsampleStep is the step of a run's subsample, which holds the middle one of every five speeds. A builder that
// skips many readings reads the subsample in place of the speeds, and so touches far fewer cache lines.
const SubsampleStep = 5

// SubsampleLength is the length of the subsample of n speeds.
func SubsampleLength(n int) int { return (n + SubsampleStep/2) / SubsampleStep }

// NewRun makes a run from the number of readings with speed 0, and the ascending speeds of the others with their sum.
// It writes the subsample into buffer, which needs SubsampleLength elements. Neither may change while the run is used.
func NewRun(stopped int, ascending []reading.Speed, sum uint64, buffer []reading.Speed) Run {
	var r Run
	if len(ascending) > 0 {
		r.set(ascending)
	}
	r.stopped, r.sum = uint32(stopped), sum
	if subsample := buffer[:SubsampleLength(len(ascending))]; len(subsample) > 0 {
		for i := range subsample {
			subsample[i] = ascending[i*SubsampleStep+SubsampleStep/2]
		}
		r.subsample = &subsample[0]
	}
	return r
}

// set gives an empty run some speeds. It works in place, since copying a run that was just written stalls the processor.
func (r *Run) set(ascending []reading.Speed) {
	n := len(ascending)
	r.speeds, r.length, r.least, r.greatest = &ascending[0], uint32(n), ascending[0], ascending[n-1]
	r.root = float32(math.Sqrt(float64(float32(n))))
}

// Moving returns the run's speeds, without the stopped readings that NewRun was given only as a count.
func (r *Run) Moving() []reading.Speed { return unsafe.Slice(r.speeds, r.length) }

// From returns the run without its stopped readings and the first n of the others.
func (r *Run) From(n int) (rest Run) {
	if all := r.Moving(); n < len(all) {
		rest.set(all[n:])
		rest.sum = r.sum - SumOf(all[:n])
	}
	return rest
}

// summarize returns the summary of some runs' speeds, and the sum of the square roots of their lengths.
func summarize(runs []Run) (s summary, roots float32) {
	s.least = uint64(reading.MaxSpeed)
	for i := range runs {
		r := &runs[i]
		s.Count += uint64(r.length)
		s.Sum += r.sum
		s.least = min(s.least, uint64(r.least))
		s.greatest = max(s.greatest, uint64(r.greatest))
		roots += r.root
	}
	s.Weight = s.Count
	return s, roots
}

// A stride says which readings of a run to count: list[0], list[every], list[2*every] and so on, each standing for weight readings.
type stride struct {
	list          []reading.Speed
	every, weight uint32
}

// sample counts a sample of each run. It returns the slack, or error in rank, that this adds, which is at most budget.
//
// For a given total slack, the fewest readings are read when the slack is divided among the runs in proportion to the
// square roots of their lengths, whose sum is roots. Slack that one run cannot use goes to the next.
func (b *Builder) sample(budget int, roots float32) (spent uint64) {
	perRoot, due, used := float64(budget)/float64(roots), 0.0, 0
	b.strides = b.strides[:0]
	for i := range b.runs {
		r := &b.runs[i]
		due += perRoot * float64(r.root)
		s, slack := r.stride(min(int(due), budget) - used)
		b.strides = append(b.strides, s)
		used += slack
	}
	const ahead = 3
	for i := range b.strides {
		prefetch.Start(b.strides[min(i+ahead, len(b.strides)-1)].list)
		b.strides[i].take(&b.counts)
	}
	return uint64(used)
}

// stride returns the longest stride that adds no more than the slack allowed, and the slack that it adds.
func (r *Run) stride(allowed int) (s stride, slack int) {
	slack = min(allowed, int(r.length))
	if r.subsample == nil || slack < SubsampleStep/2 {
		return stride{r.Moving()[slack:], uint32(2*slack + 1), uint32(2*slack + 1)}, slack
	}
	subsample := unsafe.Slice(r.subsample, SubsampleLength(int(r.length)))
	skip := (slack - SubsampleStep/2) / SubsampleStep
	return stride{subsample[skip:], uint32(2*skip + 1), uint32(2*skip+1) * SubsampleStep}, skip*SubsampleStep + SubsampleStep/2
}

const (
	// tiedRun is the length beyond which a run usually has the same speed several times in a row.
	tiedRun = 1024
	// manyTies is the mean number of equal speeds beyond which it is quicker to search for each speed's end than to read them all.
	manyTies = 64
)

func (s *stride) take(counts *[speeds]uint32) {
	list, every, weight := s.list, uint(s.every), s.weight
	_ = counts[0] // one check for nil, outside the loop
	if every == 1 && len(list) > tiedRun {
		if len(list) > manyTies*(1+int(list[len(list)-1]-list[0])) {
			countTies(counts, list, weight)
			return
		}
		list = countQuarters(counts, list, weight)
	}
	for i := uint(0); i < uint(len(list)); i += every {
		counts[list[i]%speeds] += weight
	}
}

// countQuarters counts four parts of a run side by side, so that one addition need not wait for the one before it to
// the same count. It returns the few speeds that are left over.
func countQuarters(counts *[speeds]uint32, run []reading.Speed, weight uint32) []reading.Speed {
	n := len(run) / 4
	a, b, c, d := run[:n], run[n:][:n], run[2*n:][:n], run[3*n:][:n]
	for i := range a {
		counts[a[i]%speeds] += weight
		counts[b[i]%speeds] += weight
		counts[c[i]%speeds] += weight
		counts[d[i]%speeds] += weight
	}
	return run[4*n:]
}

// countTies counts a sorted run with long stretches of equal speeds. It finds the end of each stretch by an exponential search.
func countTies(counts *[speeds]uint32, run []reading.Speed, weight uint32) {
	for len(run) > 0 {
		limit := 1
		for limit < len(run) && run[limit] == run[0] {
			limit *= 2
		}
		ties := sort.Search(min(limit, len(run)), func(i int) bool { return run[i] > run[0] })
		counts[run[0]] += uint32(ties) * weight
		run = run[ties:]
	}
}
