package main

import (
	"context"
	"fmt"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type banCommand struct {
	Node string `arg:"" help:"The station's name, such as station-7."`
	Undo bool   `help:"Accept the name again."`
	jsonFlag
	flags.Cluster
}

func (c *banCommand) Run(ctx context.Context, apiClient *client.Client) error {
	act, state, next := apiClient.Ban, "banned", `If it may have falsified readings, "gridline mask" hides its groups' seconds.`
	if c.Undo {
		act, state, next = apiClient.Unban, "accepted", "It can be started again."
	}
	if err := act(ctx, c.Node); err != nil {
		return err
	}
	return c.say(map[string]string{"node": c.Node, "state": state}, "%s is %s. %s", c.Node, state, next)
}

type maskCommand struct {
	Groups []int        `arg:"" name:"group" help:"The ids of the groups, as the status lists them."`
	From   flags.Moment `required:"" placeholder:"TIME" help:"The start: a span before now such as 2h, a time of day, or RFC 3339."`
	To     flags.Moment `placeholder:"TIME" help:"The end. By default now."`
	Undo   bool         `help:"Count those seconds again."`
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (*maskCommand) Help() string {
	return "Windows that need those seconds become incomplete, and all bins of history that overlap them are left out of answers. Nothing is deleted. " +
		"The mergers count their windows again, so answers may be late for a moment."
}

func (c *maskCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	act, state := apiClient.Mask, "masked"
	if c.Undo {
		act, state = apiClient.Unmask, "counted again"
	}
	from, to := c.From.Millis(localZone()), c.To.Millis(localZone())
	if to == 0 {
		to = time.Now().UnixMilli()
	}
	for _, group := range c.Groups {
		if err := act(ctx, group, from, to); err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
	}
	text := func(ms int64) string { return localTime(ms).Format(time.RFC3339) }
	return c.say(map[string]any{"groups": c.Groups, "from_ms": from, "to_ms": to, "masked": !c.Undo},
		"The seconds of groups %v from %s to %s are %s.", c.Groups, text(from), text(to), state)
}
