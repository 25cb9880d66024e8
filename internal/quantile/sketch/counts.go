package sketch

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Counts are fewer than 2^32 readings, counted exactly and in any order. They add no slack, so a window may
// subtract readings in other portions than it has added them. The zero value is empty. It is large, so it should be reused.
type Counts struct {
	Unjudged reading.Unjudged

	few     []reading.Speed // all of them, until they are counted by speed
	stopped uint64
	blocks  int // of bySpeed that may be used; 0 while they are few
	limit   int // what blocks is then set to
	totals  Totals
	weight  reading.Weight
	sums    [speeds / blockSize]uint32 // of each block
	bySpeed [speeds]uint32
}

// fewCounts readings take as long to add to a window one by one as by speed.
const fewCounts = 1000

// A Tally is the exact number of readings at each speed, for up to MostTallied readings. Its length is a whole number of blocks.
// Adding one waits mostly for memory, so its counts have only 16 bits.
type Tally []uint16

// MostTallied is how many readings a tally can have.
const MostTallied = math.MaxUint16

// TallyLength returns the length of a tally of speeds up to fastest.
func TallyLength(fastest reading.Speed) int { return (int(fastest)/blockSize + 1) * blockSize }

// AddSpeeds counts speeds that are in any order.
func (t Tally) AddSpeeds(list []reading.Speed) {
	for ; len(list) >= 4; list = list[4:] {
		t[list[0]]++
		t[list[1]]++
		t[list[2]]++
		t[list[3]]++
	}
	for _, speed := range list {
		t[speed]++
	}
}

// Add counts the readings of another tally, which must not be longer than t.
func (t Tally) Add(other Tally) { addTallies(t[:len(other)], other) }

func addTallyPortable[T counter](to []T, from []uint16) {
	for i, n := range from {
		to[i] += T(n)
	}
}

// Reset empties the counts, for readings of up to some speed.
func (c *Counts) Reset(fastest reading.Speed) {
	clear(c.bySpeed[:c.blocks*blockSize])
	c.Unjudged, c.few, c.stopped, c.blocks, c.limit = reading.Unjudged{}, c.few[:0], 0, 0, TallyLength(fastest)/blockSize
}

// AddSpeeds counts speeds that are in any order.
func (c *Counts) AddSpeeds(list []reading.Speed) {
	if c.blocks == 0 && len(c.few)+len(list) <= fewCounts {
		c.few = append(c.few, list...)
		return
	}
	counts := c.BySpeed()
	for ; len(list) >= 4; list = list[4:] { // This takes half the time of a plain loop.
		counts[list[0]%speeds]++
		counts[list[1]%speeds]++
		counts[list[2]%speeds]++
		counts[list[3]%speeds]++
	}
	for _, speed := range list {
		counts[speed%speeds]++
	}
}

// AddStopped counts readings of speed 0.
func (c *Counts) AddStopped(n int) { c.stopped += uint64(n) }

// AddTally counts the readings of a tally.
func (c *Counts) AddTally(t Tally) {
	c.spill()
	addTally(c.bySpeed[:len(t)], t)
}

// BySpeed returns the counts, so that the caller can add to them.
func (c *Counts) BySpeed() *[speeds]uint32 {
	c.spill()
	return &c.bySpeed
}

// AllowUpTo makes room for readings that are faster than Reset was told.
func (c *Counts) AllowUpTo(fastest reading.Speed) {
	c.limit = max(c.limit, TallyLength(fastest)/blockSize)
	if c.blocks > 0 {
		c.blocks = c.limit
	}
}

// spill changes from the list of few readings to counts by speed, unless it has done so already.
func (c *Counts) spill() {
	if c.blocks == 0 {
		c.blocks = c.limit
		c.AddSpeeds(c.few)
	}
}

// Finish drops the readings below a speed, and returns the totals of the others. Nothing may be added after it.
func (c *Counts) Finish(least reading.Speed, weight reading.Weight) Totals {
	c.weight = weight
	if c.blocks == 0 {
		moving := 0
		for _, speed := range c.few {
			c.few[moving] = speed
			moving += int(uint32(int32(max(least, 1))-1-int32(speed)) >> 31)
		}
		c.stopped += uint64(len(c.few) - moving)
		c.few = c.few[:moving]
		if least > 0 {
			c.stopped = 0
		}
		l := c.listing()
		c.totals = l.totals()
		return c.totals
	}
	c.bySpeed[0] += uint32(c.stopped)
	clear(c.bySpeed[:least])
	t := Totals{Standing: uint64(c.bySpeed[0]), Sum: sumTally(c.sums[:c.blocks], c.bySpeed[:c.blocks*blockSize])}
	for _, sum := range c.sums[:c.blocks] {
		t.Count += uint64(sum)
	}
	t.Weight = t.Count
	if weight == reading.ByDistance {
		t.Weight, t.Sum = t.Sum, sumOfSquares(&c.bySpeed, 0, uint64(c.blocks*blockSize-1))
	}
	c.totals = t
	return t
}

// sumTallyPortable sets the sum of each block of counts, and returns the sum of the speeds.
func sumTallyPortable(sums, counts []uint32) (total uint64) {
	for block := range sums {
		var sum uint32
		for i, n := range counts[block*blockSize:][:blockSize] {
			sum += n
			total += uint64(block*blockSize+i) * uint64(n)
		}
		sums[block] = sum
	}
	return total
}

func (c *Counts) listing() listing {
	return listing{c.stopped + uint64(len(c.few)), c.few, c.weight == reading.ByDistance}
}

// used returns the counts by speed, up to the last block that has any.
func (c *Counts) used() []uint32 {
	blocks := c.blocks
	for blocks > 1 && c.sums[blocks-1] == 0 {
		blocks--
	}
	return c.bySpeed[:blocks*blockSize]
}

// Pane returns a pane made from the finished counts. The builder must be empty.
func (c *Counts) Pane(b *Builder, epsilon float64) Pane {
	switch {
	case c.totals.Count == 0:
	case c.blocks == 0:
		b.AddMoving(c.few)
		b.AddStopped(int(c.stopped))
	default:
		counts := c.used()
		s := summary{Totals: c.totals, least: uint64(slices.IndexFunc(counts, func(n uint32) bool { return n > 0 })), greatest: uint64(len(counts) - 1)}
		for counts[s.greatest] == 0 {
			s.greatest--
		}
		if c.weight == reading.ByDistance { // The builder weighs them itself.
			s.Weight, s.Sum = s.Count, c.totals.Weight
		}
		copy(b.counts[:], counts)
		b.sum.include(s)
	}
	return b.ListOrRound(epsilon, c.weight).With(c.Unjudged, nil)
}

// AddCounts counts the readings of finished counts.
func (w *Window) AddCounts(c *Counts) {
	if c.Unjudged != (reading.Unjudged{}) {
		w.ownPrefixes().Unjudged.Add(c.Unjudged)
	}
	if c.totals.Count == 0 {
		return
	}
	w.byDistance = c.weight == reading.ByDistance
	if c.blocks > 0 || w.isTable() || !w.list.takes(len(c.few)) {
		w.widen(c.totals.Weight)
	}
	w.totals.Add(c.totals)
	w.applyCounts(c, 1)
}

// SubtractCounts takes away readings that were all added as counts.
func (w *Window) SubtractCounts(c *Counts) {
	if c.Unjudged != (reading.Unjudged{}) {
		w.prefixes.Unjudged = w.prefixes.Unjudged.Less(c.Unjudged)
	}
	if c.totals.Count == 0 {
		return
	}
	if c.blocks > 0 {
		w.widen(0)
	}
	w.totals.subtract(c.totals)
	w.applyCounts(c, math.MaxUint64)
}

func (w *Window) applyCounts(c *Counts, sign uint64) {
	switch {
	case c.blocks == 0:
		l := c.listing()
		w.applyListed(&l, sign)
	case w.small != nil:
		w.small.applyCounts(c, sign)
	case w.medium != nil:
		w.medium.applyCounts(c, sign)
	default:
		w.large.applyCounts(c, sign)
	}
}

func (t *table[T]) applyCounts(c *Counts, sign uint64) {
	counts := c.used()
	t.grow(uint64(len(counts) - 1))
	sums, weights := t.split()
	if c.weight == reading.ByDistance {
		for speed, n := range counts {
			weight := T(sign * uint64(speed) * uint64(n))
			weights[speed] += weight
			sums[speed/blockSize] += weight
		}
		return
	}
	for block, sum := range c.sums[:len(counts)/blockSize] {
		sums[block] += T(sign) * T(sum)
	}
	applyTally(weights[:len(counts)], counts, T(sign))
}

func applyTallyPortable[T counter](weights []T, counts []uint32, sign T) {
	for i, n := range counts {
		weights[i] += sign * T(n)
	}
}
