package sketch

import (
	"math"
	"sync"
)

// roundedCounts is counts by speed whose running total is rounded to whole units. It lists only the speeds at which the
// rounded total rises: at speeds[i] it first reaches levels[i] units.
type roundedCounts[T counter] struct {
	speeds []uint32
	levels []T
}

func newRoundedCounts[T counter]() roundedCounts[T] {
	return roundedCounts[T]{make([]uint32, 0, speeds+lanes), make([]T, 0, speeds+lanes)}
}

// round sets r to the running total of counts, rounded to the nearest multiple of unit, which is odd. The total leaves out
// the slowest reading, which fill adds exactly. Only the counts of the speeds that s spans are read, and they are left zero.
func (r *roundedCounts[T]) round(counts *[speeds]T, s summary, unit uint64) {
	r.speeds, r.levels = r.speeds[:0], r.levels[:0]
	var level T
	over, step := int64(unit/2)-1, int64(unit)
	span := counts[s.least : s.greatest+1]
	for i, count := range span {
		over += int64(count)
		if over >= step {
			level += T(over / step)
			over %= step
			r.speeds = append(r.speeds, uint32(s.least)+uint32(i))
			r.levels = append(r.levels, level)
		}
	}
	clear(span)
}

// fill sets the entries of c, whose summary and unit are already set, from the rounded counts.
//
// The slowest and the fastest reading are entries of their own, and the rounded counts give the rest. Counts made from
// a sample may add up to more or less than the exact count. Cutting them off there, or making up the difference at the
// greatest speed, only moves the running total towards the true one.
func (r *roundedCounts[T]) fill(c *contents) {
	c.huge, c.heavy, c.light = c.huge[:0], c.heavy[:0], c.light[:0]
	c.packed.reset(c.summary, r.packingWidth(c.summary))
	c.addHeavy(uint(c.least), min(c.Weight, 1))
	if c.Weight <= 1 {
		return
	}
	between := c.Weight - 2
	var level, placed uint64
	for i, next := range r.levels {
		speed, units := uint(r.speeds[i]), uint64(next)-level
		level = uint64(next)
		weight := units * c.unit
		if weight > between-placed {
			c.addHeavy(speed, between-placed)
			placed = between
			break
		}
		placed += weight
		switch {
		case c.packed.width > 0 && units>>c.packed.width == 0:
			c.pack(speed, units)
		case units <= maxLight && c.packed.width == 0:
			c.light = append(c.light, light(speed)<<lightBits|light(units-1))
		default:
			c.addHeavy(speed, weight)
		}
	}
	c.addHeavy(uint(c.greatest), between-placed+1)
}

// spendRest uses up the rank error that epsilon still allows. It returns the largest unit to which counts can then be
// rounded, and adds the error of that rounding to the slack, which is the most by which any rank is wrong.
func (s *summary) spendRest(epsilon float64) (unit uint64) {
	budget := max(Budget(s.Weight, epsilon), s.slack)
	unit = 2*(budget-s.slack) + 1
	s.slack = budget
	return unit
}

// Merge returns one pane for the readings of all, rounded as coarsely as epsilon still allows.
func Merge(epsilon float64, panes ...Pane) Pane {
	b := builders.Get().(*Builder)
	defer builders.Put(b)
	return b.merge(epsilon, panes)
}

// mostNarrow is the most weight that a Builder can count.
const mostNarrow = math.MaxUint32 / 2

func (b *Builder) merge(epsilon float64, panes []Pane) Pane {
	for _, p := range panes {
		p.Prefetch()
	}
	for _, p := range panes {
		b.AddPane(p)
	}
	if b.sum.Weight <= mostNarrow {
		return b.Pane(epsilon).withPrefixesOf(panes)
	}
	clear(b.counts[:b.sum.greatest+1])
	b.sum.summary = summary{}
	return mergeWide(epsilon, panes).withPrefixesOf(panes)
}

var builders = sync.Pool{New: func() any { return NewBuilder() }}

// mergeWide is Merge for more weight than a Builder can count.
func mergeWide(epsilon float64, panes []Pane) Pane {
	m := merging.Get().(*mergeSpace)
	defer merging.Put(m)
	sum := &m.sum
	sum.summary = summary{}
	for _, p := range panes {
		c := p.decode()
		addEntries(&m.counts, &c)
		sum.include(c.summary)
	}
	return m.pane(epsilon)
}

// pane returns the pane of the counts and their summary, and leaves the counts zero.
func (m *mergeSpace) pane(epsilon float64) Pane {
	sum := &m.sum
	sum.unit = sum.spendRest(epsilon)
	m.rounded.round(&m.counts, sum.summary, sum.unit)
	m.rounded.fill(sum)
	return sum.encode()
}

type mergeSpace struct {
	counts  [speeds]uint64
	rounded roundedCounts[uint64]
	sum     contents
}

var merging = sync.Pool{New: func() any { return &mergeSpace{rounded: newRoundedCounts[uint64]()} }}
