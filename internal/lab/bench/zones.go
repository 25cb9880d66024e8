package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// The machines of nation are groups of processes on this one. They are given to the zones in turn.
const machineCount, zoneCount = 6, 3

// machineOf spreads the nodes of each role over the machines. The gateways begin where a pair of mergers ends.
func machineOf(n cluster.Node) int {
	number, _ := strconv.Atoi(n.Name[strings.LastIndexByte(n.Name, '-')+1:])
	if n.Role == view.Gateway {
		number += 2
	}
	return number % machineCount
}

func zoneOf(n cluster.Node) int { return machineOf(n) % zoneCount }

// spreadOverZones makes a cluster the data centre of nation.
func spreadOverZones(c *cluster.Config, stations int) {
	c.Stations, c.Coordinators, c.TLS = stations, 5, true
	further := c.Args
	c.Args = func(n cluster.Node) []string {
		machine := fmt.Sprint("machine-", machineOf(n))
		args := []string{"--machine", machine, "--zone", fmt.Sprint("zone-", zoneOf(n))}
		if n.Role == view.Station {
			args = append(args, "--machine-id", machine)
		}
		if further != nil {
			args = cluster.WithFlags(args, further(n))
		}
		return args
	}
}

// supplierTarget gives the suppliers to the stations in turn, whichever shards those write. So a supplier's neighbours, to which it fails over, are in other zones.
func supplierTarget(ctx context.Context, c *city.City, options client.Options) (*load.Target, error) {
	gateway, err := client.New(options)
	if err != nil {
		return nil, err
	}
	defer gateway.Close()
	status, err := gateway.Status(ctx)
	if err != nil {
		return nil, err
	}
	stations := map[city.StationID]string{}
	for _, n := range status.Nodes {
		if id, isStation := city.StationNamed(n.Name); isStation {
			stations[id] = n.HTTP
		}
	}
	ids := slices.Sorted(maps.Keys(stations))
	if len(ids) == 0 {
		return nil, errors.New("no station has joined the cluster")
	}
	urls := make([]string, len(c.Stations))
	for i := range urls {
		urls[i] = stations[ids[i%len(ids)]]
	}
	return load.NewTarget(c, urls), nil
}

// awaitGroups waits until there is a group for each station, and each has a leader and three full copies.
func awaitGroups(ctx context.Context, c *client.Client, stations int) error {
	for {
		status, err := c.Status(ctx)
		homes := slices.DeleteFunc(status.Groups, func(g api.GroupStatus) bool { return len(g.Shards) == 0 })
		unready := slices.IndexFunc(homes, func(g api.GroupStatus) bool {
			return g.Leader == "" || len(g.Voting) < city.GroupSize || len(g.Copying) > 0
		})
		if err == nil && len(homes) >= stations && unready < 0 {
			return nil
		}
		if !load.SleepUntil(ctx, time.Now().Add(500*time.Millisecond)) {
			return fmt.Errorf("%d stations did not get a group with three copies each; there are %+v: %w", stations, homes, context.Cause(ctx))
		}
	}
}

// A connection is one direction of a TCP connection.
type connection struct{ from, to string }

var socketLine = regexp.MustCompile(`(?m)^\d+\s+\d+\s+(\S+)\s+(\S+)\s.*?pid=(\d+),(?:.*?bytes_acked:(\d+))?`)

// bytesAcrossZones reads what ss printed, and returns what each connection between two zones has delivered.
func bytesAcrossZones(sockets string, nodes []cluster.Node) map[connection]uint64 {
	zoneByPID := map[string]int{}
	for _, n := range nodes {
		zoneByPID[strconv.Itoa(n.PID)] = zoneOf(n)
	}
	zone, acked := map[connection]int{}, map[connection]uint64{}
	for _, fields := range socketLine.FindAllStringSubmatch(sockets, -1) {
		if z, ours := zoneByPID[fields[3]]; ours {
			c := connection{fields[1], fields[2]}
			zone[c] = z
			acked[c], _ = strconv.ParseUint(fields[4], 10, 64)
		}
	}
	for c, z := range zone {
		if other, ours := zone[connection{c.to, c.from}]; !ours || other == z {
			delete(acked, c)
		}
	}
	return acked
}

// countZoneBytes returns what the nodes sent between zones in the steady part of a run, by the kernel's counters.
// A connection that closes loses what it carried since they were last read.
func countZoneBytes(ctx context.Context, running *cluster.Cluster, p Profile, start reading.Second) (total uint64, err error) {
	const every, phase = 5, 100 * time.Millisecond // seconds; no answers are on their way then
	last := map[connection]uint64{}
	for second := p.steadyFrom(); second < p.Seconds+every; second += every {
		load.SleepUntil(ctx, time.UnixMilli((start + reading.Second(min(second, p.Seconds))).Millis()).Add(phase))
		sockets, err := exec.CommandContext(ctx, "ss", "--tcp", "--info", "--numeric", "--processes", "--oneline", "--no-header", "state", "established").Output()
		if err != nil {
			return 0, err
		}
		for c, acked := range bytesAcrossZones(string(sockets), running.Nodes()) {
			if acked < last[c] { // another connection has the same ports
				last[c] = 0
			}
			if second > p.steadyFrom() {
				total += acked - last[c]
			}
			last[c] = acked
		}
	}
	return total, nil
}
