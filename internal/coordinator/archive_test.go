package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// runWithoutArchive runs a cluster with a retention of 10 s for 40 s. The function restarts its coordinators with some archive_days.
func runWithoutArchive(t *testing.T, laterGracesMS ...int) (w *simCluster, restartWith func(days int) view.Archive) {
	w = newSimCluster(t, 6)
	file := w.city.File
	file.RetentionS, file.HistoryBinS, file.LaterGracesMS = 10, 5, laterGracesMS
	restartWith = func(days int) view.Archive {
		var err error
		file.ArchiveDays = days
		if w.city, err = city.New(file); err != nil {
			t.Fatal(err)
		}
		for _, name := range coordinatorNames {
			w.kill(name)
			w.startCoordinator(name, w.city)
		}
		w.elect(coordinatorNames[0])
		w.Run(5 * time.Second)
		return w.view().Cluster.Archive
	}
	restartWith(0)
	w.startAll()
	w.Run(40 * time.Second)
	return w, restartWith
}

func TestANewArchiveBeginsWithWhatALaterGraceHasKept(t *testing.T) {
	w, restartWith := runWithoutArchive(t, 600_500)
	if a, first := restartWith(7), w.view().Cluster.First; a.Before != first {
		t.Errorf("it is turned on as %+v, in a cluster from %d", a, first)
	}
}

func TestTheArchiveCanBeTurnedOnAndOffAndBeginsWithWhatStationsStillHave(t *testing.T) {
	w, restartWith := runWithoutArchive(t)
	first := w.view().Cluster.First
	if a := restartWith(7); a.Days != 7 || a.MinCount == 0 || a.Before%5 != 0 || a.Before < first+25 || a.Before > first+40 {
		t.Errorf("it is turned on as %+v, in a cluster from %d", a, first)
	}
	if a := restartWith(0); a.On() || a.MinCount != 0 || w.view().KeptFrom(first+99) != first+99 {
		t.Errorf("it is turned off as %+v", a)
	}
}
