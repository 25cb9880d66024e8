package main

import (
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestEverythingRestartsButOneCoordinatorOfFiveAndThenAnotherLosesItsDisk(t *testing.T) {
	long.Waits(t, "coordinators restart and wait for each other")
	t.Parallel()
	tc := harness.StartWith(t, harness.City(3), cluster.Config{Coordinators: 5})
	tc.AddQuery("before", wholeCity(tc))
	dead := awaitQueries(t, tc, "before")
	killEach(tc, nodeNames(tc)...)
	began := time.Now()
	restartAllBut(t, tc, dead)
	leader := awaitQueries(t, tc, "before")
	t.Logf("%s leads after %v", leader, time.Since(began))
	saveAndCount(t, tc, "station-0")

	tc.AddQuery("after", wholeCity(tc))
	tc.Kill(leader)
	tc.EmptyFolder(leader)
	began = time.Now()
	check(t, tc.Restart(leader))
	check(t, tc.AwaitHealthy(t.Context(), leader))
	leader = awaitQueries(t, tc, "after", "before")
	t.Logf("%s leads after %v", leader, time.Since(began))

	check(t, tc.Restart(dead))
	check(t, tc.AwaitHealthy(t.Context(), dead))
	tc.Kill(leader)
	awaitQueries(t, tc, "after", "before")
}

func TestTwoCoordinatorsOfThreeWaitAfterARestartUntilTheThirdIsStartedEmpty(t *testing.T) {
	t.Parallel()
	tc := harness.Start(t, harness.City(3), nil)
	tc.Kill("coordinator-0")
	tc.AddQuery("on-two-disks", wholeCity(tc))
	killEach(tc, "coordinator-1", "coordinator-2")
	restartEach(t, tc, "coordinator-0", "coordinator-1")
	awaitStatusText(t, tc, "coordinator-2 is down. Start any that is down, with an empty folder if its own is lost")
	tc.EmptyFolder("coordinator-2")
	restartEach(t, tc, "coordinator-2")
	awaitQueries(t, tc, "on-two-disks")
}

func TestADeadCoordinatorIsReplacedAtOtherAddressesWhileNoWindowIsMissed(t *testing.T) {
	t.Parallel()
	const dead = "coordinator-0"
	tc := harness.StartUnderLoad(t)
	tc.Kill(dead)
	listen, etcd := harness.FreeAddress(t), harness.FreeAddress(t)
	argv := tc.Node(dead).Argv
	flag := func(name string) string { return argv[slices.Index(argv, name)+1] }
	moved := map[string]string{
		"--coordinators": strings.Replace(flag("--coordinators"), flag("--listen"), listen, 1),
		"--etcd-peers":   strings.Replace(flag("--etcd-peers"), flag("--etcd-listen"), etcd, 1),
	}
	start := func(name string) *cluster.Cluster {
		tc.Kill(name)
		process, err := tc.Duplicate(name, moved)
		check(t, err)
		t.Cleanup(func() { process.Kill(name) })
		return process
	}
	survivors := map[string]*cluster.Cluster{"coordinator-1": start("coordinator-1"), "coordinator-2": start("coordinator-2")}
	maps.Copy(moved, map[string]string{"--dir": t.TempDir(), "--listen": listen, "--etcd-listen": etcd, "--http": harness.FreeAddress(t)})
	check(t, start(dead).AwaitHealthy(t.Context(), dead))

	// The other nodes still have its old address, and must find it when it leads.
	for leader := ""; leader != dead; {
		leader = tc.AwaitStatus("every node to find the leader", func(s api.Status) bool {
			return !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return !n.Alive })
		}).Leader
		if process := survivors[leader]; process != nil {
			process.Terminate(leader)
			check(t, process.Restart(leader))
			check(t, process.AwaitHealthy(t.Context(), leader))
		}
	}
	tc.AddQuery("after", wholeCity(tc))
	tc.CheckAnswers()
}

func TestADeadCoordinatorIsMovedByOneCommandWhileNoWindowIsMissed(t *testing.T) {
	t.Parallel()
	const dead = "coordinator-0"
	tc := harness.StartUnderLoad(t)
	tc.Kill(dead)
	listen, etcd := harness.FreeAddress(t), harness.FreeAddress(t)
	argv := tc.Node(dead).Argv
	flag := func(name string) string { return argv[slices.Index(argv, name)+1] }
	moved, err := tc.Duplicate(dead, map[string]string{
		"--coordinators": strings.Replace(flag("--coordinators"), flag("--listen"), listen, 1),
		"--etcd-peers":   strings.Replace(flag("--etcd-peers"), flag("--etcd-listen"), etcd, 1),
		"--dir":          t.TempDir(), "--listen": listen, "--etcd-listen": etcd, "--http": harness.FreeAddress(t),
	})
	check(t, err)
	t.Cleanup(func() { moved.Kill(dead) })
	host, port, _ := net.SplitHostPort(listen)
	_, etcdPort, _ := net.SplitHostPort(etcd)
	said := tc.Command("coordinators add " + dead + "=" + host + " --port " + port + " --etcd-port " + etcdPort).MustSucceed(t)
	if !strings.Contains(string(said), listen) {
		t.Errorf("it says %s", said)
	}
	check(t, moved.AwaitHealthy(t.Context(), dead))

	// All other nodes have its old address in their flags, and must find it when it leads.
	for leader := ""; leader != dead; {
		leader = tc.AwaitStatus("every node to find the leader", func(s api.Status) bool {
			return !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return !n.Alive })
		}).Leader
		if leader != dead {
			tc.Terminate(leader)
			check(t, tc.Restart(leader))
			check(t, tc.AwaitHealthy(t.Context(), leader))
		}
	}
	tc.AddQuery("after", wholeCity(tc))
	tc.CheckAnswers()

	at := func(name, address string) []api.CoordinatorPlace {
		return []api.CoordinatorPlace{{Name: name, Address: address, EtcdAddress: harness.FreeAddress(t)}}
	}
	for words, change := range map[string]api.CoordinatorChange{
		"would make 2":        {Remove: []string{"coordinator-1"}},
		"is running":          {Add: at("coordinator-1", harness.FreeAddress(t))},
		"at the same place":   {Add: at("coordinator-3", listen)},
		"a host and a port":   {Add: at("coordinator-3", "a/b:1")},
		"such as coordinator": {Add: at("station-3", harness.FreeAddress(t))},
		"nothing":             {},
	} {
		if _, err := tc.Gateways.ChangeCoordinators(t.Context(), change); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%+v: %v", change, err)
		}
	}
}

func wholeCity(tc *harness.Cluster) api.Query {
	box := tc.Target.City.BBox
	return api.Query{Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5}, WindowS: 1}
}

func nodeNames(tc *harness.Cluster) (names []string) {
	for _, n := range tc.Nodes() {
		names = append(names, n.Name)
	}
	return names
}

func restartAllBut(t *testing.T, tc *harness.Cluster, dead ...string) {
	for _, n := range tc.Nodes() {
		if !slices.Contains(dead, n.Name) {
			check(t, tc.Restart(n.Name))
		}
	}
}

// awaitQueries waits for a leader, checks that it has exactly the given queries, and returns its name.
func awaitQueries(t *testing.T, tc *harness.Cluster, ids ...string) (leader string) {
	t.Helper()
	s := tc.AwaitStatus("a leader", func(api.Status) bool { return true })
	if s.Queries != len(ids) {
		t.Fatalf("%s leads with %d queries, and %v were acknowledged", s.Leader, s.Queries, ids)
	}
	return s.Leader
}

// saveAndCount sends readings to a station until some are saved, and checks that the query "before" counts exactly those.
func saveAndCount(t *testing.T, tc *harness.Cluster, station string) {
	t.Helper()
	var saved []client.Reading
	tc.Await("readings to be saved", func() bool {
		saved = savedBy(t, tc, station, readingsAtEveryStation(t, tc, 100))
		return len(saved) > 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	answers, err := tc.Gateways.Watch(ctx, client.WatchOptions{Queries: []string{"before"}, AfterMS: saved[0].Second().Millis()})
	check(t, err)
	defer answers.Close()
	a, err := answers.Next()
	check(t, err)
	if a.Status != api.OK || int(a.Count) != len(saved) {
		t.Errorf("%d readings were saved, and the answer is %+v", len(saved), a)
	}
}
