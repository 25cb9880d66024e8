package observed

import (
	"testing"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestTheLagIsAQuarterMoreThanTheGreatestAgeThatIsStillKept(t *testing.T) {
	var lag Lag
	ages := map[reading.Second][]uint16{1000: {3, 200}, 1350: {40}, 1360: {8}}
	want := map[reading.Second]reading.Second{999: 0, 1000: 251, 1400: 251, 1401: 51, 1470: 51, 1471: 11, 1481: 0}
	for second := reading.Second(999); second <= 1481; second++ {
		var delayed []frame.Share
		if ages[second] != nil {
			delayed = []frame.Share{{Ages: ages[second]}}
		}
		lag.NoteFrame(second, delayed)
		if expected, checked := want[second]; checked && lag.At(second) != expected {
			t.Errorf("in second %d the lag is %d, and not %d", second, lag.At(second), expected)
		}
	}
}
