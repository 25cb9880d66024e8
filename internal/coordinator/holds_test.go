package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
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
