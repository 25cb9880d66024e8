package schedule

import (
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func with(t *testing.T, s Schedule, from reading.Second, gracesMS ...int) Schedule {
	t.Helper()
	s, err := s.With(gracesMS, from)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestLaterGracesAreRoundedUpToTheFirstPlusWholeSeconds(t *testing.T) {
	s := with(t, New(500, 60, 3600), 0, 501, 5000, 30_500, 30_501, 21_600_000)
	if got, want := s.Later(), []Grace{{1, 0}, {5, 0}, {30, 0}, {31, 0}, {21_600, 0}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if s.Horizon() != 21_660 || s.Retention() != 25_200 {
		t.Errorf("the horizon is %d s and the retention %d s", s.Horizon(), s.Retention())
	}
}

func TestBadLaterGracesAreRefused(t *testing.T) {
	s := with(t, New(500, 60, 3600), 0, 60_500)
	for problem, lists := range map[string][][]int{
		"not above grace_ms": {{500}, {0}, {-1}, {21_600_501}},
		"must ascend":        {{5500, 2500}, {5000, 5500}},
		"already has":        {{60_000}},
	} {
		for _, list := range lists {
			if _, err := s.With(list, 0); err == nil || !strings.Contains(err.Error(), problem) {
				t.Errorf("%v: %v", list, err)
			}
		}
	}
}

func TestAWindowIsFinalOnceNoReadingOfItsSecondsIsTaken(t *testing.T) {
	plain := New(500, 60, 3600)
	s := with(t, with(t, plain, 0, 5500), 100, 30_500)
	if !plain.Final(50, 0) || s.Final(100, 4) || !s.Final(100, 5) || s.Final(101, 29) || !s.Final(101, 30) {
		t.Error("a window is final at the wrong time")
	}
}

func TestALongGraceDoesNotUseUpThePatience(t *testing.T) {
	for _, c := range []struct{ patience, grace, want int64 }{
		{0, 500, 500}, {1000, 500, 1000}, {5000, 500, 5000}, {5000, 50, 5000}, {5000, 2000, 5000},
		{5000, 5000, 8000}, {5000, 30_000, 33_000}, {0, 30_000, 30_000}, {2000, 30_000, 31_500}, {35_000, 30_000, 35_000},
	} {
		s := New(int(c.grace), 60, 3600)
		if got := s.Wait(c.patience); got != c.want {
			t.Errorf("%+v: waits %d ms", c, got)
		}
		if got := with(t, s, 0, 60_000).Wait(c.patience); got != c.grace+c.patience {
			t.Errorf("%+v: with a later grace it waits %d ms", c, got)
		}
	}
}

func TestARaiseLengthensTheRetentionOnlyAsTimePasses(t *testing.T) {
	s, _ := New(500, 60, 100).With([]int{50_500}, 1000)
	s, _ = s.With([]int{600_500}, 2000)
	for newest, want := range map[reading.Second]reading.Second{990: 890, 1020: 900, 1060: 910, 2000: 1850, 2400: 1850, 2600: 1900} {
		if got := s.Retained(newest); got != want {
			t.Errorf("at %d the oldest is %d, and not %d", newest, got, want)
		}
	}
}
