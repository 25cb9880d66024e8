package process

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyTheProcessesOwnCoresCountAsIdle(t *testing.T) {
	t.Parallel()
	const stat = "cpu  9 9 9 900 90 9\ncpu0 1 1 1 100 10 1\ncpu1 1 1 1 200 20 1\ncpu2 1 1 1 400 40 1\nintr 1 2 3 4 5 6\n"
	var cores unix.CPUSet
	cores.Set(0)
	cores.Set(2)
	if got := idleTicks([]byte(stat), &cores, true); got != 552 {
		t.Errorf("got %d ticks with those of niced programs, want 552", got)
	}
	if got := idleTicks([]byte(stat), &cores, false); got != 550 {
		t.Errorf("got %d ticks, want 550", got)
	}
}

func TestTheIdleTimeIsExactFromTheFirstSecondInWhichTheCoresAreBusy(t *testing.T) {
	const ms = time.Millisecond
	var now, idle, waiting, before time.Duration
	c := idleClock{exact: func() time.Duration { return idle + waiting }, least: func() time.Duration { return idle }}
	for i, second := range []struct{ idle, want time.Duration }{{800 * ms, 900 * ms}, {800 * ms, 800 * ms}, {600 * ms, 600 * ms}, {0, 100 * ms}, {300 * ms, 400 * ms}} {
		now, idle, waiting = now+time.Second, idle+second.idle, waiting+100*ms
		got := c.read(now) - before
		before += got
		if got != second.want {
			t.Errorf("second %d has %v, want %v", i, got, second.want)
		}
	}
}
