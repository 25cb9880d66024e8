package track

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/reading"
)

// reports returns five minutes of a fleet, in order of time.
func reports(vehicles int, everyS func(vehicle int) int) (all []reading.Reading) {
	for second := range 300 {
		for vehicle := range vehicles {
			if (second+vehicle)%everyS(vehicle) == 0 {
				all = append(all, reading.Reading{Vehicle: uint64(vehicle), Time: noonMS + 1000*int64(second) + int64(vehicle*second%90)})
			}
		}
	}
	return all
}

func trucksAndCars(vehicle int) int { return []int{1, 30, 30, 30, 30, 30, 30}[vehicle%7] }

func TestAMeterTellsOnlyOfAFeedWhoseFrequentVehiclesOutweighTheOthers(t *testing.T) {
	for _, vehicles := range []int{14, 35_000} {
		var m Meter
		m.Note(reports(vehicles, trucksAndCars))
		if u := m.Unequal(); u == nil || u.EveryS != 30 || math.Abs(u.Readings-0.84) > 0.05 || math.Abs(u.Time-0.15) > 0.05 || len(m.lastMS) > mostMeasured {
			t.Errorf("of %d vehicles it follows %d, and says: %v", vehicles, len(m.lastMS), u)
		}
	}
	for name, everyS := range map[string]func(int) int{
		"one interval":        func(int) int { return 5 },
		"10 and 20 s":         func(vehicle int) int { return 10 + 10*(vehicle%2) },
		"a few that are slow": func(vehicle int) int { return 1 + 59*(vehicle%10/9) },
	} {
		var m Meter
		all := reports(100, everyS)
		m.Note(all)
		m.Note(all[len(all)/10*9:]) // sent again
		if u := m.Unequal(); u != nil {
			t.Errorf("%s: %v", name, u)
		}
	}
}

func TestAThinnedFeedIsEqualAndARepeatLosesNoInterval(t *testing.T) {
	all, thinner := reports(700, trucksAndCars), Thinner{Every: 30 * time.Second}
	kept := thinner.Keep(slices.Clone(all), noonMS, 0)
	counts, seconds := map[uint64]int{}, map[reading.Second]bool{}
	for _, r := range kept {
		counts[r.Vehicle]++
		if r.Vehicle%7 == 0 {
			seconds[r.Second()%30] = true
		}
	}
	for vehicle := range uint64(700) {
		if n := counts[vehicle]; n < 10 || n > 11 {
			t.Errorf("vehicle %d is left with %d readings", vehicle, n)
		}
	}
	var m Meter
	m.Note(kept)
	if m.Unequal() != nil || len(seconds) < 25 {
		t.Errorf("it keeps the trucks' readings of %d seconds in 30, and %v", len(seconds), m.Unequal())
	}
	if again := thinner.Keep(slices.Clone(all), noonMS, 0); !slices.Equal(again, kept) {
		t.Errorf("of the same readings it keeps %d, and then %d", len(kept), len(again))
	}
}

func countsOf(readings []reading.Reading) map[uint64]int {
	counts, seen := map[uint64]int{}, map[reading.Reading]bool{}
	for _, r := range readings {
		if !seen[r] {
			counts[r.Vehicle]++
		}
		seen[r] = true
	}
	return counts
}

func TestAVehicleKeepsAsManyReadingsInWhateverOrderTheyCome(t *testing.T) {
	all := reports(700, trucksAndCars)
	thin := func(readings []reading.Reading) map[uint64]int {
		return countsOf((&Thinner{Every: 30 * time.Second}).Keep(slices.Clone(readings), noonMS, 0))
	}
	var heardTwice []reading.Reading
	for i, r := range all {
		heardTwice = append(heardTwice, r, all[max(0, i-400)])
	}
	backwards := slices.Clone(all)
	slices.Reverse(backwards)
	for name, readings := range map[string][]reading.Reading{
		"with copies that come later": heardTwice, "backwards": backwards, "the backlog last": slices.Concat(all[len(all)/2:], all[:len(all)/2]),
	} {
		if got, want := thin(readings), thin(all); !maps.Equal(got, want) {
			t.Errorf("%s, some vehicles keep another number of readings", name)
		}
	}
}

func TestASuccessorKeepsWhatOneThinnerWouldHave(t *testing.T) {
	all := reports(70, trucksAndCars)
	want := (&Thinner{Every: 30 * time.Second}).Keep(slices.Clone(all), noonMS, 0)
	first, second, half := Thinner{Every: 30 * time.Second}, Thinner{Every: 30 * time.Second}, len(all)/2
	second.Inherit(all[half-30 : half])
	if got := slices.Concat(first.Keep(slices.Clone(all[:half]), noonMS, 0), second.Keep(slices.Clone(all[half:]), noonMS, 0)); !slices.Equal(got, want) {
		t.Errorf("they keep %d readings, and one keeps %d", len(got), len(want))
	}
}

func TestAThinnerThatJoinsAnotherAddsNoReading(t *testing.T) {
	known.Bug(t, "two-thinners-keep-different-readings")
	all := reports(70, trucksAndCars)
	first := (&Thinner{Every: 30 * time.Second}).Keep(slices.Clone(all), noonMS, 0)
	second := (&Thinner{Every: 30 * time.Second}).Keep(slices.Clone(all[len(all)/2:]), noonMS, 0)
	if both := countsOf(slices.Concat(first, second)); !maps.Equal(both, countsOf(first)) {
		t.Errorf("together they keep %v", both)
	}
}
