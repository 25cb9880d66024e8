package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	registry "github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/view"
)

type machineRemoveCommand struct {
	Hosts    []string `arg:"" name:"host" help:"A machine, as its --host names it."`
	Lost     bool     `xor:"fate" help:"Also forget its nodes that are down. What only their disks have is then given up for good, and late readings are taken again."`
	Replaced bool     `xor:"fate" help:"A new machine runs under this name, with other disks. Keep that, and give up what only the old disks have."`
	jsonFlag
	flags.Cluster
}

func (*machineRemoveCommand) Help() string {
	return `It waits until the other machines have all that these had. Their nodes then stop, and so does "gridline machine". ` +
		"If this command is interrupted, the coordinators go on by themselves. " +
		"After --lost or --replaced, resends stay unknown if a lost group had only borrowed their slots, or was lost in a hand-over."
}

func (c *machineRemoveCommand) Run(ctx context.Context, apiClient *client.Client) error {
	nodes, others, err := c.nodes(ctx, apiClient)
	if err != nil {
		return err
	}
	if err := c.check(nodes); err != nil {
		return err
	}
	if !c.Replaced {
		if err := checkEnoughRemain(nodes, others); err != nil {
			return err
		}
		if coordinators := namesOf(nodes, view.Coordinator); len(coordinators) > 0 {
			if err := removeCoordinators(ctx, apiClient, coordinators); err != nil {
				return fmt.Errorf("%s: %w", strings.Join(coordinators, ", "), err)
			}
		}
	}
	if c.Lost || c.Replaced {
		if err := abandonEarlierDisks(ctx, apiClient, nodes); err != nil {
			return err
		}
	}
	if c.Replaced {
		return c.say(map[string]any{"machines": c.Hosts, "state": "replaced"}, "Gave up the earlier disks of %s.", strings.Join(c.Hosts, ", "))
	}
	if err := removeNodes(ctx, apiClient, nodes, view.Station, view.Merger); err != nil {
		return err
	}
	if err := c.awaitGone(ctx, apiClient, view.Station, view.Merger); err != nil {
		return err
	}
	// This command may be calling one of the gateways. So they go last, and are not waited for.
	if err := removeNodes(ctx, apiClient, nodes, view.Gateway); err != nil {
		return err
	}
	return c.say(map[string]any{"machines": c.Hosts, "state": "removed"}, "Removed %s.", strings.Join(c.Hosts, ", "))
}

// nodes returns the nodes that run on the command's machines, and all others.
func (c *machineRemoveCommand) nodes(ctx context.Context, apiClient *client.Client) (nodes, others []api.NodeStatus, _ error) {
	s, err := apiClient.Status(ctx)
	if err == nil && s.Leader == "" {
		err = errors.New("no coordinator leads: gridline status says why")
	}
	for _, n := range s.Nodes {
		if slices.Contains(c.Hosts, n.Machine) {
			nodes = append(nodes, n)
		} else {
			others = append(others, n)
		}
	}
	return nodes, others, err
}

// checkEnoughRemain foresees the leader's refusal of a later step, which would come after steps that cannot be undone.
func checkEnoughRemain(leaving, others []api.NodeStatus) error {
	for _, n := range leaving {
		remain := 0
		for _, other := range others {
			if other.Role == n.Role && !other.Draining && other.SilentMS <= limits.NodeTimeout.Milliseconds() {
				remain++
			}
		}
		if needed := registry.Needed(view.Role(n.Role)); remain < needed && !n.Draining && !isLostStation(n) {
			return fmt.Errorf("%d other nodes could take the work of %s, and %d are needed", remain, n.Name, needed)
		}
	}
	return nil
}

func (c *machineRemoveCommand) check(nodes []api.NodeStatus) error {
	for _, host := range c.Hosts {
		if slices.ContainsFunc(nodes, func(n api.NodeStatus) bool { return n.Machine == host }) {
			continue
		} else if !c.Lost || len(nodes) == 0 {
			return fmt.Errorf("no node is on a machine %q: gridline status --json lists each node's", host)
		}
		fmt.Fprintf(os.Stderr, "No node is on %q. Other machines may have taken all of its nodes' names.\n", host)
	}
	for _, n := range nodes {
		if isLostStation(n) && !c.Lost {
			return errStationIsDown(n)
		}
	}
	return nil
}

func abandonEarlierDisks(ctx context.Context, apiClient *client.Client, nodes []api.NodeStatus) error {
	for _, n := range nodes {
		if view.Role(n.Role) == view.Station && n.Alive {
			if err := apiClient.AbandonDisks(ctx, n.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

func errStationIsDown(n api.NodeStatus) error {
	return fmt.Errorf("%s is down, and may hold the last copy of some readings: start %s again, or add --lost if its disk is gone for good", n.Name, n.Machine)
}

func isLostStation(n api.NodeStatus) bool {
	return view.Role(n.Role) == view.Station && !n.Alive && !n.Drained
}

func namesOf(nodes []api.NodeStatus, roles ...view.Role) (names []string) {
	for _, n := range nodes {
		if slices.Contains(roles, view.Role(n.Role)) {
			names = append(names, n.Name)
		}
	}
	return names
}

// removeNodes starts to remove the nodes with the given roles. If one removal is refused, it undoes the removals that it has begun.
func removeNodes(ctx context.Context, apiClient *client.Client, nodes []api.NodeStatus, roles ...view.Role) error {
	var begun []string
	for _, n := range nodes {
		if !slices.Contains(roles, view.Role(n.Role)) || isLostStation(n) {
			continue
		}
		if err := apiClient.Remove(ctx, n.Name); err != nil {
			for _, name := range begun {
				err = errors.Join(err, apiClient.Undrain(ctx, name))
			}
			return err
		}
		begun = append(begun, n.Name)
	}
	return nil
}

// awaitGone returns once the machines have no node of some roles. It forgets the lost stations as soon as others have their seats.
func (c *machineRemoveCommand) awaitGone(ctx context.Context, apiClient *client.Client, roles ...view.Role) error {
	for waited := 0; ; waited++ {
		nodes, _, err := c.nodes(ctx, apiClient) // the work goes on through a failover
		left := namesOf(nodes, roles...)
		if err == nil && len(left) == 0 {
			return nil
		}
		for _, n := range nodes {
			switch {
			case err != nil || !slices.Contains(left, n.Name):
			case isLostStation(n) && c.Lost && n.Draining:
				_ = apiClient.Undrain(ctx, n.Name) // Each step is tried again in a second.
			case isLostStation(n) && c.Lost:
				_ = apiClient.Forget(ctx, n.Name)
			case isLostStation(n) && n.SilentMS > drainSilence.Milliseconds():
				return errStationIsDown(n)
			case n.Alive && !n.Draining:
				return fmt.Errorf("%s has been given work again", n.Name)
			}
		}
		if waited%10 == 0 && err == nil {
			fmt.Fprintf(os.Stderr, "Waiting for %s (%d s) ...\n", strings.Join(left, ", "), waited)
		}
		if !load.SleepUntil(ctx, time.Now().Add(time.Second)) {
			return errors.New("stopped waiting; the stations and mergers are still being removed, and this command again removes the rest")
		}
	}
}
