package process

import "testing"

func TestAHeapOfBuffersGetsASmallerShareOfGarbage(t *testing.T) {
	for _, c := range []struct{ liveMB, scannedMB, want int }{
		{0, 0, 60}, {3, 1, 60}, {50, 2, 25}, {1000, 0, 15}, {1000, 250, 45}, {1000, 1000, 60}, {15_000, 15_000, 20}, {100_000, 0, 10},
	} {
		if got := garbagePercent(60, c.liveMB<<20, c.scannedMB<<20); got != c.want {
			t.Errorf("%+v: %d%%", c, got)
		}
	}
}
