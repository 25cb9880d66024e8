package answer

import (
	"cmp"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// This file keeps one stopped vehicle from passing for a jam in alerts, rankings and verdicts. Readings name no vehicles, and a vehicle
// that stops goes on reporting. So a claim about a road rests only on what is left once the readings that one vehicle's stop can account
// for are set aside. Those lie within some StopS seconds, and are one a second, or the Fleet's Excess if that is more.
//
// A vehicle that stands for longer may be in gridlock, or parked. Vehicles that pass it tell which, so the claim must hold for them too.
const (
	// StopS outlasts the red of nearly every signal, and a bus's halt.
	StopS = 90
	// LeastOthers is how many readings must be left without the stop. Fewer are often just a second car at the same signal.
	LeastOthers = 3
	// DenseCount is the number of readings from which one stop matters so little that mergers do not look for when it was.
	DenseCount = 5 * StopS
)

// A Sample is the totals of some readings.
type Sample struct {
	Count uint64
	Sum   uint64 // of their speeds, in the unit of a Mean
}

// Add counts other readings too.
func (s *Sample) Add(other Sample) { s.Count, s.Sum = s.Count+other.Count, s.Sum+other.Sum }

// Subtract undoes Add.
func (s *Sample) Subtract(other Sample) {
	s.Count, s.Sum = s.Count-other.Count, s.Sum-other.Sum
}

// A Stop is what one vehicle's stop can account for in an answer, wherever that stop was.
type Stop struct {
	Count     uint64 // the most readings
	MeanAside Mean   // the highest that the mean by time can be without them
}

// StopAmong returns what one stop can account for in s, if the stop's readings are all in part, which spans some seconds. excess is the
// Fleet's.
func (s Sample) StopAmong(part Sample, seconds int, excess uint64) Stop {
	stop := Stop{Count: min(part.Count, max(uint64(max(min(seconds, StopS), 0)), excess))}
	if stop.Count == part.Count { // Otherwise the speeds may all be the other vehicles'.
		s.Sum -= part.Sum
	}
	if stop.Count < s.Count {
		stop.MeanAside = Mean(min(s.Sum/(s.Count-stop.Count), math.MaxUint32))
	}
	return stop
}

// Or returns the worse of two stops, in each respect.
func (s Stop) Or(other Stop) Stop {
	return Stop{max(s.Count, other.Count), max(s.MeanAside, other.MeanAside)}
}

// NeedsStop reports whether Flow.Stop must be found for a window of some seconds: its readings are few, and span more than one stop can.
// Flow.Before and Flow.After must be set.
func (a *Answer) NeedsStop(window int) bool {
	return 0 < a.Count && a.Count < max(DenseCount, 5*a.Flow.Fleet.Excess) && a.Flow.Span(window) > StopS
}

// A StepSample is some readings of the step that begins at a second.
type StepSample struct {
	Start reading.Second
	Sample
}

// FindStop returns the worst stop among the samples of a window's steps, which it sorts. A step may have several, but none is empty.
func FindStop(samples []StepSample, step reading.Second, excess uint64) (stop Stop) {
	slices.SortFunc(samples, func(a, b StepSample) int { return cmp.Compare(a.Start, b.Start) })
	var all, run Sample
	for _, s := range samples {
		all.Add(s.Sample)
	}
	// Each run begins with a step, and has every step that a stop which began in that one can reach.
	end := 0
	for i, first := range samples {
		for ; end < len(samples) && samples[end].Start-first.Start < StopS+step-1; end++ {
			run.Add(samples[end].Sample)
		}
		if i == 0 || samples[i-1].Start != first.Start {
			stop = stop.Or(all.StopAmong(run, int(samples[end-1].Start+step-first.Start), excess))
		}
		run.Subtract(first.Sample)
	}
	return stop
}

// Evidence is what is left of an answer without one stop.
type Evidence struct {
	Others  uint64  // readings
	MeanMPS float64 // by time, at most
	Thin    bool    // too little is left for a standstill, a rank or a verdict

	// Passing is how many readings there are of other vehicles than the slowest, and PassingMPS their mean by time.
	// Where no others can be told from it, that is the mean by distance of all.
	Passing    uint64
	PassingMPS float64
}

// StaysBelow reports whether traffic whose mean is below a speed is still about that slow without the stop.
// The allowance is what one stop can make of DenseCount readings, so dense traffic always passes.
func (e Evidence) StaysBelow(mps float64) bool {
	return e.MeanMPS <= mps*DenseCount/(DenseCount-StopS)
}

// RestsOnOneVehicle reports whether traffic has a mean below a speed only for one vehicle that others pass, however long that has stood.
// One vehicle in 15 has the same cohort. So readings of a single cohort fail too, if their distance was covered at twice that speed.
func (e Evidence) RestsOnOneVehicle(mps float64) bool {
	if e.Passing == 0 {
		return e.PassingMPS >= 2*mps
	}
	return !Evidence{MeanMPS: e.PassingMPS}.StaysBelow(mps)
}

// For a standstill to be believed, the other vehicles' mean must be at most mostCreepMPS. If all readings are of one cohort, their mean by
// distance must be at most mostDrivenMPS.
const mostCreepMPS, mostDrivenMPS = 2, 5

// standstillTenths is api.StandstillShare.
const standstillTenths = 9

// Evidence says how much an answer's readings show besides one vehicle's stop. seconds is how long a vehicle had to report, such as
// the window's length. If the merger has not said when the readings were taken, any of them may belong to the stop.
func (a *Answer) Evidence(seconds int) Evidence { return a.EvidenceWithin(seconds, math.MaxInt) }

// MostInStop returns how many readings one stop can have at most, given the count of the fullest bin and the bins' length.
func MostInStop(fullest uint64, bin reading.Second) int {
	binsOfStop := 1 + (StopS-1+int(bin)-1)/int(bin)
	return binsOfStop * int(min(fullest, math.MaxInt32))
}

// EvidenceWithin is Evidence where no stop can have more than mostInStop readings.
func (a *Answer) EvidenceWithin(seconds, mostInStop int) Evidence {
	mean, fleet := a.Mean, &a.Flow.Fleet
	if a.Flow.MeanByTime != 0 {
		mean = a.Flow.MeanByTime
	}
	stop := a.Flow.Stop
	if stop.Count == 0 {
		all := Sample{a.Count, a.Count * uint64(mean)}
		stop = all.StopAmong(all, min(a.Flow.Span(seconds), mostInStop), min(fleet.Excess, uint64(mostInStop)))
	}
	e := Evidence{
		Others: a.Count - min(stop.Count, a.Count), MeanMPS: max(mean, stop.MeanAside).MPS(), Thin: a.Count > 0 && a.Count < stop.Count+LeastOthers,
		Passing: fleet.Others, PassingMPS: fleet.MeanAside.MPS(),
	}
	if fleet.Others > 0 {
		e.Others, e.MeanMPS = min(e.Others, a.Count-min(fleet.Excess, a.Count)), max(e.MeanMPS, e.PassingMPS)
	}
	if a.Count > 0 && 10*a.Standing >= standstillTenths*a.Count {
		e.Thin = a.Standing < stop.Count+LeastOthers || e.PassingMPS > mostDrivenMPS || e.Passing > 0 && e.PassingMPS > mostCreepMPS
	}
	return e
}
