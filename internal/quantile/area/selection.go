package area

import (
	"math/bits"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// A Selection puts lists of readings through their clips. The zero Selection is empty.
//
// It takes many lists at once because the time goes less into testing points than into waiting
// for memory, and so it can ask for the next list's columns while it tests this one's.
type Selection struct {
	jobs   []job
	points int
	room   []reading.Speed // for the speeds of the moving readings that are taken
	progress
}

type job struct {
	clip   Clip
	speeds []reading.Speed
	x, y   *uint16
	end    int // of its speeds in the room
}

type progress struct {
	job, point    int
	taken, moving int
}

// batch is the number of points that are tested together.
const batch = 32

// Add adds readings of a clip's cell, as three columns. They must not change until Select is called.
func (s *Selection) Add(c Clip, speeds []reading.Speed, x, y []uint16) {
	if n := len(speeds); n > 0 {
		_, _ = x[n-1], y[n-1]
		s.jobs = append(s.jobs, job{})
		j := &s.jobs[len(s.jobs)-1]
		j.clip, j.speeds, j.x, j.y = c, speeds, &x[0], &y[0]
		s.points += n
	}
}

// Select finds the readings that are in their clips, and empties the selection. It returns the number that
// are stopped, and gives take the others' speeds, list by list and in their order. Those are good until the next Select.
func (s *Selection) Select(take func([]reading.Speed)) (stopped int) {
	if len(s.jobs) == 0 {
		return 0
	}
	s.prepare()
	ways[len(ways)-1](s)
	start := 0
	for i := range s.jobs {
		take(s.room[start:s.jobs[i].end])
		start = s.jobs[i].end
	}
	s.jobs, s.points = s.jobs[:0], 0
	return s.taken - s.moving
}

func (s *Selection) prepare() {
	if need := s.points + batch; len(s.room) < need {
		s.room = make([]reading.Speed, need+need/4)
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
		s.settle(j.clip.test(j.batchAt(s.point)))
	}
}

func (j *job) batchAt(first int) (x, y []uint16) {
	n := len(j.speeds)
	end := min(first+batch, n)
	return unsafe.Slice(j.x, n)[first:end], unsafe.Slice(j.y, n)[first:end]
}

// test returns a bit for each point that is roughly inside, and one for each that is too near a line to tell.
func (c *Clip) test(xs, ys []uint16) (inside, doubtful uint32) {
	var odd uint32
	for _, t := range c.terms {
		flips, near := t.test(c.cover.stretch, xs, ys)
		odd, doubtful = odd^flips, doubtful|near
		switch t.closing {
		case endOfPart:
			inside, odd = inside|odd, 0
		case endOfInvertedPart:
			inside, odd = inside|^odd, 0
		}
	}
	return inside & uint32(1<<len(xs)-1), doubtful
}

// test works by sign bits, since a branch on where a point lies would often be mispredicted.
func (t term) test(by stretch, xs, ys []uint16) (flips, near uint32) {
	a, b, offset, foot, head := int32(t.a), int32(t.b), int32(t.offset), int32(t.foot), int32(t.head)
	timesX, timesY := uint16(1)<<by.x, uint16(1)<<by.y
	ys = ys[:len(xs)]
	for i := len(xs) - 1; i >= 0; i-- {
		x, y := xs[i], ys[i]
		d := a*(int32(x*timesX)-middle)>>16 + b*(int32(y*timesY)-middle)>>16 - offset
		flips = flips<<1 | uint32(^((d-doubtWidth)|(int32(y)-foot)|(head-int32(y))))>>31
		near = near<<1 | uint32(^d&(d-doubtWidth))>>31
	}
	return flips, near
}

// settle finishes the next batch, given the result of its rough test.
func (s *Selection) settle(inside, doubtful uint32) {
	j := &s.jobs[s.job]
	x, y := j.batchAt(s.point)
	for inside &^= doubtful; doubtful != 0; doubtful &= doubtful - 1 {
		if i := bits.TrailingZeros32(doubtful); j.clip.Contains(x[i], y[i]) {
			inside |= 1 << i
		}
	}
	s.taken += bits.OnesCount32(inside)
	speeds, room, moving := j.speeds[s.point:], s.room, s.moving
	for ; inside != 0; inside &= inside - 1 {
		speed := speeds[bits.TrailingZeros32(inside)]
		room[moving] = speed
		moving += int(-uint32(speed) >> 31)
	}
	s.moving, j.end = moving, moving
	if s.point += batch; s.point >= len(j.speeds) {
		s.job, s.point = s.job+1, 0
	}
}
