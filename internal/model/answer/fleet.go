package answer

import (
	"encoding/binary"
	"math"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Fleet is what the cohorts of an answer's readings tell of its vehicles. All of a vehicle's readings are in one cohort, so what holds
// without any one cohort rests on no single vehicle. The zero value tells nothing.
type Fleet struct {
	// Excess is by how many readings the fullest cohort exceeds the next: about the readings of one vehicle that reports far more than the others.
	Excess uint64
	// MeanAside is the highest mean by time that remains when one cohort is left out, and Others is how many readings remain
	// then. If all readings are in one cohort, Others is 0, and MeanAside is their mean by distance.
	Others    uint64
	MeanAside Mean

	Sampling Sampling
}

// leastCohortedFifths is the part of an answer's readings that must have cohorts, for one of them to matter.
const leastCohortedFifths = 1

// FleetOf returns the Fleet of a window or a period, given its cohorts. count and meanByTime are of all its readings, including those
// without a cohort.
func FleetOf(cohorts *reading.Cohorts, count uint64, meanByTime Mean, weight reading.Weight) (f Fleet) {
	known := cohorts.Total()
	if known.Count == 0 || known.Count > count || 5*known.Count < leastCohortedFifths*count {
		return f
	}
	sum := 10 * float64(known.Sum)
	if known.Count < count {
		sum = max(sum, float64(count)*float64(meanByTime))
	}
	var fullest, next uint64
	for _, m := range cohorts {
		fullest, next = max(fullest, m.Count), max(next, min(fullest, m.Count))
		if m.Count == 0 || m.Count == count {
			continue
		}
		if aside := Mean(min((sum-10*float64(m.Sum))/float64(count-m.Count), math.MaxUint32)); f.Others == 0 || aside > f.MeanAside {
			f.Others, f.MeanAside = count-m.Count, aside
		}
	}
	f.Excess = fullest - next
	if fullest == count && known.Sum > 0 {
		f.MeanAside = Mean(10 * float64(known.Squares) / float64(known.Sum))
	}
	f.Sampling = samplingOf(cohorts, count, weight)
	return f
}

// append adds the fleet's encoding, which is about ten bytes for a street.
func (f *Fleet) append(b []byte) []byte {
	s := &f.Sampling
	for _, n := range [...]uint64{f.Excess, f.Others, uint64(f.MeanAside), uint64(s.Vehicles)} {
		b = binary.AppendUvarint(b, n)
	}
	if s.Vehicles > 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Effective)), uint64(s.MeanMargin))
	}
	return b
}

func (r *reader) fleet() Fleet {
	f := Fleet{Excess: r.number(), Others: r.number(), MeanAside: Mean(r.number())}
	if vehicles := uint32(r.number()); vehicles > 0 {
		f.Sampling = Sampling{vehicles, uint32(r.number()), reading.Speed(r.number())}
	}
	return f
}
