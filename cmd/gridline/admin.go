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
			return fmt.Errorf("%s is silent, and has not reported that others have its frames: start it again, or if it is lost for good, undo the drain and forget it", c.Node)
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
	Node string `arg:"" help:"The name of a node that is drained and stopped."`
	jsonFlag
	flags.Cluster
}

func (c *forgetCommand) Run(ctx context.Context, apiClient *client.Client) error {
	c.awaitSilence(ctx, apiClient)
	if err := apiClient.Forget(ctx, c.Node); err != nil {
		return err
	}
	return c.say(map[string]string{"node": c.Node, "state": "forgotten"}, "%s is forgotten.", c.Node)
}

// awaitSilence waits the few seconds that the leader needs to notice that a node has stopped.
func (c *forgetCommand) awaitSilence(ctx context.Context, apiClient *client.Client) {
	for range 20 {
		s, _ := apiClient.Status(ctx)
		if !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == c.Node && n.Alive }) {
			return
		}
		time.Sleep(250 * time.Millisecond)
	}
}

type replaceGroupCommand struct {
	Station int  `arg:"" help:"The id of the station whose log is lost."`
	Yes     bool `help:"Really do it. This cannot be undone."`

	EarlierStopped bool `help:"Go on although too few stations are up to stop the old log. You have made sure that its lost members have stopped for good. If two are only cut off, answers will lack readings that they acknowledge, and will not say so."`
	jsonFlag
	flags.Cluster
}

func (*replaceGroupCommand) Help() string {
	return "Use it when two of the three stations that keep a log will never come back. A new log takes over the station's " +
		"cells from now on. Windows that need the lost seconds stay incomplete until they have moved past them. " +
		"If only one is lost, start a station with its id and an empty folder instead, which loses nothing. " +
		"A log that waits only because a member's machine has rebooted is not given up by --earlier-stopped: it gets a successor."
}

func (c *replaceGroupCommand) Run(ctx context.Context, apiClient *client.Client) error {
	s, err := apiClient.Status(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(s.Groups, func(g api.GroupStatus) bool { return int(g.Group) == c.Station })
	switch {
	case s.Leader == "":
		return errors.New("no coordinator leads")
	case i < 0:
		return fmt.Errorf("there is no station %d", c.Station)
	case !c.Yes:
		return fmt.Errorf("the log is kept by stations %v, of which %v are up; add --yes to give it up for good", s.Groups[i].Members, s.Groups[i].Voting)
	}
	g, err := apiClient.ReplaceGroup(ctx, c.Station, s.Groups[i].Epoch, c.EarlierStopped)
	if err != nil {
		return err
	}
	return c.say(g, "From %s on, stations %v keep a new log for station %d.", timeOfDay(g.FirstMS), g.Members, c.Station)
}
