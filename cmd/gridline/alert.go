package main

import (
	"cmp"
	"context"
	"fmt"
	"text/tabwriter"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type alertCommand struct {
	Add  alertAddCommand    `cmd:"" help:"Make a rule on one of a query's percentiles, its mean or a share."`
	List alertListCommand   `cmd:"" aliases:"ls" help:"List the rules and their states."`
	Rm   alertRemoveCommand `cmd:"" help:"Remove rules, and resolve their alerts."`
}

type alertAddCommand struct {
	ID            string            `arg:"" help:"The rule's id."`
	Query         string            `short:"q" required:"" placeholder:"ID" help:"The query whose answers the rule is evaluated on."`
	Percentile    percentile        `short:"p" default:"50" help:"One of the query's percentiles."`
	Mean          bool              `xor:"measure" help:"Evaluate the mean in place of a percentile."`
	ShareOver     *float64          `xor:"measure" placeholder:"SPEED" help:"Evaluate the share above one of the query's speeds in place of a percentile. --below and --above are then percentages."`
	Below         *float64          `required:"" xor:"side" placeholder:"SPEED" help:"Fire when it is certainly below this."`
	Above         *float64          `required:"" xor:"side" placeholder:"SPEED" help:"Fire when it is certainly above this."`
	Hold          flags.Span        `default:"60s" help:"How long that, or a lack of data, must last."`
	Webhook       string            `placeholder:"URL" help:"Where to post alerts. The gateways must allow it, with --webhook-allow."`
	WebhookFormat string            `enum:",plain,alertmanager,slack" default:"" placeholder:"FORMAT" help:"plain, alertmanager or slack. By default the URL decides."`
	Label         map[string]string `placeholder:"NAME=VALUE" help:"Labels for routing the alerts."`
	Replace       bool              `help:"Change the rule, if it exists."`
	unitFlag
	jsonFlag
	flags.Cluster
}

func (*alertAddCommand) Help() string {
	return `Examples:

  gridline alert add jam -q harbor -p 50 --below 15 --hold 2m --webhook http://localhost:9093/api/v2/alerts
  gridline alert add speeding -q school --share-over 30 --above 15`
}

func (c *alertAddCommand) Run(ctx context.Context, apiClient *client.Client) error {
	rule := api.Rule{Query: c.Query, Quantile: c.Percentile.quantile(), HoldS: int(c.Hold), Webhook: c.Webhook, WebhookFormat: c.WebhookFormat, Labels: c.Label}
	c.setCondition(&rule)
	put := apiClient.PutRule
	if c.Replace {
		put = apiClient.ReplaceRule
	}
	a, err := put(ctx, c.ID, rule)
	if err != nil {
		return err
	}
	if q, _ := apiClient.Query(ctx, c.Query); q.MixedWith != "" {
		return c.say(a, "Rule %s has no data for as long as %s is marked as mixed with %s.", a.ID, q.ID, q.MixedWith)
	}
	return c.say(a, "Rule %s fires when %s.", a.ID, c.condition(a.Rule))
}

func (c *alertAddCommand) setCondition(r *api.Rule) {
	limit := *cmp.Or(c.Below, c.Above)
	below, above, value := &r.BelowMPS, &r.AboveMPS, c.toMPS(limit)
	if c.ShareOver != nil {
		r.ThresholdMPS = new(c.toMPS(*c.ShareOver))
		below, above, value = &r.BelowShare, &r.AboveShare, limit/100
	}
	if r.Mean = c.Mean; c.Mean || c.ShareOver != nil {
		r.Quantile = 0
	}
	if c.Below != nil {
		*below = &value
	} else {
		*above = &value
	}
}

func (f unitFlag) condition(r api.Rule) string {
	side := "above"
	if r.BelowMPS != nil || r.BelowShare != nil {
		side = "below"
	}
	if r.ThresholdMPS != nil {
		return fmt.Sprintf("the share of %s over %s is %s %.10g%% for %d s", r.Query, f.speed(*r.ThresholdMPS), side, 100**cmp.Or(r.BelowShare, r.AboveShare), r.HoldS)
	}
	what := percentileName(r.Quantile)
	if r.Mean {
		what = "the mean"
	}
	return fmt.Sprintf("%s of %s is %s %s for %d s", what, r.Query, side, f.speed(*cmp.Or(r.BelowMPS, r.AboveMPS)), r.HoldS)
}

type alertListCommand struct {
	unitFlag
	jsonFlag
	flags.Cluster
}

func (c *alertListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	alerts, err := apiClient.Alerts(ctx)
	if err != nil {
		return err
	}
	if len(alerts) == 0 {
		return c.say(api.AlertList{Alerts: alerts}, "There are no rules. To make one: gridline alert add --help")
	}
	return c.print(api.AlertList{Alerts: alerts}, func(w *tabwriter.Writer) {
		fmt.Fprintln(w, "ID\tSTATE\tFIRES WHEN\tWEBHOOK")
		for _, a := range alerts {
			if a.SinceMS != 0 {
				a.State += " since " + timeOfDay(a.SinceMS)
			}
			if a.DeliveryError != "" {
				a.Webhook += " (failing: " + a.DeliveryError + ")"
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", a.ID, a.State, c.condition(a.Rule), a.Webhook)
		}
	})
}

type alertRemoveCommand struct {
	IDs []string `arg:"" name:"id" help:"The rules' ids."`
	jsonFlag
	flags.Cluster
}

func (c *alertRemoveCommand) Run(ctx context.Context, apiClient *client.Client) error {
	return c.deleteEach(ctx, c.IDs, apiClient.DeleteRule)
}
