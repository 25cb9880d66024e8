package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
)

// drainSilence is how long drain --wait waits for a station that sends no heartbeats.
const drainSilence = 2 * time.Minute

type drainCommand struct {
	Node string `arg:"" help:"The node's name, such as station-7 or merger-1."`
	Undo bool   `xor:"undo" help:"Give the node work again."`
	Wait bool   `xor:"undo" help:"Wait until the node has no work left."`
	jsonFlag
	flags.Cluster
}

func (*drainCommand) Help() string {
	return `A station is drained once others have its frames, no resend can need its log, and its seconds in doubt are settled. That takes about
the resend horizon. --wait fails if the station is silent for two minutes. A drain that would leave too few nodes is refused.`
}

func (c *drainCommand) Run(ctx context.Context, apiClient *client.Client) error {
	act := apiClient.Drain
	state := "draining"
	next := `"gridline status" says when it is drained.`
	if c.Undo {
		act = apiClient.Undrain
		state = "working"
		next = ""
	}
	if err := act(ctx, c.Node); err != nil {
		return err
	}
	if c.Wait {
		if err := c.awaitDrained(ctx, apiClient); err != nil {
			return err
		}
		state = "drained"
		next = "It can be stopped, and then forgotten: gridline forget " + c.Node
	}
	return c.say(map[string]string{"node": c.Node, "state": state}, "%s is %s. %s", c.Node, state, next)
}

func (c *drainCommand) awaitDrained(ctx context.Context, apiClient *client.Client) error {
	for waited := 0; ; waited++ {
		s, _ := apiClient.Status(ctx) // the work goes on through a failover
		if slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == c.Node && n.Drained }) {
			return nil
		}
		if s.Leader != "" && slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == c.Node && !n.Draining }) {
			return errors.New("somebody has given the node work again")
		}
		if slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool {
			return n.Name == c.Node && n.Role == string(view.Station) && n.SilentMS > drainSilence.Milliseconds()
		}) {
			return fmt.Errorf("%s is silent, and has not reported that others have its frames: start it again, or if its disk is lost for good, undo the drain and forget it", c.Node)
		}
		if waited%10 == 0 {
			fmt.Fprintf(os.Stderr, "Waiting for %s to be drained (%d s) ...\n", c.Node, waited)
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return errors.New("stopped waiting; the node is still being drained")
		}
	}
}

type forgetCommand struct {
	Node string `arg:"" help:"The name of a node that is drained and stopped, or of a source that has ended."`
	jsonFlag
	flags.Cluster
}

func (c *forgetCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := forget(ctx, apiClient, c.Node); err != nil {
		return err
	}
	return c.say(map[string]string{"node": c.Node, "state": "forgotten"}, "%s is forgotten.", c.Node)
}

// forget waits the few seconds that the leader needs to be sure that a node has stopped. A new leader needs them again.
func forget(ctx context.Context, apiClient *client.Client, name string) error {
	mayRun := func() bool {
		s, _ := apiClient.Status(ctx)
		return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == name && n.SilentMS <= limits.NodeTimeout.Milliseconds() }) ||
			slices.ContainsFunc(s.Sources, func(s api.SourceStatus) bool { return s.Name == name && !s.Silent })
	}
	for range 32 {
		if !mayRun() {
			if err := apiClient.Forget(ctx, name); err == nil || !mayRun() {
				return err
			}
		}
		time.Sleep(250 * time.Millisecond)
	}
	return apiClient.Forget(ctx, name)
}
