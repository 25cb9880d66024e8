package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/view"
)

func machineOf(station int) string { return fmt.Sprint("127.0.0.", 10+station) }

// isEven reports whether so many stations each write one group and have three seats, in groups that are whole and have all the shards.
func isEven(s api.Status, stations, shards int) bool {
	seats, writes := map[int32]int{}, map[string]int{}
	for _, g := range s.Groups {
		if len(g.Shards) == 0 {
			continue
		}
		if len(g.Voting) < 3 || len(g.Copying) > 0 || g.Leader == "" {
			return false
		}
		shards -= len(g.Shards)
		writes[g.Leader]++
		for _, id := range g.Members {
			seats[id]++
		}
	}
	for _, n := range seats {
		if n != 3 {
			return false
		}
	}
	return shards == 0 && len(seats) == stations && len(writes) == stations
}

func TestADataCentreGrowsFromThreeMachinesToNineAndShrinksWithoutMissingAWindow(t *testing.T) {
	long.Waits(t, "the planner waits until the machines have stopped coming and going")
	t.Parallel()
	const shards = 27
	file := harness.City(shards)
	file.Stations, file.Shards = nil, shards
	tc := harness.Start(t, file, func(n cluster.Node) []string {
		if n.Role != view.Station {
			return nil
		}
		return []string{"--machine", machineOf(int(*n.Station))}
	}).UnderLoad()
	tc.FollowStations()
	awaitEven := func(stations int) {
		began := time.Now()
		tc.AwaitStatus(fmt.Sprint("even seats on ", stations), func(s api.Status) bool { return isEven(s, stations, shards) })
		t.Logf("%d stations are even after %v", stations, time.Since(began))
	}
	awaitEven(3)

	argv, machines := tc.Node("station-0").Argv, map[int]*harness.Program{}
	for id := 3; id < 9; id++ {
		machines[id] = harness.Launch(t, fmt.Sprintf("machine --city %s --dir %s --host %s --stations %d --secrets %s --insecure-network "+
			"--coordinators 127.0.0.1 --node-flags station=--coordinators=%s",
			harness.WriteCity(t, file), t.TempDir(), machineOf(id), id, filepath.Join(tc.Dir(), "secrets"), argv[slices.Index(argv, "--coordinators")+1]))
	}
	awaitEven(9)

	leaving, command := []int{0, 1, 3, 4, 5, 6}, "machine remove"
	for _, id := range leaving {
		command += " " + machineOf(id)
	}
	began := time.Now()
	tc.Command(command).MustSucceed(t)
	t.Logf("the removal took %v", time.Since(began))
	for _, id := range leaving[2:] {
		machines[id].MustSucceed(t)
	}
	tc.Await("the end of the first stations", func() bool { return !tc.Running("station-0") && !tc.Running("station-1") })
	awaitEven(3)
	tc.CheckAnswers()
}
