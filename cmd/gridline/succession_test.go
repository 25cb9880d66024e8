package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func (o office) stop() {
	o.Process.Signal(syscall.SIGTERM)
	o.MustSucceed(o.t)
}

func (o office) refuses(line, words string) {
	o.t.Helper()
	p := harness.Launch(o.t, line+" --dir "+o.Dir)
	harness.Await(o.t, "a refusal with "+words, func() bool { return p.HasSaid(words) })
}

// statusOf returns the status of the window of a second that ends at a time, by the stations.
func (o office) statusOf(end time.Time) string {
	gateways := o.Connect(o.t)
	q := must(gateways.Query(o.t.Context(), "all"))
	return must(gateways.Ask(o.t.Context(), api.Question{Area: q.Area, Quantiles: []float64{0.5}, WindowS: 1, EndMS: end.Unix() * 1000, PatienceS: new(3.0)})).Status
}

func TestAClusterThatStoodByTakesOverOnlyOnceTheOldOneHasStopped(t *testing.T) {
	long.Waits(t, "it starts two clusters")
	t.Parallel()
	file, store, backup := harness.City(3), t.TempDir(), filepath.Join(t.TempDir(), "backup.json")
	file.HistoryBinS = 5
	old := openOffice(t, file, store)
	old.says("query add all", "Registered")
	old.says("backup "+backup, "1 query and")
	if text := string(must(os.ReadFile(backup))); !strings.Contains(text, `"action":"query.`) {
		t.Errorf("the backup lacks the audit log: %s", text)
	}
	next := openOffice(t, file, store)
	next.refuses("restore "+backup, "still runs")
	idle := time.Now()
	harness.Await(t, "a piece of the overlap", func() bool { return must(old.Connect(t).City(t.Context())).ArchivedMS > idle.UnixMilli()+2000 })
	old.stop()
	next.refuses("restore "+backup, "ran on after this one began")
	next.says("restore --moved 0s "+backup, "1 query has its history")
	if got := next.statusOf(idle.Add(time.Second)); got != api.Incomplete {
		t.Errorf("the time in which it stood by is %s", got)
	}
	old.Up(t)
	harness.Await(t, "the old cluster's stop", func() bool {
		return strings.Contains(string(harness.Launch(t, "status --dir "+old.Dir).MustSucceed(t)), "has taken over")
	})
}

// newSnapshotOffice returns a stopped cluster that was put back to before its mask of one second, which only the store has. That is away until bringBack.
func newSnapshotOffice(t *testing.T) (o office, masked, other time.Time, bringBack func()) {
	long.Waits(t, "it starts a cluster three times")
	t.Parallel()
	store, snapshot := filepath.Join(t.TempDir(), "store"), t.TempDir()
	o = office{Launcher: harness.Up(t, "--history-store "+store), t: t}
	o.says("query add all", "Registered")
	masked = time.Now().Truncate(time.Second).Add(2 * time.Second)
	other = masked.Add(time.Second)
	time.Sleep(time.Until(other.Add(2 * time.Second)))
	o.stop()
	check(t, os.CopyFS(snapshot, os.DirFS(o.Dir)))
	o.Up(t)
	o.says(fmt.Sprintf("mask 0 --from %s --to %s", masked.Add(-time.Second).Format(time.RFC3339), masked.Format(time.RFC3339)), "masked")
	o.stop()

	check(t, errors.Join(os.RemoveAll(o.Dir), os.CopyFS(o.Dir, os.DirFS(snapshot)), os.Rename(store, store+".away")))
	return o, masked, other, func() { check(t, os.Rename(store+".away", store)) }
}

func TestWhatOnlyTheStoreMasksIsNotCountedByTheMergersWhileTheStoreIsAway(t *testing.T) {
	o, masked, other, bringBack := newSnapshotOffice(t)
	for _, logs := range must(filepath.Glob(filepath.Join(o.Dir, "station-*", "logs"))) {
		check(t, os.WriteFile(filepath.Join(logs, "restored"), nil, 0o600))
	}
	o.Up(t)
	if got := o.statusOf(masked); got != api.Incomplete {
		t.Errorf("while the store is away, the masked second is %s", got)
	}
	o.says("status", "put back from a snapshot")
	bringBack()
	harness.Await(t, "complete answers", func() bool { return o.statusOf(other) == api.Empty })
	if got := o.statusOf(masked); got != api.Incomplete {
		t.Errorf("the masked second is %s", got)
	}
}

func TestAnUnmarkedSnapshotAnswersLikeAPowerCutUntilTheStoreGivesItTheLaterMasks(t *testing.T) {
	o, masked, other, bringBack := newSnapshotOffice(t)
	o.Up(t)
	harness.Await(t, "an answer without the store", func() bool { return o.statusOf(masked) == api.Empty })
	bringBack()
	harness.Await(t, "the mask", func() bool { return o.statusOf(masked) == api.Incomplete })
	if got := o.statusOf(other); got != api.Empty {
		t.Errorf("the next second is %s", got)
	}
}
