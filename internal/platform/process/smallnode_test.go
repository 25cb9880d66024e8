package process

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
)

func TestASmallNodeTakesNoMoreConnectionsThanItsMemoryHolds(t *testing.T) {
	known.Bug(t, "small-nodes-can-run-out-of-memory")
	const available = 256 << 20
	if given := connectionMemory(available); given > available {
		t.Errorf("a node of %d MiB gives its connections %d MiB", available>>20, given>>20)
	}
}
