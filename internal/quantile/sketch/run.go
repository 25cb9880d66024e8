package sketch

import (
	"math"
	"sort"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// A Run is readings in order of speed, prepared for many builders. The zero Run is empty.
// It takes half a cache line, because a merger looks at hundreds of thousands each second.
type Run struct {
	speeds, digest  *reading.Speed
	length, stopped uint32
	least, greatest reading.Speed
	root            float32 // of the length
}

// A run's digest is the middle one of every DigestStep speeds. A builder that takes long
// steps reads the digest in place of the speeds, and so far fewer cache lines.
const DigestStep = 5

// DigestLength is the length of the digest of n speeds.
func DigestLength(n int) int { return (n + DigestStep/2) / DigestStep }

// NewRun prepares some stopped readings, and others whose speeds are in ascending order. It writes
// the digest into room, which needs DigestLength places. Neither may change while the run is used.
func NewRun(stopped int, ascending, room []reading.Speed) Run {
	var r Run
	if len(ascending) > 0 {
		r = plainRun(ascending)
	}
	r.stopped = uint32(stopped)
	if digest := room[:DigestLength(len(ascending))]; len(digest) > 0 {
		for i := range digest {
			digest[i] = ascending[i*DigestStep+DigestStep/2]
		}
		r.digest = &digest[0]
	}
	return r
}

func plainRun(ascending []reading.Speed) Run {
	n := len(ascending)
	return Run{speeds: &ascending[0], length: uint32(n), least: ascending[0], greatest: ascending[n-1], root: float32(math.Sqrt(float64(float32(n))))}
}

// Moving returns the speeds that the run was made of.
func (r *Run) Moving() []reading.Speed { return unsafe.Slice(r.speeds, r.length) }

// summarize returns the exact summary of some runs' speeds, and the sum of their roots.
func summarize(runs []Run) (s summary, roots float32) {
	s.least = uint64(reading.MaxSpeed)
	for i := range runs {
		r := &runs[i]
		s.count, s.least, s.greatest = s.count+uint64(r.length), min(s.least, uint64(r.least)), max(s.greatest, uint64(r.greatest))
		roots += r.root
	}
	return s, roots
}

// steps are the readings to take of a run: every so many of a list, from its first.
type steps struct {
	list          []reading.Speed
	every, weight uint32
}

// sample counts the runs, and returns the slack that it spent of the budget.
//
// For a given total slack, the fewest steps are taken when each run's part is in proportion
// to the square root of its length. What one run cannot use of its part goes to the next.
func (b *Builder) sample(budget int, roots float32) (spent uint64) {
	perRoot, due, used := float64(budget)/float64(roots), 0.0, 0
	b.steps = b.steps[:0]
	for i := range b.runs {
		r := &b.runs[i]
		due += perRoot * float64(r.root)
		s, slack := r.steps(min(int(due), budget) - used)
		b.steps, used = append(b.steps, s), used+slack
	}
	const ahead = 3
	for i := range b.steps {
		prefetch.Start(b.steps[min(i+ahead, len(b.steps)-1)].list)
		b.steps[i].take(&b.counts)
	}
	return uint64(used)
}

// steps returns the longest steps that need no more than the slack allowed, and the slack that they need.
func (r *Run) steps(allowed int) (s steps, slack int) {
	slack = min(allowed, int(r.length))
	if r.digest == nil || slack < DigestStep/2 {
		return steps{r.Moving()[slack:], uint32(2*slack + 1), uint32(2*slack + 1)}, slack
	}
	digest := unsafe.Slice(r.digest, DigestLength(int(r.length)))
	skip := (slack - DigestStep/2) / DigestStep
	return steps{digest[skip:], uint32(2*skip + 1), uint32(2*skip+1) * DigestStep}, skip*DigestStep + DigestStep/2
}

// longRun is the length beyond which it is quicker to search a run for each speed's end than to read it all.
const longRun = 4 * speeds

func (s *steps) take(counts *[speeds]uint32) {
	list, every, weight := s.list, uint(s.every), s.weight
	if every == 1 && len(list) > longRun {
		countTies(counts, list, weight)
		return
	}
	_ = counts[0] // one check for nil, outside the loop
	for i := uint(0); i < uint(len(list)); i += every {
		counts[list[i]%speeds] += weight
	}
}

func countTies(counts *[speeds]uint32, run []reading.Speed, weight uint32) {
	for len(run) > 0 {
		reach := 1
		for reach < len(run) && run[reach] == run[0] {
			reach *= 2
		}
		ties := sort.Search(min(reach, len(run)), func(i int) bool { return run[i] > run[0] })
		counts[run[0]] += uint32(ties) * weight
		run = run[ties:]
	}
}
