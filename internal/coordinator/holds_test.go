package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The harness's mergers never report any history as written.
func TestHistoryHoldSLimitsForHowLongFramesAreHeld(t *testing.T) {
	w, _ := runWithoutArchive(t)
	if w.Run(200 * time.Second); w.view().Cluster.Recorded != 0 {
		t.Errorf("by default history is given up before %d", w.view().Cluster.Recorded)
	}
	file := w.city.File
	file.HistoryHoldS = 60
	limited, err := city.New(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range coordinatorNames {
		w.kill(name)
		w.startCoordinator(name, limited)
	}
	w.elect(coordinatorNames[0])
	w.Run(20 * time.Second)
	if held := w.Second() - w.view().Cluster.Recorded; held < 70 || held > 85 {
		t.Errorf("the frames of %d s are held", held)
	}
}

// The cluster has no hold when it stops, as under the versions up to 0.8.0.
func TestTheFirstHoldAfterALongStopCoversTheLastBin(t *testing.T) {
	w, restart := runWithoutArchive(t)
	stop := w.Second()
	for name := range w.hosts {
		w.kill(name)
	}
	w.Run(100 * time.Second)
	w.startAll()
	present, merger := w.Second(), w.hosts["merger-0"].role
	merger.written = wire.Written{Began: present, Recorded: present, OthersRecorded: present}
	restart(0)
	w.Run(20 * time.Second)
	hold := w.view().Cluster.HistoryHoldOf(0)
	if hold > stop-5 || hold < stop-20 {
		t.Fatalf("the hold is %d s from the stop", hold-stop)
	}
	merger.written.Began = hold
	if w.Run(5 * time.Second); w.view().Cluster.HistoryHold() != present {
		t.Error("the hold stays although a merger has written all since")
	}
}

func TestFramesAreHeldBeforeAnyMergerHasReported(t *testing.T) {
	known.Bug(t, "no-hold-until-a-merger-has-reported")
	if w, _ := runWithoutArchive(t); w.view().Cluster.HistoryHold() == view.NoHold {
		t.Error("frames expire although history has nothing")
	}
}
