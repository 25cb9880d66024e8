package audit

import (
	"math"
	"math/big"
	"strconv"

	"github.com/gridline/gridline/api"
)

// roundOff allows for the floating point in which an answer's error is worked out and sent.
// It is less than one rank in any count below 10^12.
const roundOff = 1e-12

// A tally holds the exact counts of readings that are needed to check one answer.
type tally struct {
	answer     *api.Answer
	count      uint64         // readings that were certainly saved
	doubtful   uint64         // readings that may or may not have been saved
	rankCounts [][4]rankCount // for each of the answer's values, indexed by the constants below
}

// A rankCount counts the readings that are no faster than a speed, in units of 0.01 m/s.
type rankCount struct {
	speed int
	upto  uint64
}

// The four counts for a value: readings below it, up to it, below its LowMPS, and up to its HighMPS.
const (
	belowValue = iota
	uptoValue
	belowLow
	uptoHigh
)

func newTally(a *api.Answer) tally {
	t := tally{answer: a, rankCounts: make([][4]rankCount, len(a.Values))}
	for i, v := range a.Values {
		t.rankCounts[i] = [4]rankCount{
			belowValue: {speed: speedBelow(v.SpeedMPS)},
			uptoValue:  {speed: speedUpto(v.SpeedMPS)},
			belowLow:   {speed: speedBelow(v.LowMPS)},
			uptoHigh:   {speed: speedUpto(v.HighMPS)},
		}
	}
	return t
}

// A speed in an answer need not be a multiple of 0.01 m/s. speedUpto returns the highest multiple that is at most mps,
// and speedBelow the highest that is less than mps.
func speedUpto(mps float64) int  { return int(math.Floor(min(mps, 1000)*100 + 1e-6)) }
func speedBelow(mps float64) int { return int(math.Ceil(min(mps, 1000)*100-1e-6)) - 1 }

func nearestSpeed(mps float64) int { return int(math.Round(mps * 100)) }

// add counts some readings of the window, given as a cumulative histogram of their speeds.
func (t *tally) add(upto []uint32, doubtful bool) {
	last := len(upto) - 1
	if doubtful {
		t.doubtful += uint64(upto[last])
		return
	}
	t.count += uint64(upto[last])
	for i := range t.rankCounts {
		for j := range t.rankCounts[i] {
			if m := &t.rankCounts[i][j]; m.speed >= 0 {
				m.upto += uint64(upto[min(m.speed, last)])
			}
		}
	}
}

func (t *tally) verify(q *Query, result *Result) {
	violation := t.verifyCount(q)
	if t.doubtful > 0 {
		result.Undecided++
		result.Add(violation)
		return
	}
	result.Checked++
	for i := 0; i < len(t.rankCounts) && violation == nil && t.count > 0; i++ {
		if q.Asked.Epsilon > 0 {
			result.WorstErrorOverBound = max(result.WorstErrorOverBound, t.rankError(i)/q.Asked.Epsilon)
		}
		violation = t.verifyValue(q, i)
	}
	result.Add(violation)
}

func (t *tally) verifyCount(q *Query) *Violation {
	a := t.answer
	switch {
	case a.Status == api.Withheld:
		if t.count >= q.Asked.MinCount {
			return q.violation(WrongCount, a.EndMS, "is withheld, but %d readings were saved", t.count)
		}
	case a.Count < t.count || a.Count > t.count+t.doubtful:
		return q.violation(WrongCount, a.EndMS, "is %s with a count of %d, but %d readings were saved and %d more may have been", a.Status, a.Count, t.count, t.doubtful)
	case a.Status == api.OK && a.Count < q.Asked.MinCount:
		return q.violation(WrongCount, a.EndMS, "is over only %d readings, but was not withheld", a.Count)
	}
	return nil
}

func (t *tally) rankError(value int) float64 {
	n := float64(t.count)
	quantile := t.answer.Values[value].Quantile
	rankCounts := &t.rankCounts[value]
	return max(0, float64(rankCounts[belowValue].upto)/n-quantile, quantile-float64(rankCounts[uptoValue].upto)/n)
}

func (t *tally) verifyValue(q *Query, value int) *Violation {
	a := t.answer
	v := t.answer.Values[value]
	rankCounts := &t.rankCounts[value]
	if off := t.rankError(value); off > min(a.Error, q.Asked.Epsilon)+roundOff {
		return q.violation(WrongRank, a.EndMS, "%v for quantile %v is off by %v of %d readings; it claims %v, within %v",
			v.SpeedMPS, v.Quantile, off, t.count, a.Error, q.Asked.Epsilon)
	}
	if rank := nearestRank(v.Quantile, t.count); rankCounts[belowLow].upto >= rank || rankCounts[uptoHigh].upto < rank {
		return q.violation(WrongBand, a.EndMS, "%v to %v holds ranks %d to %d of %d, but quantile %v is rank %d",
			v.LowMPS, v.HighMPS, rankCounts[belowLow].upto+1, rankCounts[uptoHigh].upto, t.count, v.Quantile, rank)
	}
	return nil
}

// nearestRank is the least rank from 1 that is at least quantile × n. The quantile is taken
// as the decimal that was written: 0.07 of 100 is rank 7, though floating point makes it slightly more.
func nearestRank(quantile float64, n uint64) uint64 {
	exact, _ := new(big.Rat).SetString(strconv.FormatFloat(quantile, 'f', -1, 64))
	rank := new(big.Int).SetUint64(n)
	rest := new(big.Int)
	rank.QuoRem(rank.Mul(rank, exact.Num()), exact.Denom(), rest)
	return max(1, rank.Uint64()+uint64(rest.Sign()))
}
