package view

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestAJumpContradictsOnlyAStateThatItsLogCannotHaveHad(t *testing.T) {
	jumps := []Jump{{From: 11, Through: 20, Term: 3, TermStart: 50}}
	for name, c := range map[string]struct {
		committed, term uint64
		sealed          reading.Second
		lost            bool
	}{
		"long before it":                   {30, 2, 5, false},
		"just before the restart":          {49, 2, 10, false},
		"between the restart and the seal": {51, 3, 10, false},
		"just after it":                    {53, 3, 20, false},
		"a seal that it passed over":       {60, 4, 15, true},
		"entries since the last seal":      {50, 2, 10, true},
		"entries of an unknown term":       {51, 0, 10, false},
	} {
		if lost := Contradicted(jumps, c.committed, c.term, c.sealed) == 0; lost != c.lost {
			t.Errorf("%s: lost is %v", name, lost)
		}
	}
}
