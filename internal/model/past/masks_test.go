package past

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// Shard 1 moves from the group of its name to group 2 at second 110, and group 3 borrows half of one cell.
func TestAMaskHidesWhatArrivedAtItsGroupInItsSecondsAndNothingElse(t *testing.T) {
	times := schedule.Schedule{}.Raised(30, 0)
	all := func(kind Kind, group city.GroupID) (punctual, delayed Fact) {
		return Fact{Kind: kind, Cell: AllCells, Part: 1, Group: group}, Fact{Kind: kind, Cell: AllCells, Part: 1, Group: group, Age: 1, MaxAge: 30}
	}
	punctual, delayed := all(Lent, 2)
	b := &Block{Extent: Extent{1, 100, 120}, Notes: []Note{{110, 120, punctual}, {110, 120, delayed}, {100, 107, Fact{Kind: Lent, Cell: 7, Part: 0.5, Group: 3}}}}
	punctualAt1, delayedAt1 := all(Missing, 1)
	punctualAt2, delayedAt2 := all(Missing, 2)
	for group, want := range map[city.GroupID][]Note{
		1: {{105, 110, punctualAt1}, {105, 110, delayedAt1}},
		2: {{110, 115, punctualAt2}, {110, 115, delayedAt2}},
		3: {{105, 107, Fact{Kind: Missing, Cell: 7, Part: 0.5, Group: 3}}},
		4: nil,
	} {
		masks := map[city.GroupID]view.Masks{group: {Spans: []view.SecondRange{{From: 105, Through: 114}}}}
		if got := b.Masked(times, masks); !slices.Equal(got, want) {
			t.Errorf("a mask of group %d hides %+v", group, got)
		}
	}
	if got := b.MaskedAtAnyGroup(times, []view.SecondRange{{From: 115, Through: 130}}); !slices.Equal(got, []Note{{115, 120, punctualAt1}, {115, 120, delayedAt1}}) {
		t.Errorf("a mask whose group is not known hides %+v", got)
	}
}
