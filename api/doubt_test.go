package api

import (
	"strings"
	"testing"
)

func TestEachLackIsAReasonForDoubtOnlyBeyondItsShareOrWhereThereAreNoReadings(t *testing.T) {
	for _, c := range []struct {
		want string
		a    Answer
	}{
		{"", Answer{Status: OK, Observed: 1, Count: 1}},
		{"", Answer{Status: Empty, Observed: 1}},
		{"", Answer{Status: Incomplete}},
		{"", Answer{Status: OK, Observed: 0.9, Count: 90, Refused: 10, RefusedShare: 0.1, WithoutHeading: 4, WithoutClass: 6}},
		{"unobserved", Answer{Status: OK, Observed: 0.89, Count: 90}},
		{"refused", Answer{Status: OK, Observed: 1, Count: 55, Refused: 45, RefusedShare: 0.45}},
		{"refused", Answer{Status: OK, Observed: 0.333333, Count: 10, Refused: 20, RefusedShare: 0.666667}},
		{"unobserved refused", Answer{Status: OK, Observed: 0.2, Count: 10, Refused: 20, RefusedShare: 0.666667}},
		{"refused", Answer{Status: Withheld, Observed: 1, Refused: 1}},
		{"silent", Answer{Status: OK, Observed: 1, Count: 500, SilentStations: 1}},
		{"", Answer{Status: OK, Observed: 1, Count: 500, SilentStations: 3, SilentShare: 0.01}},
		{"silent", Answer{Status: OK, Observed: 1, Count: 500, SilentStations: 1, SilentShare: 0.011}},
		{"silent", Answer{Status: Empty, Observed: 1, SilentStations: 1, SilentShare: 0.001}},
		{"without_heading", Answer{Status: Empty, Observed: 1, WithoutHeading: 1}},
		{"without_heading", Answer{Status: OK, Observed: 1, Count: 2, WithoutHeading: 18}},
		{"without_heading without_class", Answer{Status: OK, Observed: 1, Count: 90, WithoutHeading: 5, WithoutClass: 6}},
		{"", Answer{Status: OK, Observed: 1, Count: 1, WithoutHeading: NotKnown, WithoutClass: NotKnown}},
		{"without_class", Answer{Status: Empty, Observed: 1, WithoutClass: NotKnown}},
	} {
		for _, c.a.Final = range []bool{false, true} {
			if got := strings.Join(c.a.FindDoubt(WholeWindow), " "); got != c.want {
				t.Errorf("%+v: got %q, want %q", c.a, got, c.want)
			}
		}
	}
}
