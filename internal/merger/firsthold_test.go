package merger

import (
	"errors"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
)

// The versions before 0.8.0 left no hold for history in the view.
func TestTheFirstHoldAfterALongUpgradeCoversTheLastBin(t *testing.T) {
	t.Parallel()
	known.Bug(t, "the-first-hold-misses-a-long-upgrades-last-bin")
	const stop, restart = 22, 100
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(stop)
	w.kill("a")
	w.run(restart - stop)
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	w.start("a")
	w.commitRecorded()
	w.run(5)
	for group := range w.archives {
		w.changeGroup(city.StationID(group), func(g *view.Group) {
			g.Epochs = []epoch.Epoch{{First: origin + stop + 2, End: origin + restart, Closed: true}, {ID: epoch.ID{Number: 1}, First: origin + restart}}
		})
	}
	w.run(10)
	if hold := w.view.Cluster.HistoryHold(); hold > origin+stop {
		t.Errorf("frames are held from second %d, but the store lacks the bin of second %d", hold-origin, stop)
	}
}
