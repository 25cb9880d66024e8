package sketch

import (
	"math"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A Window is a sum of panes. The zero Window is empty. It is not safe for concurrent use.
//
// Its weight is the number of its readings, or the sum of their speeds if they are weighted by distance.
// It uses the smallest representation that its weight has needed so far: a sorted list of speeds, and then a table whose weights
// have 16, 32 or 64 bits. Only one of these is in use.
type Window struct {
	totals Totals
	slack  uint64 // the most by which any rank is wrong: the sum over the panes

	small  table[uint16]
	medium table[uint32]
	large  table[uint64]
	list   list
}

// Add counts a pane's readings.
func (w *Window) Add(p Pane) {
	if c := p.decode(); c.Count > 0 {
		w.totals.Add(c.Totals)
		w.widen(w.totals.Weight)
		w.apply(&c, 1)
	}
}

// AddEntries is Add for a sketch that is given as its parts. The speeds must ascend, and the weights add up to the total.
func (w *Window) AddEntries(speeds []int32, weights []int64, slack uint64, totals Totals) {
	w.totals.Add(totals)
	w.slack += slack
	switch w.widen(max(w.totals.Weight, maxList+1)); {
	case len(speeds) == 0:
	case w.small != nil:
		w.small.addEntries(speeds, weights)
	case w.medium != nil:
		w.medium.addEntries(speeds, weights)
	default:
		w.large.addEntries(speeds, weights)
	}
}

// Subtract takes away a pane that was added.
func (w *Window) Subtract(p Pane) {
	if c := p.decode(); c.Count > 0 {
		w.totals.subtract(c.Totals)
		w.apply(&c, math.MaxUint64)
	}
}

// Reset empties the window.
func (w *Window) Reset() { *w = Window{} }

// Clear empties the window, but keeps its representation and its memory.
func (w *Window) Clear() {
	clear(w.small)
	clear(w.medium)
	clear(w.large)
	w.totals, w.slack, w.list = Totals{}, 0, w.list[:0]
}

// Size is about the memory that the window takes.
func (w *Window) Size() int { return 2*cap(w.list) + 2*cap(w.small) + 4*cap(w.medium) + 8*cap(w.large) }

// Totals returns the window's exact sums.
func (w *Window) Totals() Totals { return w.totals }

// Answer gives a the status, counts, error, values, mean and shares with which this window, taken as complete, answers a
// query. It appends to a's slices.
func (w *Window) Answer(q *view.Spec, a *answer.Answer) {
	switch t := w.totals; {
	case t.Count > 0 && t.Count < q.MinCount:
		a.Status = answer.Withheld
	case t.Weight == 0:
		a.Status, a.Count, a.Standing = answer.Empty, t.Count, t.Standing
	default:
		a.Status, a.Count, a.Standing, a.Error, a.Mean = answer.OK, t.Count, t.Standing, w.Error(), t.Mean()
		for _, quantile := range q.Quantiles {
			a.Values = append(a.Values, w.Quantile(quantile))
		}
		for _, speed := range q.Thresholds {
			a.Above = append(a.Above, float64(t.Weight-w.upTo(speed))/float64(t.Weight))
		}
	}
}

// Error is the rank error proved for every quantile. If no pane's rank error is above some epsilon, then neither is this.
func (w *Window) Error() float64 {
	if w.slack == 0 {
		return 0
	}
	return float64(w.slack)/float64(w.totals.Weight) + margin/4
}

// Quantile answers for q from 0 to 1. The window must have some weight.
func (w *Window) Quantile(q float64) answer.Value {
	rank, lowest, highest := nearestRank(q, w.totals.Weight)
	v := w.at(rank)
	if highest == 1 || lowest == w.totals.Weight || w.slack == 0 && lowest == highest {
		return answer.Value{Speed: v, Low: v, High: v}
	}
	return answer.Value{Speed: v, Low: w.at(lowest - min(w.slack, lowest-1)), High: w.at(min(highest+w.slack, w.totals.Weight))}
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

// at returns the speed with a rank from 1 to the weight.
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

// upTo returns the weight at or below a speed.
func (w *Window) upTo(speed reading.Speed) uint64 {
	switch {
	case w.small != nil:
		return w.small.upTo(speed)
	case w.medium != nil:
		return w.medium.upTo(speed)
	case w.large != nil:
		return w.large.upTo(speed)
	}
	n, _ := slices.BinarySearch(w.list, speed+1)
	return uint64(n)
}

// Growth is the least by which Size would grow if a pane were added.
func (w *Window) Growth(p Pane) int {
	c := p.decode()
	weight := w.totals.Weight + c.Weight
	if weight <= maxList {
		return 0
	}
	bytesPerSpeed := 2 << (bits.Len(uint(bits.Len64(weight)-1) / 16)) // 2, 4 or 8
	return max(0, bytesPerSpeed*int(c.greatest)-w.Size())
}

// widen changes to a representation that can hold so much weight.
func (w *Window) widen(weight uint64) {
	if w.small == nil && w.medium == nil && w.large == nil && weight > maxList {
		w.small = w.list.table()
		w.list = nil
	}
	if w.small != nil && weight > math.MaxUint16 {
		w.medium = widened[uint32](w.small)
		w.small = nil
	}
	if w.medium != nil && weight > math.MaxUint32 {
		w.large = widened[uint64](w.medium)
		w.medium = nil
	}
}

// apply adds the contents times sign, which is 1 or, modulo 2^64, -1.
func (w *Window) apply(c *contents, sign uint64) {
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
