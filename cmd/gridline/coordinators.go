package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

// changeLimit allows for every coordinator to copy a large store.
const changeLimit = 5 * time.Minute

type coordinatorsCommand struct {
	List   coordinatorsListCommand   `cmd:"" default:"withargs" help:"List the coordinators, and say which of them vote."`
	Add    coordinatorsAddCommand    `cmd:"" help:"Add coordinators, or move ones that are down to other hosts."`
	Remove coordinatorsRemoveCommand `cmd:"" help:"Remove coordinators for good."`
}

type coordinatorsListCommand struct {
	jsonFlag
	flags.Cluster
}

func (c *coordinatorsListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	return printCoordinators(ctx, apiClient, c.jsonFlag)
}

type coordinatorsAddCommand struct {
	Places   []string `arg:"" name:"name=host" help:"A coordinator's name and its host, such as coordinator-3=host-d."`
	Port     uint16   `help:"The port at which they listen for nodes. By default the one that all the others use, or 8400."`
	EtcdPort uint16   `help:"The port at which they listen for each other. By default the one that all the others use, or 8401."`
	jsonFlag
	flags.Cluster
}

func (*coordinatorsAddCommand) Help() string {
	return `Start each with an empty folder, before or after this, and with itself and the others in its flags. No other node needs a restart.
"gridline machine" numbers them at first by their places in --coordinators, from 0. To replace the first and the fourth:

  gridline coordinators add coordinator-0=host-x coordinator-3=host-y

With TLS, each needs a certificate for its host. To replace a lost zone, run one such command, and then "gridline machine remove --lost".
The stored list outranks outdated flags, but a node finds it only through a coordinator that its flags name. Flags cannot remove a coordinator,
or bring back one that was removed.`
}

func (c *coordinatorsAddCommand) Run(ctx context.Context, apiClient *client.Client) error {
	var change api.CoordinatorChange
	port, etcdPort := fmt.Sprint(c.Port), fmt.Sprint(c.EtcdPort)
	if c.Port == 0 || c.EtcdPort == 0 {
		s, err := statusWithLeader(ctx, apiClient)
		if err != nil {
			return err
		}
		usual, usualEtcd := usualPorts(s.Coordinators)
		if c.Port == 0 {
			port = usual
		}
		if c.EtcdPort == 0 {
			etcdPort = usualEtcd
		}
	}
	for _, place := range c.Places {
		name, host, _ := strings.Cut(place, "=")
		if _, _, err := net.SplitHostPort(host); host == "" || err == nil {
			return fmt.Errorf("%q is not a name and a host, such as coordinator-3=host-d; ports go in --port and --etcd-port", place)
		}
		host = strings.Trim(host, "[]")
		change.Add = append(change.Add, api.CoordinatorPlace{
			Name: name, Address: net.JoinHostPort(host, port), EtcdAddress: net.JoinHostPort(host, etcdPort),
		})
	}
	if err := changeCoordinators(ctx, apiClient, change); err != nil {
		return err
	}
	return printCoordinators(ctx, apiClient, c.jsonFlag)
}

// statusWithLeader waits for a leader, as a change of the coordinators does.
func statusWithLeader(ctx context.Context, apiClient *client.Client) (api.Status, error) {
	for began := time.Now(); ; time.Sleep(time.Second) {
		s, err := apiClient.Status(ctx)
		if err != nil || s.Leader != "" {
			return s, err
		}
		if time.Since(began) > changeLimit {
			return s, errors.New("no coordinator leads: gridline status says why")
		}
	}
}

// usualPorts returns the ports that all coordinators use, or else those of "gridline machine".
func usualPorts(coordinators []api.Coordinator) (port, etcdPort string) {
	var ports [][2]string
	for _, c := range coordinators {
		_, port, _ := net.SplitHostPort(c.Address)
		_, etcdPort, _ := net.SplitHostPort(c.EtcdAddress)
		ports = append(ports, [2]string{port, etcdPort})
	}
	if len(slices.Compact(ports)) == 1 {
		return ports[0][0], ports[0][1]
	}
	return "8400", "8401"
}

type coordinatorsRemoveCommand struct {
	Names []string `arg:"" name:"name" help:"A coordinator's name. It may be running. At least three must remain."`
	jsonFlag
	flags.Cluster
}

func (c *coordinatorsRemoveCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := removeCoordinators(ctx, apiClient, c.Names); err != nil {
		return err
	}
	return printCoordinators(ctx, apiClient, c.jsonFlag)
}

func removeCoordinators(ctx context.Context, apiClient *client.Client, names []string) error {
	if err := changeCoordinators(ctx, apiClient, api.CoordinatorChange{Remove: names}); err != nil {
		return err
	}
	for _, name := range names {
		if err := forget(ctx, apiClient, name); err != nil {
			return fmt.Errorf("%s is removed, but is still listed among the nodes: %w", name, err)
		}
	}
	return nil
}

func changeCoordinators(ctx context.Context, apiClient *client.Client, change api.CoordinatorChange) error {
	ctx, cancel := context.WithTimeoutCause(ctx, changeLimit, errors.New("the change has not been made yet: see gridline status, and give it again"))
	defer cancel()
	// A coordinator that has just stopped passes for running until the leader has missed it.
	const noticedWithin = 15 * time.Second
	for began := time.Now(); ; time.Sleep(time.Second) {
		_, err := apiClient.ChangeCoordinators(ctx, change)
		if err == nil || !strings.Contains(err.Error(), "stop it first") || time.Since(began) > noticedWithin {
			return err
		}
	}
}

func printCoordinators(ctx context.Context, apiClient *client.Client, output jsonFlag) error {
	s, err := apiClient.Status(ctx)
	switch {
	case err != nil:
		return err
	case s.Leader == "":
		return errors.New("no coordinator leads: gridline status says why")
	case s.Coordinators == nil:
		return errors.New("this cluster has a lone coordinator or an outside etcd, so its coordinators are those that --coordinators names")
	}
	return output.print(map[string]any{"coordinators": s.Coordinators}, func(w *tabwriter.Writer) {
		fmt.Fprintln(w, "NAME\tADDRESS\tETCD\tZONE\tVOTES\tSTATE")
		for _, c := range s.Coordinators {
			zone, state := "", "not heard yet"
			if i := slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == c.Name }); i >= 0 {
				zone, state = s.Nodes[i].Zone, problemOf(s.Nodes[i])
			}
			if c.Name == s.Leader {
				state = "leads"
			} else if state == "" {
				state = "up"
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", c.Name, c.Address, c.EtcdAddress, zone, map[bool]string{true: "yes", false: "no"}[c.Votes], state)
		}
	})
}

// sayWhoVotes names the voters, unless all coordinators are.
func sayWhoVotes(w io.Writer, coordinators []api.Coordinator) {
	var voters []string
	for _, c := range coordinators {
		if c.Votes {
			voters = append(voters, c.Name)
		}
	}
	if len(voters) < len(coordinators) {
		fmt.Fprintf(w, "\nOf %d coordinators, %d vote: %s. The others are admitted when they run.\n", len(coordinators), len(voters), strings.Join(voters, ", "))
	}
}
