package audit

import (
	"cmp"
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
	count      uint64         // readings that were certainly saved, and count from the cut-off or sooner
	weight     uint64         // theirs
	weighted   uint64         // the sum of their weights times their speeds
	standing   uint64         // how many of them have speed 0
	doubtful   uint64         // readings that may or may not have been
	rankCounts [][4]rankCount // for each of the answer's values, indexed by the constants below
	thresholds []rankCount    // for each of its shares

	unjudged, perhapsUnjudged [unjudgedKinds]uint64 // as count and doubtful
}

// A rankCount is the weight of the readings that are no faster than a speed, in units of 0.01 m/s.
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
	for _, s := range a.Above {
		t.thresholds = append(t.thresholds, rankCount{speed: nearestSpeed(s.SpeedMPS)})
	}
	return t
}

// A speed in an answer need not be a multiple of 0.01 m/s. speedUpto returns the highest multiple that is at most mps,
// and speedBelow the highest that is less than mps.
func speedUpto(mps float64) int  { return int(math.Floor(min(mps, 1000)*100 + 1e-6)) }
func speedBelow(mps float64) int { return int(math.Ceil(min(mps, 1000)*100-1e-6)) - 1 }

func nearestSpeed(mps float64) int { return int(math.Round(mps * 100)) }

// sums describe some of a query's readings.
type sums struct {
	count    uint64
	standing uint64
	unjudged [unjudgedKinds]uint64
	upto     []uint64 // for each speed up to the fastest, the weight of those that are no faster
	weighted uint64   // the sum of weight times speed
}

// add counts some readings of the window.
func (t *tally) add(s *sums, from CountedFrom) {
	if cutoff := t.answer.CutoffMS; cutoff < from.LatestMS {
		if cutoff >= from.EarliestMS {
			t.doubtful += s.count
			t.perhapsUnjudged[withoutHeading] += s.unjudged[withoutHeading]
			t.perhapsUnjudged[withoutClass] += s.unjudged[withoutClass]
		}
		return
	}
	last := len(s.upto) - 1
	t.count += s.count
	t.standing += s.standing
	t.unjudged[withoutHeading] += s.unjudged[withoutHeading]
	t.unjudged[withoutClass] += s.unjudged[withoutClass]
	t.weight += s.upto[last]
	t.weighted += s.weighted
	add := func(counts []rankCount) {
		for i, m := range counts {
			if m.speed >= 0 {
				counts[i].upto += s.upto[min(m.speed, last)]
			}
		}
	}
	for i := range t.rankCounts {
		add(t.rankCounts[i][:])
	}
	add(t.thresholds)
}

func (t *tally) verify(q *Query, result *Result) {
	violation := cmp.Or(t.verifyCount(q), t.verifyUnjudged(q))
	// An answer with the count of the certain readings can hold no other, and so is checked in full.
	if t.doubtful > 0 && t.answer.Count != t.count {
		result.Undecided++
		result.Add(violation)
		return
	}
	result.Checked++
	for i := 0; i < len(t.rankCounts) && violation == nil && t.weight > 0; i++ {
		if q.Asked.Epsilon > 0 {
			result.WorstErrorOverBound = max(result.WorstErrorOverBound, t.rankError(i)/q.Asked.Epsilon)
		}
		violation = t.verifyValue(q, i)
	}
	if violation == nil && t.answer.Status == api.OK {
		violation = t.verifyMeanAndShares(q)
	}
	if a, share := t.answer, float64(t.standing)/float64(max(t.count, 1)); violation == nil && a.Standing != nil && *a.Standing != share {
		violation = q.violation(WrongShare, a.EndMS, "says that %v stand still, and %d of its %d readings do", *a.Standing, t.standing, t.count)
	}
	result.Add(violation)
}

func (t *tally) verifyMeanAndShares(q *Query) *Violation {
	a := t.answer
	if mean := float64(t.weighted) / float64(t.weight) / 100; !(math.Abs(a.MeanMPS-mean) <= 0.0005+roundOff) {
		return q.violation(WrongMean, a.EndMS, "has the mean %v, but that of its %d readings is %v", a.MeanMPS, t.count, mean)
	}
	for i, s := range a.Above {
		share := float64(t.weight-t.thresholds[i].upto) / float64(t.weight)
		if share < s.Low || share > s.High || s.High-s.Low > 2*q.Asked.Epsilon {
			return q.violation(WrongShare, a.EndMS, "has %v to %v above %v, with the bound %v, and the true share is %v", s.Low, s.High, s.SpeedMPS, q.Asked.Epsilon, share)
		}
	}
	return nil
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
	case a.Count > 0 && a.Count < q.Asked.MinCount:
		return q.violation(WrongCount, a.EndMS, "is over only %d readings, but was not withheld", a.Count)
	case a.Status == api.Empty && t.weight > 0, a.Status == api.OK && t.weight+t.doubtful == 0:
		return q.violation(WrongCount, a.EndMS, "is %s, but its readings weigh %d", a.Status, t.weight)
	}
	return nil
}

func (t *tally) rankError(value int) float64 {
	n := float64(t.weight)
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
	if rank := nearestRank(v.Quantile, t.weight); rankCounts[belowLow].upto >= rank || rankCounts[uptoHigh].upto < rank {
		return q.violation(WrongBand, a.EndMS, "%v to %v holds ranks %d to %d of %d, but quantile %v is rank %d",
			v.LowMPS, v.HighMPS, rankCounts[belowLow].upto+1, rankCounts[uptoHigh].upto, t.weight, v.Quantile, rank)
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
