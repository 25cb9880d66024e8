package process

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

func TestABusyStationGetsThreadsAtOnceAndGivesThemBackLater(t *testing.T) {
	var th threads
	var now node.Now
	var cpu time.Duration
	for _, step := range []struct {
		seconds int
		cores   float64
		want    int
	}{{5, 0.3, 1}, {1, 1, 4}, {1, 3.9, 8}, {20, 0.1, 8}, {20, 0.1, 1}} {
		for range step.seconds {
			now.Mono, cpu = now.Mono+time.Second, cpu+time.Duration(step.cores*float64(time.Second))
			th.endPeriod(now, cpu, func() int { return 8 })
		}
		if th.count != step.want {
			t.Errorf("after %+v it has %d", step, th.count)
		}
	}
}

func TestThreadsRaiseAStationsLimitOnlyAsFarAsTheyRelieveItsLogic(t *testing.T) {
	for locked, want := range map[time.Duration]float64{time.Second: 1, 300 * time.Millisecond: 3, time.Millisecond: 4} {
		m := meter{cores: 4, coresExpiry: time.Hour, threads: threads{locked: locked}}
		m.threads.endPeriod(node.Now{Mono: time.Second}, 900*time.Millisecond, func() int { return 4 })
		if got := m.limit(node.Now{}); got != want {
			t.Errorf("with the logic busy for %v, the limit is %v cores", locked, got)
		}
	}
}
