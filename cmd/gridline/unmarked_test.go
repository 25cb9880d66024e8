package main

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/known"
)

func TestOldCopiesOfAllFoldersDoNotAnswerEmptyBesideAStoreThatHasTheReadings(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-copies-answer-empty-beside-the-store")
	file, snapshot := harness.City(3), t.TempDir()
	file.HistoryBinS = 5
	o := openOffice(t, file, t.TempDir())
	o.says("query add all", "Registered")
	o.stop()
	check(t, os.CopyFS(snapshot, os.DirFS(o.Dir)))
	o.Up(t)
	o.says("load --rate 300 --seconds 8s", "")
	busy := time.Now().Add(-4 * time.Second)
	harness.Await(t, "an answer with readings", func() bool { return o.statusOf(busy) == api.OK })
	harness.Await(t, "the archive", func() bool { return must(o.Connect(t).City(t.Context())).ArchivedMS > busy.UnixMilli()+2000 })
	o.stop()

	check(t, errors.Join(os.RemoveAll(o.Dir), os.CopyFS(o.Dir, os.DirFS(snapshot))))
	o.Up(t)
	for since := time.Now(); time.Since(since) < 15*time.Second; time.Sleep(time.Second) {
		if o.statusOf(busy) == api.Empty {
			t.Fatal("a second with saved readings is empty")
		}
	}
}

func TestAnUnmarkedSnapshotLiftsNoMaskWhileTheStoreIsAway(t *testing.T) {
	known.Bug(t, "a-snapshot-lifts-later-masks")
	o, masked, _, _ := newSnapshotOffice(t)
	o.Up(t)
	for since := time.Now(); time.Since(since) < 15*time.Second; time.Sleep(time.Second) {
		if got := o.statusOf(masked); got != api.Incomplete {
			t.Fatalf("the masked second is %s", got)
		}
	}
}
