package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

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

	pastFlags
	Partial bool `help:"Use the bins that are there, even if some are missing. Only jams then have a rank."`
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
	worst, err := c.fetch(ctx, apiClient)
	if err != nil {
		return err
	}
	return c.print(worst, func(w *tabwriter.Writer) { c.printRanking(w, &worst) })
}

func (c *worstCommand) fetch(ctx context.Context, apiClient *client.Client) (worst api.LatestAnswers, err error) {
	search := client.Search{Text: c.Search, BBox: c.Box.degrees(), Selector: string(c.Selector), Limit: c.Limit, Order: c.Order}
	period, err := c.period(ctx, apiClient, stepFlags{Partial: c.Partial})
	if err != nil {
		return worst, err
	} else if period == nil {
		return apiClient.Worst(ctx, search)
	}
	defer showWaiting("Reading history")()
	return apiClient.WorstIn(ctx, search, *period)
}

const delayNote = "\nDelay is the hours that the reporting vehicles lose in an hour, if each reports every second. If each reports every 30 s, multiply it by 30."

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
	fmt.Fprintln(w, delayNote)
	if slices.ContainsFunc(worst.Ranking, func(rank api.Rank) bool { return rank.Jam }) {
		fmt.Fprintln(w, "One vehicle that is parked, and that no other passes, can look like a jam.")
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
