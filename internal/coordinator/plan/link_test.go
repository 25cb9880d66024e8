package plan

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// newLinkCluster has 30 groups with 5,000 readings a second each. They take 10 Mbit/s
// plain, 1.2 compact, and 0.12 as panes that spend half of the bounds.
func newLinkCluster(t *testing.T, mode Mode, mbit float64) *simCluster {
	f := newSimCluster(t, 30, mode, 1, 0)
	f.Planner.city.CentreMbit = mbit
	var entries []wire.HomeEntries
	for _, id := range f.ids {
		entries = append(entries, wire.HomeEntries{Home: id, Entries: 250})
	}
	f.RecordLink(f.now, "merger-0", wire.LinkLoad{Entries: entries})
	return f
}

func TestAStatedWidthGetsTheLargestFormAndTheLeastErrorThatFit(t *testing.T) {
	for _, c := range []struct {
		mode   Mode
		mbit   float64
		form   view.Form
		budget float64
	}{
		{Full, 0, view.Plain, 0}, {Full, 25, view.Plain, 0}, {Full, 15, view.Compact, 0},
		{Full, 1.5, view.Panes, 0.125}, {Full, 0.7, view.Panes, 0.25}, {Full, 0.01, view.Panes, 0.5},
		{Fractions, 0.01, view.Compact, 0}, {Off, 0.01, view.Plain, 0},
	} {
		f := newLinkCluster(t, c.mode, c.mbit)
		f.run(5 * time.Second)
		for _, id := range f.ids {
			if d := f.view.DeliveryOf(id); d.Form != c.form || d.ErrorBudget != c.budget || d.Smallest != c.mode.smallestForm() {
				t.Fatalf("%+v: group %d has %+v, by %+v", c, id, d, f.Link(f.now))
			}
		}
	}
}

func TestAFormShrinksAtOnceAndReturnsOnlyWhenThereHasLongBeenRoom(t *testing.T) {
	f := newLinkCluster(t, Fractions, 25)
	f.run(5 * time.Second)
	f.heat(0, 2, 100_000)
	f.run(4 * time.Second)
	if f.view.DeliveryOf(7).Form != view.Compact {
		t.Fatalf("%+v", f.Link(f.now))
	}
	f.heat(0, 2, 0)
	f.run(formHold / 2)
	if f.view.DeliveryOf(7).Form != view.Compact {
		t.Error("it returned early")
	}
	f.run(formHold)
	if f.view.DeliveryOf(7).Form != view.Plain {
		t.Error("it did not return")
	}
}

func TestThePlanShowsWhatAMergerChoseByItself(t *testing.T) {
	f := newLinkCluster(t, Full, 0)
	f.RecordLink(f.now, "merger-1", wire.LinkLoad{Smaller: []wire.GroupForm{{Group: 7, Form: view.Compact}}})
	if d := f.Deliveries(f.now); len(d) != 1 || d[0].Station != 7 || d[0].Form != "compact" {
		t.Error(d)
	}
}
