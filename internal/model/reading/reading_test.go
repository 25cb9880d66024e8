package reading

import (
	"math"
	"math/bits"
	"regexp"
	"strings"
	"testing"
)

func TestSpeedsAreRoundedToNearestWithinRange(t *testing.T) {
	for mps, want := range map[float64]Speed{0: 0, 13.884: 1388, 13.886: 1389, 163.8: MaxSpeed} {
		if got, ok := SpeedOf(mps); !ok || got != want {
			t.Errorf("%v m/s is %d, %v; want %d", mps, got, ok, want)
		}
	}
	for _, mps := range []float64{-0.01, 163.81, math.NaN(), math.Inf(1)} {
		if _, ok := SpeedOf(mps); ok {
			t.Errorf("%v m/s was accepted", mps)
		}
	}
}

func TestASecondIncludesItsStartAndNotItsEnd(t *testing.T) {
	for ms, want := range map[int64]Second{-1001: -2, -1000: -1, -1: -1, 0: 0, 999: 0, 1000: 1} {
		if got := SecondOf(ms); got != want {
			t.Errorf("%d ms is in second %d, want %d", ms, got, want)
		}
	}
}

func TestNumberedVehiclesSpreadEvenlyOverSlots(t *testing.T) {
	for _, step := range []uint64{1, 64, 1000, 1 << 32} {
		var counts [64]int
		for i := range uint64(64_000) {
			counts[bits.TrailingZeros64(uint64(SlotOf(i*step)))]++
		}
		for slot, n := range counts {
			if n < 800 || n > 1200 {
				t.Errorf("ids %d apart put %d of 64,000 in slot %d", step, n, slot)
			}
		}
	}
}

func FuzzNoTwoNamesShareATag(f *testing.F) {
	for _, name := range []string{"", "0", "00", "550", "Acme", "::::::::::::", "0000000000000", "a b", "ä"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		tag, err := ParseTag(name)
		fits, _ := regexp.MatchString(`^[-a-zA-Z0-9_.:]{0,12}$`, name)
		if fits != (err == nil) || fits && (!tag.Valid() || tag.String() != strings.ToLower(name)) {
			t.Errorf("%q became %q: %v", name, tag, err)
		}
	})
}

func TestTagsKeepTheNumbersThatTheManualGives(t *testing.T) {
	for name, want := range map[string]Tag{"550": 6*1600 + 6*40 + 1, "::::::::::::": MaxTag} {
		if got, _ := ParseTag(name); got != want {
			t.Errorf("%q is %d, want %d", name, got, want)
		}
	}
}
