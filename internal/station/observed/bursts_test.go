package observed

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestBurstsAreAFeedOnlyIfTheirStampsKeepUpOrGoOnMoving(t *testing.T) {
	const shed = 0 // as too old, and so without stamps
	// These are the numbers of late readings, by when they came and then by their stamps.
	type arrivals map[reading.Second]map[reading.Second]int
	for name, c := range map[string]struct {
		arrivals arrivals
		feed     bool
	}{
		"a polled feed":                   {arrivals{10: {7: 50}, 20: {17: 50}}, true},
		"a feed that falls behind":        {arrivals{10: {8: 50}, 20: {11: 50}, 30: {14: 50}}, true},
		"a backlog that grew":             {arrivals{10: {8: 50}, 20: {11: 50}}, false},
		"one that was shed at first":      {arrivals{10: {shed: 50}, 20: {11: 50}}, false},
		"one beside a few stragglers":     {arrivals{10: {8: 50}, 20: {11: 50, 18: 4}}, false},
		"one whose first burst is long":   {arrivals{10: {shed: 50}, 11: {shed: 50}, 12: {11: 50}, 25: {13: 50}}, false},
		"one that grew while it was shed": {arrivals{10: {shed: 50}, 11: {shed: 50}, 12: {shed: 50, 3: 10}, 25: {12: 50}}, false},
		"one with older resends between":  {arrivals{15: {13: 50}, 19: {9: 50}, 25: {16: 50}}, false},
		"a feed that was shed at first":   {arrivals{10: {shed: 50}, 11: {shed: 50}, 20: {17: 50}, 30: {27: 50}}, true},
	} {
		var b lateBursts
		expected := 0
		for second := reading.Second(1); second <= 35; second++ {
			late := 0
			for stamp, readings := range c.arrivals[second] {
				if late += readings; stamp != shed {
					b.note(stamp, readings)
				}
			}
			expected = b.endSecond(second, late, 0, minLate)
		}
		if expected > 0 != c.feed {
			t.Errorf("%s: %d more late readings are expected in each second", name, expected)
		}
	}
}
