package sketch

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A Window is a sum of panes. The zero Window is empty. It is not safe for concurrent use.
//
// Its weight is the number of its readings, or the sum of their speeds if they are weighted by distance.
// While it has few readings, all from listed panes, it is a sorted list of their speeds. Otherwise it is a table
// whose weights have 16, 32 or 64 bits, as it has needed so far.
type Window struct {
	totals Totals
	slack  uint64 // the most by which any rank is wrong: the sum over the panes

	prefixes *Prefixes // nil unless a pane has had one

	list   list
	small  table[uint16]
	medium table[uint32]
	large  table[uint64]
	ranked *Ranked // if set, it is used instead of the list and the tables

	fullest    uint64 // no block of the table has more weight
	unlisted   int32  // how many of the panes are not listings
	byDistance bool   // the listings that it has had weigh by distance
}

// Add counts a pane's readings.
func (w *Window) Add(p Pane) {
	if p.hasPrefix() {
		p = w.ownPrefixes().take(p)
	}
	if l, size := parseListing(p.bytes()); size > 0 {
		totals := l.totals()
		w.byDistance = l.byDistance
		if w.isTable() || !w.list.takes(len(l.moving)) {
			w.widen(totals.Weight)
		}
		w.totals.Add(totals)
		w.applyListed(&l, 1)
	} else if p.Size() > 0 {
		c := p.decode()
		w.widen(c.Weight)
		w.totals.Add(c.Totals)
		w.apply(&c, 1)
	}
}

func (w *Window) ownPrefixes() *Prefixes {
	if w.prefixes == nil {
		w.prefixes = new(Prefixes)
	}
	return w.prefixes
}

// AddAll is Add for many panes. It sorts a list only once.
func (w *Window) AddAll(panes iter.Seq2[reading.Second, Pane]) {
	for _, p := range panes {
		if p.hasPrefix() {
			p = w.ownPrefixes().take(p)
		}
		l, size := parseListing(p.bytes())
		if size > 0 && !w.isTable() && w.list.takes(len(l.moving)) {
			w.totals.Add(l.totals())
			w.list, w.byDistance = append(w.list, l.moving...), l.byDistance
		} else {
			w.Add(p) // which makes a table, for which the list need not be in order
		}
	}
	w.list = w.list.sorted()
}

// AddEntries is Add for a sketch that is given as its parts. The speeds must ascend, and the weights add up to the total.
func (w *Window) AddEntries(speeds []int32, weights []int64, slack uint64, totals Totals, unjudged reading.Unjudged, cohorts []byte) {
	w.widen(totals.Weight)
	if unjudged != (reading.Unjudged{}) || len(cohorts) > 0 {
		w.ownPrefixes().Unjudged.Add(unjudged)
		w.prefixes.Cohorts.AddEncoded(cohorts)
	}
	w.totals.Add(totals)
	w.slack += slack
	w.unlisted++
	switch {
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
	if p.hasPrefix() {
		x, rest := p.split()
		w.prefixes.Unjudged, p = w.prefixes.Unjudged.Less(x.unjudged), rest
		w.prefixes.Cohorts.SubtractEncoded(x.cohorts)
	}
	if l, size := parseListing(p.bytes()); size > 0 {
		wasQuiet := w.totals.Count <= shortList/2
		w.totals.subtract(l.totals())
		w.applyListed(&l, math.MaxUint64)
		if wasQuiet && w.unlisted == 0 && w.isTable() {
			*w = Window{totals: w.totals, prefixes: w.prefixes, byDistance: l.byDistance, list: slices.Concat(w.small.list(l), w.medium.list(l), w.large.list(l))}
		}
	} else if p.Size() > 0 {
		c := p.decode()
		w.totals.subtract(c.Totals)
		w.apply(&c, math.MaxUint64)
	}
}

func (w *Window) isTable() bool { return w.small != nil || w.medium != nil || w.large != nil }

// Reset empties the window.
func (w *Window) Reset() { *w = Window{} }

// Clear empties the window, but keeps its representation and its memory.
func (w *Window) Clear() {
	clear(w.small)
	clear(w.medium)
	clear(w.large)
	w.totals, w.slack, w.list, w.fullest, w.unlisted = Totals{}, 0, w.list[:0], 0, 0
	if w.prefixes != nil {
		*w.prefixes = Prefixes{}
	}
}

// Size is about the memory that the window takes.
func (w *Window) Size() int {
	size := 2*cap(w.list) + 2*cap(w.small) + 4*cap(w.medium) + 8*cap(w.large)
	if w.prefixes != nil {
		size += int(unsafe.Sizeof(Prefixes{}))
	}
	return size
}

// Totals returns the window's exact sums.
func (w *Window) Totals() Totals { return w.totals }

// Answer gives a the status, counts, error, values, mean and shares with which this window, taken as complete, answers a
// query. It appends to a's slices.
func (w *Window) Answer(q *view.Spec, a *answer.Answer) {
	if w.prefixes != nil {
		a.Unjudged = w.prefixes.Unjudged
	}
	switch t := w.totals; {
	case (t.Count > 0 || q.Floored) && t.Count < q.MinCount:
		a.Status = answer.Withheld
	case t.Weight == 0:
		a.Status, a.Count, a.Standing = answer.Empty, t.Count, t.Standing
	default:
		a.Status, a.Count, a.Standing, a.Error, a.Mean = answer.OK, t.Count, t.Standing, w.Error(), t.Mean()
		if q.Weight == reading.ByDistance {
			a.Flow.MeanByTime = max(t.MeanByTime(q.Weight), 1)
		}
		for _, quantile := range q.Quantiles {
			a.Values = append(a.Values, w.Quantile(quantile))
		}
		for _, speed := range q.Thresholds {
			a.Above = append(a.Above, float64(t.Weight-w.upTo(speed))/float64(t.Weight))
		}
	}
	if w.prefixes != nil && a.Count > 0 {
		a.Flow.Fleet = answer.FleetOf(&w.prefixes.Cohorts, a.Count, w.totals.MeanByTime(q.Weight), q.Weight)
	}
}

// FleetWith returns the fleet that Answer would give, if the window had the cohorts of some more of its readings.
func (w *Window) FleetWith(more reading.Cohorts, weight reading.Weight) answer.Fleet {
	if w.prefixes != nil {
		more.Add(&w.prefixes.Cohorts)
	}
	return answer.FleetOf(&more, w.totals.Count, w.totals.MeanByTime(weight), weight)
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
	case w.ranked != nil:
		return w.ranked.at(rank)
	case w.byDistance:
		return w.list.atDistance(rank)
	case rank <= w.totals.Standing:
		return 0
	}
	return w.list[rank-w.totals.Standing-1]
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
	case w.ranked != nil:
		return w.ranked.upTo(speed)
	case w.byDistance:
		return SumOf(w.list[:Below(w.list, speed+1)])
	}
	return w.totals.Standing + uint64(Below(w.list, speed+1))
}

// Growth is about how much Size would grow if a pane were added. For a listing it leaves out the small steps by which a list or a table gets longer.
func (w *Window) Growth(p Pane) int {
	p = p.withoutPrefix()
	if l, size := parseListing(p.bytes()); size > 0 {
		most := l.count * l.weight(reading.MaxSpeed)
		if !w.isTable() && w.list.takes(len(l.moving)) || w.isTable() && bytesFor(w.fullest+most) <= w.width() {
			return 0
		}
	}
	c := p.decode()
	return max(0, max(bytesFor(w.fullestWith(c.Weight)), w.width())*int(c.greatest)-w.Size())
}

// bytesFor returns 2, 4 or 8.
func bytesFor(weight uint64) int { return 2 << bits.Len(uint(bits.Len64(weight|1)-1)/16) }

// width is the bytes of each weight in the table that the window has, or would have first.
func (w *Window) width() int {
	switch {
	case w.medium != nil:
		return 4
	case w.large != nil:
		return 8
	}
	return 2
}

// fullestWith returns the most weight that a block may have once some more is added.
func (w *Window) fullestWith(more uint64) uint64 {
	if !w.isTable() {
		w.fullest = w.totals.Weight
	} else if bytesFor(w.fullest+more) > w.width() {
		w.fullest = max(w.small.fullest(), w.medium.fullest())
	}
	return w.fullest + more
}

// widen changes to a table that can hold some more weight.
func (w *Window) widen(more uint64) {
	w.fullest = w.fullestWith(more)
	listed := !w.isTable()
	if listed {
		w.small = table[uint16]{}
	}
	if w.small != nil && w.fullest > math.MaxUint16 {
		w.medium, w.small = widened[uint32](w.small), nil
	}
	if w.medium != nil && w.fullest > math.MaxUint32 {
		w.large, w.medium = widened[uint64](w.medium), nil
	}
	if listed {
		w.applyListed(&listing{w.totals.Count, w.list, w.byDistance}, 1)
		w.list = nil
	}
}

// apply adds the contents times sign, which is 1 or, modulo 2^64, -1.
func (w *Window) apply(c *contents, sign uint64) {
	w.slack += sign * c.slack
	w.unlisted += int32(sign)
	switch {
	case w.small != nil:
		w.small.apply(c, sign)
	case w.medium != nil:
		w.medium.apply(c, sign)
	default:
		w.large.apply(c, sign)
	}
}

func (w *Window) applyListed(l *listing, sign uint64) {
	switch {
	case w.small != nil:
		w.small.applyListed(l, sign)
	case w.medium != nil:
		w.medium.applyListed(l, sign)
	case w.large != nil:
		w.large.applyListed(l, sign)
	case sign == 1:
		w.list.add(l.moving)
	default:
		w.list.subtract(l.moving)
	}
}
