package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/roads/travel"
	"github.com/gridline/gridline/internal/streets"
)

type alertCommand struct {
	Add  alertAddCommand    `cmd:"" help:"Make a rule on a percentile, the mean or a share, of one query or of many."`
	List alertListCommand   `cmd:"" aliases:"ls" help:"List the rules and their states."`
	Show alertShowCommand   `cmd:"" help:"Show a rule, and which of its selector's queries fire."`
	Rm   alertRemoveCommand `cmd:"" help:"Remove rules, and resolve their alerts."`
}

type alertAddCommand struct {
	ID       string   `arg:"" help:"The rule's id."`
	Query    string   `short:"q" placeholder:"ID" help:"The query whose answers the rule is evaluated on. On a network, each segment has its own state."`
	Selector selector `short:"l" placeholder:"NAME=VALUE" help:"Every query and segment whose labels match, later ones too. With --query, only its segments."`
	Search   string   `placeholder:"NAME" help:"The segments of a network whose name or id now contains these words."`
	segmentFlag
	Percentile        *percentile       `short:"p" xor:"measure" placeholder:"50" help:"One of the query's percentiles. By default the 50th, but see --mean-by-time."`
	Mean              bool              `xor:"measure" help:"Evaluate the mean in place of a percentile."`
	MeanByTime        bool              `xor:"measure" help:"Evaluate the mean with each reading counted once, as the ranking does. It is the default for slow traffic: by distance, a few fast vehicles hide a queue."`
	ShareOver         *float64          `xor:"measure" placeholder:"SPEED" help:"Evaluate the share above one of the query's speeds in place of a percentile. --below and --above are then percentages."`
	Below             *float64          `xor:"side" placeholder:"SPEED" help:"Fire when it is certainly below this."`
	Above             *float64          `xor:"side" placeholder:"SPEED" help:"Fire when it is certainly above this."`
	BelowShareOfLimit *float64          `xor:"side" placeholder:"PERCENT" help:"Fire when it is certainly below this percentage of the query's own limit."`
	AboveShareOfLimit *float64          `xor:"side" placeholder:"PERCENT" help:"Fire when it is certainly above this percentage of the query's own limit."`
	BelowShareOfUsual *float64          `placeholder:"PERCENT" help:"Fire when it is certainly below this percentage of what it was in this hour of the last two weeks' working days, or weekends."`
	Bottleneck        bool              `xor:"side,measure" help:"Fire once for each bottleneck on a network, by default that of the query streets. With --below-share-of-usual, only for unusual ones."`
	MinLength         float64           `placeholder:"METRES" help:"With --bottleneck: only once its queue is so long."`
	Hold              *flags.Duration   `placeholder:"60s" help:"How long that, or a lack of data, must last. By default 60s, or 50s for slow traffic, or none for a bottleneck."`
	ReportEvery       flags.Duration    `placeholder:"30s" help:"The longest time between a vehicle's reports. A silence of over twice that starts a jam's hold time again. By default the query's window."`
	Webhook           string            `placeholder:"URL" help:"Where to post alerts. The gateways must allow it, with --webhook-allow."`
	WebhookFormat     string            `enum:",plain,alertmanager,slack" default:"" placeholder:"FORMAT" help:"plain, alertmanager or slack. By default the URL decides."`
	Label             map[string]string `placeholder:"NAME=VALUE" help:"Labels for routing the alerts."`
	Replace           bool              `help:"Change the rule, if it exists."`
	unitFlag
	jsonFlag
	flags.Cluster
}

func (*alertAddCommand) Help() string {
	return `Examples:

  gridline alert add jam -q harbor --below 15 --hold 2m --webhook http://localhost:9093/api/v2/alerts
  gridline alert add speeding -q school --share-over 30 --above 15
  gridline alert add quay --search "quay street northbound" --below 10
  gridline alert add main-roads -l 'road=~trunk|primary' --below-share-of-limit 40 --hold 2m --report-every 30s
  gridline alert add incidents --bottleneck --below-share-of-usual 60`
}

func (c *alertAddCommand) Run(ctx context.Context, apiClient *client.Client) error {
	switch ofLimit, ofUsual := cmp.Or(c.BelowShareOfLimit, c.AboveShareOfLimit), c.BelowShareOfUsual; {
	case (cmp.Or(c.Below, c.Above, ofLimit) == nil) == (ofUsual == nil) && !c.Bottleneck:
		return errors.New("give one of --below, --above, --below-share-of-limit, --above-share-of-limit, --below-share-of-usual and --bottleneck")
	case ofLimit != nil && !(2 <= *ofLimit && *ofLimit <= 500 && c.ShareOver == nil):
		return errors.New("a share of the limit is a percentage from 2 to 500, such as 40, and does not go with --share-over")
	case ofUsual != nil && !(2 <= *ofUsual && *ofUsual <= 100 && c.ShareOver == nil):
		return errors.New("a share of the usual speed is a percentage from 2 to 100, such as 60, and does not go with --share-over")
	case c.Bottleneck:
		c.Query = cmp.Or(c.Query, streets.QueryID)
	}
	rule := api.Rule{Query: c.Query, Selector: string(c.Selector), Quantile: cmp.Or(c.Percentile, new(percentile(50))).quantile(), HoldS: c.holdS(), ReportS: int(c.ReportEvery), Webhook: c.Webhook, WebhookFormat: c.WebhookFormat, Labels: c.Label}
	c.setCondition(&rule)
	if err := c.setSegments(ctx, apiClient, &rule); err != nil {
		return err
	}
	put := apiClient.PutRule
	if c.Replace {
		put = apiClient.ReplaceRule
	}
	a, err := put(ctx, c.ID, rule)
	if err != nil {
		return err
	}
	if a.Matches != nil {
		list, err := apiClient.FindPlaces(ctx, client.Search{Queries: idsOf(rule.Query), Segments: rule.Segments, Selector: rule.Selector, Limit: 1})
		if err != nil {
			return err
		}
		matches := counted(list.Total, "query matches", "queries match")
		if list.Total > 0 && list.Queries[0].Segment != "" {
			matches = counted(list.Total, "segment matches", "segments match")
		}
		return c.say(a, "Rule %s fires when %s. %s now.", a.ID, c.condition(a.Rule), matches)
	}
	if q, _ := apiClient.Query(ctx, c.Query); q.MixedWith != "" {
		return c.say(a, "Rule %s has no data for as long as %s is marked as mixed with %s.", a.ID, q.ID, q.MixedWith)
	} else if q.ID != "" && q.LimitMPS == 0 && (c.AboveShareOfLimit != nil || c.BelowShareOfLimit != nil && travel.LowestLimits[q.Labels["road"]] == 0) {
		return c.say(a, "Rule %s gives no verdict until %s has a limit: gridline query change %[2]q --limit SPEED", a.ID, q.ID)
	}
	return c.say(a, "Rule %s fires when %s.", a.ID, c.condition(a.Rule))
}

func idsOf(id string) []string {
	if id == "" {
		return nil
	}
	return []string{id}
}

// setSegments gives a rule the segments that the flags name or find, and their query.
func (c *alertAddCommand) setSegments(ctx context.Context, apiClient *client.Client, r *api.Rule) error {
	const most = 250 // so that their ids fit in a rule
	if c.Search == "" && len(c.Segment) == 0 {
		if r.Query == "" && r.Selector == "" {
			return errors.New("give --query, --selector, --search or --segment")
		}
		return nil
	}
	list, err := apiClient.FindPlaces(ctx, client.Search{Queries: idsOf(c.Query), Segments: c.Segment, Text: c.Search, Selector: r.Selector, Limit: most + 1})
	if err != nil {
		return err
	}
	if list.Total > most {
		return fmt.Errorf("%d segments match, and a rule may name %d: search for more words, or give only --selector", list.Total, most)
	}
	r.Query, r.Selector = "", ""
	for _, place := range slices.DeleteFunc(list.Queries, func(q api.Registered) bool { return q.Segment == "" }) {
		if r.Query != "" && r.Query != place.ID {
			return fmt.Errorf("those segments have the queries %q and %q: choose one with --query", r.Query, place.ID)
		}
		r.Query, r.Segments = place.ID, append(r.Segments, place.Segment)
	}
	if r.Query == "" {
		return errors.New("no segment matches; to list them: gridline query list --search NAME")
	}
	return nil
}

func (c *alertAddCommand) isBelow() bool {
	return cmp.Or(c.Below, c.BelowShareOfLimit, c.BelowShareOfUsual) != nil
}

// holdS returns how long the condition must last. For slow traffic the default is shorter than a
// query's default window, or a bus that seldom reports could never outlast the hold.
func (c *alertAddCommand) holdS() int {
	switch {
	case c.Hold != nil:
		return int(*c.Hold)
	case c.Bottleneck: // Only a queue that has lasted counts as a bottleneck.
		return 0
	case c.isBelow():
		return 50
	}
	return 60
}

func (c *alertAddCommand) setCondition(r *api.Rule) {
	if c.BelowShareOfUsual != nil {
		r.BelowShareOfUsual = new(*c.BelowShareOfUsual / 100)
	}
	r.Bottleneck, r.MinLengthM = c.Bottleneck, c.MinLength
	if r.Bottleneck {
		r.Quantile = 0
		return
	}
	limit := *cmp.Or(c.Below, c.Above, c.BelowShareOfLimit, c.AboveShareOfLimit, c.BelowShareOfUsual)
	below, above, value := &r.BelowMPS, &r.AboveMPS, c.toMPS(limit)
	if c.ShareOver != nil {
		r.ThresholdMPS = new(c.toMPS(*c.ShareOver))
		below, above, value = &r.BelowShare, &r.AboveShare, limit/100
	} else if c.BelowShareOfUsual != nil {
		below, value = &r.BelowShareOfUsual, limit/100
	} else if c.Below == nil && c.Above == nil {
		below, above, value = &r.BelowShareOfLimit, &r.AboveShareOfLimit, limit/100
	}
	r.ByTime = c.MeanByTime || c.isBelow() && c.Percentile == nil && !c.Mean && c.ShareOver == nil
	r.Mean = c.Mean || r.ByTime
	if r.Mean || c.ShareOver != nil {
		r.Quantile = 0
	}
	if c.isBelow() {
		*below = &value
	} else {
		*above = &value
	}
}

// printable quotes a text that has control characters, which a terminal would act on. A saved rule or a webhook's reply may have them.
func printable(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) || !utf8.ValidString(text) {
		return fmt.Sprintf("%q", text)
	}
	return text
}

func (f unitFlag) condition(r api.Rule) string {
	r.Query, r.Selector = printable(r.Query), printable(r.Selector)
	switch {
	case len(r.Segments) == 1:
		r.Query = placeID(r.Query, printable(r.Segments[0]))
	case len(r.Segments) > 0:
		r.Query = fmt.Sprintf("any of %d segments of %s", len(r.Segments), r.Query)
	case r.Selector != "" && r.Query != "":
		r.Query = "any segment of " + r.Query + " with " + r.Selector
	case r.Selector != "":
		r.Query = "any query with " + r.Selector
	}
	side := "above"
	if r.BelowMPS != nil || r.BelowShare != nil || r.BelowShareOfLimit != nil {
		side = "below"
	}
	lasting := fmt.Sprintf("for %d s", r.HoldS)
	if r.ReportS > 0 {
		lasting += fmt.Sprintf(", with reports every %d s", r.ReportS)
	}
	if r.Bottleneck {
		return strings.TrimSuffix(r.Query+" has "+bottleneckCondition(r)+" "+lasting, " for 0 s")
	}
	if r.ThresholdMPS != nil {
		return fmt.Sprintf("the share of %s over %s is %s %.10g%% %s", r.Query, f.speed(*r.ThresholdMPS), side, 100**cmp.Or(r.BelowShare, r.AboveShare), lasting)
	}
	what := percentileName(r.Quantile)
	if r.ByTime {
		what = "the mean by time"
	} else if r.Mean {
		what = "the mean"
	}
	if r.BelowShareOfUsual != nil {
		return fmt.Sprintf("%s of %s is below %.10g%% of what is usual for the hour %s", what, r.Query, 100**r.BelowShareOfUsual, lasting)
	}
	if share := cmp.Or(r.BelowShareOfLimit, r.AboveShareOfLimit); share != nil {
		return fmt.Sprintf("%s of %s is %s %.10g%% of its limit %s", what, r.Query, side, 100**share, lasting)
	}
	return fmt.Sprintf("%s of %s is %s %s %s", what, r.Query, side, f.speed(*cmp.Or(r.BelowMPS, r.AboveMPS)), lasting)
}

func bottleneckCondition(r api.Rule) string {
	words := "a bottleneck"
	if r.MinLengthM > 0 {
		words += fmt.Sprintf(" of %.10g m or more", r.MinLengthM)
	}
	if r.BelowShareOfUsual != nil {
		words += fmt.Sprintf(" below %.10g%% of the usual speeds", 100**r.BelowShareOfUsual)
	}
	return words
}

type alertListCommand struct {
	unitFlag
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *alertListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	alerts, err := apiClient.Alerts(ctx)
	if err != nil {
		return err
	}
	if len(alerts) == 0 {
		return c.say(api.AlertList{Alerts: alerts}, "There are no rules. To make one: gridline alert add --help")
	}
	return c.print(api.AlertList{Alerts: alerts}, func(w *tabwriter.Writer) { c.alertTable(w, alerts...) })
}

func (f unitFlag) alertTable(w *tabwriter.Writer, alerts ...api.Alert) {
	fmt.Fprintln(w, "ID\tSTATE\tFIRES WHEN\tWEBHOOK")
	for _, a := range alerts {
		a.State = stateInWords(a.State)
		if a.Matches != nil {
			a.State = describeMatches(a.Matches)
		} else if a.SinceMS != 0 {
			a.State += " since " + timeOfDay(a.SinceMS)
		}
		if a.DeliveryError != "" {
			a.Webhook += " (failing: " + printable(a.DeliveryError) + ")"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", a.ID, a.State, f.condition(a.Rule), a.Webhook)
	}
}

// stateInWords keeps a person from taking a lack of readings for an empty road.
func stateInWords(state string) string {
	if state == api.NoTraffic {
		return "no readings"
	}
	return state
}

func describeMatches(m *api.Matches) string {
	var counts []string
	for state, n := range m.ByState() {
		if n > 0 {
			counts = append(counts, fmt.Sprint(n, " ", stateInWords(state)))
		}
	}
	return cmp.Or(strings.Join(counts, ", "), "no match has an answer")
}

type alertShowCommand struct {
	ID string `arg:"" help:"The rule's id."`
	unitFlag
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *alertShowCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	a, err := apiClient.Alert(ctx, c.ID)
	if err != nil {
		return err
	}
	return c.print(a, func(w *tabwriter.Writer) {
		c.alertTable(w, a)
		if len(a.Queries) > 0 {
			fmt.Fprintln(w, "\nQUERY\tSTATE")
		}
		for _, q := range a.Queries {
			q.State = stateInWords(q.State)
			if q.SinceMS != 0 {
				q.State += " since " + timeOfDay(q.SinceMS)
			}
			fmt.Fprintf(w, "%s\t%s\n", printable(placeID(q.Query, q.Segment)), q.State)
		}
		if m := a.Matches; m != nil && len(a.Queries) > 0 && m.Firing+m.Pending+m.NoData+m.NoVerdict > len(a.Queries) {
			fmt.Fprintf(w, "These are the first %d.\n", len(a.Queries))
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
