package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func TestTheArchiveCanBeTurnedOnAndOffAndBeginsWithWhatStationsStillHave(t *testing.T) {
	w := newSimCluster(t, 6)
	file := w.city.File
	file.RetentionS, file.HistoryBinS = 10, 5
	restartWith := func(days int) view.Archive {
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
	first := w.view().Cluster.First
	if a := restartWith(7); a.Days != 7 || a.MinCount == 0 || a.Before%5 != 0 || a.Before < first+25 || a.Before > first+40 {
		t.Errorf("it is turned on as %+v, in a cluster from %d", a, first)
	}
	if a := restartWith(0); a.On() || a.MinCount != 0 || w.view().KeptFrom(first+99) != first+99 {
		t.Errorf("it is turned off as %+v", a)
	}
}
