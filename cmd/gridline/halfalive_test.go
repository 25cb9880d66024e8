//go:build unix

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

var coordinatorNames = []string{"coordinator-0", "coordinator-1", "coordinator-2"}

// startWithOneQuery returns a cluster that has the query "before".
func startWithOneQuery(t *testing.T, coordinators int) *harness.Cluster {
	long.Waits(t, "coordinators restart and wait for each other")
	t.Parallel()
	tc := harness.StartWith(t, harness.City(3), cluster.Config{Coordinators: coordinators})
	tc.AddQuery("before", wholeCity(tc))
	return tc
}

func restartEach(t *testing.T, tc *harness.Cluster, names ...string) {
	for _, name := range names {
		check(t, tc.Restart(name))
	}
}

func killEach(tc *harness.Cluster, names ...string) {
	for _, name := range names {
		tc.Kill(name)
	}
}

func awaitStatusText(t *testing.T, tc *harness.Cluster, text string) {
	tc.Await("the status to say: "+text, func() bool { return strings.Contains(string(tc.Command("status").MustSucceed(t)), text) })
}

func TestAPowerCutJustAfterAVoteLeavesNoTrap(t *testing.T) {
	tc := startWithOneQuery(t, 3)
	tc.Kill("coordinator-2")
	tc.AddQuery("on-two-disks", wholeCity(tc))
	killEach(tc, coordinatorNames...)

	vote := func() string {
		text, _ := os.ReadFile(filepath.Join(tc.Node("coordinator-0").DataDir, "etcd", "generation"))
		return string(text)
	}
	before := vote()
	restartEach(t, tc, coordinatorNames...)
	for deadline := time.Now().Add(harness.Timeout); vote() == before; {
		time.Sleep(200 * time.Microsecond)
		if time.Now().After(deadline) {
			t.Fatal("it has not voted")
		}
	}
	killEach(tc, coordinatorNames...)

	restartEach(t, tc, coordinatorNames...)
	for _, name := range coordinatorNames {
		check(t, tc.AwaitHealthy(t.Context(), name))
	}
	tc.Kill("coordinator-0")
	tc.AddQuery("after", wholeCity(tc))
	awaitQueries(t, tc, "after", "before", "on-two-disks")
}

func TestTheCoordinatorsResumeWithOneLinkCut(t *testing.T) {
	tc := startWithOneQuery(t, 3)
	killEach(tc, coordinatorNames...)
	flag := func(name, flag string) string {
		argv := tc.Node(name).Argv
		return argv[slices.Index(argv, flag)+1]
	}
	for name, unreachable := range map[string]string{"coordinator-0": "coordinator-2", "coordinator-2": "coordinator-0"} {
		peers := strings.Replace(flag(name, "--etcd-peers"), flag(unreachable, "--etcd-listen"), harness.FreeAddress(t), 1)
		process, err := tc.Duplicate(name, map[string]string{"--etcd-peers": peers})
		check(t, err)
		t.Cleanup(func() { process.Kill(name) })
	}
	awaitStatusText(t, tc, "coordinator-1 is down, and coordinator-2 is down")
	restartEach(t, tc, "coordinator-1")
	tc.AddQuery("after", wholeCity(tc))
	awaitQueries(t, tc, "after", "before")
}

func TestFourCoordinatorsResumeBesideOneWhoseDiskHangs(t *testing.T) {
	tc := startWithOneQuery(t, 5)
	killEach(tc, append(coordinatorNames, "coordinator-3", "coordinator-4")...)
	logs, _ := filepath.Glob(filepath.Join(tc.Node("coordinator-2").DataDir, "etcd", "member", "wal", "*.wal"))
	check(t, os.Remove(logs[0]))
	check(t, syscall.Mkfifo(logs[0], 0o600)) // opening it never returns
	t.Cleanup(func() { tc.Kill("coordinator-2") })

	restartEach(t, tc, "coordinator-2", "coordinator-0", "coordinator-3", "coordinator-4")
	awaitStatusText(t, tc, "check its disk")
	awaitStatusText(t, tc, "coordinator-1 is down, and coordinator-2 is still recovering")
	restartEach(t, tc, "coordinator-1")
	tc.AddQuery("after", wholeCity(tc))
	awaitQueries(t, tc, "after", "before")
}

func TestAnEmptyStationRestartsAStoppedLogOnceACoordinatorLeads(t *testing.T) {
	long.Waits(t, "stations wait for the coordinators")
	t.Parallel()
	d := startDiskLossTest(t)
	before := d.save()
	time.Sleep(5 * time.Second) // so that the later readings are of other seconds
	dead, restarted := d.members[2], d.members[1]
	killEach(d.Cluster, slices.Concat(coordinatorNames, []string{dead, restarted})...)
	restartEach(t, d.Cluster, restarted)

	d.EmptyFolder(dead)
	restartEach(t, d.Cluster, append(coordinatorNames, dead)...)
	d.Await("a new reading to be saved", func() bool {
		fresh, _ := client.NewReading("bus", time.Now(), d.home.Lon, d.home.Lat, 10)
		return d.offerBriefly(fresh) == client.Saved
	})
	d.AwaitStatus("a leader", func(api.Status) bool { return true })
	if a := d.askAbout(before, harness.Timeout); a.Status != api.OK || a.Count != 1 {
		t.Errorf("the second before the outage is %s, with %d readings", a.Status, a.Count)
	}
}

func TestTwoCoordinatorsGoOnAfterMostOfTheFirstStationsAreRetired(t *testing.T) {
	long.Waits(t, "stations are added and drained one after another")
	tc := startWithOneQuery(t, 3)
	tc.AddNode("station-0", "--id", "8")
	tc.AddNode("station-0", "--id", "9")
	tc.AwaitStatus("five groups", func(s api.Status) bool { return len(s.Groups) == 5 })
	for _, name := range []string{"station-1", "station-2"} {
		tc.Command("drain --wait " + name).MustSucceed(t)
		tc.Terminate(name)
		tc.AwaitStatus(name+" to be down", func(s api.Status) bool {
			return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == name && !n.Alive })
		})
		tc.Command("drain --undo " + name).MustSucceed(t)
		tc.Command("forget " + name).MustSucceed(t)
	}
	tc.Kill("coordinator-2")
	tc.AddQuery("after", wholeCity(tc))
}

// copyFolder copies the folder of a node that is not running, and returns a function that puts the copy back.
func copyFolder(t *testing.T, tc *harness.Cluster, name string) (putBack func()) {
	old := t.TempDir()
	check(t, os.CopyFS(old, os.DirFS(tc.Node(name).DataDir)))
	return func() {
		tc.EmptyFolder(name)
		check(t, os.CopyFS(tc.Node(name).DataDir, os.DirFS(old)))
	}
}

func TestCoordinatorsWithTwoBadDisksStopWithAnAlarmWhileAnswersGoOn(t *testing.T) {
	for alarm, emptied := range map[string]bool{"are empty or damaged": true, "their store has gone back": false} {
		t.Run(alarm, func(t *testing.T) {
			tc := startWithOneQuery(t, 3)
			killEach(tc, coordinatorNames...)
			spoil := []func(){copyFolder(t, tc, "coordinator-1"), copyFolder(t, tc, "coordinator-2")}
			restartEach(t, tc, coordinatorNames...)
			for _, name := range coordinatorNames {
				check(t, tc.AwaitHealthy(t.Context(), name))
			}
			tc.Kill("coordinator-0")
			tc.AddQuery("on-two-disks", wholeCity(tc))
			_, err := tc.Gateways.Queries(t.Context()) // which waits until a gateway has it
			check(t, err)
			killEach(tc, coordinatorNames...)
			var putBack []func()
			for i, name := range coordinatorNames {
				putBack = append(putBack, copyFolder(t, tc, name))
				if i > 0 && emptied {
					tc.EmptyFolder(name)
				} else if i > 0 {
					spoil[i-1]()
				}
			}
			restartEach(t, tc, coordinatorNames...)
			awaitStatusText(t, tc, alarm)
			saveAndCount(t, tc, "station-0")

			killEach(tc, coordinatorNames...)
			for _, put := range putBack {
				put()
			}
			restartEach(t, tc, coordinatorNames...)
			awaitQueries(t, tc, "before", "on-two-disks")
		})
	}
}
