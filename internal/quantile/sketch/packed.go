package sketch

import (
	"iter"
	"math/bits"
)

// packed is a weight in units for every speed that a pane spans, each in the same few bits. It begins at the block of
// the least speed. A weight that does not fit is 0 here, and is a heavy entry.
type packed struct {
	width uint // bits for each speed: 1, 2, 4, 8 or 16; 0 if the pane has no packed counts
	words []uint64
}

const (
	maxWidth = 16
	// Reading packed counts takes time for every speed, and reading entries only for those that occur.
	// So a pane is packed only if at least one speed in this many occurs.
	sparsest = 8
)

func (s summary) firstBlock() uint { return uint(s.least / blockSize) }
func (s summary) blocks() int      { return int(s.greatest/blockSize-s.least/blockSize) + 1 }

func packedWords(s summary, width uint) int { return s.blocks() * blockSize * int(width) / 64 }

// packingWidth returns the width that makes the smallest pane of the rounded counts, or 0 if that is one of entries.
func (r *roundedCounts[T]) packingWidth(s summary) (best uint) {
	if len(r.levels)*sparsest < s.blocks()*blockSize {
		return 0
	}
	// A sample of the weights is enough to choose by.
	step := 1 + len(r.levels)/256
	var ofLength [65]int
	least := 0
	for i := 1; i < len(r.levels); i += step {
		units := uint64(r.levels[i] - r.levels[i-1])
		ofLength[bits.Len64(units)] += step
		least += 2 * step
		if units > maxLight {
			least += 2 * step
		}
	}
	for width := uint(1); width <= maxWidth; width *= 2 {
		size := 8 * packedWords(s, width)
		for _, n := range ofLength[width+1:] {
			size += 4 * n
		}
		if size < least {
			best = width
			least = size
		}
	}
	return best
}

// reset makes all the counts 0.
func (p *packed) reset(s summary, width uint) {
	p.width = width
	p.words = append(p.words[:0], make([]uint64, packedWords(s, width))...)
}

// pack sets a speed's count, which must fit.
func (c *contents) pack(speed uint, units uint64) {
	bit := (speed - c.firstBlock()*blockSize) * c.packed.width
	c.packed.words[bit/64] |= units << (bit % 64)
}

func (c *contents) packedBlocks() int {
	if c.packed.width == 0 {
		return 0
	}
	return c.blocks()
}

// packedCounts yields the speeds whose packed count is not 0, and those counts.
func (c *contents) packedCounts() iter.Seq2[uint, uint64] {
	return func(yield func(uint, uint64) bool) {
		width := c.packed.width
		for i := range uint(c.packedBlocks() * blockSize) {
			units := c.packed.words[i*width/64] >> (i * width % 64) & (1<<width - 1)
			if units > 0 && !yield(c.firstBlock()*blockSize+i, units) {
				return
			}
		}
	}
}

// addBlock adds the ith block of packed counts, times a unit, to weights by speed. It returns the sum that it added.
func addBlock[T counter](c *contents, i int, weights []T, unit T) (sum T) {
	width := c.packed.width % 32
	mask := uint64(1)<<width - 1
	perWord := 64 >> bits.TrailingZeros(width)
	weights = weights[(int(c.firstBlock())+i)*blockSize:]
	for _, word := range c.packed.words[i*int(width):][:width] {
		for at := 0; at < perWord; at += 4 {
			four := weights[at : at+4 : at+4]
			w0 := T(word&mask) * unit
			word >>= width
			w1 := T(word&mask) * unit
			word >>= width
			w2 := T(word&mask) * unit
			word >>= width
			w3 := T(word&mask) * unit
			word >>= width
			four[0] += w0
			four[1] += w1
			four[2] += w2
			four[3] += w3
			sum += w0 + w1 + w2 + w3
		}
		weights = weights[perWord:]
	}
	return sum
}
