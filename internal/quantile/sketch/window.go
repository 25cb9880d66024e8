package sketch

import (
	"math"
	"math/bits"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Window is a sum of panes. The zero Window is empty. It is not safe for concurrent use.
//
// It takes the smallest form that its count has needed so far: a sorted list of speeds, and then a table whose weights
// have 16, 32 or 64 bits. Only one of these is in use.
type Window struct {
	count uint64
	slack uint64 // the most by which any rank is wrong: the sum over the panes

	small  table[uint16]
	medium table[uint32]
	large  table[uint64]
	list   list
}

// Add counts a pane's readings.
func (w *Window) Add(p Pane) {
	if c := p.decode(); c.count > 0 {
		w.widen(w.count + c.count)
		w.apply(&c, 1)
	}
}

// Subtract takes away a pane that was added.
func (w *Window) Subtract(p Pane) {
	if c := p.decode(); c.count > 0 {
		w.apply(&c, math.MaxUint64)
	}
}

// Reset empties the window.
func (w *Window) Reset() { *w = Window{} }

// Size is about the memory that the window takes.
func (w *Window) Size() int { return 2*cap(w.list) + 2*cap(w.small) + 4*cap(w.medium) + 8*cap(w.large) }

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
	switch {
	case w.small != nil:
		return w.small.at(rank)
	case w.medium != nil:
		return w.medium.at(rank)
	case w.large != nil:
		return w.large.at(rank)
	}
	return w.list[rank-1]
}

// widen changes to a form that can hold so many readings.
func (w *Window) widen(count uint64) {
	if w.small == nil && w.medium == nil && w.large == nil && count > maxList {
		w.small = w.list.table()
		w.list = nil
	}
	if w.small != nil && count > math.MaxUint16 {
		w.medium = widened[uint32](w.small)
		w.small = nil
	}
	if w.medium != nil && count > math.MaxUint32 {
		w.large = widened[uint64](w.medium)
		w.medium = nil
	}
}

// apply adds the contents times sign, which is 1 or, modulo 2^64, -1.
func (w *Window) apply(c *contents, sign uint64) {
	w.count += sign * c.count
	w.slack += sign * c.slack
	switch {
	case w.small != nil:
		w.small.apply(c, sign)
	case w.medium != nil:
		w.medium.apply(c, sign)
	case w.large != nil:
		w.large.apply(c, sign)
	case sign == 1:
		w.list.add(c)
	default:
		w.list.subtract(c)
	}
}
