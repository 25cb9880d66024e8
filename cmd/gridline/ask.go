package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type queryAskCommand struct {
	questionFlags
	Network     string `group:"Segments, from the archive" placeholder:"NAME" help:"In place of an area: a road network, such as city. With it, --box chooses segments."`
	Search      string `group:"Segments, from the archive" placeholder:"NAME" help:"Only the segments whose name or id contains these words. The network is then city by default."`
	segmentFlag `group:"Segments, from the archive"`
	End         flags.Moment     `placeholder:"TIME" help:"End of the window: how long ago (10m), a time today (17:30:00), or RFC 3339. By default now."`
	From        *flags.LocalTime `group:"A period, from the archive" placeholder:"TIME" help:"Its start: 2027-03-01, 2027-03-01T07:30, 07:30 today, 2h ago, or 7d for the midnight seven days ago."`
	To          flags.LocalTime  `group:"A period, from the archive" default:"0s" placeholder:"TIME" help:"Its end, which is not part of it. By default now."`
	stepFlags   `group:"A period, from the archive"`
	jsonFlag
	flags.Cluster
}

func (*queryAskCommand) Help() string {
	return `A period needs archive_days in the city file. Ctrl-C cancels the work. Examples:

  gridline query ask --area harbor.geojson --window 10m
  gridline query ask --area school.geojson --from 30d --to 0d --days mon-fri --hours 7-9 --above 30
  gridline query ask --area road.geojson --width 20 --class truck --from 2027-03-01 --to 2027-04-01 --step 1h -o march.csv
  gridline query ask --search "high street" --tag acme --from 30d --to 0d --step 1d`
}

func (c *queryAskCommand) Run(ctx context.Context, line *kong.Context, apiClient *client.Client) error {
	if c.Search != "" || len(c.Segment) > 0 {
		c.Network = cmp.Or(c.Network, "city")
	}
	if err := c.checkFlags(line); err != nil {
		return err
	}
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	q, features, err := c.query(ctx, apiClient)
	if len(features) > 1 {
		err = cmp.Or(err, fmt.Errorf("--area: a question is about one area, and this file has %d", len(features)))
	}
	if err != nil {
		return err
	}
	question := api.Question{
		Area: q.Area, WidthM: q.WidthM, Quantiles: q.Quantiles, Epsilon: q.Epsilon,
		PatienceS: q.PatienceS, MinSpeedMPS: q.MinSpeedMPS, MinCount: q.MinCount, Measures: q.Measures,
	}
	if c.Network != "" {
		question.Area, question.Network, question.Segments, question.Search = api.Geometry{}, c.Network, c.Segment, c.Search
		if box := c.Box.degrees(); box != nil {
			question.BBox = box[:]
		}
	}
	if c.From != nil {
		return c.askAboutPeriod(ctx, apiClient, question)
	}
	question.WindowS, question.EndMS = q.WindowS, c.End.Millis(localZone())
	if c.Network != "" {
		return c.askAboutSegments(ctx, apiClient, question)
	}
	done := showWaiting("Fetching the saved readings")
	a, err := apiClient.Ask(ctx, question)
	done()
	if err != nil {
		return err
	}
	return c.say(a, "%s to %s  %s", timeOfDay(a.StartMS), timeOfDay(a.EndMS), c.describe(&a))
}

// checkFlags refuses flags that would be ignored.
func (c *queryAskCommand) checkFlags(line *kong.Context) error {
	for _, given := range line.Path {
		switch f := given.Flag; {
		case f == nil:
		case c.Network != "" && f.Name == "area":
			return errors.New("give --area or a network's segments, not both")
		case c.From != nil && slices.Contains([]string{"window", "end"}, f.Name):
			return fmt.Errorf("give --from or --%s, not both", f.Name)
		case c.From == nil && slices.Contains([]string{"to", "step", "by", "days", "hours", "partial", "out", "geometry"}, f.Name):
			return fmt.Errorf("--%s goes with --from", f.Name)
		}
	}
	return nil
}

// askAboutSegments asks about one window.
func (c *queryAskCommand) askAboutSegments(ctx context.Context, apiClient *client.Client, q api.Question) error {
	done := showWaiting("Matching the saved readings")
	answers, err := apiClient.AskPeriod(ctx, q, nil)
	done()
	if err != nil {
		return err
	}
	places, err := c.placesOf(ctx, apiClient, q)
	if err != nil {
		return err
	}
	labels := labelsOf(places)
	return c.print(api.History{Answers: answers}, func(w *tabwriter.Writer) {
		for _, a := range answers {
			fmt.Fprintf(w, "%s to %s\t%s\t%s\n", timeOfDay(a.StartMS), timeOfDay(a.EndMS), cmp.Or(labels[placeID("", a.Segment)], a.Segment), c.describe(&a))
		}
	})
}

// placesOf returns a question's area or segments, under the query id "".
func (c *queryAskCommand) placesOf(ctx context.Context, apiClient *client.Client, q api.Question) (places []api.Registered, _ error) {
	if q.Network == "" {
		return []api.Registered{{Query: api.Query{Area: q.Area}}}, nil
	}
	queries, err := apiClient.Queries(ctx)
	// Only a standing query's list describes segments. A query with other classes may give other limits.
	i := slices.IndexFunc(queries, func(on api.Registered) bool { return on.Network == q.Network })
	if err != nil || i < 0 && !c.Geometry {
		return nil, err
	} else if i < 0 {
		return nil, fmt.Errorf("--geometry needs a standing query on the network %s: see gridline query add-streets", q.Network)
	}
	list, err := apiClient.FindPlaces(ctx, client.Search{Queries: []string{queries[i].ID}, Segments: q.Segments, Text: q.Search, BBox: c.Box.degrees(), Limit: 10_000})
	sameLimits := slices.Equal(queries[i].Classes, q.Classes)
	for _, p := range list.Queries {
		p.ID, p.ThresholdsMPS = "", nil
		if !sameLimits {
			p.LimitMPS = 0
		}
		places = append(places, p)
	}
	return places, err
}

func (c *queryAskCommand) askAboutPeriod(ctx context.Context, apiClient *client.Client, q api.Question) error {
	city, err := apiClient.City(ctx)
	if err != nil {
		return err
	} else if city.ArchiveDays == 0 {
		return errors.New(`--from: this cluster keeps no archive, so set archive_days in its city file; for a standing query there is "gridline history"`)
	}
	f := periodFlags{stepFlags: c.stepFlags, unitFlag: c.unitFlag, jsonFlag: c.jsonFlag}
	whole, err := f.request(*c.From, c.To, int64(city.HistoryBinS))
	if err != nil {
		return err
	}
	parts, err := f.divide(whole, []api.Registered{{}}, city.HistoryBinS)
	if err != nil {
		return err
	}
	places, err := c.placesOf(ctx, apiClient, q)
	if err != nil {
		return err
	}
	f.Above = c.Above // only to name the columns
	t, err := f.newTable(places)
	if err != nil {
		return err
	}
	t.ofQuestion = true
	var all api.History
	bar := newProgressBar("Reading the archive")
	for i := 0; i < len(parts) && err == nil; i++ {
		r := &parts[i]
		q.Period = api.Period{FromMS: r.FromMS, ToMS: r.ToMS, StepS: r.StepS, GroupBy: r.GroupBy, Days: r.Days, Hours: r.Hours, TZ: r.TZ, Partial: r.Partial}
		var answers []api.Answer
		answers, err = apiClient.AskPeriod(ctx, q, func(share float64) { bar.show((float64(i) + share) / float64(len(parts))) })
		r.eachSelected(answers, t.collect(&all))
	}
	bar.end()
	if ctx.Err() != nil {
		return errors.New("the question was cancelled")
	} else if err != nil {
		return err
	}
	return f.output(t, all)
}
