package sketch

import (
	"math"
	"math/bits"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Window is a sum of panes. The zero Window is empty. It is not safe for concurrent use.
//
// Its table of weights extends only as far as the fastest speed seen. A weight takes 32 bits until the count first
// needs more.
type Window struct {
	count  uint64
	slack  uint64   // the most by which any rank is wrong: the sum over the panes
	blocks []uint64 // the weight of each blockSize speeds, to find a rank quickly
	narrow []uint32
	wide   []uint64 // in place of narrow
}

const blockSize = 64

// Add counts a pane's readings.
func (w *Window) Add(p Pane) {
	c := p.decode()
	w.grow(&c)
	w.apply(&c, 1)
}

// Reserve makes room for speeds up to the given one, so that adding them later takes no memory.
func (w *Window) Reserve(fastest reading.Speed) {
	w.grow(&contents{summary: summary{greatest: uint64(fastest)}})
}

// Subtract takes away a pane that was added.
func (w *Window) Subtract(p Pane) {
	c := p.decode()
	w.apply(&c, math.MaxUint64)
}

// Reset empties the window.
func (w *Window) Reset() { *w = Window{} }

// Size is about the memory that the window takes.
func (w *Window) Size() int { return 8*len(w.blocks) + 4*len(w.narrow) + 8*len(w.wide) }

// Count is the exact number of readings.
func (w *Window) Count() uint64 { return w.count }

// Error is the rank error proved for every quantile. It is at most any epsilon that all the panes are within.
func (w *Window) Error() float64 {
	if w.slack == 0 {
		return 0
	}
	return float64(w.slack)/float64(w.count) + margin/4
}

// A Value is a percentile, with a band that holds the exact one. It converts to answer.Value.
type Value struct{ Speed, Low, High reading.Speed }

// Quantile answers for q from 0 to 1. The window must not be empty.
func (w *Window) Quantile(q float64) Value {
	rank, lowest, highest := nearestRank(q, w.count)
	v := w.at(rank)
	if highest == 1 || lowest == w.count || w.slack == 0 && lowest == highest {
		return Value{v, v, v}
	}
	return Value{v, w.at(lowest - min(w.slack, lowest-1)), w.at(min(highest+w.slack, w.count))}
}

// nearestRank returns the least rank r for which r/n, in floating point, is at least q. That is
// ceil(q·n) for the decimal q that a person wrote. The product in floating point, and the exact
// one of q's binary value, can come out one off: lowest and highest span all three.
func nearestRank(q float64, n uint64) (rank, lowest, highest uint64) {
	clamp := func(r uint64) uint64 { return max(1, min(r, n)) }
	rounded := clamp(uint64(math.Ceil(q * float64(n))))
	rank = rounded
	for rank > 1 && float64(rank-1)/float64(n) >= q {
		rank--
	}
	for rank < n && float64(rank)/float64(n) < q {
		rank++
	}
	exact := clamp(ceilOfProduct(q, n))
	return rank, min(rank, rounded, exact), max(rank, rounded, exact)
}

// ceilOfProduct is ceil(q·n) without rounding, for q from 0 to 1.
func ceilOfProduct(q float64, n uint64) uint64 {
	if q >= 1 {
		return n
	}
	fraction, exponent := math.Frexp(q)
	whole, part := bits.Mul64(uint64(fraction*(1<<53))<<11, n)
	shift := uint(-exponent)
	if part != 0 || whole>>shift<<shift != whole {
		return whole>>shift + 1
	}
	return whole >> shift
}

// at returns the speed with a rank from 1 to the count.
func (w *Window) at(rank uint64) reading.Speed {
	block, rank := find(w.blocks, rank)
	first, within := block*blockSize, 0
	if w.wide != nil {
		within, _ = find(w.wide[first:], rank)
	} else {
		within, _ = find(w.narrow[first:], rank)
	}
	return reading.Speed(first + within)
}

// find returns the index of the weight that holds a rank, and the rank within that weight.
func find[T counter](weights []T, rank uint64) (int, uint64) {
	for i, weight := range weights {
		if rank <= uint64(weight) {
			return i, rank
		}
		rank -= uint64(weight)
	}
	panic("sketch: a rank beyond the window's count")
}

func (w *Window) grow(c *contents) {
	if blocks := int(c.greatest/blockSize) + 1; blocks > len(w.blocks) {
		blocks = min(blocks+blocks/8, speeds/blockSize)
		w.blocks = lengthen(w.blocks, blocks)
		if w.wide != nil {
			w.wide = lengthen(w.wide, blocks*blockSize)
		} else {
			w.narrow = lengthen(w.narrow, blocks*blockSize)
		}
	}
	if w.wide == nil && w.count+c.count > math.MaxUint32 {
		w.wide = make([]uint64, len(w.narrow))
		for i, weight := range w.narrow {
			w.wide[i] = uint64(weight)
		}
		w.narrow = nil
	}
}

func lengthen[T any](list []T, n int) []T {
	longer := make([]T, n)
	clear(longer[copy(longer, list):]) // fresh pages are faulted in now, and not by the first answer
	return longer
}

// apply adds the contents times sign, which is 1 or, modulo 2^64, -1.
func (w *Window) apply(c *contents, sign uint64) {
	w.count += sign * c.count
	w.slack += sign * c.slack
	if w.wide != nil {
		applyEntries(w.wide, w.blocks, c, sign)
	} else {
		applyEntries(w.narrow, w.blocks, c, sign)
	}
}

func applyEntries[T counter](weights []T, blocks []uint64, c *contents, sign uint64) {
	for _, e := range c.heavy {
		weight := sign * e.weight()
		weights[e.speed()] += T(weight)
		blocks[e.speed()/blockSize] += weight
	}
	unit := sign * c.unit
	for _, e := range c.light {
		weight := unit * e.units()
		weights[e.speed()] += T(weight)
		blocks[e.speed()/blockSize] += weight
	}
}
