package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type worstCommand struct {
	Search string `placeholder:"NAME" help:"Only the queries and segments whose name or id contains these words."`
	Box    *box   `placeholder:"W,S,E,N" help:"Only those that reach into this rectangle."`
	selectorFlag
	Limit int    `short:"n" default:"20" help:"How many to list."`
	Order string `default:"delay" enum:"delay,share_of_limit" help:"By delay, or by share_of_limit, with standstills first."`

	From    *flags.LocalTime `placeholder:"TIME" help:"Rank a period of history that begins then: 2027-03-01, 07:30 today, 2h ago, or 7d for the midnight seven days ago. By default the newest answers are ranked."`
	To      *flags.LocalTime `placeholder:"TIME" help:"End of the period, which is not part of it. By default now."`
	Days    string           `placeholder:"mon-fri" help:"Only these days of the period."`
	Hours   string           `placeholder:"7-10" help:"Only these hours of the period: 7-10 is from 7:00 to before 10:00."`
	Partial bool             `help:"Use the bins that are there, even if some are missing. Only jams then have a rank."`
	zoneFlag
	unitFlag
	jsonFlag
	flags.Cluster
}

func (*worstCommand) Help() string {
	return `Delay is the time that the reporting vehicles lose against the limit, with one vehicle's stop left out. Examples:

  gridline worst
  gridline worst -l 'road=~trunk|primary' --from 7d --to 0d --days mon-fri --hours 7-10`
}

func (c *worstCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if c.Limit < 1 {
		return errors.New("--limit: give 1 or more")
	}
	if c.From == nil && (c.Days+c.Hours != "" || c.Partial || c.To != nil) {
		return errors.New("--to, --days, --hours and --partial are of a period; give --from too")
	}
	worst, err := c.fetch(ctx, apiClient)
	if err != nil {
		return err
	}
	return c.print(worst, func(w *tabwriter.Writer) { c.printRanking(w, &worst) })
}

func (c *worstCommand) fetch(ctx context.Context, apiClient *client.Client) (worst api.LatestAnswers, err error) {
	search := client.Search{Text: c.Search, BBox: c.Box.degrees(), Selector: string(c.Selector), Limit: c.Limit, Order: c.Order}
	if c.From == nil {
		return apiClient.Worst(ctx, search)
	}
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return worst, err
	}
	city, err := apiClient.City(ctx)
	if err != nil {
		return worst, err
	}
	period := periodFlags{stepFlags: stepFlags{Days: c.Days, Hours: c.Hours, Partial: c.Partial, zoneFlag: c.zoneFlag}}
	r, err := period.request(*c.From, *cmp.Or(c.To, new(flags.At(time.Now()))), int64(city.HistoryBinS))
	if err != nil {
		return worst, err
	}
	defer showWaiting("Reading history")()
	return apiClient.WorstIn(ctx, search, api.Period{FromMS: r.FromMS, ToMS: r.ToMS, Days: r.Days, Hours: r.Hours, TZ: r.TZ, Partial: r.Partial})
}

func (c *worstCommand) printRanking(w *tabwriter.Writer, worst *api.LatestAnswers) {
	var reasons []string
	leftOut := 0
	for words, count := range worst.LeftOut.Reasons() {
		reasons, leftOut = append(reasons, fmt.Sprint(count, " ", words)), leftOut+count
	}
	fmt.Fprintf(w, "%s a rank.", counted(worst.Total, "place has", "places have"))
	if leftOut > 0 {
		fmt.Fprintf(w, " %s left out: %s.", counted(leftOut, "is", "are"), strings.Join(reasons, ", "))
	}
	if c.From != nil && !c.Partial && worst.LeftOut.NoData > 0 {
		fmt.Fprint(w, " For those whose history lacks a part of the period, add --partial.")
	}
	fmt.Fprintln(w)
	if len(worst.Ranking) == 0 {
		return
	}
	fmt.Fprintln(w, "\nPLACE\tDELAY\tSPEED\tREADINGS\tVERDICT\tID")
	for i, rank := range worst.Ranking {
		a := &worst.Answers[i]
		fmt.Fprintf(w, "%s\t%.3g\t%s\t%d\t%s\t%s\n", rank.Name, rank.Delay, c.againstLimit(rank), a.Count, verdictOf(rank, a), placeID(rank.Query, rank.Segment))
	}
	if slices.ContainsFunc(worst.Ranking, func(rank api.Rank) bool { return rank.Jam }) {
		fmt.Fprintln(w, "\nOne vehicle that is parked, and that no other passes, can look like a jam.")
	}
}

func (c *worstCommand) againstLimit(rank api.Rank) string {
	limit := cmp.Or(rank.AssumedLimitMPS, rank.LimitMPS)
	switch {
	case rank.Standstill:
		return c.speed(0)
	case rank.AssumedLimitMPS > 0:
		return fmt.Sprintf("%.0f%% of an assumed %s", 100*rank.ShareOfLimit, c.speed(limit))
	}
	return fmt.Sprintf("%.0f%% of %s", 100*rank.ShareOfLimit, c.speed(limit))
}

func verdictOf(rank api.Rank, a *api.Answer) string {
	words := []string{"moving"}
	if rank.Standstill {
		words[0] = "standstill"
	} else if rank.Jam {
		words[0] = "jam"
	}
	for _, reason := range a.Doubt {
		words = append(words, api.DoubtText(reason))
	}
	return strings.Join(words, ", but ")
}
