package replica

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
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

// The original has applied the first entry of its term 2 and no seal. The other side's term 2 began at a later index.
func TestTwoLogsContradictEachOtherIfOneHasAppliedNoSealOfATermThatBothHaveUsed(t *testing.T) {
	known.Bug(t, "rebooted-originals-mixed-two-logs")
	shared := view.Jump{From: 1, Through: 10, Term: 1}
	own := wire.LogStatus{Applied: wire.Position{Term: 2, Index: 100}, Jumps: []view.Jump{shared}}
	other := wire.LogStatus{Applied: wire.Position{Term: 2, Index: 110}, Jumps: []view.Jump{shared, {From: 75, Through: 76, Term: 2, TermStart: 103}}}
	if !contradicts(own, other) && !contradicts(other, own) {
		t.Error("entry 100 is of term 2 in one log and of term 1 in the other, and no fork is found")
	}
}
