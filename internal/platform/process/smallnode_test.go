package process

import "testing"

func TestASmallNodeTakesNoMoreConnectionsThanItsMemoryHolds(t *testing.T) {
	const available = 256 << 20
	if given := connectionMemory(available); given > available {
		t.Errorf("a node of %d MiB gives its connections %d MiB", available>>20, given>>20)
	}
}

func TestANodeWithTooLittleMemoryIsRefused(t *testing.T) {
	for megabytes, starts := range map[int]bool{96: false, 300: false, 447: false, 470: true, 512: true} {
		if err := checkMemory(megabytes<<20, LeastStationMB); (err == nil) != starts {
			t.Errorf("with %d MB: %v", megabytes, err)
		}
	}
}
