package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The harness's mergers never report any history as written.
func TestHistoryHoldSLimitsForHowLongFramesAreHeld(t *testing.T) {
	w, _ := runWithoutArchive(t)
	w.Run(200 * time.Second)
	if w.view().Cluster.Recorded > w.view().Cluster.First {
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
	w.overwriteCluster(func(c *view.Cluster) { c.Recorded = 0 })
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
	w.Run(5 * time.Second)
	if w.view().Cluster.HistoryHold() != present {
		t.Error("the hold stays although a merger has written all since")
	}
}

func TestFramesAreHeldBeforeAnyMergerHasReported(t *testing.T) {
	if w, _ := runWithoutArchive(t); w.view().Cluster.HistoryHold() == view.NoHold {
		t.Error("frames expire although history has nothing")
	}
}

func TestBinsThatAreGivenUpGetAnAuditEntryWithTheCommitThatReleasesTheirFrames(t *testing.T) {
	w, _ := runWithoutArchive(t)
	hold := w.view().Cluster.Recorded
	lost := wire.GivenUp{From: hold + 5, To: hold + 15, IDs: []string{"harbor"}, Suspended: true}
	entries := func() (found []api.AuditEntry) {
		w.Run(5 * time.Second)
		all, err := control.DecodeAudit(w.expect(nil, control.Request{ReadAudit: &control.AuditStart{}}).Audit)
		must(w, err)
		return slices.DeleteFunc(all, func(e api.AuditEntry) bool { return e.Action != "history.abandon" })
	}
	for _, recorded := range []reading.Second{hold + 5, hold + 20, hold + 30} {
		w.hosts["merger-0"].role.written = wire.Written{Recorded: recorded, OthersRecorded: recorded, GivenUp: []wire.GivenUp{lost}}
		found := entries()
		if released := recorded > lost.From; w.view().Cluster.Recorded != recorded || released != (len(found) == 1) || len(found) > 1 ||
			released && (found[0].Subjects[0] != "harbor" || !strings.Contains(found[0].Detail, "suspended")) {
			t.Errorf("with a hold at %d s: %+v", w.view().Cluster.Recorded-hold, found)
		}
	}
}

func TestTheStatusSaysWhileHistoryOrTheArchiveWaitsForAStation(t *testing.T) {
	w, _ := runWithoutArchive(t)
	hold, homes := w.view().Cluster.Recorded, []city.StationID{1}
	for _, written := range []wire.Written{
		{Recorded: hold, OthersRecorded: hold + 20, Unrecorded: homes},
		{Archived: hold, OthersArchived: hold + 20, Waiting: homes},
		{Recorded: hold + 20, OthersRecorded: hold + 20},
	} {
		w.hosts["merger-0"].role.written = written
		w.Run(5 * time.Second)
		if waits := w.expect(nil, control.Request{Status: true}).Status.HistoryWaits; waits != (len(written.Unrecorded)+len(written.Waiting) > 0) {
			t.Errorf("after the report %+v, the status says %v", written, waits)
		}
	}
}

func TestANewLeaderTakesTheLastReadingToHaveComeAsItsTermBegan(t *testing.T) {
	w, _ := runWithoutArchive(t)
	before := w.Second().Millis()
	w.elect(coordinatorNames[1])
	w.Run(5 * time.Second)
	if s := w.expect(nil, control.Request{Status: true}).Status; s.LastReadingMS < before-1000 || s.LastReadingMS > s.TimeMS-4000 {
		t.Errorf("at %d, after an election at %d, it says %d", s.TimeMS, before, s.LastReadingMS)
	}
}
