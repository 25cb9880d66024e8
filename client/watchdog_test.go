package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGatewayIsLeftOnceItsPauseIsOverAndNobodyHearsIt(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ pause, othersHearFor, want time.Duration }{
		{0, 0, 200 * ms},
		{950 * ms, 0, 1150 * ms},
		{950 * ms, 900 * ms, 1150 * ms},
		{0, 650 * ms, 800 * ms},
		{0, time.Minute, 2200 * ms}, // only this connection is broken
	} {
		synctest.Test(t, func(t *testing.T) {
			began, left := time.Now(), make(chan time.Duration, 1)
			w := watchdog{heard: new(atomic.Uint64), giveUp: func() { left <- time.Since(began) }}
			w.start(c.pause, defaultSilence)
			for time.Sleep(ms); time.Since(began) < c.othersHearFor; time.Sleep(10 * ms) {
				w.heard.Add(1)
			}
			if got := <-left; got != c.want {
				t.Errorf("%+v: it left after %v", c, got)
			}
		})
	}
}
