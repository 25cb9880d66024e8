package schedule

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestARaiseHoldsFromItsSecondOn(t *testing.T) {
	s := New(500, 60, 3600).Raised(5, 10).Raised(30, 100).Raised(20, 200)
	for second, want := range map[reading.Second]reading.Second{9: 0, 10: 5, 99: 5, 100: 30, 200: 30} {
		if got := s.LateOf(second); got != want || !s.Takes(second, second+want) || s.Takes(second, second+want+1) {
			t.Errorf("second %d takes readings for %d s, not %d", second, got, want)
		}
	}
	for arrival := range reading.Second(240) {
		for second := range arrival + 5 {
			if s.Takes(second, arrival) != (second >= s.OldestTaken(arrival)) {
				t.Fatalf("in second %d the oldest that is taken is %d, which is wrong for %d", arrival, s.OldestTaken(arrival), second)
			}
		}
	}
}

func TestAQueryWaitsForAnyWholeSecondsUpToLate(t *testing.T) {
	s := New(500, 60, 3600).Raised(120, 0)
	for graceMS, want := range map[int64]reading.Second{0: 0, 499: -1, 500: 0, 17_000: -1, 17_500: 17, 120_500: 120, 121_500: -1} {
		if got, err := s.WaitOf(graceMS); (err != nil) != (want < 0) || err == nil && got != want {
			t.Errorf("%d ms: %d s, %v", graceMS, got, err)
		}
	}
}
