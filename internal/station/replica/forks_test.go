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

// The original has applied the first entry of its term 2 and no seal. The other side's term 2 began at a later index.
func TestTwoLogsContradictEachOtherIfOneHasAppliedNoSealOfATermThatBothHaveUsed(t *testing.T) {
	shared := view.Jump{From: 1, Through: 10, Term: 1}
	own := wire.LogStatus{Applied: wire.Position{Term: 2, Index: 100}, Jumps: []view.Jump{shared}}
	other := wire.LogStatus{Applied: wire.Position{Term: 2, Index: 110}, Jumps: []view.Jump{shared, {From: 75, Through: 76, Term: 2, TermStart: 103}}}
	if !contradicts(own, other) && !contradicts(other, own) {
		t.Error("entry 100 is of term 2 in one log and of term 1 in the other, and no fork is found")
	}
}

// Neither side has applied anything of its term 2, and Raft would take entries of one term and index for the same.
func TestTwoLogsContradictEachOtherIfTheyHaveOtherEntriesOfOneTerm(t *testing.T) {
	// Each run of entries is a term, and a letter for each entry. It follows an index, and replaces whatever did.
	type entries struct {
		after, term uint64
		data        string
	}
	status := func(runs ...entries) wire.LogStatus {
		c := &logCopy{}
		c.install(&wire.Snapshot{})
		for _, run := range runs {
			for i := range run.data {
				c.extend(raftEntries(run.after+uint64(i), []wire.Entry{{Term: run.term, Data: []byte{run.data[i]}}}))
			}
		}
		return wire.LogStatus{Openings: c.openings}
	}
	shared := entries{0, 1, "abc"}
	own := status(shared, entries{3, 2, "def"})
	for name, run := range map[string]struct {
		other  wire.LogStatus
		forked bool
	}{
		"the term begins earlier":        {status(shared, entries{2, 2, "def"}), true},
		"the term begins later":          {status(entries{0, 1, "abcd"}, entries{4, 2, "d"}), true},
		"its third entry differs":        {status(shared, entries{3, 2, "dex"}), true},
		"it begins after the last":       {status(entries{0, 1, "abcxyz"}, entries{6, 2, "d"}), false},
		"fewer entries":                  {status(shared, entries{3, 2, "d"}), false},
		"many more entries":              {status(shared, entries{3, 2, "defghijklmnop"}), false},
		"a later term has replaced some": {status(shared, entries{3, 2, "def"}, entries{4, 3, "xyz"}), false},
		"the term has replaced others":   {status(entries{0, 1, "abcxy"}, entries{3, 2, "def"}), false},
		"it has replaced a later term":   {status(shared, entries{3, 2, "d"}, entries{4, 3, "x"}, entries{4, 2, "ef"}), false},
	} {
		if forked := contradicts(own, run.other) || contradicts(run.other, own); forked != run.forked {
			t.Errorf("%s: forked is %t", name, forked)
		}
	}
}
