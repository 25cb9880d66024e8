package station

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestTooManyJumpsHideNoLossAndDoNotContradictTheRecord(t *testing.T) {
	const outages, recorded = 3 * maxJumps, 15
	var jumps []view.Jump
	for n := range reading.Second(outages) {
		jumps = joinOldest(append(jumps, view.Jump{From: 20 * n, Through: 20*n + 10}), recorded)
	}
	for n := range reading.Second(outages) {
		if view.Contradicted(jumps, 0, 0, 20*n+5) < 0 {
			t.Fatalf("outage %d is forgotten", n)
		}
	}
	if i := view.Contradicted(jumps, 0, 0, recorded); i >= 0 || len(jumps) > maxJumps {
		t.Errorf("%d jumps, and the record is in number %d", len(jumps), i)
	}
}
