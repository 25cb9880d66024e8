package replica

import (
	"testing"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestTwoLogsContradictEachOtherIfTheyHaveBegunOneTermWithOtherSeals(t *testing.T) {
	shared := view.Jump{From: 1, Through: 10, Term: 1}
	first := view.Jump{From: 70, Through: 71, Term: 2, TermStart: 100}
	later := view.Jump{From: 75, Through: 76, Term: 2, TermStart: 100}
	status := func(jumps ...view.Jump) wire.LogStatus {
		return wire.LogStatus{Applied: wire.Position{Term: 2, Index: 110}, Jumps: jumps}
	}
	for name, run := range map[string]struct {
		other  wire.LogStatus
		forked bool
	}{
		"other first seals":                       {status(shared, later), true},
		"the same first seals":                    {status(shared, first), false},
		"one more jump, noted after a restart":    {status(shared, first, later), false},
		"the first seals have been forgotten":     {status(later), false},
		"the first seals were noted with no term": {status(view.Jump{From: 70, Through: 71}, later), false},
	} {
		own := status(shared, first)
		if forked := contradicts(own, run.other) || contradicts(run.other, own); forked != run.forked {
			t.Errorf("%s: forked is %t", name, forked)
		}
	}
}
