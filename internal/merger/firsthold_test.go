package merger

import (
	"errors"
	"maps"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
)

// The versions up to 0.8.0 left no hold for history in the view. The coordinators set the first, perhaps after a merger has begun at the present.
func TestTheFirstHoldAfterALongUpgradeCoversTheLastBin(t *testing.T) {
	t.Parallel()
	const stop, restart = 22, 100
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(stop)
	w.kill("a")
	w.run(7)
	unaged := w.archives // Frames do not age while their stations are stopped.
	for group := range unaged {
		unaged[group] = maps.Clone(unaged[group])
	}
	w.run(restart - stop - 7)
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	w.start("a")
	w.run(5)
	cluster := w.view.Cluster
	cluster.Recorded = w.view.FirstHold(origin + stop)
	w.change(&view.Update{Cluster: &cluster})
	w.commitRecorded()
	for group := range w.archives {
		maps.Copy(w.archives[group], unaged[group])
		w.changeGroup(city.StationID(group), func(g *view.Group) {
			g.Epochs = []epoch.Epoch{{First: origin + stop + 2, End: origin + restart, Closed: true}, {ID: epoch.ID{Number: 1}, First: origin + restart}}
		})
	}
	w.run(10)
	if hold := w.view.Cluster.HistoryHold(); hold > origin+stop {
		t.Errorf("frames are held from second %d, but the store lacks the bin of second %d", hold-origin, stop)
	}
	w.run(60)
	w.files.Before = nil
	w.run(30)
	w.wantBins(w.lastKey, 5, stop)
	if held := w.second() - w.view.Cluster.Recorded; held > 30 {
		t.Errorf("the frames of %d s are still held", held)
	}
}
