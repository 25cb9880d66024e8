package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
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
	if a := restartWith(0); a.On() || a.MinCount != 0 || w.view().Cluster.ArchiveHold(0) != view.NoHold || w.view().KeptFrom(first+99) != w.view().Cluster.HistoryHold() {
		t.Errorf("it is turned off as %+v", a)
	}
}

func TestTheArchiveIsShortenedOnlyOnceAllCoordinatorsAgree(t *testing.T) {
	w := newSimCluster(t, 6)
	restart := func(name string, days, minCount int) {
		file := w.city.File
		file.ArchiveDays, file.ArchiveMinCount = days, minCount
		c, err := city.New(file)
		if err != nil {
			t.Fatal(err)
		}
		w.kill(name)
		w.startCoordinator(name, c)
	}
	want := func(leader string, days int, minCount uint64) {
		t.Helper()
		w.elect(leader)
		w.Run(5 * time.Second)
		if a := w.view().Cluster.Archive; a.Days != days || a.MinCount != minCount {
			t.Fatalf("under %s it is %+v", leader, a)
		}
	}
	first, second, stale := coordinatorNames[0], coordinatorNames[1], coordinatorNames[2]
	restart(first, 30, 50)
	restart(second, 30, 50)
	restart(stale, 1, 5)
	w.elect(first)
	w.startAll()
	w.Run(20 * time.Second)
	want(stale, 30, 50)
	for _, n := range w.expect(nil, control.Request{Status: true}).Status.Nodes {
		if strings.Contains(n.History, "archive_days 1 ") != (n.Name == stale) {
			t.Errorf("of %s the status says %q", n.Name, n.History)
		}
	}
	restart(first, 1, 5)
	w.kill(second)
	want(first, 30, 50)
	restart(second, 1, 5)
	want(first, 1, 5)
}

func TestTurningOffAnArchiveThatIsBehindAnnouncesTheBinsThatWaitedForIt(t *testing.T) {
	w, restartWith := runWithoutArchive(t)
	passed := restartWith(7).Before + 60
	w.Run(70 * time.Second)
	w.hosts["merger-0"].role.written = wire.Written{Recorded: passed, OthersRecorded: passed}
	w.Run(5 * time.Second)
	restartWith(0)
	all, err := control.DecodeAudit(w.expect(nil, control.Request{ReadAudit: &control.AuditStart{}}).Audit)
	if err != nil || !slices.ContainsFunc(all, func(e api.AuditEntry) bool { return e.Action == control.AbandonAction }) {
		t.Errorf("the audit log has %+v (%v)", all, err)
	}
}
