package plan

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// runWithLink has a merger report the same each second.
func (f *simCluster) runWithLink(seconds int, load wire.LinkLoad) {
	for range seconds {
		f.RecordLink(f.now, "merger-0", load)
		f.run(time.Second)
	}
}

func (f *simCluster) groupsIn(form view.Form) (n int) {
	for _, id := range f.ids {
		if f.view.Deliveries[id].Form == form {
			n++
		}
	}
	return n
}

var slowFrames = wire.Delays{SealedMS: 300, WorstMS: 300}

func TestTheModeLimitsTheFormOnASlowLink(t *testing.T) {
	for mode, want := range map[Mode]view.Form{Off: view.Plain, Fractions: view.Compact, Full: view.Panes} {
		f := newSimCluster(t, 30, mode, 1, 0)
		if f.runWithLink(15, wire.LinkLoad{Delays: slowFrames}); f.groupsIn(want) != 30 {
			t.Errorf("%s: %v", mode, f.view.Deliveries)
		}
	}
}

func TestAProbedWidthChoosesTheFormBeforeAnyFrameIsLate(t *testing.T) {
	for width, want := range map[int]view.Form{wire.WideLink: view.Plain, 500_000: view.Compact, 100_000: view.Panes} {
		f := newSimCluster(t, 30, Full, 1, 0)
		if f.runWithLink(60, wire.LinkLoad{Width: width}); f.groupsIn(want) != 30 {
			t.Errorf("%d bytes a second: %v", width, f.view.Deliveries)
		}
	}
}

func TestOneSlowSecondChangesNoForm(t *testing.T) {
	f := newSimCluster(t, 30, Full, 1, 0)
	f.runWithLink(1, wire.LinkLoad{Delays: wire.Delays{SealedMS: 2000}})
	if f.runWithLink(5, wire.LinkLoad{}); len(f.view.Deliveries) > 0 {
		t.Error(f.view.Deliveries)
	}
}

func TestAGroupWhoseFramesAloneAreSlowAloneChangesItsForm(t *testing.T) {
	f := newSimCluster(t, 30, Full, 1, 0)
	f.runWithLink(4, wire.LinkLoad{Slow: []wire.GroupDelays{{Group: 7, Delays: slowFrames}}})
	if len(f.view.Deliveries) != 1 || f.view.Deliveries[7].Form != view.Compact {
		t.Error(f.view.Deliveries)
	}
}

func TestReturnsThatMustBeUndoneGrowRare(t *testing.T) {
	f := newSimCluster(t, 30, Fractions, 1, 0)
	returns := 0
	for range 600 {
		var load wire.LinkLoad
		before := f.view.Deliveries[7].Form
		if before == view.Plain {
			load.Slow = []wire.GroupDelays{{Group: 7, Delays: slowFrames}}
		}
		if f.runWithLink(1, load); f.view.Deliveries[7].Form < before {
			returns++
		}
	}
	if returns < 2 || returns > 6 {
		t.Errorf("%d returns in ten minutes", returns)
	}
}
