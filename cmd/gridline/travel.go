package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

// pastFlags choose a period of history in the place of the newest answers.
type pastFlags struct {
	From  *flags.LocalTime `placeholder:"TIME" help:"Take a period of history that begins then: 2027-03-01, 07:30 today, 2h ago, or 7d for the midnight seven days ago. By default the newest answers are taken."`
	To    *flags.LocalTime `placeholder:"TIME" help:"End of the period, which is not part of it. By default now."`
	Days  string           `placeholder:"mon-fri" help:"Only these days of the period."`
	Hours string           `placeholder:"7-10" help:"Only these hours of the period: 7-10 is from 7:00 to before 10:00."`
	zoneFlag
}

// period returns nil if none is asked for. It takes the steps and the bins' completeness from some other flags.
func (f *pastFlags) period(ctx context.Context, apiClient *client.Client, steps stepFlags) (*api.Period, error) {
	if f.From == nil && (f.Days+f.Hours != "" || f.To != nil || steps != stepFlags{}) {
		return nil, errors.New("those flags are of a period; give --from too")
	}
	if err := f.chooseZone(ctx, apiClient); err != nil || f.From == nil {
		return nil, err
	}
	city, err := apiClient.City(ctx)
	if err != nil {
		return nil, err
	}
	steps.Days, steps.Hours, steps.zoneFlag = f.Days, f.Hours, f.zoneFlag
	r, err := (&periodFlags{stepFlags: steps}).request(*f.From, *cmp.Or(f.To, new(flags.At(time.Now()))), int64(city.HistoryBinS))
	r.TZ = cmp.Or(r.TZ, f.TZ) // LOTTR's periods go by it too.
	return &api.Period{FromMS: r.FromMS, ToMS: r.ToMS, StepS: r.StepS, GroupBy: r.GroupBy, Days: r.Days, Hours: r.Hours, TZ: r.TZ, Partial: r.Partial}, err
}

type networkQueryFlag struct {
	Query string `short:"q" default:"streets" placeholder:"ID" help:"The query on a road network."`
}

type travelCommand struct {
	Ends []string `arg:"" name:"place" help:"Where the route begins, any places that it passes, and where it ends."`
	networkQueryFlag
	pastFlags
	Step flags.Duration `placeholder:"15m" help:"With --from: give the travel time of each step of this length. By default the period's reliability is given."`
	jsonFlag
	flags.Cluster
}

func (*travelCommand) Help() string {
	return `A place is a junction, a street, a longitude and latitude, or a segment's id. The route is the quickest at the limits.
Travel times are estimates from the segments' mean speeds, and have no proved bound. Examples:

  gridline travel "Unioninkatu & Liisankatu" "Mannerheimintie & Kaivokatu"
  gridline travel 24.950,60.174 Bulevardi --from 30d --days mon-fri
  gridline travel --from 2h --step 15m -0.128,51.507 -0.088,51.513`
}

// protectLongitudes puts a space before each western point of a travel command, which the parser would otherwise take for a flag.
func protectLongitudes(args []string) []string {
	if len(args) == 0 || args[0] != "travel" {
		return args
	}
	western := regexp.MustCompile(`^-[\d.]+,`)
	for i, arg := range args {
		args[i] = western.ReplaceAllString(arg, " $0")
	}
	return args
}

func (c *travelCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if len(c.Ends) < 2 {
		return errors.New("give two places or more")
	}
	for i, end := range c.Ends {
		c.Ends[i] = strings.TrimSpace(end)
	}
	last := len(c.Ends) - 1
	trip := client.Trip{Query: c.Query, Origin: c.Ends[0], Via: c.Ends[1:last], Destination: c.Ends[last]}
	period, err := c.period(ctx, apiClient, stepFlags{Step: c.Step})
	if err != nil {
		return err
	}
	route, err := apiClient.Route(ctx, trip)
	if err != nil {
		return err
	}
	defer showWaiting("Reading history")()
	var reply any
	var times []api.TravelTime
	var r api.Reliability
	switch {
	case period == nil:
		var t api.TravelTime
		t, err = apiClient.TravelTime(ctx, trip)
		reply, times = t, []api.TravelTime{t}
	case c.Step != 0:
		times, err = c.times(ctx, apiClient, trip, *period)
		reply = times
	default:
		r, err = apiClient.Reliability(ctx, trip, *period)
		reply = r
	}
	if err != nil {
		return err
	}
	nameOf := c.segmentNamer(ctx, apiClient)
	return c.print(reply, func(w *tabwriter.Writer) {
		limits := "the limits"
		if route.AssumedLimit {
			limits += ", some of which are assumed"
		}
		fmt.Fprintf(w, "%.0f m by %s. It takes %s at %s.\n", route.LengthM, cmp.Or(strings.Join(route.Streets, ", "), "unnamed roads"), minutes(&route.FreeFlowS), limits)
		if s := route.Segments; len(s) > 0 { // A region has many streets of one name.
			fmt.Fprintf(w, "It begins on %s, and ends on %s.\n", nameOf(s[0]), nameOf(s[len(s)-1]))
		}
		fmt.Fprint(w, "The times below are estimates.\n\n")
		if period != nil && c.Step == 0 {
			printReliability(w, &r)
		} else {
			printTravelTimes(w, times, nameOf)
		}
	})
}

// times asks for each run of steps of one length, since a day on which the clocks change has another.
func (c *travelCommand) times(ctx context.Context, apiClient *client.Client, trip client.Trip, whole api.Period) ([]api.TravelTime, error) {
	zone, err := c.zone()
	all := []api.TravelTime{}
	for part := whole; err == nil && part.FromMS < whole.ToMS; part.FromMS = part.ToMS {
		part.StepS, part.ToMS = equalSteps(time.UnixMilli(part.FromMS).In(zone), whole.ToMS, whole.StepS)
		var times []api.TravelTime
		times, err = apiClient.TravelTimes(ctx, trip, part)
		all = append(all, times...)
	}
	return all, err
}

// segmentNamer returns a function that gives a segment's name, or failing that its id.
func (c *travelCommand) segmentNamer(ctx context.Context, apiClient *client.Client) func(id string) string {
	names := map[string]string{"": ""}
	return func(id string) string {
		if _, asked := names[id]; !asked {
			names[id] = id
			list, _ := apiClient.FindPlaces(ctx, client.Search{Queries: []string{c.Query}, Segments: []string{id}})
			for _, place := range list.Queries {
				names[id] = cmp.Or(place.Name, id)
			}
		}
		return names[id]
	}
}

// minutes writes seconds as 4m14s.
func minutes(seconds *float64) string {
	if seconds == nil {
		return "-"
	}
	return (time.Duration(*seconds+0.5) * time.Second).String()
}

func index(value *float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf("%.2f", *value)
}

func printTravelTimes(w *tabwriter.Writer, times []api.TravelTime, nameOf func(segment string) string) {
	fmt.Fprintln(w, "FROM\tTO\tTIME\tDELAY\tINDEX\tLENGTH WITH READINGS\tNOTE")
	for _, t := range times {
		var notes []string
		if t.Reason != "" {
			notes = append(notes, strings.TrimSuffix(api.TravelReasonText(t.Reason)+": "+nameOf(t.Segment), ": "))
		} else if t.Thin {
			notes = append(notes, "few readings")
		}
		for _, reason := range t.Doubt {
			notes = append(notes, api.DoubtText(reason))
		}
		from, to := localTime(t.StartMS).Format(time.DateTime), timeOfDay(t.EndMS)
		if t.EndMS == 0 { // The query has no answer yet.
			from, to = "-", "-"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%.0f%%\t%s\n", from, to, minutes(t.EstimateS), minutes(t.DelayS), index(t.TravelTimeIndex), 100*t.LengthWithReadings, strings.Join(notes, "; "))
	}
}

func printReliability(w *tabwriter.Writer, r *api.Reliability) {
	fmt.Fprintln(w, "WHEN\tMEAN\tDELAY\tP50\tP80\tP95\tTTI\tPTI\tLOTTR\tQUARTER HOURS\tWITHOUT AN ESTIMATE")
	for _, p := range append([]api.ReliabilityPeriod{{Days: "all", TravelTimes: r.TravelTimes, LOTTR: r.LOTTR}}, r.Periods...) {
		var without []string
		for _, reason := range slices.Sorted(maps.Keys(p.Without)) {
			without = append(without, fmt.Sprint(p.Without[reason], " ", strings.ReplaceAll(reason, "_", " ")))
		}
		floor := ""
		if p.MeanAtLeast {
			floor = "at least "
		}
		fmt.Fprintf(w, "%s %s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n", p.Days, p.Hours, floor+minutes(p.MeanS), floor+minutes(p.DelayS), minutes(p.P50S), minutes(p.P80S), minutes(p.P95S),
			floor+index(p.TravelTimeIndex), index(p.PlanningTimeIndex), index(p.LOTTR), p.QuarterHours, strings.Join(without, ", "))
	}
	fmt.Fprintln(w, "\nTTI is the mean, and PTI p95, over the time at the limits. LOTTR is p80 over p50, and is reliable under 1.5. A figure needs 20 quarter hours.")
	if r.MapChanged {
		fmt.Fprintln(w, "The route or its limits changed within the period. Each quarter hour is held against the limits of its time.")
	}
}
