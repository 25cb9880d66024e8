package area

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Selection tests lists of readings against their clips. The zero Selection is empty.
//
// It takes many lists at once because more time goes into waiting for memory than into testing points. It prefetches
// the next list's columns while it tests this one's.
type Selection struct {
	Box *timebox.Box // once it has expired, no more points are taken

	jobs   []job
	points int
	buffer []reading.Speed // for the speeds of the moving readings that are taken
	kept   []reading.Speed // for the speeds that indexes have selected already
	progress
}

// A job is one list of readings and its clip.
type job struct {
	clip   Clip
	speeds []reading.Speed
	x, y   *uint16
	end    int  // of its speeds in the buffer
	more   bool // its list goes on in the next job
}

// progress is the next point to test, how many points were inside so far, and how many of those have a speed above 0.
type progress struct {
	job, point    int
	taken, moving int
}

// batch is the number of points that are tested together.
const batch = 32

// Add adds readings of a clip's cell, as three columns. They must not change until Select is called.
func (s *Selection) Add(c Clip, speeds []reading.Speed, x, y []uint16) {
	if len(speeds) == 0 {
		return
	}
	_, _ = x[len(speeds)-1], y[len(speeds)-1]
	if len(c.terms) > maxPlainTerms {
		c, speeds = s.filter(c, speeds, x, y)
	}
	for s.points += len(speeds); len(speeds) > 0; {
		n := len(speeds)
		if n*len(c.terms) > timebox.Stride { // a job cannot be interrupted
			n = min(n, (timebox.Stride/len(c.terms)/batch+1)*batch)
		}
		s.jobs = append(s.jobs, job{})
		j := &s.jobs[len(s.jobs)-1]
		j.clip = c
		j.speeds = speeds[:n]
		j.x = &x[0]
		j.y = &y[0]
		j.more = n < len(speeds)
		speeds, x, y = speeds[n:], x[n:], y[n:]
	}
}

// Ordinals are 1, 2, 3 and so on. Given to a Selection in place of speeds, they tell which points it takes.
var Ordinals = func() (list [2048]reading.Speed) {
	for i := range list {
		list[i] = reading.Speed(i + 1)
	}
	return list
}()

// Clips that need no test.
var (
	everywhere = Clip{terms: []term{{offset: -uncertainWidth, top: math.MaxUint16, closing: endOfPart, edge: noEdge}}, cover: &Cover{}}
	nowhere    = Clip{terms: []term{{offset: -uncertainWidth, top: math.MaxUint16, closing: endOfInvertedPart, edge: noEdge}}, cover: &Cover{}}
)

// filter applies a clip's index, if it has one. It returns a clip and at least one speed, which select the same readings.
func (s *Selection) filter(c Clip, speeds []reading.Speed, x, y []uint16) (Clip, []reading.Speed) {
	in := c.indexFor(len(speeds), s.Box)
	if in == nil {
		return c, speeds
	}
	start := len(s.kept)
	s.kept = slices.Grow(s.kept, len(speeds))
	n := in.filter(s.kept[start:start+len(speeds)], speeds, x, y, s.Box)
	if n == 0 {
		return nowhere, speeds[:1]
	}
	s.kept = s.kept[:start+n]
	return everywhere, s.kept[start:]
}

// Select finds the readings that are in their clips, and empties the selection. It returns the number that
// are stopped, and gives take the others' speeds, list by list and in their order. Those are valid until the next Select.
func (s *Selection) Select(take func([]reading.Speed)) (stopped int) {
	if len(s.jobs) == 0 {
		return 0
	}
	s.prepare()
	s.run()
	start := 0
	for i := range s.jobs {
		if j := &s.jobs[i]; i >= s.job && !j.more {
			take(nil)
		} else if !j.more {
			take(s.buffer[start:j.end])
			start = j.end
		}
	}
	s.jobs = s.jobs[:0]
	s.kept = s.kept[:0]
	s.points = 0
	return s.taken - s.moving
}

// run runs the jobs, a few at a time, until they are done or the time is up.
func (s *Selection) run() {
	all := s.jobs
	for end := 0; end < len(all); {
		steps := 0
		for ; end < len(all) && steps < timebox.Stride; end++ {
			steps += (len(all[end].speeds) + batch) * len(all[end].clip.terms)
		}
		if !s.Box.Spend(steps) {
			break
		}
		s.jobs = all[:end]
		implementations[len(implementations)-1](s)
	}
	s.jobs = all
}

func (s *Selection) prepare() {
	if need := s.points + batch; len(s.buffer) < need {
		s.buffer = make([]reading.Speed, need+need/4)
	}
	s.progress = progress{}
}

func (s *Selection) runPortable() {
	for s.job < len(s.jobs) {
		j := &s.jobs[s.job]
		if s.point == 0 {
			next := &s.jobs[min(s.job+2, len(s.jobs)-1)]
			x, y := next.batchAt(0)
			prefetch.Start(x)
			prefetch.Start(y)
			prefetch.Start(next.speeds)
		}
		s.finishBatch(j.clip.test(j.batchAt(s.point)))
	}
}

func (j *job) batchAt(first int) (x, y []uint16) {
	n := len(j.speeds)
	end := min(first+batch, n)
	return unsafe.Slice(j.x, n)[first:end], unsafe.Slice(j.y, n)[first:end]
}

// test returns a bit for each point that is inside by the approximate test, and one for each that is too near a line to tell.
func (c *Clip) test(xs, ys []uint16) (inside, uncertain uint32) {
	var odd uint32
	for _, t := range c.terms {
		flips, near := t.test(c.cover.scaleBits, xs, ys)
		odd ^= flips
		uncertain |= near
		switch t.closing {
		case endOfPart:
			inside |= odd
			odd = 0
		case endOfInvertedPart:
			inside |= ^odd
			odd = 0
		}
	}
	return inside & uint32(1<<len(xs)-1), uncertain
}

// test works by sign bits, since a branch on where a point lies would often be mispredicted.
func (t term) test(by scaleBits, xs, ys []uint16) (flips, near uint32) {
	a, b, offset, bottom, top := int32(t.a), int32(t.b), int32(t.offset), int32(t.bottom), int32(t.top)
	timesX, timesY := uint16(1)<<by.x, uint16(1)<<by.y
	ys = ys[:len(xs)]
	for i := len(xs) - 1; i >= 0; i-- {
		x, y := xs[i], ys[i]
		d := a*(int32(x*timesX)-middle)>>16 + b*(int32(y*timesY)-middle)>>16 - offset
		flips = flips<<1 | uint32(^((d-uncertainWidth)|(int32(y)-bottom)|(top-int32(y))))>>31
		near = near<<1 | uint32(^d&(d-uncertainWidth))>>31
	}
	return flips, near
}

// finishBatch finishes the next batch, given the result of its approximate test. It tests the uncertain points exactly.
func (s *Selection) finishBatch(inside, uncertain uint32) {
	j := &s.jobs[s.job]
	x, y := j.batchAt(s.point)
	for inside &^= uncertain; uncertain != 0; uncertain &= uncertain - 1 {
		if i := bits.TrailingZeros32(uncertain); j.clip.Contains(x[i], y[i]) {
			inside |= 1 << i
		}
	}
	s.taken += bits.OnesCount32(inside)
	speeds, buffer, moving := j.speeds[s.point:], s.buffer, s.moving
	for ; inside != 0; inside &= inside - 1 {
		speed := speeds[bits.TrailingZeros32(inside)]
		buffer[moving] = speed
		moving += int(-uint32(speed) >> 31)
	}
	s.moving = moving
	j.end = moving
	if s.point += batch; s.point >= len(j.speeds) {
		s.job++
		s.point = 0
	}
}
