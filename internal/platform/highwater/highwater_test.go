package highwater

import "testing"

func TestABufferIsGivenBackOnlyAfterAWholePeriodWithoutALargeUse(t *testing.T) {
	var m Mark
	for use := 1; use <= 30; use++ {
		used := 100
		if use == 1 || use == 20 {
			used = 1 << 19
		}
		if got := m.Oversized(used, 1<<20, 10); got != (use == 30) {
			t.Errorf("after use %d, oversized is %v", use, got)
		}
	}
}
