package track

import (
	"math"
	"slices"
	"testing"
	"time"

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
	kept := thinner.Keep(slices.Clone(all), noonMS)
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
	if again := thinner.Keep(slices.Clone(all), noonMS); !slices.Equal(again, kept) {
		t.Errorf("of the same readings it keeps %d, and then %d", len(kept), len(again))
	}
}
