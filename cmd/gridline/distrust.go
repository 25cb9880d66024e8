package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/model/city"
)

type banCommand struct {
	Node string `arg:"" help:"The station's name, such as station-7."`
	Undo bool   `help:"Accept the name again."`
	jsonFlag
	flags.Cluster
}

func (*banCommand) Help() string {
	return `The station's groups stop for a few seconds, and go on with other stations. A station of the city file can be banned before it has joined.
A banned station cannot be forgotten, since that would lift the ban.`
}

func (c *banCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if c.Undo {
		if err := apiClient.Unban(ctx, c.Node); err != nil {
			return err
		}
		return c.say(map[string]string{"node": c.Node, "state": "accepted"}, "%s is accepted. It can be started again.", c.Node)
	}
	if err := apiClient.Ban(ctx, c.Node); err != nil {
		return err
	}
	status, err := apiClient.Status(ctx)
	if err == nil && status.Leader == "" {
		err = errors.New("no coordinator leads")
	}
	if err != nil {
		return fmt.Errorf("%s is banned, but its groups cannot be listed; repeat the command: %w", c.Node, err)
	}
	groups, advice := groupsEverSeating(c.Node, status.Groups), "It has had no seat in any group within retention_s."
	if len(groups) > 0 {
		advice = fmt.Sprintf("It could falsify any second whose frames these groups still kept when it was stolen. To hide those seconds:\n\n    gridline mask %s --from TIME\n\n"+
			"TIME is the theft less retention_s and late_s.", strings.Trim(fmt.Sprint(groups), "[]"))
	}
	const older = "Seats that it left over retention_s ago are not recorded. If it was stolen before then, mask the groups that it may have stood in for too."
	return c.say(map[string]any{"node": c.Node, "state": "banned", "groups": groups}, "%s is banned. %s\n%s", c.Node, advice, older)
}

// groupsEverSeating lists the groups of which a station is or was a member, and which therefore accept frames from it.
func groupsEverSeating(station string, all []api.GroupStatus) []int32 {
	groups := []int32{}
	for _, g := range all {
		if slices.ContainsFunc(slices.Concat(g.Members, g.Former), func(id int32) bool { return city.StationID(id).Name() == station }) {
			groups = append(groups, g.Group)
		}
	}
	return groups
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
	return "It hides the readings that arrived at the groups in those seconds, also late ones. Windows and bins that could have any become incomplete, from late_s earlier on. " +
		"Nothing is deleted, so a program that reads the store's files still sees those bins. " +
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
