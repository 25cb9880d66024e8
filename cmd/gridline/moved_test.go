package main

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/known"
)

// startElsewhere starts a station that has stopped with a folder, on another port for nodes.
func (d *diskLossTest) startElsewhere(name string, flags map[string]string) {
	flags["--listen"] = "127.0.0.1:0"
	process, err := d.Duplicate(name, flags)
	check(d.t, err)
	d.t.Cleanup(func() { process.Kill(name) })
}

// awaitNewEpoch returns once a fresh reading is not of a second in doubt. Such a one would be sent again until it expires.
func (d *diskLossTest) awaitNewEpoch() {
	since := time.Now().Add(time.Second).UnixMilli()
	d.AwaitStatus("the group to go on", func(s api.Status) bool {
		return since < s.Groups[0].SealedMS && s.Groups[0].SealedMS < time.Now().UnixMilli()
	})
}

func TestAGroupWhoseStationsAreKilledSavesAgainOnOtherPortsWithEmptyFolders(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux names its boots")
	}
	t.Parallel()
	d := startDiskLossTest(t)
	d.save()
	killEach(d.Cluster, d.members...)
	for _, name := range d.members {
		d.startElsewhere(name, map[string]string{"--dir": t.TempDir()})
	}
	d.awaitNewEpoch()
	d.save()
}

func TestAGroupWhoseStationsAreStoppedAndMovedTogetherLosesNothing(t *testing.T) {
	t.Parallel()
	d := startDiskLossTest(t)
	before := d.save()
	for _, name := range d.members {
		d.Terminate(name)
	}
	for _, name := range d.members {
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS(d.Node(name).DataDir)))
		d.startElsewhere(name, map[string]string{"--dir": dir, "--machine-id": "new-" + name, "--boot-id": name})
	}
	d.awaitNewEpoch()
	d.save()
	if a := d.askAbout(before, harness.Timeout/2); a.Status != api.OK || a.Count != 1 {
		t.Errorf("the last reading before the move: %+v", a)
	}
	d.AwaitStatus("the seconds in doubt", func(s api.Status) bool { return s.Groups[0].Repair == "" })
}

func TestAGroupWhoseStationsStopInOrderSoonSavesOnOtherMachinesWithEmptyFolders(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-group-that-has-moved-waits-for-its-autonomy")
	d := startDiskLossTest(t)
	d.save()
	for _, name := range d.members {
		d.Terminate(name)
	}
	for _, name := range d.members {
		d.startElsewhere(name, map[string]string{"--dir": t.TempDir(), "--machine-id": "new-" + name, "--boot-id": name})
	}
	d.awaitNewEpoch()
	d.save()
}
