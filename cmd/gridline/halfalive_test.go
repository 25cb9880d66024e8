//go:build unix

package main

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/platform/node"
)

var coordinatorNames = []string{"coordinator-0", "coordinator-1", "coordinator-2"}

// startWithOneQuery returns a cluster whose coordinators all have the query "before", and are on record as having it.
func startWithOneQuery(t *testing.T) *harness.Cluster {
	long.Waits(t, "coordinators restart and wait for each other")
	t.Parallel()
	tc := harness.Start(t, harness.City(3), nil)
	tc.AddQuery("before", wholeCity(tc))
	awaitInSync(tc, 3)
	return tc
}

// witnessRecord returns the last record that a witness has synced. Its file is one sector with that record, or else has
// the number of records and then the records. Each of these parts begins with its length and a checksum.
func witnessRecord(tc *harness.Cluster, station string) (last string) {
	const header, sector = 8, 512
	text, _ := os.ReadFile(filepath.Join(tc.Node(station).DataDir, node.Folder, "witness"))
	if len(text) <= sector {
		return string(text)
	}
	for range 1 + binary.LittleEndian.Uint64(text[header:]) {
		if len(text) < header {
			break
		}
		size := header + int(binary.LittleEndian.Uint32(text))
		if size > len(text) {
			break
		}
		last, text = string(text[:size]), text[size:]
	}
	return last
}

// recordedInSync reports whether every station has recorded an in-sync set of some size.
func recordedInSync(tc *harness.Cluster, size int) bool {
	records := []string{witnessRecord(tc, "station-0"), witnessRecord(tc, "station-1"), witnessRecord(tc, "station-2")}
	return !slices.ContainsFunc(records, func(record string) bool { return strings.Count(record, "coordinator-") != size })
}

func awaitInSync(tc *harness.Cluster, size int) {
	tc.Await("the stations to record the coordinators that are in sync", func() bool { return recordedInSync(tc, size) })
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

func TestAPowerCutJustAfterTheWitnessesPromiseLeavesNoTrap(t *testing.T) {
	tc := startWithOneQuery(t)
	tc.Kill("coordinator-2")
	tc.AddQuery("on-two-disks", wholeCity(tc))
	awaitInSync(tc, 2)
	killEach(tc, coordinatorNames...)

	// With one station paused, the promise needs both others, so the coordinators are killed within moments of getting it.
	tc.Signal("station-2", syscall.SIGSTOP)
	before0, before1 := witnessRecord(tc, "station-0"), witnessRecord(tc, "station-1")
	restartEach(t, tc, coordinatorNames[:2]...)
	for deadline := time.Now().Add(harness.Timeout); witnessRecord(tc, "station-0") == before0 || witnessRecord(tc, "station-1") == before1; {
		if time.Sleep(200 * time.Microsecond); time.Now().After(deadline) {
			t.Fatal("the stations made no promise")
		}
	}
	killEach(tc, "coordinator-1", "coordinator-0")
	tc.Signal("station-2", syscall.SIGCONT)

	restartEach(t, tc, coordinatorNames...)
	awaitInSync(tc, 3)
	tc.Kill("coordinator-0")
	tc.AddQuery("after", wholeCity(tc))
	awaitQueries(t, tc, "after", "before", "on-two-disks")
}

func TestTheCoordinatorsResumeWithOneLinkCut(t *testing.T) {
	tc := startWithOneQuery(t)
	killInSync(t, tc, coordinatorNames...)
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

func TestTwoCoordinatorsResumeBesideOneWhoseDiskHangs(t *testing.T) {
	tc := startWithOneQuery(t)
	killInSync(t, tc, coordinatorNames...)
	logs, _ := filepath.Glob(filepath.Join(tc.Node("coordinator-2").DataDir, "etcd", "member", "wal", "*.wal"))
	check(t, os.Remove(logs[0]))
	check(t, syscall.Mkfifo(logs[0], 0o600)) // opening it never returns
	t.Cleanup(func() { tc.Kill("coordinator-2") })

	restartEach(t, tc, "coordinator-2", "coordinator-0")
	awaitStatusText(t, tc, "check its disk")
	awaitStatusText(t, tc, "coordinator-1 is down, and coordinator-2 is still recovering")
	restartEach(t, tc, "coordinator-1")
	tc.AddQuery("after", wholeCity(tc))
	awaitQueries(t, tc, "after", "before")
}

// This is the runbook's way on for a stopped log while no coordinator leads.
func TestAnEmptyStationRestartsAStoppedLogOnceItHasAView(t *testing.T) {
	long.Waits(t, "stations start from their saved views")
	t.Parallel()
	for name, giveView := range map[string]func(d *diskLossTest, empty string){
		"from coordinators": func(d *diskLossTest, _ string) { restartEach(d.t, d.Cluster, coordinatorNames...) },
		"from its peers":    func(*diskLossTest, string) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDiskLossTest(t)
			before := d.save()
			time.Sleep(5 * time.Second) // stations save their views every two
			dead, restarted := d.members[2], d.members[1]
			killEach(d.Cluster, slices.Concat(coordinatorNames, []string{dead, restarted})...)
			restartEach(t, d.Cluster, restarted)

			d.EmptyFolder(dead)
			giveView(d, dead)
			restartEach(t, d.Cluster, dead)
			d.Await("a new reading to be saved", func() bool {
				fresh, _ := client.NewReading("bus", time.Now(), d.home.Lon, d.home.Lat, 10)
				return d.offerBriefly(fresh) == client.Saved
			})
			for _, name := range coordinatorNames {
				if !d.Running(name) {
					restartEach(t, d.Cluster, name)
				}
			}
			d.AwaitStatus("a leader", func(api.Status) bool { return true })
			if a := d.askAbout(before, harness.Timeout); a.Status != api.OK || a.Count != 1 {
				t.Errorf("the second before the outage is %s, with %d readings", a.Status, a.Count)
			}
		})
	}
}

func TestTwoCoordinatorsGoOnAfterMostOfTheFirstStationsAreRetired(t *testing.T) {
	long.Waits(t, "stations are added and drained one after another")
	tc := startWithOneQuery(t)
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

func TestAQueryThatOnlyALostCoordinatorHadIsTakenBackFromTheGateways(t *testing.T) {
	tc := startWithOneQuery(t)
	tc.Kill("coordinator-0")
	tc.AddQuery("on-two-disks", wholeCity(tc))
	awaitQueries(t, tc, "before", "on-two-disks")
	killEach(tc, coordinatorNames[1:]...)
	tc.EmptyFolder("coordinator-1")
	restartEach(t, tc, coordinatorNames[:2]...)
	tc.Await("the order to be taken", func() bool { return tc.Gateways.ResumeCoordinators(t.Context()) == nil })
	tc.AwaitStatus("a leader with both queries", func(s api.Status) bool { return s.Queries == 2 })
}
