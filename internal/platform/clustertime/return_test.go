package clustertime

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
)

// The stations' clocks are 25 s ahead from second 40 to 48, and seal nothing from then until 73. Own is the node's clock's error in each second.
func leapAndReturn(own func(second int) int64, check func(second int, role string, ahead int64)) {
	const origin = 1_700_000_000
	times := schedule.New(500, 60, 3600)
	merger, gateway, newest := Merger{Schedule: times}, Gateway{}, reading.Second(origin-2)
	for second := range 120 {
		millis := reading.Second(origin+second).Millis() + 510
		now, sealed := node.Now{Mono: time.Duration(second+100) * time.Second, Wall: millis + own(second)}, times.Sealed(millis+leapIn(second))
		for newest < sealed {
			newest++
			merger.Sealed(now, 0, newest, 1)
			gateway.Sealed(now, newest, times)
		}
		check(second, "merger", merger.Millis(now)-millis)
		check(second, "gateway", gateway.Millis(now)-millis)
	}
}

func leapIn(second int) int64 {
	if 40 <= second && second < 48 {
		return 25_000
	}
	return 0
}

func TestEstimatesComeBackFromALeapWithTheNodesOwnClock(t *testing.T) {
	leapAndReturn(leapIn, func(second int, role string, ahead int64) {
		if second > 50 && (ahead > 0 || ahead < -100) {
			t.Errorf("in second %d the %s is %d ms ahead", second, role, ahead)
		}
	})
}

func TestAClockThatStepsBackTakesBackNoMoreThanTheLeap(t *testing.T) {
	own := func(second int) int64 { return -3_600_000 * min(1, int64(second/48)) }
	leapAndReturn(own, func(second int, role string, ahead int64) {
		if ahead < -100 {
			t.Errorf("in second %d the %s is %d ms behind", second, role, -ahead)
		}
	})
}
