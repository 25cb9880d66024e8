package sketch

import "sync"

// A staircase is counts by speed, rounded: at speeds[i] the running total first reaches levels[i] units.
type staircase[T counter] struct {
	speeds []uint32
	levels []T
}

func newStaircase[T counter]() staircase[T] {
	return staircase[T]{make([]uint32, 0, speeds+lanes), make([]T, 0, speeds+lanes)}
}

// climb sets the staircase to the running total of counts, less one, rounded to the nearest
// multiple of unit, which is odd. It reads only the speeds that s spans, and leaves them zero.
func (stairs *staircase[T]) climb(counts *[speeds]T, s summary, unit uint64) {
	stairs.speeds, stairs.levels = stairs.speeds[:0], stairs.levels[:0]
	var level T
	over, step := int64(unit/2)-1, int64(unit)
	span := counts[s.least : s.greatest+1]
	for i, count := range span {
		if over += int64(count); over >= step {
			level += T(over / step)
			over %= step
			stairs.speeds = append(stairs.speeds, uint32(s.least)+uint32(i))
			stairs.levels = append(stairs.levels, level)
		}
	}
	clear(span)
}

// fill sets the entries of c, whose summary and unit are set, from a staircase.
//
// The slowest and the fastest reading are entries of their own, and the stairs share out
// the rest. Stairs made from a sample may end above or below the exact count. Cutting them
// off there, or making up the difference at the greatest speed, only moves F towards the truth.
func (stairs *staircase[T]) fill(c *contents) {
	c.heavy, c.light = c.heavy[:0], c.light[:0]
	c.addHeavy(uint(c.least), 1)
	if c.count == 1 {
		return
	}
	between := c.count - 2
	var level, placed uint64
	for i, next := range stairs.levels {
		speed, units := uint(stairs.speeds[i]), uint64(next)-level
		level = uint64(next)
		weight := units * c.unit
		if weight > between-placed {
			c.addHeavy(speed, between-placed)
			placed = between
			break
		}
		placed += weight
		if units-1 < maxLight {
			c.light = append(c.light, light(speed)<<lightBits|light(units-1))
		} else {
			c.addHeavy(speed, weight)
		}
	}
	c.addHeavy(uint(c.greatest), between-placed+1)
}

// spendRest returns the contents' unit: the largest whose rounding, which it adds to the slack, epsilon allows.
func (s *summary) spendRest(epsilon float64) (unit uint64) {
	budget := max(Budget(s.count, epsilon), s.slack)
	unit = 2*(budget-s.slack) + 1
	s.slack = budget
	return unit
}

// Merge returns one pane for the readings of all, thinned as far as epsilon still allows.
func Merge(epsilon float64, panes ...Pane) Pane {
	m := merging.Get().(*mergeSpace)
	defer merging.Put(m)
	sum := &m.sum
	sum.summary = summary{}
	for _, p := range panes {
		c := p.open()
		spread(&m.counts, &c)
		sum.include(c.summary)
	}
	if sum.count == 0 {
		return Pane{}
	}
	sum.unit = sum.spendRest(epsilon)
	m.stairs.climb(&m.counts, sum.summary, sum.unit)
	m.stairs.fill(sum)
	return sum.close()
}

type mergeSpace struct {
	counts [speeds]uint64
	stairs staircase[uint64]
	sum    contents
}

var merging = sync.Pool{New: func() any { return &mergeSpace{stairs: newStaircase[uint64]()} }}
