//go:build linux

package faults

import (
	"testing"

	"github.com/gridline/gridline/api"
)

func TestOldDoubtExcusesOnlyItsOwnGroupAndSeconds(t *testing.T) {
	const old = "Up to 9 s before 10:00:00 UTC are incomplete until a second disk has them. Start station-1, even with an empty folder."
	before := []api.GroupStatus{{Group: 1, Repair: old}, {Group: 2}}
	for _, c := range []struct {
		group   int32
		repair  string
		excused bool
	}{
		{1, "", true},
		{1, old, true},
		{1, "Up to 8 s before 10:00:00 UTC are being settled.", true},
		{1, "Up to 10 s before 10:00:00 UTC are being settled.", false},
		{1, "Up to 9 s before 10:01:00 UTC are being settled.", false},
		{1, "Up to 9 s before 10:00:00 UTC are being settled. Up to 2 s before 10:01:00 UTC are being settled.", false},
		{1, "It waits for enough stations to agree on the time.", false},
		{2, old, false},
		{3, old, false},
	} {
		if err := checkNoNewDoubt(before, []api.GroupStatus{{Group: c.group, Repair: c.repair}}); (err == nil) != c.excused {
			t.Errorf("group %d says %q, and the check %v", c.group, c.repair, err)
		}
	}
}
