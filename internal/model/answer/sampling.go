package answer

import (
	"math"

	"github.com/gridline/gridline/internal/model/reading"
)

// An answer's bound is proved, and is about the saved readings. Those come from a sample of the vehicles, so the figures of all
// traffic differ from them. A sampling interval estimates by how much: it is meant to hold those figures nine times in ten.
// One vehicle's readings are much alike, so it goes by vehicles and not by readings. See journal/cohorts.md.

// Sampling holds the figures from which an answer's sampling intervals are computed. It is zero if the readings' vehicles are not known.
type Sampling struct {
	Vehicles uint32 // an estimate of how many sent the readings
	// Effective is how many vehicles of equal weight would tell as much, in tenths. It is 0 if they are too few for an interval.
	Effective  uint32
	MeanMargin reading.Speed // half the width of the mean's interval
}

const (
	// leastSampledTenths is the part of the readings that must have cohorts.
	leastSampledTenths = 9
	// leastEffective is the fewest vehicles that give an interval.
	leastEffective = 1.5
	// Drivers differ by about this part of their speed, however alike the few were that reported.
	leastSpreadOfMean = 0.1
	// leastSpread is the least spread that is assumed where the mean is near 0, as in a standstill.
	leastSpread reading.Speed = 100
)

func samplingOf(cohorts *reading.Cohorts, count uint64, weight reading.Weight) (s Sampling) {
	all := cohorts.Total()
	if 10*all.Count < leastSampledTenths*count {
		return s
	}
	var counts, weights, sums [reading.NumCohorts]float64
	for i, m := range cohorts {
		counts[i], weights[i], sums[i] = float64(m.Count), float64(m.Count), float64(m.Sum)
		if weight == reading.ByDistance {
			weights[i], sums[i] = float64(m.Sum), float64(m.Squares)
		}
	}
	s.Vehicles = uint32(math.Round(min(vehiclesIn(&counts), float64(all.Count), math.MaxUint32)))
	effective := min(equalWeights(&weights), float64(s.Vehicles), math.MaxUint32/10)
	if !(effective >= leastEffective) {
		return s
	}
	mean, deviation := jackknife(&weights, &sums)
	least := max(leastSpreadOfMean*mean, float64(leastSpread))
	s.Effective = uint32(10 * effective)
	s.MeanMargin = speedOf(studentT(effective) * max(deviation, least/math.Sqrt(effective)))
	return s
}

func speedOf(cmps float64) reading.Speed {
	return reading.Speed(min(max(math.Round(cmps), 0), float64(reading.MaxSpeed)))
}

// countedByEmpty gives, for each number of empty cohorts, how many vehicles are expected to leave that many empty.
var countedByEmpty = func() (counted [reading.NumCohorts + 1]float64) {
	for empty := range counted {
		counted[empty] = math.Log(float64(max(empty, 1))/reading.NumCohorts) / math.Log(1-1.0/reading.NumCohorts)
	}
	return counted
}()

// vehiclesIn estimates the number of vehicles from how many cohorts are empty, as linear
// counting does. Once no cohort is empty, it also goes by how even their counts are.
func vehiclesIn(counts *[reading.NumCohorts]float64) float64 {
	empty := 0
	for _, n := range counts {
		if n == 0 {
			empty++
		}
	}
	counted := countedByEmpty[empty]
	if empty > 0 {
		return counted
	}
	return max(counted, equalWeights(counts))
}

// equalWeights estimates the effective sample size (Kish): the square of the total weight, over the sum of the squares of the vehicles'
// weights. The vehicles' weights are not known, so that sum is estimated from the variance of the cohorts' weights. The result is NaN if
// there is no weight, and infinite if the cohorts' weights are all alike.
func equalWeights(weights *[reading.NumCohorts]float64) float64 {
	const cohorts = reading.NumCohorts
	var total, squares float64
	for _, w := range weights {
		total, squares = total+w, squares+w*w
	}
	return total * total / max((squares-total*total/cohorts)*cohorts/(cohorts-1), 0)
}

// jackknife returns a weighted mean, and its standard error by leaving out one cohort at a time. At least two must have weight.
func jackknife(weights, sums *[reading.NumCohorts]float64) (mean, deviation float64) {
	var weight, sum, groups, squares float64
	for i := range weights {
		weight, sum = weight+weights[i], sum+sums[i]
	}
	mean = sum / weight
	for i, w := range weights {
		if w > 0 {
			change := (sum-sums[i])/(weight-w) - mean
			groups, squares = groups+1, squares+change*change
		}
	}
	return mean, math.Sqrt(squares * (groups - 1) / groups)
}

// studentT approximates the 95th percentile of Student's distribution for an effective
// number of vehicles. The cohorts give at most 14 degrees of freedom.
func studentT(effective float64) float64 {
	freedom := min(max(effective-1, 1), reading.NumCohorts-1)
	return 1.645 + 1.52/freedom + 1.42/(freedom*freedom) + 1.73/(freedom*freedom*freedom*freedom)
}

// HasIntervals reports whether the methods below can be used.
func (s Sampling) HasIntervals() bool { return s.Effective > 0 }

func (s Sampling) effective() float64 { return float64(s.Effective) / 10 }

// OfMean returns the sampling interval of the mean.
func (s Sampling) OfMean(mean Mean) (low, high reading.Speed) {
	return speedOf(float64(mean)/10 - float64(s.MeanMargin)), speedOf(float64(mean)/10 + float64(s.MeanMargin))
}

// OfQuantile returns the sampling interval of a percentile, which includes its proved band.
// It is wider than the mean's by as much as it would be for normal speeds, and somewhat more since they are not.
func (s Sampling) OfQuantile(q float64, v Value) (low, high reading.Speed) {
	const forSkew = 1.15
	q = min(max(q, 0.001), 0.999)
	z := math.Sqrt2 * math.Erfinv(2*q-1)
	density := math.Exp(-z*z/2) / math.Sqrt(2*math.Pi)
	margin := forSkew * float64(s.MeanMargin) * math.Sqrt(q*(1-q)) / density
	return speedOf(float64(v.Low) - margin), speedOf(float64(v.High) + margin)
}

// OfShare returns the sampling interval of a share, given its proved band. It is Wilson's, rounded outwards to thousandths.
func (s Sampling) OfShare(bandLow, bandHigh float64) (low, high float64) {
	const z = 1.645
	n := s.effective()
	end := func(p, side float64) float64 {
		return 1000 * (p + z*z/(2*n) + side*z*math.Sqrt(p*(1-p)/n+z*z/(4*n*n))) / (1 + z*z/n)
	}
	return max(math.Floor(end(bandLow, -1)), 0) / 1000, min(math.Ceil(end(bandHigh, 1)), 1000) / 1000
}
