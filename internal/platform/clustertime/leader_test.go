package clustertime

import (
	"maps"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

func TestOneWrongClockAndOneDelayedHeartbeatDoNotMoveTheLeadersTime(t *testing.T) {
	const ms = time.Millisecond
	var c Leader
	for _, step := range []struct {
		offsets map[time.Duration]int64
		want    int64
	}{
		{map[time.Duration]int64{1000 * ms: 0, 1100 * ms: 0, 1200 * ms: 0}, 0},
		{map[time.Duration]int64{2000 * ms: -2600, 4000 * ms: 0, 4100 * ms: -3000}, 0},
		{map[time.Duration]int64{5000 * ms: -3000, 5500 * ms: 0, 6000 * ms: -3000}, -3000},
	} {
		c.Update(maps.All(step.offsets))
		if c.Millis(node.Now{}) != step.want {
			t.Errorf("after %v the offset is %d", step.offsets, c.Millis(node.Now{}))
		}
	}
}

func TestATimeThatTheLeadersOwnClockConfirmsGoesBackOnlyForHeartbeatsThatKeepSayingSo(t *testing.T) {
	const wall = 1_800_000_000_000
	var c Leader
	c.DetectPause(node.Now{Wall: wall}, false)
	for i, step := range []struct{ behind, want int64 }{{0, 0}, {3000, 0}, {0, 0}, {3000, 0}, {3000, 0}, {3000, 0}, {3000, 3000}} {
		at := time.Duration(i+1) * time.Second
		c.Update(maps.All(map[time.Duration]int64{at: wall, at + 1: wall - step.behind, at + 2: wall - step.behind}))
		if behind := wall - c.Millis(node.Now{}); behind != step.want {
			t.Errorf("after %v it is %d ms behind", at, behind)
		}
	}
}

func TestOneStationCannotConfirmATimeThatCameFromItsOwnClock(t *testing.T) {
	const right, ahead = 0, 3600_000
	var c Leader
	c.Update(maps.All(map[time.Duration]int64{1: right, 2: ahead}))
	if millis, known := c.Confirmed(node.Now{}, []int64{ahead}); known {
		t.Errorf("it confirmed %d", millis)
	}
	c.Update(maps.All(map[time.Duration]int64{1: right, 2: right, 3: right}))
	if millis, known := c.Confirmed(node.Now{}, []int64{right}); !known || millis != right {
		t.Errorf("beside a majority it gave %d, %v", millis, known)
	}
}
