package main

import (
	"context"
	"errors"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type upgradeCommand struct {
	Status   upgradeStatusCommand `cmd:"" default:"withargs" help:"Show the cluster version, and which nodes still run the old program."`
	Finalize finalizeCommand      `cmd:"" help:"Let the nodes write the new program's formats. The old program then cannot come back."`
}

// An upgradeState is how far an upgrade has got.
type upgradeState struct {
	Version int      `json:"version"`
	Newest  int      `json:"newest_version"` // that any node's program knows
	Behind  []string `json:"behind"`         // the nodes whose programs do not
}

func upgradeStateOf(ctx context.Context, apiClient *client.Client) (upgradeState, error) {
	status, err := apiClient.Status(ctx)
	if err != nil {
		return upgradeState{}, err
	}
	if status.Leader == "" {
		return upgradeState{}, errors.New("no coordinator leads, so the nodes' programs are not known")
	}
	s := upgradeState{Version: status.ClusterVersion, Newest: status.ClusterVersion, Behind: []string{}}
	for _, n := range status.Nodes {
		s.Newest = max(s.Newest, n.NewestVersion)
	}
	for _, n := range status.Nodes {
		if n.NewestVersion < s.Newest && !n.Banned {
			s.Behind = append(s.Behind, n.Name)
		}
	}
	return s, nil
}

type upgradeStatusCommand struct {
	jsonFlag
	flags.Cluster
}

func (c *upgradeStatusCommand) Run(ctx context.Context, apiClient *client.Client) error {
	s, err := upgradeStateOf(ctx, apiClient)
	switch {
	case err != nil:
		return err
	case s.Newest == s.Version:
		return c.say(s, "The cluster has version %d, and no node's program knows a newer one.", s.Version)
	case len(s.Behind) > 0:
		return c.say(s, "The cluster has version %d. These nodes do not know %d yet: %s", s.Version, s.Newest, strings.Join(s.Behind, ", "))
	}
	return c.say(s, `The cluster has version %d, and every node knows %d. The old program can come back until you run "gridline upgrade finalize".`, s.Version, s.Newest)
}

type finalizeCommand struct {
	jsonFlag
	flags.Cluster
}

func (c *finalizeCommand) Run(ctx context.Context, apiClient *client.Client) error {
	s, err := upgradeStateOf(ctx, apiClient)
	if err != nil {
		return err
	}
	if s.Newest == s.Version {
		return c.say(api.ClusterVersion{Version: s.Version}, "The cluster has version %d already.", s.Version)
	}
	if err := apiClient.Finalize(ctx, s.Newest); err != nil {
		return err
	}
	return c.say(api.ClusterVersion{Version: s.Newest}, "The cluster now has version %d.", s.Newest)
}
