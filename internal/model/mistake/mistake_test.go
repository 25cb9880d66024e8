package mistake

import (
	"math"
	"testing"
)

func TestANameIsGuessedOnlyWhenOneIsClose(t *testing.T) {
	for name, want := range map[string]string{
		"Window_S": `did you mean "window_s"?`,
		"window":   `did you mean "window_s"?`,
		"latitude": `did you mean "lat"?`,
		"widnow_s": `did you mean "window_s"?`,
		"colour":   "the known ones are lat, window_s",
		"":         "the known ones are lat, window_s",
	} {
		if got := Name(name, []string{"lat", "window_s"}); got != want {
			t.Errorf("%q: %s", name, got)
		}
	}
}

func TestOnlyATimeInAnotherUnitIsSuspect(t *testing.T) {
	for ms, suspect := range map[int64]bool{
		-1: false, 0: false, 1: false, 1798761600250: false, math.MaxInt64: false,
		1798761600: true, 1798761600250000: true, 1798761600250000000: true,
	} {
		if got := TimeUnit(ms); (got != "") != suspect {
			t.Errorf("%d: %q", ms, got)
		}
	}
}
