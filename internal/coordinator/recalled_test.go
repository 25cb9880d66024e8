package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// recallFromOneMember returns a group's row after the store has lost a true change of it, which only one member has.
func recallFromOneMember(t *testing.T, change func(*view.Group)) view.Group {
	w := signingCluster(t)
	w.kill("merger-0") // a witness, for which the row keeps its jumps
	w.Run(10 * time.Second)
	row := w.view().Groups[5]
	change(&row)
	var lost state.Batch
	state.Put(&lost.Groups, 5, row)
	w.leader.coordinator.leader.signRows(&lost)
	w.forge(5, wire.Heartbeat{SavedRevision: w.view().Revision + 1000, Groups: lost.Groups.Put})
	return w.view().Groups[5]
}

// Old copies may be of any age, and so may the seconds that they make void.
func TestOneMemberGivesBackALostLogAndTheOldSecondsThatAreVoid(t *testing.T) {
	var copied reading.Second
	got := recallFromOneMember(t, func(g *view.Group) {
		copied = g.First - 60
		g.Void = []view.Span{{From: copied, Through: g.First + 4}}
		g.Epoch, g.First = 1, g.First+5
	})
	if got.Epoch != 1 || !got.IsVoid(copied) {
		t.Errorf("the group goes on with epoch %d, and %v is void", got.Epoch, got.Void)
	}
}

func TestOneMemberGivesBackAllTheLostJumpsOfALongRow(t *testing.T) {
	known.Bug(t, "a-stolen-member-recalled-a-false-row")
	const outages = 1100
	got := recallFromOneMember(t, func(g *view.Group) {
		for i := range reading.Second(outages) {
			g.Jumps = append(g.Jumps, view.LogJump{Jump: view.Jump{From: g.First + i, Through: g.First + i}})
		}
	})
	if len(got.Jumps) != outages {
		t.Errorf("the row has %d of its %d jumps", len(got.Jumps), outages)
	}
}
