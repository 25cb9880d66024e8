package sketch

import (
	"math/bits"
	"unsafe"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// Totals are the sums that every pane and window keeps exactly, however much its entries are rounded.
type Totals struct {
	Count    uint64 // of the readings
	Standing uint64 // how many of the readings have speed 0
	Weight   uint64 // by time their count, and by distance the sum of their speeds

	// The sum of each reading's weight times its speed. Over a long history it needs more than 64 bits.
	Sum, SumHigh uint64
}

// Add counts other readings too.
func (t *Totals) Add(other Totals) {
	var carry uint64
	t.Sum, carry = bits.Add64(t.Sum, other.Sum, 0)
	t.SumHigh += other.SumHigh + carry
	t.Count += other.Count
	t.Standing += other.Standing
	t.Weight += other.Weight
}

func (t *Totals) subtract(other Totals) {
	var borrow uint64
	t.Sum, borrow = bits.Sub64(t.Sum, other.Sum, 0)
	t.SumHigh -= other.SumHigh + borrow
	t.Count -= other.Count
	t.Standing -= other.Standing
	t.Weight -= other.Weight
}

// Mean is the weighted mean speed, rounded to nearest. The weight must not be 0.
func (t Totals) Mean() answer.Mean {
	whole, rest := bits.Div64(t.SumHigh, t.Sum, t.Weight)
	high, low := bits.Mul64(rest, 20)
	twentieths, _ := bits.Div64(high, low, t.Weight)
	return answer.Mean(10*whole + (twentieths+1)/2)
}

// MeanByTime is the mean of the readings' speeds, under either weight. The count must not be 0.
func (t Totals) MeanByTime(weight reading.Weight) answer.Mean {
	if weight == reading.ByDistance {
		t = Totals{Weight: t.Count, Sum: t.Weight}
	}
	return t.Mean()
}

// Sample is the count and the sum of the speeds of a few readings, under either weight.
func (t Totals) Sample(weight reading.Weight) answer.Sample {
	if weight == reading.ByDistance {
		t.Sum = t.Weight
	}
	return answer.Sample{Count: t.Count, Sum: 10 * t.Sum}
}

// possible reports whether readings within the range of speeds can have these totals.
func (t Totals) possible() bool {
	high, low := bits.Mul64(t.Weight, uint64(reading.MaxSpeed))
	return t.Count > 0 && t.Standing <= t.Count && t.Count <= maxWeight && t.Weight <= maxWeight && (t.SumHigh < high || t.SumHigh == high && t.Sum <= low)
}

// SumOf adds up speeds. Four of them fit in a word, and since each has two bits to spare, four words can be added at once.
func SumOf(list []reading.Speed) (sum uint64) {
	const evens = 0x0000ffff_0000ffff
	for ; len(list) >= 16; list = list[16:] {
		words := (*[4]uint64)(unsafe.Pointer(&list[0]))
		fours := words[0] + words[1] + words[2] + words[3]
		twos := fours&evens + fours>>16&evens
		sum += uint64(uint32(twos + twos>>32))
	}
	for _, speed := range list {
		sum += uint64(speed)
	}
	return sum
}
