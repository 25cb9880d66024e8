package main

import (
	"context"
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type bottlenecksCommand struct {
	networkQueryFlag
	Search string `placeholder:"NAME" help:"Only of the segments whose name or id contains these words."`
	Box    *box   `placeholder:"W,S,E,N" help:"Only of those that reach into this rectangle."`
	selectorFlag
	Limit int `short:"n" default:"20" help:"How many to list."`
	pastFlags
	unitFlag
	jsonFlag
	flags.Cluster
}

func (*bottlenecksCommand) Help() string {
	return `A bottleneck is neighbouring slow segments. They are ranked by the time that the reporting vehicles lose. Examples:

  gridline bottlenecks
  gridline bottlenecks --from 30d --days mon-fri -l 'road=~motorway|trunk'`
}

func (c *bottlenecksCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if c.Limit < 1 {
		return errors.New("--limit: give 1 or more")
	}
	period, err := c.period(ctx, apiClient, stepFlags{})
	if err != nil {
		return err
	}
	done := showWaiting("Reading history")
	list, err := apiClient.Bottlenecks(ctx, c.Query, client.Search{Text: c.Search, BBox: c.Box.degrees(), Selector: string(c.Selector), Limit: c.Limit}, period)
	done()
	if err != nil {
		return err
	}
	return c.print(list, func(w *tabwriter.Writer) {
		fmt.Fprintf(w, "%s found.", counted(list.Total, "bottleneck was", "bottlenecks were"))
		if list.Covered < 1 {
			fmt.Fprintf(w, " Only %.4g%% of the data is there, so there may be more.", 100*list.Covered)
		}
		if list.Unjudged > 0 {
			fmt.Fprintf(w, " Too few vehicles reported to judge %s.", counted(list.Unjudged, "more quarter hour of a queue", "more quarter hours of queues"))
		}
		fmt.Fprintln(w)
		if len(list.Bottlenecks) > 0 && period == nil {
			c.printNewest(w, list.Bottlenecks)
		} else if len(list.Bottlenecks) > 0 {
			printPastBottlenecks(w, list.Bottlenecks)
		}
	})
}

func costOf(b *api.Bottleneck) string {
	text := minutes(b.DelayS)
	if b.Blocked {
		text = "blocked"
	}
	for _, reason := range b.Doubt {
		text += ", but " + api.DoubtText(reason)
	}
	return text
}

func (c *bottlenecksCommand) printNewest(w *tabwriter.Writer, list []api.Bottleneck) {
	fmt.Fprintln(w, "\nHEAD\tLENGTH\tSPEED\tCOSTS A VEHICLE\tFOR\tDELAY\tID")
	for _, b := range list {
		lasted := minutes(new(float64(b.DurationS)))
		if b.AtLeast {
			lasted += " or more"
		}
		speed := c.speed(b.SpeedMPS)
		if b.Blocked { // Its vehicles may be crawling.
			speed = "-"
		}
		fmt.Fprintf(w, "%s\t%.0f m\t%s\t%s\t%s\t%.3g\t%s\n", b.Name, b.LengthM, speed, costOf(&b), lasted, b.Delay, b.Head)
	}
	fmt.Fprintln(w, delayNote)
}

func printPastBottlenecks(w *tabwriter.Writer, list []api.Bottleneck) {
	fmt.Fprintln(w, "\nHEAD\tTIMES\tIN ALL\tLOST HOURS\tWORST BEGAN\tLENGTH\tCOST A VEHICLE\tID")
	for _, b := range list {
		lasted := minutes(new(float64(b.DurationS)))
		if b.Thin {
			lasted = "about " + lasted + ", from few vehicles"
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%.3g\t%s\t%.0f m\t%s\t%s\n",
			b.Name, b.Events, lasted, b.LostHours, localTime(b.StartMS).Format(time.DateTime), b.LengthM, costOf(&b), b.Head)
	}
	fmt.Fprintln(w, "\nLost hours are those of the reporting vehicles, if each reports every second. If each reports every 30 s, multiply them by 30.")
}
