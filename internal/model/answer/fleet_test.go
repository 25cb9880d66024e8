package answer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/reading"
)

func fleetOf(weight reading.Weight, vehicles ...[]reading.Speed) (Fleet, reading.Moments) {
	var cohorts reading.Cohorts
	for i, speeds := range vehicles {
		for _, speed := range speeds {
			cohorts.Note(reading.CohortOf(uint64(i)+uint64(speeds[0])<<20), speed)
		}
	}
	all := cohorts.Total()
	return FleetOf(&cohorts, all.Count, Mean(10*all.Sum/all.Count), weight), all
}

// Drivers' speeds are normal, with a mean of 20 m/s and a deviation of 3. Each reports up to 30 times, and keeps nearly to its speed.
func TestSamplingIntervalsHoldAboutNineTimesInTenAndVehiclesAreCounted(t *testing.T) {
	const trials, p85 = 2000, 2000 + 1.036*300
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{3, 10, 30, 300} {
		var given, meanHeld, p85Held, counted int
		for range trials {
			vehicles := make([][]reading.Speed, n)
			for i := range vehicles {
				own := 2000 + 300*random.NormFloat64()
				for range 10 + random.IntN(21) {
					vehicles[i] = append(vehicles[i], reading.Speed(own+20*random.NormFloat64()))
				}
			}
			f, all := fleetOf(reading.ByTime, vehicles...)
			if ratio := float64(f.Sampling.Vehicles) / float64(n); 0.5 <= ratio && ratio <= 2 {
				counted++
			}
			if !f.Sampling.HasIntervals() {
				continue
			}
			given++
			if low, high := f.Sampling.OfMean(Mean(10 * all.Sum / all.Count)); low <= 2000 && 2000 <= high {
				meanHeld++
			}
			speeds := slices.Sorted(slices.Values(slices.Concat(vehicles...)))
			v := speeds[int(math.Ceil(0.85*float64(len(speeds))))-1]
			if low, high := f.Sampling.OfQuantile(0.85, Value{v, v, v}); float64(low) <= p85 && p85 <= float64(high) {
				p85Held++
			}
		}
		if 100*min(meanHeld, p85Held) < 85*given || 100*meanHeld > 99*given || 10*given < 9*trials || 10*counted < 9*trials {
			t.Errorf("of %d samples of %d vehicles, %d are counted and %d have intervals; the mean's holds in %d, and that of p85 in %d", trials, n, counted, given, meanHeld, p85Held)
		}
	}
}

// wantCountedWithin requires that nine times in ten, so many vehicles that report alike are counted within a range of factors.
func wantCountedWithin(t *testing.T, random *rand.Rand, n int, least, most float64) {
	t.Helper()
	const trials = 4000
	within := 0
	for range trials {
		var cohorts reading.Cohorts
		for range n {
			cohorts[reading.CohortOf(random.Uint64())-1].Add(reading.Moments{Count: 4, Sum: 4000, Squares: 4e6})
		}
		if ratio := float64(samplingOf(&cohorts, uint64(4*n), reading.ByTime).Vehicles) / float64(n); least <= ratio && ratio <= most {
			within++
		}
	}
	if 10*within < 9*trials {
		t.Errorf("%d vehicles are counted within %v to %v times that in %d of %d samples", n, least, most, within, trials)
	}
}

// The ranges are those that the API's reference states.
func TestVehiclesThatReportAlikeAreCountedWithinTheStatedRangeNineTimesInTen(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{5, 10, 20, 30} {
		wantCountedWithin(t, random, n, 0.6, 1.5)
	}
	for _, n := range []int{45, 60, 100, 300, 1000} {
		wantCountedWithin(t, random, n, 0.5, 2)
	}
}

// That range is the one that 0.10.0 promised for any number of vehicles.
func TestManyVehiclesAreCountedAsExactlyAsFew(t *testing.T) {
	known.Bug(t, "vehicles-was-less-exact-than-stated")
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{60, 100, 300, 1000} {
		wantCountedWithin(t, random, n, 0.6, 1.5)
	}
}

func TestOneVehiclesWeightGivesNoInterval(t *testing.T) {
	moving, standing := slices.Repeat([]reading.Speed{900}, 50), make([]reading.Speed, 50)
	for name, vehicles := range map[string][][]reading.Speed{"alone": {moving}, "beside one that stands": {moving, standing}, "standing": {standing}} {
		if f, _ := fleetOf(reading.ByDistance, vehicles...); f.Sampling.HasIntervals() || int(f.Sampling.Vehicles) != len(vehicles) {
			t.Errorf("%s, it gives %+v", name, f)
		}
	}
}

func TestAFewCohortsAmongManyOtherReadingsTellNothing(t *testing.T) {
	var cohorts reading.Cohorts
	cohorts.Note(1, 0)
	cohorts.Note(2, 500)
	if f := FleetOf(&cohorts, 11, 4000, reading.ByTime); f != (Fleet{}) {
		t.Errorf("two readings of eleven give %+v", f)
	}
	if f := FleetOf(&cohorts, 4, 4000, reading.ByTime); f.Others != 3 || f.MeanAside != 5333 || f.Sampling != (Sampling{}) {
		t.Errorf("two of four give %+v", f)
	}
}
