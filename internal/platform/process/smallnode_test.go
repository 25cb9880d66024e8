package process

import "testing"

func TestASmallNodeTakesNoMoreConnectionsThanItsMemoryHolds(t *testing.T) {
	const available = 256 << 20
	if given := connectionMemory(available); given > available {
		t.Errorf("a node of %d MiB gives its connections %d MiB", available>>20, given>>20)
	}
}
